// Remembers which files this machine is resizing with truncate or fallocate. While such a call
// grows a file, Linux 7.3 gives stat() its cached size instead of a larger one in the reply.
#pragma once

#include <array>
#include <atomic>
#include <chrono>

#include "common/units.h"
#include "protocol/limits.h"

namespace leasefs::fuse {

// Files can share a slot, so a query may report another file's resize. Thread-safe.
class ResizeTracker {
 public:
  void begin_resize(FileId file_id) { ++get_slot(file_id).running_count; }
  void finish_resize(FileId file_id) {
    get_slot(file_id).finish_time = Clock::now();
    --get_slot(file_id).running_count;
  }
  bool is_resizing(FileId file_id) { return get_slot(file_id).running_count > 0; }
  // Also true between the calls of a loop, whose next request may not have been read yet.
  bool may_be_resizing(FileId file_id) {
    return is_resizing(file_id) || Clock::now() - get_slot(file_id).finish_time.load() < 1s;
  }

 private:
  using Clock = std::chrono::steady_clock;
  struct Slot {
    std::atomic<size_t> running_count = 0;
    std::atomic<Clock::time_point> finish_time;
  };

  Slot& get_slot(FileId file_id) { return slots_[file_id % slots_.size()]; }

  std::array<Slot, 1024> slots_;
};

}  // namespace leasefs::fuse
