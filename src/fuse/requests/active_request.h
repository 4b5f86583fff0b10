// What the request loop knows about the request that a thread is serving.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <optional>
#include <span>

#include "common/mutex.h"
#include "common/result.h"

namespace leasefs::fuse {

inline constexpr int kOpenForExecution = 0x20;  // The kernel's __FMODE_EXEC.

// A request is *abandoned* when the kernel has got an error for it although its handler still runs;
// see interrupt_monitor.h. The kernel rejects that handler's own reply.
class ActiveRequest {
 public:
  using Clock = std::chrono::steady_clock;

  // `message` is the request as read from /dev/fuse. The object is the calling thread's current
  // request until it is destroyed.
  explicit ActiveRequest(std::span<const char> message);
  ActiveRequest(const ActiveRequest&) = delete;
  ActiveRequest& operator=(const ActiveRequest&) = delete;
  ~ActiveRequest();

  static ActiveRequest& get_current();

  // Call it before each step that takes effect for the caller. Fails once it is abandoned.
  Status begin_effect();
  // Returns false if it is abandoned. Otherwise the kernel will get the handler's own reply, so the
  // handler must not block afterwards.
  bool begin_reply();
  // Refuses abandon() until `end_time`. Thread-safe, as is the next.
  void hold_caller(Clock::time_point end_time);
  [[nodiscard]] Clock::time_point get_hold_end() const;
  // Returns the errno value that describes the outcome, or nothing after begin_reply() and during a
  // hold. Thread-safe.
  std::optional<int> abandon();
  [[nodiscard]] bool has_begun_effect() const { return (state_ & kEffectBegun) != 0; }
  [[nodiscard]] bool is_abandoned() const { return (state_ & kAbandoned) != 0; }

  [[nodiscard]] bool is_lock_request() const;
  // True for READ and WRITE.
  [[nodiscard]] bool is_data_request() const;
  // True if the request refers to no inode but its directories.
  [[nodiscard]] bool is_for_directory_entries() const;
  // True if the request waits for data servers.
  [[nodiscard]] bool is_transfer() const;
  // True if the request could overtake `earlier`, which is abandoned, with a wrong result.
  [[nodiscard]] bool must_wait_for(const ActiveRequest& earlier) const;

  uint32_t opcode = 0;
  uint64_t id = 0;  // Increases with each request.
  uint64_t node_id = 0;
  uint64_t written_node_id = 0;  // The target of a WRITE or a COPY_FILE_RANGE.
  pid_t thread_id = 0;
  uint64_t interrupted_id = 0;      // The request to which an INTERRUPT refers.
  bool is_modifying = false;        // It changes data, names or attributes.
  bool is_barrier = false;          // See inode_barrier.h.
  bool may_precede_change = false;  // In the same system call, as a step of its path.
  bool is_append = false;
  bool is_execution = false;  // An OPEN by exec().
  bool is_for_page_cache = false;

 private:
  static constexpr unsigned kEffectBegun = 1;
  static constexpr unsigned kAbandoned = 2;
  static constexpr unsigned kReplyBegun = 4;

  std::atomic<unsigned> state_ = 0;
  mutable Mutex hold_mutex_;
  Clock::time_point hold_end_ ABSL_GUARDED_BY(hold_mutex_);
};

}  // namespace leasefs::fuse
