// Follows the payloads of requests until the peer's kernel has acknowledged them.
#pragma once

#include <atomic>
#include <vector>

#include "rpc/network.h"

namespace leasefs::rpc {

// Offsets count the bytes of all frames of one connection. Only get_progress() is thread-safe.
class SendTracker {
 public:
  static constexpr Duration kSampleInterval = 250ms;

  void add_frame(uint64_t byte_count, bool is_tracked, LocalTime now);
  // Call it every kSampleInterval while has_pending_payloads() is true.
  void record_sample(uint64_t acknowledged_offset, LocalTime now);
  [[nodiscard]] bool has_pending_payloads() const { return !payloads_.empty(); }
  [[nodiscard]] SendProgress get_progress() const {
    return {progress_time_, congestion_time_, queue_delay_};
  }

 private:
  struct Payload {
    uint64_t end_offset = 0;
    LocalTime queue_time;
  };

  std::vector<Payload> payloads_;
  uint64_t queued_offset_ = 0;
  std::optional<uint64_t> sampled_offset_;  // Set if payloads were pending at the last sample.
  std::atomic<LocalTime> progress_time_ = LocalTime::min();
  std::atomic<LocalTime> congestion_time_ = LocalTime::min();
  std::atomic<Duration> queue_delay_{};
};

}  // namespace leasefs::rpc
