// The kernel splits a long write call into requests and does not mark the last one. An append must
// therefore keep its layout until the calling thread has returned. See journal/fuse-appends.md.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <mutex>

namespace leasefs::fuse {

// Follows the append calls on one file, which the kernel runs one at a time. Thread-safe.
class AppendTracker {
 public:
  // Call it for each request. Returns a function that never blocks and is true while the call that
  // sent the request may send another; or an empty function if it cannot.
  std::function<bool()> track_request(pid_t thread_id, size_t byte_count);

 private:
  struct Call;

  std::mutex mutex_;
  std::weak_ptr<Call> last_call_;
};

}  // namespace leasefs::fuse
