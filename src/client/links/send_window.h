// Limits the sealed batches of a client.
#pragma once

#include "common/async.h"
#include "common/decaying_sum.h"
#include "protocol/flow_control.h"

namespace leasefs::client {

// The data servers decide when batches are sent. The window keeps just enough batches sealed that
// each server has some to grant; more would occupy memory, and delay a commit or a recall. The
// Sessions of one DataServerPool share it. See journal/flow-control.md.
class SendWindow {
 public:
  explicit SendWindow(Runtime& runtime);

  // A constant, plus the bytes that were acknowledged in the last fraction of a second.
  [[nodiscard]] uint64_t get_size() const;

  // The backlog is the memory of the sealed batches, of which small ones count only in part. Each
  // call is for one batch.
  void add_backlog(uint64_t byte_count);
  void remove_backlog(uint64_t byte_count);
  // A batch of the backlog *straggles* from the acknowledgement of its first mirror, or of enough
  // shards to decode it, until the last one.
  void add_straggler(uint64_t byte_count);
  void remove_straggler(uint64_t byte_count);
  // Omits stragglers up to a limit, so that a slow or dead server does not stop the other links.
  [[nodiscard]] uint64_t get_backlog_bytes(bool omits_stalled = false) const;
  // A batch of the backlog is *stalled* once it waits for an unavailable server.
  void add_stalled_batch(uint64_t byte_count);
  void remove_stalled_batch(uint64_t byte_count);

 private:
  Runtime& runtime_;
  uint64_t backlog_bytes_ = 0;
  uint64_t straggler_bytes_ = 0;
  uint64_t stalled_bytes_ = 0;
  DecayingSum acknowledged_bytes_;
};

}  // namespace leasefs::client
