#include "etcd/store/client.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <map>

namespace leasefs::etcd {
namespace {

// Well below the leader lease, so that a paused member does not cause a failover.
constexpr Duration kHedgeDelay = 250ms;
constexpr Duration kCallTimeout = 3s;
constexpr Duration kLeaderProbeInterval = 1s;

// The attempts of one call. Shared with their callbacks, which may outlive the call.
struct Attempts {
  Condition completed;
  std::optional<std::string> reply;
  size_t replying_index = 0;
  std::map<std::string, std::string> errors;  // By address.
};

}  // namespace

EtcdClient::EtcdClient(RealRuntime& runtime, std::vector<std::string> addresses,
                       const TlsCredentials& credentials)
    : runtime_(runtime),
      addresses_(std::move(addresses)),
      credentials_(credentials),
      transport_(runtime, addresses_, credentials) {
  LEASEFS_CHECK(!addresses_.empty());
  runtime_.run_locked([this] { scope_.spawn(track_leader()); });
}

EtcdClient::~EtcdClient() {
  runtime_.run_locked([this] { scope_.cancel_all(); });
}

void EtcdClient::avoid_last_member() {
  avoided_index_ = last_replying_index_;
  spdlog::warn("etcd at {} may have a damaged database; reading from the other members",
               addresses_[last_replying_index_]);
}

// A slow member is asked again in its turn, because Raft drops proposals when its leader changes.
Task<Result<std::string>> EtcdClient::call_any_member(const char* method, std::string request) {
  auto attempts = std::make_shared<Attempts>(Attempts{Condition(runtime_)});
  LocalTime deadline = runtime_.get_time() + kCallTimeout;
  auto has_failed_everywhere = [&] { return attempts->errors.size() == addresses_.size(); };
  size_t index = preferred_index_;
  size_t attempt_count = 0;
  for (; !attempts->reply && !has_failed_everywhere() && runtime_.get_time() < deadline;
       index = (index + 1) % addresses_.size()) {
    if (attempts->errors.contains(addresses_[index])) continue;
    if (index == avoided_index_ && attempt_count + 1 < addresses_.size()) continue;
    ++attempt_count;
    transport_.start_call(
        index, method, request, deadline - runtime_.get_time(),
        [attempts, index, address = addresses_[index]](Result<std::string> reply) {
          if (!reply) {
            attempts->errors[address] = reply.error().message;
          } else if (!attempts->reply) {
            attempts->reply = std::move(*reply);
            attempts->replying_index = index;
          }
          attempts->completed.notify_all();
        });
    co_await attempts->completed.wait(kHedgeDelay);
  }
  if (attempts->reply) {
    preferred_index_ = last_replying_index_ = attempts->replying_index;
    co_return std::move(*attempts->reply);
  }
  std::string causes = absl::StrJoin(attempts->errors, "; ", absl::PairFormatter(": "));
  if (has_failed_everywhere()) co_return make_error(ErrorCode::kDisconnected, "etcd at {}", causes);
  co_return make_error(ErrorCode::kTimeout, "etcd did not reply within {} s{}{}",
                       convert_to_seconds(kCallTimeout), causes.empty() ? "" : "; ", causes);
}

// A request to the leader saves one network round trip. The probes also keep every connection open.
Task<> EtcdClient::track_leader() {
  while (true) {
    for (size_t index = 0; index < addresses_.size(); ++index) {
      transport_.start_call(index, kMethodPath<api::GetStatus>, "", kLeaderProbeInterval,
                            [this, index](Result<std::string> bytes) {
                              auto status = parse_reply<api::GetStatus>(std::move(bytes));
                              if (status && status->leader_id() == status->header().member_id()) {
                                preferred_index_ = index;
                              }
                            });
    }
    co_await sleep_for(runtime_, kLeaderProbeInterval);
  }
}

}  // namespace leasefs::etcd
