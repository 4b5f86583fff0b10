// The kernel caches no attributes, so within one open() or stat() it sends LOOKUP and then
// GETATTR. This cache answers the second request with the result of the first.
#pragma once

#include <array>
#include <mutex>
#include <optional>

#include "common/units.h"
#include "protocol/namespace.pb.h"

namespace leasefs::fuse {

// An entry serves only the next request of the thread that made the lookup. Thread-safe.
class LookupCache {
 public:
  void store_attributes(pid_t thread_id, pb::Attributes attributes) {
    if (thread_id == 0) return;  // The kernel reports 0 for every thread of another PID namespace.
    Slot& slot = get_slot(thread_id);
    const std::scoped_lock lock(slot.mutex);
    slot.thread_id = thread_id;
    slot.expiry = Clock::now() + kLifetime;
    slot.attributes = std::move(attributes);
  }

  // Removes the thread's entry. Call it at the start of each request.
  std::optional<pb::Attributes> take_attributes(pid_t thread_id) {
    Slot& slot = get_slot(thread_id);
    const std::scoped_lock lock(slot.mutex);
    if (slot.thread_id != thread_id) return std::nullopt;
    std::optional<pb::Attributes> attributes = std::exchange(slot.attributes, std::nullopt);
    if (attributes && Clock::now() >= slot.expiry) return std::nullopt;
    return attributes;
  }

 private:
  using Clock = std::chrono::steady_clock;
  // Bounds the age after the rare call that ends with a lookup, such as open(O_PATH).
  static constexpr Duration kLifetime = 2ms;

  struct Slot {
    std::mutex mutex;
    pid_t thread_id = 0;
    Clock::time_point expiry;
    std::optional<pb::Attributes> attributes;
  };

  Slot& get_slot(pid_t thread_id) { return slots_[static_cast<size_t>(thread_id) % slots_.size()]; }

  std::array<Slot, 1024> slots_;
};

}  // namespace leasefs::fuse
