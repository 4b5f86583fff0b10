#include "fuse/size/append_tracker.h"

#include <atomic>

namespace leasefs::fuse {

struct AppendTracker::Sequence {
  uint64_t caller = 0;
  uint64_t kernel_end = 0;
  std::optional<uint64_t> file_end;
  bool is_last_request = false;
  std::atomic<bool> has_barrier = false;
};

client::AppendOptions AppendTracker::begin_request(uint64_t caller, ByteRange kernel_range,
                                                   size_t request_page_count,
                                                   std::function<void()> start_barrier) {
  const MutexLock lock(mutex_);
  client::AppendOptions options;
  if (sequence_ && sequence_->caller == caller && sequence_->kernel_end == kernel_range.offset) {
    options.required_offset = std::exchange(sequence_->file_end, std::nullopt);
  } else {
    sequence_.reset();
  }
  // Each buffer of a writev() takes at least one page of the request.
  if (kernel_range.end - kernel_range.offset < request_page_count) {
    if (sequence_) sequence_->is_last_request = true;
    return options;
  }
  if (!sequence_) sequence_ = std::make_shared<Sequence>(caller);
  may_have_sequence_ = true;
  sequence_->kernel_end = kernel_range.end;
  sequence_->is_last_request = false;
  options.may_continue = [reference = std::weak_ptr(sequence_),
                          start_barrier = std::move(start_barrier)] {
    const std::shared_ptr<Sequence> sequence = reference.lock();
    if (sequence && !sequence->has_barrier.exchange(true)) start_barrier();
    return sequence != nullptr;
  };
  return options;
}

void AppendTracker::finish_request(uint64_t end) {
  const MutexLock lock(mutex_);
  if (!sequence_) return;
  sequence_->file_end = end;
  if (sequence_->is_last_request) sequence_.reset();
}

void AppendTracker::end_call() {
  if (!may_have_sequence_) return;
  const MutexLock lock(mutex_);
  may_have_sequence_ = false;
  sequence_.reset();
}

}  // namespace leasefs::fuse
