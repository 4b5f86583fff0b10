// The threads that read and serve the kernel's requests. See journal/fuse-request-loop.md.
#pragma once

#include <fuse_lowlevel.h>

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <span>

#include "common/mutex.h"
#include "common/real_runtime.h"
#include "fuse/requests/interrupt_monitor.h"
#include "fuse/requests/request_buffer.h"
#include "system/files.h"

namespace leasefs::fuse {

struct FileSystem;

// One thread, the *reader*, serves request after request without a context switch. It hands that
// role to another thread before a handler blocks, which the handler must announce with
// announce_blocking() unless it waits for a task. A backlog adds readers, up to one per core, and
// they park again when it has ended. The number of blocked handlers has no limit.
class RequestLoop {
 public:
  RequestLoop(FileSystem& file_system, const Runtime& runtime, InterruptMonitor& interrupt_monitor);

  // Returns when the file system is unmounted or fuse_session_exit() has been called by a signal
  // handler, and every handler has returned. Calls `on_stall` if that takes long: a handler may be
  // waiting for a request that nobody serves any more.
  Status run(const std::function<void()>& on_stall);
  // For handlers. Answers a WRITE, but not before `time`.
  void reply_write_at(fuse_req_t request, size_t byte_count, LocalTime time);
  // Runs `job`, which may wait for a request, in a new thread for which run() waits as for a
  // handler. Returns false if the loop has stopped or no thread can be started.
  bool start_job(std::function<void()> job);

 private:
  struct WriteReply {
    fuse_req_t request;
    size_t byte_count;
  };

  void run_worker();
  void record_thread_exit();
  // Returns true if the handler has blocked, so that the calling thread is no reader.
  bool serve_request(std::span<char> message);
  void send_due_replies(LocalTime now);
  // Returns false if the calling thread, which is then no reader, should exit.
  bool wait_for_work();
  // The same, after a handler that has blocked.
  bool resume_reading(RequestBuffer& buffer);
  // The calling thread is no reader. Returns as wait_for_work().
  bool park_thread(MutexLock<Mutex>& lock) ABSL_NO_THREAD_SAFETY_ANALYSIS;
  void release_reader_role();
  void stop(Status status);
  void add_reader() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  FileSystem& file_system_;
  fuse_session* session_;
  const Runtime& runtime_;
  InterruptMonitor& interrupt_monitor_;
  system::FileDescriptor stop_event_;
  size_t max_reader_count_;

  std::atomic<LocalTime> large_write_time_{LocalTime()};  // See RequestBuffer.
  // The first key of `deferred_replies_`, so that a request without a due reply takes no lock.
  std::atomic<LocalTime> next_reply_time_{LocalTime::max()};

  Mutex mutex_;
  std::multimap<LocalTime, WriteReply> deferred_replies_ ABSL_GUARDED_BY(mutex_);
  std::vector<ThreadSignal*> parked_threads_ ABSL_GUARDED_BY(mutex_);
  size_t thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t reader_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // The readers that sleep until a request or a reply is due.
  size_t polling_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<Status> result_ ABSL_GUARDED_BY(mutex_);
  std::condition_variable_any thread_exited_;
};

}  // namespace leasefs::fuse
