#include "fuse/operations/sync_group.h"

#include <algorithm>
#include <thread>

#include "common/machine_clock.h"

namespace leasefs::fuse {
namespace {

constexpr Duration kMinIdleTimeout = 1ms;
constexpr Duration kMaxIdleTimeout = 100ms;
constexpr Duration kMaxPollInterval = 5ms;

}  // namespace

void SyncGroup::record_sync(const WriteProgress& handle, uint64_t write_count, LocalTime start_time,
                            LocalTime end_time) {
  if (write_count < kMinWriteCount) return;
  const MutexLock lock(mutex_);
  auto* sync = std::ranges::find_if(
      syncs_, [&](const Sync& entry) { return entry.write_count == write_count; });
  if (sync == syncs_.end()) sync = &syncs_[next_sync_index_++ % kMaxSyncCount];
  sync->write_count = write_count;
  sync->handle = &handle;
  if (start_time >= deadline_.load()) idle_timeout_ = kMinIdleTimeout;
  idle_timeout_ = std::clamp((end_time - start_time) / 2, idle_timeout_, kMaxIdleTimeout);
  deadline_ = end_time + kMaxDelay;
}

bool SyncGroup::is_sync_expected(const WriteProgress& handle, LocalTime now) {
  return now < deadline_.load() && std::ranges::any_of(
                                       syncs_,
                                       [&](const Sync& sync) {
                                         return sync.write_count == handle.write_count &&
                                                sync.handle != &handle;
                                       });
}

void SyncGroup::wait_for_other_ranks(WriteProgress& handle, ReplyTimeFinder find_reply_time) {
  handle.reply_time = LocalTime::min();
  MutexLock lock(mutex_);
  const bool is_first = max_write_count_ == 0;
  max_write_count_ = std::max<uint64_t>(max_write_count_, handle.write_count);
  if (!is_first) {
    for (const uint64_t count = release_count_; count == release_count_;) released_.wait(lock);
    return;
  }
  const LocalTime deadline = deadline_;
  const Duration idle_timeout = idle_timeout_;
  while (true) {
    const uint64_t write_count = max_write_count_;
    lock.unlock();
    const LocalTime now = read_machine_clock();
    const bool is_done = now >= deadline || find_reply_time(write_count) < now - idle_timeout;
    if (!is_done) std::this_thread::sleep_for(std::min(idle_timeout, kMaxPollInterval));
    lock.lock();
    if (is_done) break;
  }
  max_write_count_ = 0;
  ++release_count_;
  released_.notify_all();
}

}  // namespace leasefs::fuse
