// Replicates a deterministic state machine through a Store, and elects its leader.
//
// The leader appends at least every `heartbeat_interval`; a successful append gives it a leader
// lease of `leader_lease` from the moment it was sent. A standby that has seen no entry for
// `leader_lease` plus drift appends the first entry of the next term at the next index. After a
// handover offer it may append that entry at once, and waits for the same time afterwards.
#pragma once

#include <functional>
#include <memory>

#include "journal/store.h"

namespace leasefs::journal {

class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies a record that a leader appended. Not called for this node's own records.
  virtual Status apply_record(std::string_view record) = 0;
  // Called on standbys too, and through JournalOptions::start_capture.
  virtual std::string serialize_state() = 0;
  // False while the state depends on more than serialize_state() would save. Only a standby asks.
  [[nodiscard]] virtual bool can_serialize_state() const { return true; }
  // Replaces the whole state. Empty `bytes` stand for the initial state.
  virtual Status restore_state(std::string_view bytes) = 0;

  // Every earlier record has been applied, and every earlier leader lease has ended.
  virtual void start_term(uint64_t term) = 0;
  // Another node may lead. The state may contain records that were never stored, so restore_state()
  // follows. The callee must cancel every task that uses the Journal or the state.
  virtual void end_term() = 0;

  // Called periodically during a term. Returns the number of waiting peers with which a standby
  // should take over, or 0 if none should.
  virtual uint32_t prepare_handover_offer() { return 0; }
  // True if the last offer is only a precaution, so that it should not delay records.
  [[nodiscard]] virtual bool is_offer_speculative() const { return false; }
  // Called on a standby. Returns the number of peers that reach this node and look for a leader.
  virtual size_t count_waiting_peers() { return 0; }

  // Returns a reading of the leader's clock for the next entry, or 0 for none.
  virtual int64_t get_leader_time() { return 0; }
  // Called on a standby with each such reading.
  virtual void record_leader_time(uint64_t /*term*/, int64_t /*time*/) {}
};

struct JournalOptions {
  Duration leader_lease = 1s;
  Duration heartbeat_interval = 200ms;
  // A leader that cannot store an entry for this long ends its term, so that its clients look for
  // a successor.
  Duration resign_timeout = 3s;
  // A standby saves a snapshot after this many entries or bytes; after proportionally more if the
  // previous snapshot was large.
  uint64_t snapshot_entry_count = 20'000;
  uint64_t snapshot_bytes = 32 * kMiB;
  // Runs its argument on a copy of this process's memory as of the call, without blocking the
  // runtime. If it is empty, the state is serialized inline.
  std::function<Future<Result<std::string>>(const std::function<std::string()>&)> start_capture;
};

class Journal {
 public:
  // Starts as a standby. Makes no call to `state_machine` before it returns.
  Journal(Runtime& runtime, Store& store, StateMachine& state_machine, JournalOptions options);
  ~Journal();

  // The following methods may be called only between start_term() and end_term().

  // Queues a record of any size that the caller has already applied to the state. Records are
  // stored in order, each one atomically, in groups.
  void append_record(std::string record);

  // Completes once every record appended so far is stored and this node is known to have led at an
  // instant during the call. Anything computed from the state before the call may then be revealed.
  // Does not suspend if no record or waiter is pending and the leader lease holds. Waiters resume
  // in FIFO order, and never after end_term().
  Task<> wait_until_durable();

  // Invokes `callback` when wait_until_durable() would complete, in one order with its waiters.
  void run_when_durable(Callback callback);
  // Ends the term soon. Records that are not stored by then are lost.
  void resign();
  // True if no other node can have led since the last stored record.
  [[nodiscard]] bool has_leader_lease() const;
  // No other node starts a term before this time.
  [[nodiscard]] LocalTime get_leader_lease_end() const;
  // The size of the records that are not stored yet, for overload control.
  [[nodiscard]] uint64_t get_pending_bytes() const;
  [[nodiscard]] StoreUsage get_store_usage() const;
  [[nodiscard]] StoreHealth get_store_health() const;
  Task<> verify_store_health();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace leasefs::journal
