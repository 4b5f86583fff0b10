// The mount's record of the delegations on one file. See delegation_protocol.h.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "common/units.h"
#include "fuse/delegation_protocol.h"

namespace leasefs::fuse {

struct Handle;
class StallDetector;

struct Delegation {
  DelegationId id;
  pid_t process_id = 0;
  bool is_writable = false;
  std::shared_ptr<Handle> handle;  // The handle on which it was requested.
  Duration lease_duration{};
  std::shared_ptr<StallDetector> stall_detector;  // Set by grant().

  [[nodiscard]] bool is_held_by(pid_t thread_id) const;
};

// Thread-safe.
class Delegations {
 public:
  using Filter = std::function<bool(const Delegation&)>;

  // Fails after disable(), after repeated conflicts on `handle`, and for a read-only `handle` while
  // the mount has a writable one, because the delegation's reads would miss that handle's writes.
  [[nodiscard]] Status check_eligibility(const Handle& handle) const;
  // Also fails if the handle would get a second transaction: if it has a writable delegation, or
  // has started more writes than `committed_write_count`.
  Status grant(Delegation delegation, uint64_t committed_write_count);
  // Recalls the delegation of a writable `handle`, if any, for another writer of that handle.
  void recall_on_conflict(Handle& handle);
  void add_writer() { ++writer_count_; }
  void remove_writer() { --writer_count_; }
  [[nodiscard]] size_t get_writer_count() const { return writer_count_; }
  // Recalls every delegation and refuses new ones.
  void disable();

  // These methods act on the selected delegations in parallel. If one has lost writes, its handle
  // fails from then on, and the result is kDataLost. They wait for a stopped process until its
  // lease has expired; sync() then fails, and leaves it to the process to report any loss.
  Status sync(const Filter& filter);
  Status recall(const Filter& filter);
  // Returns one past the highest offset of the uncommitted writes, or 0. Returns nothing if no
  // writable delegation exists or has existed.
  std::optional<uint64_t> get_uncommitted_end();

  // Starts at 0. Two calls return the same value only if no delegation could write in between.
  uint64_t advance_writer_generation();

 private:
  std::vector<Delegation> select(const Filter& filter);

  std::mutex mutex_;
  std::vector<Delegation> delegations_;
  std::atomic<size_t> writer_count_ = 0;
  uint64_t generation_ = 0;
  std::atomic<bool> is_disabled_ = false;
};

inline bool select_all(const Delegation& /*delegation*/) {
  return true;
}
inline bool select_writable(const Delegation& delegation) {
  return delegation.is_writable;
}
inline Delegations::Filter select_handle(const Handle& handle) {
  return [&handle](const Delegation& delegation) { return delegation.handle.get() == &handle; };
}

}  // namespace leasefs::fuse
