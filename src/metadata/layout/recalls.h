// Callbacks to the holders of layouts: recalls and flushes with their deadlines, and notices of
// new epochs.
#pragma once

#include "metadata/keyed_condition.h"
#include "metadata/layout/view_leases.h"
#include "metadata/servers/data_servers.h"
#include "metadata/sessions.h"

namespace leasefs::metadata {

// What a layout must give up or, for a flush, commit.
struct RecallScope {
  ByteRange range;
  pb::Iomode retained_iomode = pb::IOMODE_NONE;
  bool includes_only_writer = false;
  bool is_flush = false;

  bool operator==(const RecallScope&) const = default;
};

// The wait of one request, or of background work, for its recalls.
struct RecallWait {
  Requester requester;
  // Runs when a recall finds that the requester does not wait, which it may do again later.
  std::function<void()> on_absence;
  int64_t deadline = 0;  // One lease after its start or the last absence; see LeaseTimers.
  bool has_given_up = false;
};

struct Recall {
  LayoutId layout_id = 0;
  ClientId client_id = 0;
  RecallScope scope;
  uint64_t seqid = 0;
  int64_t deadline = 0;  // In the counted time of LeaseTimers. It never decreases.
  std::vector<std::weak_ptr<RecallWait>> waits;
  bool is_finished = false;
  bool has_revoked = false;
  bool is_aborted = false;  // The layout ended without a commit of its last writes.
};

class Recalls {
 public:
  using RecallPointer = std::shared_ptr<Recall>;

  Recalls(Term& term, Sessions& sessions, const DataServers& servers);

  // Starts a recall, or joins a running one with the same scope. Await wait_until_finished() next.
  RecallPointer start_recall(const Layout& layout, const RecallScope& scope);
  // A layout is revoked once `requester` has waited one lease for it, in which its file had the
  // replicas for a commit and its holder reported no pending commit. If the holder is silent, its
  // lease ends too. Background work gives up instead, and gets false. So does a request that its
  // program has abandoned, for which Sessions::check_caller() then fails.
  Task<bool> wait_until_finished(std::vector<RecallPointer> recalls, Requester requester,
                                 std::function<void()> on_absence = {});
  // Precedes a truncate to 0, which ends only the unreported losses of earlier aborts. Flushes the
  // writers of clients other than the caller; of many or of an empty file, only those that are
  // disconnected or have missed a renewal. Returns false, without suspending, if there are none.
  Task<bool> flush_writers_without_segments(const File& file, const Caller& caller);
  // Gives the layout's running recalls and flushes one lease from now.
  void extend_deadlines(LayoutId layout_id);
  // Repeats the callbacks of a client that has a new channel.
  void resend_callbacks(const Client& client);
  // Makes the holders fetch the file's state and view, also if they have its epoch.
  void announce_epoch(const Effects::NewEpoch& change);

  ViewLeases& get_view_leases() { return view_leases_; }
  [[nodiscard]] bool is_renewing(ClientId id) const { return timers_.is_renewing(id); }

  // Increases with each grant, return, recall and epoch change in this term.
  [[nodiscard]] uint64_t get_seqid(const Layout& layout, const File& file) const;
  // Lowers `expiry` to the earliest deadline of the layout's recalls.
  [[nodiscard]] ClusterTime limit_ticket_expiry(LayoutId layout_id, ClusterTime expiry) const;

 private:
  void handle_effects(const Effects& effects);
  [[nodiscard]] bool has_complied(const Recall& recall) const;
  void finish_recall(Recall& recall);
  void finish_complied_recalls(LayoutId layout_id);
  void extend_deadlines_if_degraded(LayoutId layout_id);
  // Returns true if `wait` goes on. Otherwise its lease starts anew.
  bool check_presence(RecallWait& wait, ClientId holder_id);
  // Moves the deadline to that of the earliest wait, and returns that wait; null if none goes on.
  std::shared_ptr<RecallWait> update_waits(Recall& recall);
  Task<> enforce_deadline(std::shared_ptr<Recall> recall);
  Task<> revoke_layout(Recall& recall, const std::string& request);
  Task<> deliver_callback(std::shared_ptr<Recall> recall, rpc::ChannelPointer channel);
  Task<> announce_change(std::vector<std::pair<ClientId, LayoutId>> holders, uint64_t epoch);

  Term& term_;
  Sessions& sessions_;
  LeaseTimers& timers_ = sessions_.get_lease_timers();
  const DataServers& servers_;
  ViewLeases view_leases_{term_, sessions_};
  absl::flat_hash_map<LayoutId, uint64_t> change_counts_;  // Absent: 0.
  absl::flat_hash_map<LayoutId, std::vector<std::shared_ptr<Recall>>> running_recalls_;
  KeyedCondition finished_;  // By layout id.
  TaskScope scope_;
};

}  // namespace leasefs::metadata
