#include "data/disk/io_ring.h"

#include <absl/container/inlined_vector.h>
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
  const int descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (descriptor < 0) return make_system_error(errno, "cannot create an eventfd");
  auto wakeups = std::make_shared<Wakeups>(descriptor);
  io_uring ring{};
  if (const int result = io_uring_queue_init(kQueueDepth, &ring, 0); result < 0) {
    return make_system_error(-result, "cannot create an io_uring");
  }
  return std::unique_ptr<IoRing>(new IoRing(runtime, ring, std::move(wakeups)));
}

IoRing::Wakeups::~Wakeups() {
  close(descriptor);
}

void IoRing::Wakeups::wake_thread(Wait wait) {
  if (wait == Wait::kRing) eventfd_write(descriptor, 1);
  if (wait == Wait::kSignal) idle_signal.notify();
}

IoRing::IoRing(RealRuntime& runtime, const io_uring& ring, std::shared_ptr<Wakeups> wakeups)
    : runtime_(runtime), ring_(ring), wakeups_(std::move(wakeups)) {
  thread_ = start_background_thread("leasefs-disk", [this] { run_ring(); });
}

IoRing::~IoRing() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  wakeups_->wake_thread(Wait::kRing);
  wakeups_->wake_thread(Wait::kSignal);
  thread_.join();
  io_uring_queue_exit(&ring_);
}

void IoRing::submit_operation(std::unique_ptr<Operation> operation) {
  if (const Wait wait = queue_operation(std::move(operation)); wait != Wait::kNone) {
    runtime_.defer_wakeup([wakeups = wakeups_, wait] { wakeups->wake_thread(wait); });
  }
}

IoRing::Wait IoRing::queue_operation(std::unique_ptr<Operation> operation) {
  const MutexLock lock(mutex_);
  queue_.push_back(std::move(operation));
  return std::exchange(wait_, Wait::kNone);
}

void IoRing::run_ring() {
  // This thread and the kernel's workers then preempt no other thread when they wake. So on a
  // saturated core, writes collect into larger groups. See journal/data-server-cpu.md.
  const sched_param parameters{};
  std::ignore = sched_setscheduler(0, SCHED_BATCH, &parameters);
  while (true) {
    absl::InlinedVector<Operation*, kMaxSubmissionCount> operations;
    MutexLock lock(mutex_);
    if (queue_.empty() && running_count_ == 0) {
      if (is_stopping_) return;
      wait_ = Wait::kSignal;
      lock.unlock();
      wakeups_->idle_signal.wait();
      continue;
    }
    // One entry stays free for the wakeup.
    const auto can_submit = [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      return !queue_.empty() && running_count_ + 1 < kQueueDepth;
    };
    for (; can_submit() && operations.size() + io_uring_sq_ready(&ring_) < kMaxSubmissionCount;
         ++running_count_) {
      operations.push_back(queue_.front().release());
      queue_.pop_front();
    }
    const bool can_submit_more = can_submit();
    if (queue_.empty()) wait_ = Wait::kRing;  // Otherwise the thread comes back without a wakeup.
    lock.unlock();
    for (Operation* operation : operations) {
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      operation->prepare_entry(*entry);
      io_uring_sqe_set_data(entry, operation);
    }
    if (!std::exchange(is_wakeup_armed_, true)) {
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      io_uring_prep_poll_add(entry, wakeups_->descriptor, POLLIN);
      io_uring_sqe_set_data(entry, nullptr);
    }
    const int result = io_uring_submit_and_wait(&ring_, can_submit_more ? 0 : 1);
    LEASEFS_CHECK(result >= 0 || result == -EINTR || result == -EAGAIN || result == -EBUSY);
    {
      const MutexLock completion_lock(mutex_);
      wait_ = Wait::kNone;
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
      eventfd_read(wakeups_->descriptor, &wakeup_count);
      is_wakeup_armed_ = false;
    }
    io_uring_cqe_seen(&ring_, entry);
  }
  if (completions.empty()) return;
  running_count_ -= completions.size();
  std::vector<std::unique_ptr<Operation>> finished;
  finished.reserve(completions.size());
  for (auto& [operation, result] : completions) {
    // The kernel cancels an operation for which it cannot start a worker thread, as at RLIMIT_NPROC
    // or pids.max. That says nothing about the disk.
    if (result == -ECANCELED) {
      const ssize_t size = operation->run_system_call();
      result = size < 0 ? -errno : static_cast<int>(size);
    }
    if (result == -EINTR || result == -EAGAIN || !operation->handle_completion(result)) {
      queue_operation(std::move(operation));
    } else {
      finished.push_back(std::move(operation));
    }
  }
  runtime_.run_locked([&] {
    for (const auto& operation : finished) operation->deliver_result();
    finished.clear();
  });
}

}  // namespace leasefs::data
