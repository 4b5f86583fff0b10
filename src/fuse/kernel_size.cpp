#include "fuse/kernel_size.h"

#include <algorithm>
#include <thread>

namespace leasefs::fuse {
namespace {

constexpr size_t kMaxCandidateCount = 64;
// A single change of the caller also occurs without contention, when one thread writes after
// another has finished.
constexpr size_t kMinCallerChangeCount = 2;
constexpr Duration kProbeInterval = 1ms;
constexpr Duration kIdlePollInterval = 5ms;

}  // namespace

void KernelSize::add_candidate(uint64_t size) {
  const MutexLock lock(mutex_);
  insert_candidate(size);
}

void KernelSize::set_exact_size(uint64_t size) {
  const MutexLock lock(mutex_);
  candidates_ = {size};
  is_unknown_ = false;
  may_be_raised_ = false;
}

void KernelSize::extend_to(uint64_t end) {
  const MutexLock lock(mutex_);
  if (!has_candidate_below(end)) return;
  candidates_.erase(
      std::ranges::remove_if(candidates_, [end](uint64_t size) { return size < end; }).begin(),
      candidates_.end());
  insert_candidate(end);
}

void KernelSize::mark_size_unknown() {
  const MutexLock lock(mutex_);
  is_unknown_ = true;
}

bool KernelSize::may_equal(uint64_t size) const {
  const MutexLock lock(mutex_);
  return is_unknown_ || std::ranges::count(candidates_, size) > 0;
}

bool KernelSize::is_exactly(uint64_t size) const {
  const MutexLock lock(mutex_);
  return !is_unknown_ && candidates_.size() == 1 && candidates_.front() == size;
}

bool KernelSize::may_be_below(uint64_t size) const {
  const MutexLock lock(mutex_);
  return has_candidate_below(size);
}

bool KernelSize::may_be_raised() const {
  const MutexLock lock(mutex_);
  return may_be_raised_;
}

void KernelSize::begin_write(uint64_t caller) {
  const MutexLock lock(mutex_);
  if (running_write_count_++ == 0 && Clock::now() - last_reply_time_ > idle_timeout_) {
    caller_change_count_ = 0;
  } else if (caller != last_caller_) {
    ++caller_change_count_;
  }
  last_caller_ = caller;
}

KernelSize::Action KernelSize::finish_write(uint64_t end, bool may_raise, Duration reply_delay) {
  const MutexLock lock(mutex_);
  const Clock::time_point now = Clock::now();
  --running_write_count_;
  last_reply_time_ = std::max(last_reply_time_, now + reply_delay);
  if (!may_raise || needs_true_size_ || caller_change_count_ < kMinCallerChangeCount ||
      !has_candidate_below(end)) {
    return Action::kNone;
  }
  candidates_ = {kRaisedKernelSize};
  is_unknown_ = false;
  may_be_raised_ = true;
  if (std::exchange(is_watched_, true)) return Action::kRaise;
  idle_timeout_ = now - restore_time_ < kMaxIdleTimeout
                      ? std::min(2 * idle_timeout_, kMaxIdleTimeout)
                      : kMinIdleTimeout;
  return Action::kRaiseAndWatch;
}

bool KernelSize::must_probe_contention(uint64_t end) {
  const MutexLock lock(mutex_);
  if (needs_true_size_ || caller_change_count_ >= kMinCallerChangeCount ||
      !has_candidate_below(end) || Clock::now() - probe_time_ < kProbeInterval) {
    return false;
  }
  probe_time_ = Clock::now();
  return true;
}

void KernelSize::record_contention() {
  const MutexLock lock(mutex_);
  caller_change_count_ = kMinCallerChangeCount;
}

void KernelSize::require_true_size() {
  const MutexLock lock(mutex_);
  needs_true_size_ = true;
}

void KernelSize::wait_until_idle() {
  while (true) {
    std::this_thread::sleep_for(kIdlePollInterval);
    const MutexLock lock(mutex_);
    const Clock::time_point now = Clock::now();
    if (needs_true_size_ || (running_write_count_ == 0 && now - last_reply_time_ > idle_timeout_)) {
      restore_time_ = now;
      is_watched_ = false;
      return;
    }
  }
}

void KernelSize::insert_candidate(uint64_t size) {
  if (std::ranges::count(candidates_, size) > 0) return;
  if (candidates_.size() < kMaxCandidateCount) {
    candidates_.push_back(size);
  } else {
    is_unknown_ = true;
  }
}

bool KernelSize::has_candidate_below(uint64_t size) const {
  return is_unknown_ ||
         std::ranges::any_of(candidates_, [size](uint64_t candidate) { return candidate < size; });
}

}  // namespace leasefs::fuse
