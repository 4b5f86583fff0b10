#include "fuse/kernel_size.h"

#include <algorithm>

namespace leasefs::fuse {
namespace {

constexpr size_t kMaxCandidateCount = 64;

}  // namespace

void KernelSize::add_candidate(uint64_t size) {
  const MutexLock lock(mutex_);
  insert_candidate(size);
}

void KernelSize::set_exact_size(uint64_t size) {
  const MutexLock lock(mutex_);
  candidates_ = {size};
  is_unknown_ = false;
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
