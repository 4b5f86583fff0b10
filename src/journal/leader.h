// One node's candidacy for a term and, if it wins, the appends of that term.
#pragma once

#include <deque>

#include "journal/snapshotter.h"

namespace leasefs::journal {

class Leader {
 public:
  // `position` is the end of the log.
  Leader(Runtime& runtime, Store& store, StateMachine& state_machine, Snapshotter& snapshotter,
         const JournalOptions& options, const LogPosition& position);

  // Appends the first entry of the term, or fails like run_term(). The leader lease of the previous
  // entry must have ended.
  Task<Status> win_election();
  // Like win_election(), but first deposes the leader and waits for the end of its lease.
  Task<Status> accept_handover();
  // Stores records, heartbeats and snapshots until another node has appended or the Store has been
  // unavailable for `resign_timeout`. Returns the cause.
  Task<Error> run_term();

  [[nodiscard]] uint64_t get_term() const { return term_; }

  // See Journal.
  void append_record(std::string record);
  Task<> wait_until_durable();
  void run_when_durable(Callback callback);
  void resign() { has_resigned_ = true; }
  [[nodiscard]] bool has_leader_lease() const {
    return is_satisfied({.record_count = 0, .call_time = runtime_.get_time()});
  }
  [[nodiscard]] LocalTime get_leader_lease_end() const {
    return last_append_time_ + options_.leader_lease;
  }
  [[nodiscard]] uint64_t get_pending_bytes() const { return pending_bytes_; }

 private:
  // Satisfied once `record_count` records are stored and the leader lease extends past `call_time`.
  struct Barrier {
    uint64_t record_count;
    LocalTime call_time;
    Callback on_satisfied;
  };
  // The state after `record_count` records, which must be stored before the snapshot is.
  struct CapturedState {
    uint64_t record_count;
    Future<Result<std::string>> bytes;
  };

  Task<Status> extend_lease_for_capture();
  // Adds a handover offer to the entry if one is due.
  Task<Status> append_next_entry();
  // Call it once after each offer. Returns the time for which the next entry must wait.
  Duration select_offer_delay();
  Entry build_entry();
  Task<Status> append_entry(Entry entry);
  void warn_of_late_renewal(LocalTime start_time);
  Task<Result<bool>> retry_append(uint64_t index, const std::string& bytes, LocalTime deadline);
  [[nodiscard]] bool is_satisfied(const Barrier& barrier) const;
  Task<> resume_waiters();

  Runtime& runtime_;
  Store& store_;
  StateMachine& state_machine_;
  Snapshotter& snapshotter_;
  JournalOptions options_;
  LogPosition position_;
  uint64_t term_;
  uint64_t writer_id_;
  LocalTime last_append_time_;  // When the last stored entry was first sent.
  LocalTime next_warning_time_;
  LocalTime next_offer_time_;
  uint64_t speculative_offer_count_ = 0;
  bool has_resigned_ = false;

  std::deque<std::string> queue_;
  size_t front_offset_ = 0;  // The bytes of the first queued record that earlier entries hold.
  uint64_t appended_record_count_ = 0;
  uint64_t stored_record_count_ = 0;
  uint64_t pending_bytes_ = 0;
  std::deque<Barrier> barriers_;

  std::optional<CapturedState> captured_state_;

  Condition record_queued_;
  Condition entry_stored_;
  TaskScope scope_;
};

}  // namespace leasefs::journal
