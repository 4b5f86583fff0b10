#include "metadata/servers/liveness_probes.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kPollInterval = 20ms;

}  // namespace

// APPLY_FENCES without fences has no effect.
Task<bool> probe_data_server(rpc::ChannelPointer channel, Duration timeout) {
  const auto response = co_await channel->call<pb::ApplyFences>({}, timeout);
  co_return channel->is_open() && !has_error(response, ErrorCode::kTimeout);
}

Task<absl::flat_hash_set<ServerId>> LivenessProbes::find_silent_servers() {
  const uint64_t request_number = ++request_number_;
  const LocalTime deadline = term_.runtime.get_time() + term_.options.failure_timeout;
  while (true) {
    absl::flat_hash_set<ServerId> silent_ids;
    for (const RegisteredServer& server : servers_.get_servers()) {
      const ProbeState state = states_[server.id];
      if (!server.is_up() || state.answered_request_number >= request_number) continue;
      silent_ids.insert(server.id);
      if (!state.is_running && server.is_connected()) scope_.spawn(run_probe(server.id));
    }
    if (silent_ids.empty() || term_.runtime.get_time() >= deadline) co_return silent_ids;
    co_await finished_.wait(kPollInterval);
  }
}

Task<> LivenessProbes::run_probe(ServerId server_id) {
  const uint64_t request_number = request_number_;
  states_[server_id].is_running = true;
  ++running_count_;
  const bool has_answered = co_await probe_data_server(servers_.get_server(server_id).channel,
                                                       term_.options.failure_timeout);
  ProbeState& state = states_[server_id];
  state.is_running = false;
  if (has_answered) state.answered_request_number = request_number;
  if (--running_count_ == 0) finished_.notify_all();
}

}  // namespace leasefs::metadata
