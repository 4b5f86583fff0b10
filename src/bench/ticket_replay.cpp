#include "bench/ticket_replay.h"

#include "common/checksum.h"
#include "protocol/batch.h"
#include "protocol/placement.h"
#include "protocol/ticket.h"
#include "protocol/write_request.h"

namespace leasefs::bench {
namespace {

// Above any transaction that the ticket's real client uses.
constexpr uint64_t kReplayTransaction = uint64_t{1} << 40;

}  // namespace

LayoutId get_layout_id(const std::string& ticket) {
  constexpr size_t kMacSize = 16;
  pb::Ticket fields;
  fields.ParseFromString(ticket.substr(0, ticket.size() - kMacSize));
  return fields.layout_id();
}

Result<TicketReplayer> TicketReplayer::create(admin::AdminClient& admin_client,
                                              const std::string& path) {
  ASSIGN_OR_RETURN(const auto layout, admin_client.describe_layout(client::make_location(path)));
  ASSIGN_OR_RETURN(const Placement placement, decode_placement(layout.placement()));
  std::map<ServerId, uint32_t> stripes;
  for (uint32_t stripe = 0; stripe < placement.stripes.size(); ++stripe) {
    for (const auto& replica : placement.stripes[stripe].replicas) {
      stripes[replica.server_id] = stripe;
    }
  }
  ASSIGN_OR_RETURN(const auto server_map, admin_client.call<pb::GetServers>({}));
  TicketReplayer replayer;
  replayer.admin_client_ = &admin_client;
  for (const pb::ServerAddress& server : server_map.servers()) {
    if (!server.is_up() || !stripes.contains(server.server_id())) continue;
    const uint32_t stripe = stripes[server.server_id()];
    replayer.servers_.push_back(
        {server.name(), server.address(), stripe, uint64_t{stripe} * placement.stripe_unit});
  }
  if (replayer.servers_.empty()) {
    return make_error(ErrorCode::kIo, "{}: no data server of the file is up", path);
  }
  return replayer;
}

Status TicketReplayer::check_admission(const std::string& ticket, size_t server_index) const {
  const Server& server = servers_[server_index % servers_.size()];
  const auto results = admin_client_->call_data_servers<pb::Read>({make_read(server, ticket)});
  if (results.front()) return {};
  return make_error(ErrorCode::kIo, "{} refused a READ before the recall: {}", server.name,
                    results.front().error().message);
}

std::vector<std::string> TicketReplayer::replay_ticket(const std::string& ticket) const {
  std::vector<Call<pb::Read>> reads;
  std::vector<Call<pb::Write>> writes;
  for (const Server& server : servers_) {
    reads.push_back(make_read(server, ticket));
    writes.push_back(make_write(server, ticket));
  }
  std::vector<std::string> violations;
  require_fenced("WRITE", std::move(writes), violations);
  require_fenced("READ", std::move(reads), violations);
  return violations;
}

TicketReplayer::Call<pb::Read> TicketReplayer::make_read(const Server& server,
                                                         const std::string& ticket) {
  Call<pb::Read> call{server.address};
  call.request.set_ticket(ticket);
  call.request.set_stripe(server.stripe);
  call.request.add_offsets(server.offset);
  call.request.add_lengths(1);
  return call;
}

TicketReplayer::Call<pb::Write> TicketReplayer::make_write(const Server& server,
                                                           const std::string& ticket) {
  static const Buffer payload = Buffer::copy_from("stale");
  Call<pb::Write> call{.address = server.address, .payload = {payload}};
  const Extent extent{server.offset, static_cast<uint32_t>(payload.size()), 1};
  add_write_part(call.request, ticket, server.stripe,
                 encode_batch({get_layout_id(ticket), kReplayTransaction, 0}, {&extent, 1},
                              compute_chunk_checksums(call.payload)));
  return call;
}

template <typename M>
void TicketReplayer::require_fenced(std::string_view method_name, std::vector<Call<M>> calls,
                                    std::vector<std::string>& violations) const {
  const auto results = admin_client_->call_data_servers<M>(std::move(calls));
  for (size_t index = 0; index < results.size(); ++index) {
    if (has_error(results[index], ErrorCode::kFenced)) continue;
    violations.push_back(fmt::format("{} did not fence a {} under a recalled ticket: {}",
                                     servers_[index].name, method_name,
                                     results[index] ? "accepted" : results[index].error().message));
  }
}

}  // namespace leasefs::bench
