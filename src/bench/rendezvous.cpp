#include "bench/rendezvous.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "bench/bench.pb.h"

namespace leasefs::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kJoinMessageTimeout = 10s;
constexpr Duration kConnectRetryDelay = 200ms;

// Marks the ranks of `join` in `has_joined`, unless the machine does not fit the run.
Status admit_machine(const wire::Join& join, const RendezvousOptions& options,
                     std::vector<bool>& has_joined) {
  if (join.workload() != options.workload) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the machine with rank {} runs {}, but the coordinator runs {}",
                      join.rank_offset(), join.workload(), options.workload);
  }
  const uint64_t end = uint64_t{join.rank_offset()} + join.rank_count();
  for (uint64_t rank = join.rank_offset(); rank < end; ++rank) {
    if (rank >= has_joined.size() || has_joined[rank]) {
      return make_error(ErrorCode::kInvalidArgument,
                        "rank {} is out of range or was given to two machines", rank);
    }
    has_joined[rank] = true;
  }
  return {};
}

Result<Rendezvous> accept_machines(const RendezvousOptions& options) {
  ASSIGN_OR_RETURN(const auto listener, MessageSocket::listen(options.coordinator_address));
  listener.set_receive_timeout(options.timeout);
  Rendezvous rendezvous{.seed = options.seed};
  std::vector<bool> has_joined(options.total_rank_count);
  std::fill_n(has_joined.begin(), options.ranks.count, true);
  for (auto missing = has_joined.begin();
       (missing = std::find(missing, has_joined.end(), false)) != has_joined.end();) {
    auto socket = listener.accept();
    if (!socket) {
      return make_error(ErrorCode::kTimeout, "no machine with rank {} joined within {} s ({})",
                        missing - has_joined.begin(), convert_to_seconds(options.timeout),
                        socket.error().message);
    }
    socket->set_receive_timeout(kJoinMessageTimeout);
    wire::Join join;
    if (!socket->receive(join) || join.rank_count() == 0) {
      spdlog::warn("ignored a connection that sent no valid join message");
      continue;
    }
    socket->set_receive_timeout({});
    const Status admission = admit_machine(join, options, has_joined);
    wire::Release reply;
    reply.set_seed(options.seed);
    if (!admission) reply.set_error(admission.error().message);
    RETURN_IF_ERROR(socket->send(reply));
    RETURN_IF_ERROR(admission);
    rendezvous.machines.emplace_back(RankRange{join.rank_offset(), join.rank_count()},
                                     std::move(*socket));
  }
  return rendezvous;
}

Result<MessageSocket> connect_to_coordinator(const RendezvousOptions& options) {
  const auto deadline = Clock::now() + options.timeout;
  while (true) {
    auto socket = MessageSocket::connect(options.coordinator_address);
    if (socket || has_error(socket, ErrorCode::kInvalidArgument) || Clock::now() > deadline) {
      return socket;
    }
    std::this_thread::sleep_for(kConnectRetryDelay);
  }
}

Result<Rendezvous> join_coordinator(const RendezvousOptions& options) {
  ASSIGN_OR_RETURN(auto socket, connect_to_coordinator(options));
  wire::Join join;
  join.set_workload(options.workload);
  join.set_rank_offset(options.ranks.offset);
  join.set_rank_count(options.ranks.count);
  RETURN_IF_ERROR(socket.send(join));
  wire::Release reply;
  RETURN_IF_ERROR(socket.receive(reply));
  if (!reply.error().empty()) return make_error(ErrorCode::kInvalidArgument, "{}", reply.error());
  return Rendezvous{.coordinator = std::move(socket), .seed = reply.seed()};
}

}  // namespace

Result<Rendezvous> join_machines(const RendezvousOptions& options) {
  const auto [offset, count] = options.ranks;
  if (count == 0 || uint64_t{offset} + count > options.total_rank_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} ranks from rank {} are not a non-empty part of {} clients", count, offset,
                      options.total_rank_count);
  }
  if (count == options.total_rank_count) return Rendezvous{.seed = options.seed};
  if (options.coordinator_address.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "a part of the ranks requires --coordinator");
  }
  return offset == 0 ? accept_machines(options) : join_coordinator(options);
}

}  // namespace leasefs::bench
