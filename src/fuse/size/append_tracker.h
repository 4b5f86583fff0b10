// The kernel splits a long write call into requests and does not mark the last one. An append must
// therefore keep its layout until its call has released the inode lock. See
// journal/fuse-appends.md.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "client/session/session.h"
#include "common/mutex.h"

namespace leasefs::fuse {

// Follows the append calls on one file, which the kernel runs one at a time. Thread-safe.
class AppendTracker {
 public:
  // Call it for each request. Returns the options that keep the request's call contiguous. If a
  // recall waits for the call, they invoke `start_barrier`, which must lead to end_call().
  // See KernelLimits for `request_page_count`.
  client::AppendOptions begin_request(uint64_t caller, ByteRange kernel_range,
                                      size_t request_page_count,
                                      std::function<void()> start_barrier);
  // Call it once the request's bytes are appended, with the offset at which they end.
  void finish_request(uint64_t end);
  // Call it for each other request that holds the inode lock.
  void end_call();

 private:
  // Requests that may belong to one call.
  struct Sequence;

  std::atomic<bool> may_have_sequence_ = false;  // Spares other writes the mutex.
  Mutex mutex_;
  std::shared_ptr<Sequence> sequence_ ABSL_GUARDED_BY(mutex_);  // Null if its call has ended.
};

}  // namespace leasefs::fuse
