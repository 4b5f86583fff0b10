#include "fuse/size/kernel_size.h"

#include <algorithm>

namespace leasefs::fuse {

void KernelSize::add_candidate(uint64_t size, LocalTime fetch_time) {
  const MutexLock lock(mutex_);
  end_settled_state();
  // The kernel discards a reply whose request has preceded the end of the write.
  const bool precedes_write = fetch_time != LocalTime() && fetch_time <= write_time_;
  if (size < written_range_.end && !precedes_write) written_range_ = {};
  for (SizeSet* sizes : {&candidates_, &present_sizes_, &final_sizes_}) {
    sizes->add_size(size);
    // An unfinished write extends the new size too.
    if (call_ && !call_->is_overwrite && call_->size > size) sizes->add_size(*call_->size);
  }
  for (ProbeState& probe : probes_) {
    probe.reported_sizes.add_size(size);
    if (fetch_time > probe.start_time) probe.fresh_sizes.add_size(size);
  }
}

void KernelSize::mark_size_unknown() {
  const MutexLock lock(mutex_);
  end_settled_state();
  for (SizeSet* sizes : {&candidates_, &present_sizes_, &final_sizes_}) sizes->add_every_size();
}

void KernelSize::begin_overwrite(pid_t thread_id) {
  const MutexLock lock(mutex_);
  end_settled_state();
  end_call();
  call_ = {.thread_id = thread_id, .is_overwrite = true};
}

void KernelSize::set_exact_size(uint64_t size, pid_t thread_id) {
  const MutexLock lock(mutex_);
  end_settled_state();
  end_call();
  call_ = {.thread_id = thread_id, .is_overwrite = true, .size = size};
  written_range_ = {};
  candidates_ = final_sizes_ = SizeSet(size);
  present_sizes_.add_size(size);
  for (ProbeState& probe : probes_) probe.reported_sizes.add_size(size);
}

void KernelSize::extend_to(uint64_t end, pid_t thread_id) {
  if (end < settled_size_) {
    settled_write_end_ = end;
    if (end < settled_size_) return;  // Otherwise end_settled_state() may have missed the store.
  }
  const MutexLock lock(mutex_);
  end_settled_state();
  // A request of the same thread may continue its call.
  if (call_ && (call_->is_overwrite || call_->thread_id != thread_id)) end_call();
  call_ = {.thread_id = thread_id, .size = end};
  candidates_.raise_sizes(end);
  final_sizes_.raise_sizes(end);
  present_sizes_.add_sizes(final_sizes_);
  for (ProbeState& probe : probes_) probe.max_write_end = std::max(probe.max_write_end, end);
  const uint64_t min_size = std::min(candidates_.get_min_size(), final_sizes_.get_min_size());
  if (end < min_size && present_sizes_ == final_sizes_ && probes_.empty() &&
      truncating_open_count_ == 0) {
    settled_write_end_ = 0;
    settled_size_ = min_size;
  }
}

void KernelSize::end_settled_state() {
  if (settled_size_ == 0) return;
  settled_size_ = 0;
  if (const uint64_t end = settled_write_end_; end > 0) call_ = {.size = end};
}

void KernelSize::record_write(ByteRange range) {
  if (!range.is_empty() && range.end < settled_size_) return;
  const MutexLock lock(mutex_);
  end_settled_state();
  const bool is_continuation = !range.is_empty() && range.offset == written_range_.end;
  written_range_ = is_continuation ? written_range_.get_hull(range) : range;
  write_time_ = std::chrono::steady_clock::now();
}

uint64_t KernelSize::find_write_start(uint64_t end) const {
  const MutexLock lock(mutex_);
  return end <= written_range_.end ? std::min(written_range_.offset, end) : end;
}

void KernelSize::end_call_of_thread(pid_t thread_id) {
  const MutexLock lock(mutex_);
  end_settled_state();
  if (thread_id != 0 && call_ && call_->thread_id == thread_id) end_call();
}

void KernelSize::end_any_call() {
  const MutexLock lock(mutex_);
  end_settled_state();
  end_call();
}

void KernelSize::end_call() {
  present_sizes_ = final_sizes_;
  call_.reset();
}

void KernelSize::begin_truncating_open() {
  const MutexLock lock(mutex_);
  end_settled_state();
  ++truncating_open_count_;
}

void KernelSize::finish_truncating_open() {
  add_candidate(0);
  const MutexLock lock(mutex_);
  --truncating_open_count_;
}

void KernelSize::allow_writes() {
  const MutexLock lock(mutex_);
  are_writes_allowed_ = true;
}

KernelSize::Probe KernelSize::begin_probe(uint64_t size) {
  const MutexLock lock(mutex_);
  end_settled_state();
  return probes_.insert(probes_.end(), {.start_time = std::chrono::steady_clock::now(),
                                        .first_call = call_,
                                        .fresh_sizes = SizeSet(size)});
}

// The kernel has used the probe's reply or discarded it for another change. Either way it discards
// every reply that was in flight before the probe.
KernelSize::ProbeResult KernelSize::finish_probe(Probe probe, std::optional<uint64_t> cached_size,
                                                 bool holds_inode_lock) {
  const MutexLock lock(mutex_);
  const ProbeState state = std::move(*probe);
  probes_.erase(probe);
  if (!cached_size) return ProbeResult::kOutdated;
  SizeSet sizes = state.reported_sizes;
  sizes.add_size(*cached_size);
  sizes.add_size(std::max(*cached_size, state.max_write_end));
  bool may_be_overwritten = false;
  for (const std::optional<LockedCall>& call : {state.first_call, call_}) {
    if (!call) continue;
    may_be_overwritten = may_be_overwritten || (call->is_overwrite && call->size != cached_size);
    if (call->size && (call->is_overwrite || call->size > cached_size)) sizes.add_size(*call->size);
  }
  present_sizes_ = final_sizes_ = sizes;
  if (holds_inode_lock || !are_writes_allowed_) candidates_ = sizes;
  const bool is_extension =
      state.fresh_sizes.has_size_below(*cached_size) && *cached_size <= state.max_write_end;
  if (!is_extension && !state.fresh_sizes.contains_size(*cached_size)) {
    return ProbeResult::kOutdated;
  }
  return may_be_overwritten ? ProbeResult::kMayBeOverwritten : ProbeResult::kCurrent;
}

bool KernelSize::may_equal(uint64_t size) const {
  if (size < settled_size_) return false;
  const MutexLock lock(mutex_);
  return candidates_.contains_size(size) || (size == 0 && truncating_open_count_ > 0);
}

std::optional<uint64_t> KernelSize::get_exact_size() const {
  const MutexLock lock(mutex_);
  const std::optional<uint64_t> size = present_sizes_.get_only_size();
  return truncating_open_count_ > 0 && size != 0 ? std::nullopt : size;
}

ByteRange KernelSize::get_size_bounds() const {
  const MutexLock lock(mutex_);
  return {truncating_open_count_ > 0 ? 0 : present_sizes_.get_min_size(),
          present_sizes_.get_max_size().value_or(kMaxFileSize) + 1};
}

bool KernelSize::may_be_below(uint64_t size) const {
  const MutexLock lock(mutex_);
  return present_sizes_.has_size_below(size) || (size > 0 && truncating_open_count_ > 0);
}

bool KernelSize::may_be_within(ByteRange range) const {
  const MutexLock lock(mutex_);
  return present_sizes_.has_size_within(range.offset, range.end);
}

bool KernelSize::has_other_candidate(uint64_t size) const {
  const MutexLock lock(mutex_);
  return candidates_.get_only_size() != size;
}

}  // namespace leasefs::fuse
