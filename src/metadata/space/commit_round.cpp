#include "metadata/space/commit_round.h"

#include "common/backoff.h"

namespace leasefs::metadata {
namespace {

// A notification is lost with its connection, and ignored by a layout whose OPEN has not returned.
constexpr Duration kRepeatInterval = 250ms;
constexpr int kMinRepetitionsPerLease = 4;
// Between two such steps, renewals and the leader lease are served.
constexpr size_t kLayoutsPerRecallStep = 4096;
constexpr size_t kClientsPerRecallStep = 256;

}  // namespace

void CommitRound::start_round(absl::btree_map<LayoutId, ClientId> layouts) {
  start_time_ = std::max(term_.get_time(), start_time_ + 1);
  unanswered_layouts_ = std::move(layouts);
  scope_.spawn(run_round());
}

void CommitRound::record_answer(LayoutId layout_id, ClusterTime round_time) {
  if (round_time < start_time_ || unanswered_layouts_.erase(layout_id) == 0) return;
  if (unanswered_layouts_.empty()) answered_.notify_all();
}

Task<> CommitRound::run_round() {
  const LeaseTimers& timers = sessions_.get_lease_timers();
  const int64_t deadline = timers.make_deadline();
  pb::SpaceRecall::Request recall;
  recall.set_commit_round_time(start_time_);
  Backoff backoff(term_.runtime, 2 * kRepeatInterval,
                  term_.options.lease / kMinRepetitionsPerLease);
  while (!unanswered_layouts_.empty() &&
         (timers.get_time_until(deadline) > 0s || has_silent_holder())) {
    co_await send_space_recalls(term_.runtime, sessions_, unanswered_layouts_, recall);
    if (unanswered_layouts_.empty()) break;
    const Duration remaining_time = std::max(timers.get_time_until(deadline), kRepeatInterval);
    co_await answered_.wait(std::min(backoff.get_next_delay(), remaining_time));
  }
  unanswered_layouts_.clear();
  // The writes of an evicted holder take space until their abort records; see AbortFlusher.
  const ClusterTime abort_deadline = term_.get_time() + term_.options.lease.count();
  while (!term_.state.file_ids_with_aborts.is_empty() && term_.get_time() < abort_deadline) {
    co_await sleep_for(term_.runtime, kRepeatInterval);
  }
  end_time_ = term_.get_time();
}

bool CommitRound::has_silent_holder() const {
  return std::ranges::any_of(unanswered_layouts_, [this](const auto& entry) {
    const Client* client = term_.state.find_client(entry.second);
    return client != nullptr && client->is_silent() && !client->identity.is_expired();
  });
}

void CommitRound::evict_silent_holders(const std::string& request) {
  LeaseTimers& timers = sessions_.get_lease_timers();
  for (const ClientId client_id : timers.list_silent_clients()) {
    if (std::ranges::any_of(term_.state.clients.at(client_id).layout_ids,
                            [this](LayoutId id) { return unanswered_layouts_.contains(id); })) {
      timers.end_lease_early(client_id, request);
    }
  }
}

Task<> send_space_recalls(Runtime& runtime, const Sessions& sessions,
                          absl::btree_map<LayoutId, ClientId> layouts,
                          pb::SpaceRecall::Request recall) {
  absl::btree_map<ClientId, std::vector<LayoutId>> layouts_by_client;
  size_t layout_count = 0;
  for (const auto [layout_id, client_id] : layouts) {
    layouts_by_client[client_id].push_back(layout_id);
    if (++layout_count % kLayoutsPerRecallStep == 0) co_await sleep_for(runtime, 0s);
  }
  size_t client_count = 0;
  for (const auto& [client_id, layout_ids] : layouts_by_client) {
    if (const rpc::ChannelPointer channel = sessions.find_channel(client_id)) {
      recall.mutable_layout_ids()->Assign(layout_ids.begin(), layout_ids.end());
      channel->send_notification<pb::SpaceRecall>(recall);
    }
    if (++client_count % kClientsPerRecallStep == 0) co_await sleep_for(runtime, 0s);
  }
}

}  // namespace leasefs::metadata
