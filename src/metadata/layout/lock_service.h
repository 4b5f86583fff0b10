// fcntl and flock locks. Blocked requests are granted in FIFO order.
#pragma once

#include "metadata/keyed_condition.h"
#include "metadata/sessions.h"

namespace leasefs::metadata {

class LockService {
 public:
  // Locked ranges per client.
  static constexpr size_t kMaxLockCount = 65'536;

  LockService(Term& term, Sessions& sessions);

  Task<Result<pb::SetLock::Reply>> set_lock(const Caller& caller,
                                            const pb::SetLock::Request& request);
  Task<Result<pb::TestLock::Reply>> test_lock(const Caller& caller,
                                              const pb::TestLock::Request& request);
  // The requests that wait for a lock.
  [[nodiscard]] size_t get_waiter_count() const { return waiter_count_; }

 private:
  class Waiter;
  enum class WaitMode { kTest, kTry, kWait };
  using OwnerKey = std::tuple<FileId, ClientId, uint64_t, bool>;
  struct SavedPosition {
    uint64_t sequence = 0;
    LocalTime expiry;
  };

  [[nodiscard]] Status check_request(const Caller& caller, FileId file_id, const Lock& lock) const;
  // Returns null unless the caller has the file open; with a per-user key, for reading or writing.
  [[nodiscard]] const File* find_open_file(const Caller& caller, FileId file_id) const;
  [[nodiscard]] const Lock* find_conflict(FileId file_id, const Lock& lock) const;
  // Tells LeaseTimers of the holders of the first locks that conflict with `lock`.
  void record_conflicts(const Caller& caller, FileId file_id, const Lock& lock);
  // Returns the lock that still conflicts at the timeout, if any. Enters `waiter` into the queue if
  // it has to wait.
  Task<Result<std::optional<Lock>>> wait_until_free(const Caller& caller, FileId file_id, Lock lock,
                                                    WaitMode mode, std::optional<Waiter>& waiter);
  Task<Status> acquire_lock(const Caller& caller, const pb::SetLock::Request& request);
  // Wakes the earliest waiters in `range` that can all be granted.
  void wake_waiters(FileId file_id, ByteRange range);
  uint64_t take_position(const OwnerKey& key);
  void save_position(const OwnerKey& key, uint64_t sequence);

  Term& term_;
  Sessions& sessions_;
  uint64_t last_sequence_ = 0;
  size_t waiter_count_ = 0;
  absl::flat_hash_map<FileId, std::map<uint64_t, Waiter*>> queues_;  // By sequence.
  // A waiter whose attempt timed out continues at its position with its next attempt.
  std::map<OwnerKey, SavedPosition> saved_positions_;
  LocalTime next_pruning_time_;
  KeyedCondition woken_;  // By sequence.
};

}  // namespace leasefs::metadata
