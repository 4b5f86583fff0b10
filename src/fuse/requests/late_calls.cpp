#include "fuse/requests/late_calls.h"

#include <linux/fuse.h>

namespace leasefs::fuse {
namespace {

// It only frees the entries of threads that send no further request.
constexpr Duration kTracedCallLifetime = 10min;
// Nothing shows the end of an untraced call, so its thread's next change counts as late.
constexpr Duration kUntracedCallLifetime = 10s;
// A queue marker never arrives if the mount point has been moved.
constexpr Duration kMarkerTimeout = 10s;

}  // namespace

// The session ends before this object, so the callback shares only the state of the barrier.
LateCalls::LateCalls(client::OriginClock& clock, const InodeBarrier& barrier) : clock_(clock) {
  clock.set_lapse_callback([barrier] { barrier.start_queue_marker(); });
}

CallOrigin LateCalls::find_origin(const ActiveRequest& request) {
  const LocalTime now = std::chrono::steady_clock::now();
  const CallOrigin origin = clock_.get_origin(now);
  const client::OriginClock::Lapse lapse = clock_.get_last_lapse();
  if (lapse.origin.client_id == 0) return origin;
  const MutexLock lock(mutex_);
  if (marked_end_time_ < lapse.end_time && request.opcode == FUSE_GETATTR &&
      request.node_id == kPrivateDirectoryId) {
    marked_end_time_ = lapse.end_time;
    marker_id_ = request.id;
  }
  const bool may_precede_end = marked_end_time_ >= lapse.end_time
                                   ? request.id < marker_id_
                                   : now < lapse.end_time + kMarkerTimeout;
  return may_precede_end ? lapse.origin : origin;
}

LateCalls::Call LateCalls::describe_call(pid_t thread_id, const CallOrigin& origin) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  return {origin, call,
          std::chrono::steady_clock::now() + (call ? kTracedCallLifetime : kUntracedCallLifetime)};
}

void LateCalls::store_call(pid_t thread_id, const Call& call) {
  const MutexLock lock(mutex_);
  const auto [entry, is_new] = calls_.try_emplace(thread_id, call);
  // Every thread of another PID namespace has the id 0.
  if (!is_new && call.expiry > entry->second.expiry) {
    const bool is_earlier = entry->second.origin.time < call.origin.time &&
                            entry->second.expiry > std::chrono::steady_clock::now();
    entry->second = {is_earlier ? entry->second.origin : call.origin, call.system_call,
                     call.expiry};
  }
  last_expiry_ = std::max(last_expiry_, call.expiry);
  has_calls_ = true;
}

std::optional<LateCalls::Call> LateCalls::take_call(pid_t thread_id) {
  if (!has_calls_) return std::nullopt;
  const LocalTime now = std::chrono::steady_clock::now();
  MutexLock lock(mutex_);
  if (now >= last_expiry_) calls_.clear();
  const auto entry = calls_.find(thread_id);
  std::optional<Call> call;
  if (entry != calls_.end()) call = entry->second;
  if (call && thread_id != 0) calls_.erase(entry);
  has_calls_ = !calls_.empty();
  lock.unlock();
  if (!call || now >= call->expiry || read_system_call(thread_id) != call->system_call) {
    return std::nullopt;
  }
  return call;
}

}  // namespace leasefs::fuse
