// Passes a value from one request to the next one of the same thread.
#pragma once

#include <sys/types.h>

#include <array>
#include <optional>

#include "common/mutex.h"
#include "common/units.h"

namespace leasefs::fuse {

// Thread-safe.
template <typename Value>
class NextRequestCache {
 public:
  explicit NextRequestCache(Duration lifetime) : lifetime_(lifetime) {}

  void store_value(pid_t thread_id, Value value) {
    if (thread_id == 0) return;  // The kernel reports 0 for every thread of another PID namespace.
    Slot& slot = get_slot(thread_id);
    const MutexLock lock(slot.mutex);
    slot.thread_id = thread_id;
    slot.expiry = Clock::now() + lifetime_;
    slot.value = std::move(value);
  }

  // Removes the thread's value. Call it at the start of each request.
  std::optional<Value> take_value(pid_t thread_id) {
    Slot& slot = get_slot(thread_id);
    const MutexLock lock(slot.mutex);
    if (slot.thread_id != thread_id) return std::nullopt;
    std::optional<Value> value = std::exchange(slot.value, std::nullopt);
    if (value && Clock::now() >= slot.expiry) return std::nullopt;
    return value;
  }

 private:
  using Clock = std::chrono::steady_clock;

  struct Slot {
    Mutex mutex;
    pid_t thread_id ABSL_GUARDED_BY(mutex) = 0;
    Clock::time_point expiry ABSL_GUARDED_BY(mutex);
    std::optional<Value> value ABSL_GUARDED_BY(mutex);
  };

  Slot& get_slot(pid_t thread_id) { return slots_[static_cast<size_t>(thread_id) % slots_.size()]; }

  Duration lifetime_;
  std::array<Slot, 1024> slots_;
};

}  // namespace leasefs::fuse
