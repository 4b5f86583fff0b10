#include "fuse/names/timed_replies.h"

#include <fmt/format.h>
#include <linux/fuse.h>

#include <csignal>
#include <fstream>

#include "fuse/process/thread_status.h"
#include "fuse/requests/kernel_connection.h"
#include "fuse/requests/reply_deadline.h"

namespace leasefs::fuse {
namespace {

constexpr Duration kKernelTimeout = 4ms;  // Rounded down to ticks, and at least one.
constexpr Duration kTimeoutPollInterval = 2ms;
// A thread that has run for this long since its reply has left the request.
constexpr Duration kReplyProcessorTime = 1ms;
constexpr size_t kReplyTimeSlotCount = 32'768;
constexpr size_t kChangeTimeSlotCount = 4096;

Duration convert_to_duration(timespec time) {
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return convert_to_duration(time);
}

// Returns 0 if the kernel does not report it.
Duration read_processor_time(pid_t thread_id) {
  int64_t time_ns = 0;
  std::ifstream(fmt::format("/proc/{0}/task/{0}/schedstat", thread_id)) >> time_ns;
  return Duration(time_ns);
}

// The reply has woken the thread. Until it has applied the reply, it sleeps only for an allocation,
// and uninterruptibly. It may do so afterwards for the lock of a directory, whose holder is waiting
// for this revocation.
bool has_left_request(pid_t thread_id, bool may_be_allocating) {
  const ThreadStatus status = ThreadStatus::read_thread(thread_id);
  if (status.is_empty()) return kill(thread_id, 0) != 0 && errno == ESRCH;
  const std::string_view state = status.get_text("State");
  return !state.starts_with('R') && !(may_be_allocating && state.starts_with('D'));
}

}  // namespace

TimedReplies::Permit::Permit(TimedReplies& replies, pid_t thread_id, Duration deadline)
    : replies_(replies), thread_id_(thread_id), deadline_(deadline) {
  const LocalTime now = Clock::now();
  const MutexLock lock(replies.mutex_);
  number_ = ++replies.reply_count_;
  replies.replies_[thread_id] = {number_};
  if (now < replies.next_removal_time_) return;
  replies.next_removal_time_ = now + kApplicationTimeout;
  absl::erase_if(replies.replies_, [&](const auto& entry) {
    return now - entry.second.send_time.value_or(now) > kApplicationTimeout;
  });
}

TimedReplies::Permit::~Permit() {
  const MutexLock lock(replies_.mutex_);
  const auto position = replies_.replies_.find(thread_id_);
  if (position != replies_.replies_.end() && position->second.number == number_) {
    position->second.send_time = Clock::now();
    position->second.may_allocate = may_allocate_;
  }
}

int TimedReplies::Permit::reply_entry(fuse_req_t request, const fuse_entry_param& entry,
                                      bool may_allocate) {
  may_allocate_ = may_allocate;
  const auto timeout_ns = static_cast<uint32_t>(replies_.timeout_.count());
  fuse_entry_out body{.nodeid = entry.ino,
                      .entry_valid_nsec = timeout_ns,
                      .attr_valid_nsec = timeout_ns,
                      .attr = encode_kernel_attributes(entry.attr)};
  const ReplyDeadline deadline(deadline_, {&body.entry_valid_nsec, &body.attr_valid_nsec});
  return fuse_reply_buf(request, reinterpret_cast<const char*>(&body), sizeof(body));
}

int TimedReplies::Permit::reply_attributes(fuse_req_t request,
                                           const fuse_entry_param& entry) const {
  fuse_attr_out body{.attr_valid_nsec = static_cast<uint32_t>(replies_.timeout_.count()),
                     .attr = encode_kernel_attributes(entry.attr)};
  const ReplyDeadline deadline(deadline_, {&body.attr_valid_nsec, &body.attr_valid_nsec});
  return fuse_reply_buf(request, reinterpret_cast<const char*>(&body), sizeof(body));
}

TimedReplies::TimedReplies()
    : reply_times_(kReplyTimeSlotCount), change_times_(kChangeTimeSlotCount) {
  timespec resolution{};
  clock_getres(CLOCK_MONOTONIC_COARSE, &resolution);
  tick_duration_ = std::max(convert_to_duration(resolution), Duration(1));
  timeout_ = tick_duration_ * std::max<int64_t>(kKernelTimeout / tick_duration_, 1);
  for (auto& time : reply_times_) time = LocalTime::min();
  for (auto& time : change_times_) time = LocalTime::min();
}

// The kernel reports 0 for every thread of another PID namespace.
std::unique_ptr<TimedReplies::Permit> TimedReplies::acquire_permit(const Runtime& runtime,
                                                                   pid_t thread_id,
                                                                   LocalTime expiry) {
  const Duration boot_time = read_clock(CLOCK_BOOTTIME);  // First, so a pause shortens the permit.
  const Duration duration = expiry - kLeaseMargin - runtime.get_time();
  if (thread_id == 0 || duration <= 0s || is_changing_names(thread_id)) return nullptr;
  return std::make_unique<Permit>(*this, thread_id, boot_time + duration);
}

Task<> TimedReplies::wait_for_timeouts(Runtime& runtime) {
  std::vector<AwaitedReply> awaited_replies;
  {
    const MutexLock lock(mutex_);
    for (const auto& [thread_id, reply] : replies_) {
      awaited_replies.push_back({thread_id, reply.number});
    }
  }
  while (true) {
    std::erase_if(awaited_replies, [this](AwaitedReply& awaited) { return is_applied(awaited); });
    if (awaited_replies.empty()) break;
    co_await sleep_for(runtime, kTimeoutPollInterval);
  }
  Duration end_time{};
  {
    const MutexLock lock(mutex_);
    end_time = timeout_end_;
  }
  while (read_clock(CLOCK_MONOTONIC_COARSE) < end_time) {
    co_await sleep_for(runtime, kTimeoutPollInterval);
  }
}

bool TimedReplies::is_applied(AwaitedReply& awaited) {
  MutexLock lock(mutex_);
  auto position = replies_.find(awaited.thread_id);
  if (position == replies_.end()) return true;
  if (position->second.number == awaited.number) {
    const std::optional<LocalTime> send_time = position->second.send_time;
    if (!send_time) return false;
    if (Clock::now() - *send_time > kApplicationTimeout) {
      replies_.erase(position);
      return true;
    }
    const bool may_be_allocating =
        position->second.may_allocate && Clock::now() - *send_time < kLeaseMargin;
    lock.unlock();
    if (!has_left_request(awaited.thread_id, may_be_allocating)) {
      const Duration time = read_processor_time(awaited.thread_id);
      if (!awaited.processor_time) awaited.processor_time = time;
      if (time - *awaited.processor_time < kReplyProcessorTime) return false;
    }
    lock.lock();
    position = replies_.find(awaited.thread_id);
    if (position != replies_.end() && position->second.number == awaited.number) {
      replies_.erase(position);
    }
  }
  // A timeout includes its last tick, and the clock may show the first one a moment late.
  timeout_end_ = read_clock(CLOCK_MONOTONIC_COARSE) + timeout_ + tick_duration_ * 3 / 2;
  return true;
}

}  // namespace leasefs::fuse
