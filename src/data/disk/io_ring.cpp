#include "data/disk/io_ring.h"

#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <unistd.h>

namespace leasefs::data {
namespace {

// Rings count against RLIMIT_MEMLOCK of the user, which all servers on one machine share.
constexpr unsigned kQueueDepth = 128;
// Submitting a buffered read allocates its pages, which can be slow. Completions are reaped in
// between, or the disk would seem to hang. See journal/separate-machines.md.
constexpr unsigned kMaxSubmissionCount = 8;

}  // namespace

Result<std::unique_ptr<IoRing>> IoRing::create(RealRuntime& runtime) {
  io_uring ring{};
  if (const int result = io_uring_queue_init(kQueueDepth, &ring, 0); result < 0) {
    return make_system_error(-result, "cannot create an io_uring");
  }
  return std::unique_ptr<IoRing>(new IoRing(runtime, ring));
}

IoRing::IoRing(RealRuntime& runtime, const io_uring& ring)
    : runtime_(runtime), ring_(ring), wakeup_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  LEASEFS_CHECK(wakeup_descriptor_ >= 0);
  thread_ = start_background_thread("leasefs-disk", [this] { run_ring(); });
}

IoRing::~IoRing() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  wake_thread();
  thread_.join();
  io_uring_queue_exit(&ring_);
  close(wakeup_descriptor_);
}

void IoRing::submit_operation(std::unique_ptr<Operation> operation) {
  MutexLock lock(mutex_);
  const bool needs_wakeup = std::exchange(is_waiting_, false);
  queue_.push_back(std::move(operation));
  lock.unlock();
  if (needs_wakeup) wake_thread();
}

void IoRing::wake_thread() const {
  eventfd_write(wakeup_descriptor_, 1);
}

void IoRing::run_ring() {
  // This thread and the kernel's workers then preempt no other thread when they wake. So on a
  // saturated core, writes collect into larger groups. See journal/data-server-cpu.md.
  const sched_param parameters{};
  std::ignore = sched_setscheduler(0, SCHED_BATCH, &parameters);
  while (true) {
    if (!std::exchange(is_wakeup_armed_, true)) {
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      io_uring_prep_poll_add(entry, wakeup_descriptor_, POLLIN);
      io_uring_sqe_set_data(entry, nullptr);
    }
    bool can_submit_more = false;
    {
      const MutexLock lock(mutex_);
      if (is_stopping_ && queue_.empty() && running_count_ == 0) return;
      // One entry stays free for the wakeup.
      for (; !queue_.empty() && running_count_ + 1 < kQueueDepth; ++running_count_) {
        can_submit_more = io_uring_sq_ready(&ring_) >= kMaxSubmissionCount;
        if (can_submit_more) break;
        io_uring_sqe* entry = io_uring_get_sqe(&ring_);
        queue_.front()->prepare_entry(*entry);
        io_uring_sqe_set_data(entry, queue_.front().release());
        queue_.pop_front();
      }
      is_waiting_ = queue_.empty();  // Otherwise the thread comes back without a wakeup.
    }
    const int result = io_uring_submit_and_wait(&ring_, can_submit_more ? 0 : 1);
    LEASEFS_CHECK(result >= 0 || result == -EINTR || result == -EAGAIN || result == -EBUSY);
    {
      const MutexLock lock(mutex_);
      is_waiting_ = false;
    }
    reap_completions();
  }
}

void IoRing::reap_completions() {
  std::vector<std::pair<std::unique_ptr<Operation>, int>> completions;
  for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&ring_, &entry) == 0;) {
    if (auto* operation = static_cast<Operation*>(io_uring_cqe_get_data(entry))) {
      completions.emplace_back(operation, entry->res);
    } else {
      eventfd_t wakeup_count = 0;
      eventfd_read(wakeup_descriptor_, &wakeup_count);
      is_wakeup_armed_ = false;
    }
    io_uring_cqe_seen(&ring_, entry);
  }
  if (completions.empty()) return;
  running_count_ -= completions.size();
  // The kernel cancels an operation for which it cannot start a worker thread, as at RLIMIT_NPROC
  // or pids.max. That says nothing about the disk.
  for (auto& [operation, result] : completions) {
    if (result != -ECANCELED) continue;
    const ssize_t size = operation->run_system_call();
    result = size < 0 ? -errno : static_cast<int>(size);
  }
  runtime_.run_locked([&] {
    for (auto& [operation, result] : completions) {
      if (result == -EINTR || result == -EAGAIN || !operation->handle_completion(result)) {
        submit_operation(std::move(operation));
      }
    }
    completions.clear();
  });
}

}  // namespace leasefs::data
