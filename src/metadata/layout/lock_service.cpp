#include "metadata/layout/lock_service.h"

#include "metadata/namespace/metadata_space.h"
#include "protocol/lock_range.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kWaitTimeout = 1s;
constexpr Duration kClosingLockTimeout = 500ms;
constexpr Duration kPositionRetention = 2s;
// A request waits for all conflicting locks, so those beyond this count can be recorded later.
constexpr SizeLimit kRecordedConflictCount{"recorded_lock_conflicts", 256};
// A release visits this many waiters that it cannot wake. Later ones notice it at their timeout.
constexpr SizeLimit kSkippedWaiterCount{"skipped_lock_waiters", 1024};

}  // namespace

// A blocked request's entry in the queue of its file.
class LockService::Waiter {
 public:
  Waiter(LockService& service, FileId file_id, const Lock& requested_lock)
      : lock(requested_lock),
        service_(service),
        file_id_(file_id),
        key_(file_id, lock.client_id, lock.owner, lock.is_flock),
        sequence_(service.take_position(key_)) {
    service.queues_[file_id].emplace(sequence_, this);
    ++service.waiter_count_;
  }
  Waiter(const Waiter&) = delete;
  ~Waiter() {
    auto& queue = service_.queues_.at(file_id_);
    queue.erase(sequence_);
    --service_.waiter_count_;
    if (queue.empty()) service_.queues_.erase(file_id_);
    pass_turn();
  }

  Task<bool> wait_for_turn(Duration timeout) {
    pass_turn();
    return service_.woken_.wait(sequence_, timeout);
  }
  void save_position() { service_.save_position(key_, sequence_); }

  const Lock lock;
  bool has_turn = false;  // Woken, and ahead of every waiter that conflicts with it.

 private:
  void pass_turn() {
    if (std::exchange(has_turn, false)) service_.wake_waiters(file_id_, lock.range);
  }

  LockService& service_;
  const FileId file_id_;
  const OwnerKey key_;
  const uint64_t sequence_;
};

LockService::LockService(Term& term, Sessions& sessions)
    : term_(term),
      sessions_(sessions),
      next_pruning_time_(term.runtime.get_time()),
      woken_(term.runtime) {
  term.add_observer([this](const Effects& effects) {
    for (const auto& [file_id, range] : effects.released_locks) wake_waiters(file_id, range);
  });
}

Task<Result<pb::SetLock::Reply>> LockService::set_lock(const Caller& caller,
                                                       const pb::SetLock::Request& request) {
  if (!caller.outcome) CO_RETURN_IF_ERROR(co_await acquire_lock(caller, request));
  pb::SetLock::Reply reply;
  if (const File* file = find_open_file(caller, request.file_id())) {
    *reply.mutable_view() = encode_view(*file);
    reply.set_epoch(file->placement.epoch);
  }
  co_return reply;
}

Task<Result<pb::TestLock::Reply>> LockService::test_lock(const Caller& caller,
                                                         const pb::TestLock::Request& request) {
  const Lock lock = decode_lock(caller.client_id, request.lock());
  std::optional<Waiter> waiter;
  CO_ASSIGN_OR_RETURN(const auto conflict, co_await wait_until_free(caller, request.file_id(), lock,
                                                                    WaitMode::kTest, waiter));
  pb::TestLock::Reply reply;
  if (conflict) *reply.mutable_conflict() = encode_lock(*conflict);
  co_return reply;
}

Status LockService::check_request(const Caller& caller, FileId file_id, const Lock& lock) const {
  RETURN_IF_ERROR(sessions_.check_caller(caller));
  if (!pb::LockType_IsValid(lock.type) || lock.range.is_empty()) {
    return make_error(ErrorCode::kInvalidArgument, "invalid lock type {} or range [{}, {})",
                      static_cast<int>(lock.type), lock.range.offset, lock.range.end);
  }
  const Client& client = term_.state.clients.at(caller.client_id);
  const bool is_unlock = lock.type == pb::LOCK_TYPE_UNLOCKED;
  // Unlocking the middle of a range adds one too; unlocking the whole file never does.
  if (client.lock_count >= (is_unlock ? 2 : 1) * kMaxLockCount &&
      !(is_unlock && lock.range == kWholeLockRange)) {
    return make_error(ErrorCode::kTooManyLocks, "client {} holds {} locks; the limit is {}",
                      caller.client_id, client.lock_count, kMaxLockCount);
  }
  if (is_unlock || find_open_file(caller, file_id) != nullptr) return {};
  return make_error(ErrorCode::kBadHandle, "client {} has no open handle of file {}",
                    caller.client_id, file_id);
}

const File* LockService::find_open_file(const Caller& caller, FileId file_id) const {
  const File* file = term_.state.find_file(file_id);
  const Client& client = term_.state.clients.at(caller.client_id);
  const bool is_open =
      file != nullptr && (term_.soft_layouts.has_layout(file_id, caller.client_id) ||
                          has_open_handle(term_.state, client, *file, caller.is_confined()));
  return is_open ? file : nullptr;
}

const Lock* LockService::find_conflict(FileId file_id, const Lock& lock) const {
  const LockTable* table = find_value(term_.state.locks, file_id);
  return table == nullptr ? nullptr : table->find_conflict(lock);
}

void LockService::record_conflicts(const Caller& caller, FileId file_id, const Lock& lock) {
  uint64_t remaining_count = term_.runtime.get_size_limit(kRecordedConflictCount);
  term_.state.locks.at(file_id).visit_conflicts(lock, [&](const Lock& held) {
    sessions_.record_conflict(held.client_id, caller);
    return --remaining_count > 0;
  });
}

Task<Result<std::optional<Lock>>> LockService::wait_until_free(const Caller& caller, FileId file_id,
                                                               Lock lock, WaitMode mode,
                                                               std::optional<Waiter>& waiter) {
  const LocalTime start_time = term_.runtime.get_time();
  while (true) {
    CO_RETURN_IF_ERROR(check_request(caller, file_id, lock));
    const Lock* conflict = find_conflict(file_id, lock);
    if (conflict == nullptr) co_return std::nullopt;
    if (mode != WaitMode::kTest) record_conflicts(caller, file_id, lock);
    const Duration limit = mode == WaitMode::kWait ? kWaitTimeout
                           : conflict->is_closing  ? kClosingLockTimeout
                                                   : 0s;
    const Duration timeout = start_time + limit - term_.runtime.get_time();
    if (timeout <= 0s) co_return *conflict;
    if (!waiter) waiter.emplace(*this, file_id, lock);
    co_await waiter->wait_for_turn(timeout);
  }
}

Task<Status> LockService::acquire_lock(const Caller& caller, const pb::SetLock::Request& request) {
  const FileId file_id = request.file_id();
  const Lock lock = decode_lock(caller.client_id, request.lock());
  std::optional<Waiter> waiter;
  CO_ASSIGN_OR_RETURN(
      const auto conflict,
      co_await wait_until_free(caller, file_id, lock,
                               request.wait() ? WaitMode::kWait : WaitMode::kTry, waiter));
  if (conflict) {
    if (waiter) waiter->save_position();
    co_return make_error(ErrorCode::kWouldBlock, "client {} has locked [{}, {}) of file {}",
                         conflict->client_id, conflict->range.offset, conflict->range.end, file_id);
  }
  if (lock.type != pb::LOCK_TYPE_UNLOCKED) {
    CO_RETURN_IF_ERROR(check_metadata_space(term_, Growth::kLock));
  }
  stored::Record record;
  if (term_.state.files.contains(file_id)) {
    stored::SetLock& change = *record.add_mutations()->mutable_set_lock();
    change.set_file_id(file_id);
    change.set_client_id(caller.client_id);
    *change.mutable_lock() = encode_lock(lock);
  }
  // The new lock blocks everything that the turn did, so there is nobody to wake.
  if (waiter) waiter->has_turn = false;
  waiter.reset();
  sessions_.write_outcome(caller, std::move(record));
  co_return {};
}

void LockService::wake_waiters(FileId file_id, ByteRange range) {
  const auto* queue = find_value(queues_, file_id);
  if (queue == nullptr) return;
  LockTable reserved_locks;
  uint64_t remaining_count = term_.runtime.get_size_limit(kSkippedWaiterCount);
  for (const auto& [sequence, waiter] : *queue) {
    const Lock& lock = waiter->lock;
    const bool is_woken = !waiter->has_turn && lock.range.overlaps(range) &&
                          reserved_locks.find_conflict(lock) == nullptr &&
                          find_conflict(file_id, lock) == nullptr;
    if (is_woken) {
      waiter->has_turn = true;
      woken_.notify_key(sequence);
    } else if (remaining_count-- == 0) {
      return;
    }
    if (waiter->has_turn) reserved_locks.set_lock(lock);
  }
}

uint64_t LockService::take_position(const OwnerKey& key) {
  const auto saved = saved_positions_.extract(key);
  const bool is_valid = saved && term_.runtime.get_time() < saved.mapped().expiry;
  return is_valid ? saved.mapped().sequence : ++last_sequence_;
}

void LockService::save_position(const OwnerKey& key, uint64_t sequence) {
  const LocalTime now = term_.runtime.get_time();
  saved_positions_[key] = {sequence, now + kPositionRetention};
  if (now < next_pruning_time_) return;
  std::erase_if(saved_positions_, [&](const auto& entry) { return entry.second.expiry <= now; });
  next_pruning_time_ = now + kPositionRetention;
}

}  // namespace leasefs::metadata
