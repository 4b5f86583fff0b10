#include "rpc/send_tracker.h"

namespace leasefs::rpc {
namespace {

// Far above the transfer time that a data server's flow control permits on its own link.
constexpr Duration kCongestedQueueDelay = 2s;

}  // namespace

void SendTracker::add_frame(uint64_t byte_count, bool is_tracked, LocalTime now) {
  queued_offset_ += byte_count;
  if (is_tracked) payloads_.push_back({queued_offset_, now});
}

// The first sample shows no progress, because the kernel of a stopped peer also takes some bytes.
void SendTracker::record_sample(uint64_t acknowledged_offset, LocalTime now) {
  if (sampled_offset_ && acknowledged_offset > *sampled_offset_ && !payloads_.empty()) {
    progress_time_ = now;
    if (now - payloads_.front().queue_time >= kCongestedQueueDelay) congestion_time_ = now;
  }
  std::erase_if(payloads_,
                [&](const Payload& payload) { return payload.end_offset <= acknowledged_offset; });
  sampled_offset_ = payloads_.empty() ? std::nullopt : std::optional(acknowledged_offset);
  queue_delay_ = payloads_.empty() ? Duration() : now - payloads_.front().queue_time;
}

}  // namespace leasefs::rpc
