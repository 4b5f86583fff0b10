#include "client/links/send_window.h"

namespace leasefs::client {
namespace {

constexpr uint64_t kMinSize = 4 * kMiB;
// The window grows while a batch takes less than this from its sealing to its acknowledgement.
constexpr Duration kTargetLatency = 400ms;

}  // namespace

SendWindow::SendWindow(Runtime& runtime) : runtime_(runtime), acknowledged_bytes_(kTargetLatency) {}

uint64_t SendWindow::get_size() const {
  return kMinSize + static_cast<uint64_t>(acknowledged_bytes_.get_sum(runtime_.get_time()));
}

void SendWindow::remove_backlog(uint64_t byte_count) {
  backlog_bytes_ -= byte_count;
  acknowledged_bytes_.add_value(byte_count, runtime_.get_time());
}

}  // namespace leasefs::client
