// The recent client writes of one data server, as its heartbeats report them.
#pragma once

#include <span>

#include "common/runtime.h"
#include "protocol/control.pb.h"

namespace leasefs::metadata {

class WriteActivity {
 public:
  void add_heartbeat(const pb::Heartbeat::Request& previous, const pb::Heartbeat::Request& current,
                     LocalTime now);

  // How long the heartbeats have shown no backlog, and no finished write or read.
  [[nodiscard]] Duration get_idle_duration() const { return update_time_ - last_active_time_; }
  // True if writes have been queueing for more than a second.
  [[nodiscard]] bool is_saturated() const;
  // True if most of the `others` with a comparable write volume have a much higher service rate.
  // Latency is not compared, because clients queue at the slowest server even if it is only
  // slightly slower.
  [[nodiscard]] bool is_far_slower_than(std::span<const WriteActivity* const> others) const;
  // True if clients wait for the server's link.
  [[nodiscard]] bool is_link_congested() const { return congested_time_ == update_time_; }
  // True if clients have been waiting for the server's link for two seconds.
  [[nodiscard]] bool is_link_saturated() const;
  // True if most of the `others` take part in the writes, receive them with much less delay, and
  // have recently carried a much higher rate. A client's slow link delays all its servers alike.
  [[nodiscard]] bool is_link_far_slower_than(std::span<const WriteActivity* const> others) const;

 private:
  // Estimates the bytes that a disk finishes per second in which clients wait for it.
  class ServiceRate {
   public:
    void add_interval(double seconds, double busy_seconds, uint64_t finished_bytes,
                      uint64_t backlog_bytes);
    // Infinite before the first write.
    [[nodiscard]] double get_bytes_per_second() const;

   private:
    // Sums with exponential decay.
    double served_bytes_ = 0;
    double service_seconds_ = 0;
    double pending_busy_seconds_ = 0;  // Since the last interval with progress.
    uint64_t backlog_bytes_ = 0;
  };

  // The service rate, or the rate of the link if that has recently been the limit.
  [[nodiscard]] double get_attainable_rate() const;

  // Exponential moving averages.
  double bytes_per_second_ = 0;
  double link_bytes_per_second_ = 0;  // Of writes, copies and reads.
  double peak_link_bytes_per_second_ = 0;
  double utilization_ = 0;
  ServiceRate min_service_rate_;  // Counts only client writes.
  ServiceRate max_service_rate_;  // Also counts received copies, even while no client waited.
  LocalTime update_time_;
  LocalTime last_active_time_;
  LocalTime uncongested_time_;  // The last heartbeat without a queue in front of the link.
  LocalTime congested_time_ = LocalTime::min();  // The last one with such a queue.
  // The same, or the last one with writes and a long queue, even if no RESERVE waited.
  LocalTime link_limited_time_ = LocalTime::min();
  Duration queue_delay_{};
  uint64_t backlog_bytes_ = 0;
  bool has_high_latency_ = false;
};

}  // namespace leasefs::metadata
