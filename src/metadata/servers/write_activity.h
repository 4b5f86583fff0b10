// The recent client writes of one data server, as its heartbeats report them.
#pragma once

#include "common/runtime.h"
#include "protocol/control.pb.h"

namespace leasefs::metadata {

class WriteActivity {
 public:
  // Totals over the intervals between consecutive heartbeats of one process.
  struct Progress {
    double seconds = 0;
    double byte_count = 0;  // Of finished WRITEs and received copies.
  };

  void add_heartbeat(const pb::Heartbeat::Request& previous, const pb::Heartbeat::Request& current,
                     LocalTime now);

  // How long the heartbeats have shown no backlog, and no finished write or read.
  [[nodiscard]] Duration get_idle_duration() const { return update_time_ - last_active_time_; }
  [[nodiscard]] Progress get_progress() const { return progress_; }
  // The bytes per second of writes and received copies, as a moving average.
  [[nodiscard]] double get_rate() const { return bytes_per_second_; }
  // True if the announced and received writes need more than a moment at get_rate().
  [[nodiscard]] bool has_queue() const;
  // Estimates the bytes per second that clients could write, also while they wait for another
  // server. It is 0 before the first write.
  [[nodiscard]] double get_capacity() const { return capacity_; }

 private:
  void update_capacity(double seconds, double busy_seconds, uint64_t byte_count, bool is_saturated);

  Progress progress_;
  double bytes_per_second_ = 0;
  double peak_bytes_per_second_ = 0;
  double capacity_ = 0;
  // Sums with exponential decay, of the client writes and of the time that they took.
  double served_bytes_ = 0;
  double service_seconds_ = 0;
  double pending_busy_seconds_ = 0;  // Since the last interval with a finished write.
  uint64_t queued_bytes_ = 0;
  LocalTime update_time_;
  LocalTime last_active_time_;
  // The last heartbeat with writes and a queue in front of the link.
  LocalTime link_limited_time_ = LocalTime::min();
};

}  // namespace leasefs::metadata
