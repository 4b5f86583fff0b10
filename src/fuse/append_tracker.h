// The kernel splits a long write call into requests and does not mark the last one. An append must
// therefore keep its layout until the calling thread has returned. See journal/fuse-appends.md.
#pragma once

#include <sys/types.h>

#include <memory>
#include <mutex>

#include "client/session/session.h"

namespace leasefs::fuse {

// Follows the append calls on one file, which the kernel runs one at a time. Thread-safe.
class AppendTracker {
 public:
  // Call it for each request. Returns the options that keep the request's call contiguous.
  client::AppendOptions begin_request(pid_t thread_id, uint64_t kernel_offset, size_t byte_count);
  // Call it once the request's bytes are appended, with the offset at which they end.
  void finish_request(uint64_t end);

 private:
  struct Call;
  struct CallId {
    pid_t thread_id = 0;
    std::optional<uint64_t> counter;  // See identify_write_call().

    bool operator==(const CallId&) const = default;
  };

  std::mutex mutex_;
  // Of the last request, if its call may send another.
  std::optional<CallId> last_call_id_;
  ByteRange last_kernel_range_;
  std::optional<uint64_t> last_end_;
  std::weak_ptr<Call> last_call_;  // Expires when no recall can wait for it any more.
};

}  // namespace leasefs::fuse
