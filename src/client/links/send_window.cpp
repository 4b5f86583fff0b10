#include "client/links/send_window.h"

namespace leasefs::client {
namespace {

// What a client keeps in flight however long the queues are: one full batch.
constexpr double kMinSize = kMiB;
// One batch to both mirrors at once.
constexpr double kInitialSize = 2 * kMiB;
constexpr double kMaxSize = kGiB;
// Not relative to the lowest latency seen: a client that starts under load would then push the
// others aside.
constexpr Duration kTargetLatency = 100ms;
constexpr Duration kMaxPermitTimeout = 10s;
// A disk's queue loses no packets, and a longer one makes each sync cover more writes. So time on
// the server counts for less than time in the network. See journal/group-commit.md.
constexpr int kStorageTimeDivisor = 4;
// The load may have changed completely after this long without a write.
constexpr Duration kIdleResetDelay = 1s;

}  // namespace

SendWindow::SendWindow(Runtime& runtime)
    : runtime_(runtime), size_(kInitialSize), semaphore_(runtime, get_size()) {}

Task<Semaphore::Permit> SendWindow::acquire_permit(uint64_t byte_count, uint64_t group) {
  if (semaphore_.get_used_count() == 0 &&
      runtime_.get_time() - last_acknowledgement_time_ > kIdleResetDelay) {
    set_size(kInitialSize);
  }
  return semaphore_.acquire(byte_count, group);
}

Duration SendWindow::get_permit_timeout() const {
  return std::clamp(4 * mean_latency_, 2 * kTargetLatency, kMaxPermitTimeout);
}

void SendWindow::record_acknowledgement(uint64_t byte_count, Duration latency,
                                        Duration storage_time) {
  last_acknowledgement_time_ = runtime_.get_time();
  mean_latency_ += (latency - mean_latency_) / 8;
  const Duration disk_time = std::min(storage_time, latency);
  const Duration delay = latency - disk_time + disk_time / kStorageTimeDivisor;
  const double ratio =
      convert_to_seconds(kTargetLatency) / convert_to_seconds(std::max<Duration>(delay, 1us));
  // In one round trip, the size grows to the one that would meet the target, or shrinks halfway.
  const double difference = ratio * size_ + kMinSize - size_;
  const double change = std::min(ratio > 1 ? difference : difference / 2, size_);
  if (change > 0 && semaphore_.get_waiter_count() == 0 &&
      2 * semaphore_.get_used_count() < get_size()) {
    return;
  }
  set_size(size_ + change * std::min(1.0, byte_count / size_));
}

void SendWindow::record_timeout(uint64_t byte_count, Duration timeout) {
  record_acknowledgement(byte_count, timeout, 0s);
  mean_latency_ = std::max(mean_latency_, timeout / 2);
}

void SendWindow::set_size(double size) {
  size_ = std::clamp(size, kMinSize, kMaxSize);
  semaphore_.set_capacity(get_size());
}

}  // namespace leasefs::client
