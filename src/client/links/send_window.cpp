#include "client/links/send_window.h"

namespace leasefs::client {
namespace {

constexpr uint64_t kMinSize = 4 * kMiB;
// The window grows while a batch takes less than this from its sealing to its acknowledgement.
constexpr Duration kTargetLatency = 400ms;
// Small batches share a RESERVE and packets only if several wait for the same one of hundreds of
// servers. So a batch below this size counts less than its bytes, down to a quarter.
constexpr uint64_t kFullWeightBytes = 256 * kKiB;
// Bounds what a commit or a recall has to await from a slow server. See journal/slow-servers.md.
constexpr uint64_t kMaxStragglerWindowCount = 3;

uint64_t compute_weight(uint64_t byte_count) {
  const uint64_t factor = std::clamp(byte_count, kFullWeightBytes / 4, kFullWeightBytes);
  return std::max(byte_count * factor / kFullWeightBytes, std::min(byte_count, kMinBatchCost));
}

}  // namespace

SendWindow::SendWindow(Runtime& runtime) : runtime_(runtime), acknowledged_bytes_(kTargetLatency) {}

uint64_t SendWindow::get_size() const {
  return kMinSize + static_cast<uint64_t>(acknowledged_bytes_.get_sum(runtime_.get_time()));
}

void SendWindow::add_backlog(uint64_t byte_count) {
  backlog_bytes_ += compute_weight(byte_count);
}

void SendWindow::remove_backlog(uint64_t byte_count) {
  backlog_bytes_ -= compute_weight(byte_count);
  acknowledged_bytes_.add_value(compute_weight(byte_count), runtime_.get_time());
}

void SendWindow::add_straggler(uint64_t byte_count) {
  straggler_bytes_ += compute_weight(byte_count);
}

void SendWindow::remove_straggler(uint64_t byte_count) {
  straggler_bytes_ -= compute_weight(byte_count);
}

uint64_t SendWindow::get_backlog_bytes(bool omits_stalled) const {
  uint64_t omitted_bytes = omits_stalled ? stalled_bytes_ : 0;
  if (straggler_bytes_ > 0) {
    omitted_bytes += std::min(straggler_bytes_, kMaxStragglerWindowCount * get_size());
  }
  return backlog_bytes_ - std::min(backlog_bytes_, omitted_bytes);
}

void SendWindow::add_stalled_batch(uint64_t byte_count) {
  stalled_bytes_ += compute_weight(byte_count);
}

void SendWindow::remove_stalled_batch(uint64_t byte_count) {
  stalled_bytes_ -= compute_weight(byte_count);
}

}  // namespace leasefs::client
