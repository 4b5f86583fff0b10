// Tells the metadata server of a write that would leave no hole if it were lost. Other writers
// could then fill the bytes before it, which would look like a rewrite. See
// journal/bug-unreported-loss.md.
#pragma once

#include "client/session/layout.h"
#include "client/session/session.h"

namespace leasefs::client {

// One notice suffices: unless writes overlap, other writers cannot cover the file up to its end.
class WriteNotice {
 public:
  explicit WriteNotice(Layout& layout) : layout_(layout), answered_(layout.get_runtime()) {}

  // Sends a notice if `pieces` need one. Call it after they are buffered: before their admission,
  // the layout's size and epoch may predate another client's truncate.
  void record_call(std::span<const WritePiece> pieces);
  [[nodiscard]] bool is_pending() const { return pending_count_ > 0; }
  // Returns after the reply, or a tenth of a lease after the request, so that writes continue
  // during a failover. The request is then retried in the background.
  Task<> wait_for_reply();

 private:
  Task<> send_notice(uint64_t end_offset);
  // After half of the timeout, gives the notice to the replicas of the write's last stripe.
  Task<> relay_notice(uint64_t end_offset);
  [[nodiscard]] Duration get_timeout() const { return layout_.get_lease()->get_duration() / 10; }

  Layout& layout_;
  uint64_t previous_end_ = 0;  // Of the last piece.
  // At the last notice. A truncate withdraws it, and advances the epoch.
  std::optional<uint64_t> notice_epoch_;
  size_t pending_count_ = 0;
  LocalTime deadline_;
  Condition answered_;
  TaskScope scope_;
};

}  // namespace leasefs::client
