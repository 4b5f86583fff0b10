// An io_uring with its own thread, which submits operations and delivers completions in batches.
#pragma once

#include <liburing.h>

#include <thread>

#include "common/mutex.h"
#include "common/real_runtime.h"

namespace leasefs::data {

class IoRing {
 public:
  class Operation {
   public:
    virtual ~Operation() = default;

    // Called on the ring's thread.
    virtual void prepare_entry(io_uring_sqe& entry) = 0;
    // Makes the equivalent system call, where there is no ring or the ring has no worker thread.
    // Returns its result and sets errno.
    virtual ssize_t run_system_call() = 0;
    // Takes a byte count or -errno. Returns false to be prepared and submitted again, as after a
    // short transfer.
    virtual bool handle_completion(int result) = 0;
    // Called last. Only this one runs under the runtime's mutex.
    virtual void deliver_result() = 0;
  };

  static Result<std::unique_ptr<IoRing>> create(RealRuntime& runtime);
  // Waits for the submitted operations.
  ~IoRing();

  // Called under the runtime's mutex. The ring's thread is woken after that is released.
  void submit_operation(std::unique_ptr<Operation> operation);

 private:
  // Without running operations the thread waits outside the ring, where the kernel does not count
  // that as I/O wait.
  enum class Wait : uint8_t { kNone, kRing, kSignal };

  // A deferred wakeup may outlive the ring.
  struct Wakeups {
    explicit Wakeups(int event_descriptor) : descriptor(event_descriptor) {}
    Wakeups(const Wakeups&) = delete;
    ~Wakeups();

    void wake_thread(Wait wait);

    const int descriptor;
    ThreadSignal idle_signal;
  };

  IoRing(RealRuntime& runtime, const io_uring& ring, std::shared_ptr<Wakeups> wakeups);

  void run_ring();
  void reap_completions();
  // Returns the wait that the caller must end.
  Wait queue_operation(std::unique_ptr<Operation> operation);

  RealRuntime& runtime_;
  io_uring ring_;
  const std::shared_ptr<Wakeups> wakeups_;

  Mutex mutex_;
  std::deque<std::unique_ptr<Operation>> queue_ ABSL_GUARDED_BY(mutex_);
  // The thread checks `queue_` again only after a wakeup.
  Wait wait_ ABSL_GUARDED_BY(mutex_) = Wait::kNone;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;

  // Used only by the ring's thread.
  size_t running_count_ = 0;
  bool is_wakeup_armed_ = false;

  std::thread thread_;
};

}  // namespace leasefs::data
