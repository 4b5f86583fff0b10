// Closes descriptors on a thread, and delays the close that frees a removed file's blocks.
#pragma once

#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <deque>

#include "common/runtime.h"
#include "common/units.h"

namespace leasefs::data {

struct SpaceReclaimerOptions {
  // An old checkpoint is often removed just before the first write of the next one arrives.
  Duration min_delay = 500ms;
  Duration max_delay = 1min;
  // The disk counts as busy until this long after a large write.
  Duration idle_delay = 200ms;
  // Nothing is delayed while the file system has fewer bytes, or a smaller share, available.
  uint64_t min_free_bytes = 8 * kGiB;
  double min_free_share = 0.1;
};

// Freeing and discarding blocks competes with writes, so it waits until the disk is idle, unless
// free space is low. See journal/space-reclamation.md. All methods are thread-safe.
class SpaceReclaimer {
 public:
  // `thread` has one thread. Call stop() and join it before destroying this object.
  explicit SpaceReclaimer(asio::thread_pool& thread, SpaceReclaimerOptions options = {})
      : thread_(thread), options_(options), timer_(thread) {}

  void record_write(uint64_t byte_count);
  void close_descriptor(int descriptor);
  // Ends all present and future delays.
  void stop();

 private:
  using Clock = std::chrono::steady_clock;
  struct RemovedFile {
    int descriptor;
    Clock::time_point removal_time;
  };

  [[nodiscard]] bool is_due(const RemovedFile& file) const;
  void close_due_files();

  asio::thread_pool& thread_;
  const SpaceReclaimerOptions options_;
  std::atomic<Clock::time_point> last_write_time_;

  // Used only on `thread_`.
  asio::steady_timer timer_;
  std::deque<RemovedFile> files_;  // Oldest first.
  bool is_stopped_ = false;
};

}  // namespace leasefs::data
