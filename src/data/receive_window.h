// Limits the WRITE payload that is granted and not yet received.
#pragma once

#include <array>

#include "common/async.h"
#include "rpc/channel.h"

namespace leasefs::data {

// Payloads share the queue in front of the server's link with READs and heartbeat replies. The
// window shrinks while that queue is long, which costs no throughput. Otherwise it grows, so slow,
// distant or failed writers leave the link idle only briefly. See journal/write-reservations.md.
class ReceiveWindow {
 public:
  // Two full batches, so that the link is busy while the next grant travels.
  static constexpr uint64_t kMinSize = 2 * kMiB + 256 * kKiB;
  // Enough for 1 GB/s at a round trip of 100 ms, and well below the kernel's limit on TCP memory.
  static constexpr uint64_t kMaxSize = 96 * kMiB;

  explicit ReceiveWindow(Runtime& runtime) : runtime_(runtime), semaphore_(runtime, kMinSize) {}

  Task<Semaphore::Permit> acquire_permit(uint64_t byte_count) {
    return semaphore_.acquire(byte_count);
  }
  [[nodiscard]] uint64_t get_size() const { return semaphore_.get_capacity(); }

  // Pings both `writers` at once. The earlier reply gives the delay of the queue. The time between
  // the replies is the jitter of the writers' own links and processors, which the queue must
  // absorb.
  Task<> adjust_size(std::array<rpc::ChannelPointer, 2> writers);

 private:
  void update_base_round_trip(Duration round_trip);
  [[nodiscard]] Duration get_target_delay() const;
  void set_size(double size);

  Runtime& runtime_;
  Semaphore semaphore_;
  LocalTime last_reduction_time_;  // Earlier probes do not show its effect.
  Duration base_round_trip_{};     // The lowest one.
  LocalTime base_expiry_time_;
  Duration mean_jitter_{};
};

}  // namespace leasefs::data
