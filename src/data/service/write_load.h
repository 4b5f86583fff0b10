// Measures the client write load, and derives the backlog limit and the pace of background work
// from it.
#pragma once

#include <functional>

#include "common/decaying_sum.h"
#include "rpc/channel.h"

namespace leasefs::data {

class WriteLoad {
 public:
  explicit WriteLoad(Runtime& runtime);

  // Uses the owner id of `channel` to count the active connections.
  void start_write(rpc::Channel& channel, uint64_t byte_count);
  void finish_write(uint64_t byte_count, Duration latency);
  // Instead of finish_write(), for bytes that do not count as written.
  void cancel_write(uint64_t byte_count);

  // The connections that have written recently; at least 1.
  [[nodiscard]] uint64_t get_channel_count() const;
  // A constant, plus what has become durable in the last fraction of a second.
  [[nodiscard]] uint64_t get_backlog_limit() const;
  [[nodiscard]] uint64_t get_backlog_bytes() const { return backlog_bytes_; }
  [[nodiscard]] double get_bytes_per_second() const { return bytes_per_second_; }
  // The total time during which there was a backlog.
  [[nodiscard]] Duration get_busy_time() const;

  // The limit for copies that are not urgent; 0 for none.
  void set_copy_limit(uint64_t bytes_per_second) { copy_bucket_.rate_limit = bytes_per_second; }
  [[nodiscard]] uint64_t get_copy_limit() const { return copy_bucket_.rate_limit; }
  // 0 for none.
  void set_scrub_limit(uint64_t bytes_per_second) { scrub_bucket_.rate_limit = bytes_per_second; }
  // Delays `byte_count` bytes of background I/O, so that it takes a small share of the disk while
  // clients write.
  Task<> pace_maintenance(uint64_t byte_count);
  // Also applies the scrub limit.
  Task<> pace_scrub(uint64_t byte_count);
  // Also applies the copy limit. Returns as soon as `is_urgent` does.
  Task<> pace_copy(uint64_t byte_count, std::function<bool()> is_urgent);
  // Applies the share of pace_maintenance() to the source of a copy. Returns false instead of
  // waiting.
  bool try_admit_copy_read(uint64_t byte_count);

 private:
  struct Window {
    uint64_t number = 0;
    uint64_t channel_count = 0;
    uint64_t write_count = 0;
    uint64_t written_bytes = 0;
    Duration total_latency{};
    Duration busy_time{};
  };
  // It allows no burst: `byte_count` has been admitted and must drain before the next admission.
  struct TokenBucket {
    double byte_count = 0;
    LocalTime time;
    uint64_t rate_limit = 0;  // Bytes per second; 0 for none.
  };

  void advance_time();
  void update_throughput();
  // Admits `byte_count` bytes and returns 0, or returns the delay before the next attempt.
  Duration take_tokens(TokenBucket& bucket, uint64_t byte_count);
  Task<> wait_for_tokens(TokenBucket& bucket, uint64_t byte_count, std::function<bool()> is_urgent);
  // 0 for no limit.
  [[nodiscard]] double get_background_rate(double limit) const;

  Runtime& runtime_;
  uint64_t backlog_bytes_ = 0;
  DecayingSum durable_bytes_;
  double bytes_per_second_ = 256 * kMiB;
  Duration busy_time_{};  // Up to last_event_time_.
  Window window_;
  Window previous_window_;
  LocalTime window_start_time_;
  LocalTime last_event_time_;
  TokenBucket copy_bucket_;
  TokenBucket copy_read_bucket_;
  TokenBucket scrub_bucket_;
  TokenBucket maintenance_bucket_;
};

}  // namespace leasefs::data
