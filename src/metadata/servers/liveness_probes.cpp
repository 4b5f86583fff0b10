#include "metadata/servers/liveness_probes.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kProbePollInterval = 20ms;

// APPLY_FENCES without fences has no effect. Returns nullopt without an answer.
Task<std::optional<pb::ApplyFences::Reply>> send_probe(rpc::ChannelPointer channel,
                                                       Duration timeout) {
  const auto response = co_await channel->call<pb::ApplyFences>({}, timeout);
  if (!channel->is_open() || has_error(response, ErrorCode::kTimeout)) co_return std::nullopt;
  co_return response ? response->reply : pb::ApplyFences::Reply();
}

}  // namespace

Task<bool> probe_data_server(rpc::ChannelPointer channel, Duration timeout) {
  co_return (co_await send_probe(std::move(channel), timeout)).has_value();
}

bool LivenessProbes::has_unverified_disk(ServerId server_id) const {
  const ProbeState* state = find_value(states_, server_id);
  return state != nullptr && state->has_unverified_disk;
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
    co_await finished_.wait(kProbePollInterval);
  }
}

Task<> LivenessProbes::run_probe(ServerId server_id) {
  const uint64_t request_number = request_number_;
  states_[server_id].is_running = true;
  ++running_count_;
  const auto reply =
      co_await send_probe(servers_.get_server(server_id).channel, term_.options.failure_timeout);
  ProbeState& state = states_[server_id];
  state.is_running = false;
  if (reply) {
    state.answered_request_number = request_number;
    state.has_unverified_disk = reply->has_unverified_disk();
  }
  if (--running_count_ == 0) finished_.notify_all();
}

}  // namespace leasefs::metadata
