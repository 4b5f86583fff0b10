// Limits the WRITE payload that a client has in flight to all data servers together.
#pragma once

#include "common/async.h"

namespace leasefs::client {

// A batch in flight counts as at least this many bytes, which is about the memory of its tasks and
// calls. Limits on bytes thereby also limit the number of batches.
inline constexpr uint64_t kMinBatchCost = 4 * kKiB;

// Thousands of connections that all send at once overflow the network's queues, and the connection
// that then loses most packets decides the stall. So the window follows the latency: it settles
// where the queues in the network and on the servers hold a fixed time of work, and at the same
// size for every client that shares them. See journal/send-window.md.
class SendWindow {
 public:
  explicit SendWindow(Runtime& runtime);

  // Hold the permit for the payload of a WRITE until its reply, or for get_permit_timeout().
  // `group` is that of Semaphore::acquire().
  Task<Semaphore::Permit> acquire_permit(uint64_t byte_count, uint64_t group = 0);
  // A WRITE that takes this long is waiting for one slow server, and must not delay the others.
  [[nodiscard]] Duration get_permit_timeout() const;
  // Call it for a successful WRITE, before its permit is released. `storage_time` is the part of
  // `latency` that the server reports.
  void record_acknowledgement(uint64_t byte_count, Duration latency, Duration storage_time);

  // Call it before a permit is released after `timeout`. If every server is slow, the following
  // timeouts are longer, so that they do not add to the congestion.
  void record_timeout(uint64_t byte_count, Duration timeout);

  [[nodiscard]] uint64_t get_size() const { return static_cast<uint64_t>(size_); }

  // The backlog is the memory of the sealed batches of all Sessions that share the window.
  void add_backlog(uint64_t byte_count) { backlog_bytes_ += byte_count; }
  void remove_backlog(uint64_t byte_count) { backlog_bytes_ -= byte_count; }
  [[nodiscard]] uint64_t get_backlog_bytes() const { return backlog_bytes_; }

 private:
  void set_size(double size);

  Runtime& runtime_;
  double size_;
  Semaphore semaphore_;
  uint64_t backlog_bytes_ = 0;
  Duration mean_latency_ = 125ms;
  LocalTime last_acknowledgement_time_;
};

}  // namespace leasefs::client
