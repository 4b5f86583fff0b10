// How many bytes may be on the way in one direction of a data server's link.
#pragma once

#include "common/units.h"

namespace leasefs::data {

// By Little's law, the window settles at the link's rate times the delay that it aims for. It needs
// no rate estimate and no probes: each grant measures the path. See journal/flow-control.md.
class TransferWindow {
 public:
  // The delays count from when the grant was issued.
  struct Sample {
    uint64_t byte_count = 0;
    LocalTime first_byte_time;
    Duration first_byte_delay{};  // One round trip, with the queue in front of the link.
    Duration last_byte_delay{};
    bool is_window_limited = false;  // Requests waited for the window; only then may it grow.
    bool has_small_reads = false;
  };

  static constexpr uint64_t kMinSize = 256 * kKiB;
  static constexpr uint64_t kMaxSize = 128 * kMiB;

  void add_sample(const Sample& sample);

  [[nodiscard]] uint64_t get_size() const { return static_cast<uint64_t>(size_); }
  // After this time a grant stops counting against the window, because its client is delaying it.
  [[nodiscard]] Duration get_grant_timeout() const;
  // The recent mean of the first byte's delay, less the unloaded round trip.
  [[nodiscard]] Duration get_queue_delay() const { return mean_queue_delay_; }

 private:
  double size_ = kMiB;
  Duration round_trip_time_ = Duration::max();
  Duration queue_delay_{};  // As of `queue_delay_time_`.
  LocalTime queue_delay_time_;
  Duration mean_queue_delay_{};
  Duration mean_transfer_time_ = 100ms;
};

}  // namespace leasefs::data
