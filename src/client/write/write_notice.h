// Tells the metadata server of a write that would leave no hole if it were lost. Other writers
// could then fill the bytes before it, which would look like a rewrite. See
// journal/bugs/unreported-loss.md.
#pragma once

#include "client/session/layout.h"
#include "client/session/session.h"

namespace leasefs::client {

// Unless writes overlap, other writers cannot cover the file up to the end of a handle's first run.
// They may overwrite a committed header, so the first transactions also announce their growth.
class WriteNotice {
 public:
  explicit WriteNotice(Layout& layout) : layout_(layout), answered_(layout.get_runtime()) {}

  // Sends a notice if `pieces` need one. Call it after they are buffered: before their admission,
  // the layout's size and epoch may predate another client's truncate.
  // With `has_stamp_lease`, only the first run is announced, because such calls must not wait.
  void record_call(std::span<const WritePiece> pieces, uint64_t transaction_number,
                   bool has_stamp_lease);
  [[nodiscard]] bool is_pending() const { return pending_count_ > 0; }
  // Returns after the reply, or a tenth of a lease after the request, so that writes continue
  // during a failover. The request is then retried in the background.
  Task<> wait_for_reply();

 private:
  // The notices of one epoch. A truncate withdraws them, and advances the epoch.
  struct SentNotices {
    uint64_t epoch = 0;
    uint64_t last_transaction_number = 0;
    size_t notice_count = 0;
    bool includes_run_start = false;
  };

  Task<> send_notice(uint64_t end_offset, uint64_t transaction_number);
  // After half of the timeout, gives the notice to the replicas of the write's last stripe.
  Task<> relay_notice(uint64_t end_offset, uint64_t transaction_number);
  [[nodiscard]] Duration get_timeout() const { return layout_.get_lease()->get_duration() / 10; }

  Layout& layout_;
  uint64_t previous_end_ = 0;  // Of the last piece.
  // If that piece's run starts at offset 0, the transaction that started it; otherwise 0.
  uint64_t prefix_transaction_number_ = 0;
  SentNotices sent_;
  size_t pending_count_ = 0;
  LocalTime deadline_;
  Condition answered_;
  TaskScope scope_;
};

}  // namespace leasefs::client
