// Cancels the truncates and extensions of one layout that have timed out. The metadata server may
// still apply them, and does not recall that layout. See
// journal/bugs/append-after-late-truncate.md.
#pragma once

#include "client/session/layout.h"

namespace leasefs::client {

class ResizeCanceller {
 public:
  explicit ResizeCanceller(Layout& layout) : layout_(layout) {}

  void record_timeout(const pb::SetAttributes::Request& request);
  // While this is true, the size in the layout's view may change without a recall.
  [[nodiscard]] bool has_pending_resizes() const { return cancelled_count_ < timeout_count_; }
  // On success, each resize that was recorded before this call is either in the view or will never
  // take effect.
  Task<Status> cancel_resizes();

 private:
  Task<Status> send_cancellation();

  Layout& layout_;
  pb::RequestContext context_;  // Of the last recorded request.
  uint64_t timeout_count_ = 0;
  uint64_t cancelled_count_ = 0;
};

}  // namespace leasefs::client
