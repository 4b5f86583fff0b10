#include "fuse/append_tracker.h"

#include "common/real_runtime.h"
#include "fuse/process_state.h"

namespace leasefs::fuse {
namespace {

// The kernel ends a request after 256 pages, and each buffer of a writev() takes at least one.
constexpr size_t kMinSplitRequestSize = 256;
constexpr Duration kPollInterval = 200us;

}  // namespace

struct AppendTracker::Call {
  pid_t thread_id = 0;
  uint64_t id = 0;
  std::atomic<bool> is_running = true;
  std::atomic<bool> is_watched = false;

  // Runs on its own thread: reading /proc blocks while the process waits for a FLUSH within exec.
  static void watch_until_returned(const std::weak_ptr<Call>& reference) {
    while (const std::shared_ptr<Call> call = reference.lock()) {
      if (identify_write_call(call->thread_id) != call->id) call->is_running = false;
      if (!call->is_running) return;
      std::this_thread::sleep_for(kPollInterval);
    }
  }
};

std::function<bool()> AppendTracker::track_request(pid_t thread_id, size_t byte_count) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Call> call = last_call_.lock();
  const bool may_be_split = byte_count >= kMinSplitRequestSize;
  const auto id = may_be_split || call ? identify_write_call(thread_id) : std::nullopt;
  if (call && (call->thread_id != thread_id || call->id != id)) {
    std::exchange(call, nullptr)->is_running = false;
  }
  if (!may_be_split || !id) return {};
  if (!call) last_call_ = call = std::make_shared<Call>(thread_id, *id);
  return [call] {
    if (call->is_running && !call->is_watched.exchange(true)) {
      start_background_thread("leasefs-append", [reference = std::weak_ptr(call)] {
        Call::watch_until_returned(reference);
      }).detach();
    }
    return call->is_running.load();
  };
}

}  // namespace leasefs::fuse
