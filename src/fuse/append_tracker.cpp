#include "fuse/append_tracker.h"

#include "common/real_runtime.h"
#include "fuse/process_state.h"

namespace leasefs::fuse {
namespace {

using Clock = std::chrono::steady_clock;

// The kernel ends a request after 256 pages, and each buffer of a writev() takes at least one.
constexpr size_t kMinSplitRequestSize = 256;
// The least that 256 pages of a single buffer hold.
constexpr size_t kMinFullRequestSize = 255 * (4 * kKiB) + 1;
constexpr Duration kPollInterval = 200us;
// How long a recall waits for the next request of a call that has no counter.
constexpr Duration kNextRequestTimeout = 200ms;

}  // namespace

struct AppendTracker::Call {
  CallId id;
  std::atomic<bool> is_running = true;
  std::atomic<bool> is_watched = false;

  // Runs on its own thread: reading /proc blocks while the process waits for a FLUSH within exec.
  static void watch_until_returned(const std::weak_ptr<Call>& reference) {
    while (const std::shared_ptr<Call> call = reference.lock()) {
      if (identify_write_call(call->id.thread_id) != call->id.counter) call->is_running = false;
      if (!call->is_running) return;
      std::this_thread::sleep_for(kPollInterval);
    }
  }
};

client::AppendOptions AppendTracker::begin_request(pid_t thread_id, uint64_t kernel_offset,
                                                   size_t byte_count) {
  const std::scoped_lock lock(mutex_);
  CallId id{.thread_id = thread_id};
  if (byte_count >= kMinSplitRequestSize || last_call_id_) {
    id.counter = identify_write_call(thread_id);
  }
  const ByteRange previous =
      std::exchange(last_kernel_range_, {kernel_offset, kernel_offset + byte_count});
  std::shared_ptr<Call> call = last_call_.lock();
  client::AppendOptions options{.required_offset = std::exchange(last_end_, std::nullopt)};
  // Where a new call can have the id of the last one, only a full request justifies a refusal.
  const bool is_id_unique = id.counter && can_identify_asynchronous_writes();
  if (!is_id_unique && previous.end - previous.offset < kMinFullRequestSize) {
    options.required_offset.reset();
  }
  if (id != last_call_id_ || kernel_offset != previous.end) {
    options.required_offset.reset();
    if (call) std::exchange(call, nullptr)->is_running = false;
  }
  last_call_id_.reset();
  if (byte_count < (id.counter ? kMinSplitRequestSize : kMinFullRequestSize)) return options;
  last_call_id_ = id;
  if (!id.counter) {
    options.may_continue = [deadline = std::optional<Clock::time_point>()]() mutable {
      if (!deadline) deadline = Clock::now() + kNextRequestTimeout;
      return Clock::now() < *deadline;
    };
    return options;
  }
  if (!call) last_call_ = call = std::make_shared<Call>(*last_call_id_);
  options.may_continue = [call] {
    if (call->is_running && !call->is_watched.exchange(true)) {
      start_background_thread("leasefs-append", [reference = std::weak_ptr(call)] {
        Call::watch_until_returned(reference);
      }).detach();
    }
    return call->is_running.load();
  };
  return options;
}

void AppendTracker::finish_request(uint64_t end) {
  const std::scoped_lock lock(mutex_);
  last_end_ = end;
}

}  // namespace leasefs::fuse
