#include "metadata/space/commit_round.h"

#include "protocol/layout.pb.h"

namespace leasefs::metadata {
namespace {

// A notification is lost with its connection, and ignored by a layout whose OPEN has not returned.
constexpr Duration kRepeatInterval = 250ms;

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
  while (!unanswered_layouts_.empty() &&
         (term_.get_time() < start_time_ + term_.options.lease.count() || has_silent_holder())) {
    send_space_recalls(sessions_, unanswered_layouts_, start_time_);
    co_await answered_.wait(kRepeatInterval);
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

void send_space_recalls(Sessions& sessions, const absl::btree_map<LayoutId, ClientId>& layouts,
                        ClusterTime commit_round_time) {
  absl::btree_map<ClientId, pb::SpaceRecall::Request> recalls;
  for (const auto [layout_id, client_id] : layouts) {
    recalls[client_id].add_layout_ids(layout_id);
  }
  for (auto& [client_id, recall] : recalls) {
    sessions.get_lease_timers().record_conflict(client_id);
    recall.set_commit_round_time(commit_round_time);
    if (const rpc::ChannelPointer channel = sessions.find_channel(client_id)) {
      channel->send_notification<pb::SpaceRecall>(recall);
    }
  }
}

}  // namespace leasefs::metadata
