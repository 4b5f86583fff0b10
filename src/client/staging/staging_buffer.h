// One ring of write records, with the owner's side of the protocol of staging_format.h.
#pragma once

#include "client/staging/staged_records.h"
#include "client/staging/staging_format.h"
#include "common/buffer.h"
#include "common/runtime.h"
#include "protocol/placement.h"

namespace leasefs::client {

struct StagingMemory {
  Buffer header;
  Buffer ring;  // Its size is a power of two.
  Buffer credits;
  bool is_shared = false;  // With another process.
};

// The owner trusts nothing in the buffer's memory. The object may be destroyed on any thread.
class StagingBuffer {
 public:
  // `on_drain_request` is not invoked after mark_detached().
  StagingBuffer(StagingMemory memory, Striping striping, Callback on_drain_request);

  // For the caller, on any thread.
  [[nodiscard]] char* get_ring() const { return ring_.data(); }
  [[nodiscard]] leasefs_staging_header* get_header() const {
    return reinterpret_cast<leasefs_staging_header*>(header_.data());
  }
  [[nodiscard]] leasefs_staging_credits* get_credits() const {
    return reinterpret_cast<leasefs_staging_credits*>(credits_.data());
  }

  // The rest runs on the Runtime.

  [[nodiscard]] bool is_shared() const { return is_shared_; }
  // Call it for a leasefs_staging_call with `requests_drain`.
  void request_drain() {
    if (is_attached_) on_drain_request_();
  }
  // A detached buffer is never authorized or drained again. Its memory is in use until the object
  // is destroyed.
  void mark_detached() { is_attached_ = false; }
  [[nodiscard]] bool is_attached() const { return is_attached_; }
  // True once records were dropped because the caller has overwritten the buffer.
  [[nodiscard]] bool is_malformed() const { return is_malformed_; }

  [[nodiscard]] bool is_authorized() const { return is_authorized_; }
  // Requires a revoked buffer whose records have all been collected.
  void grant_authorization(const leasefs_staging_authorization& authorization);
  // No record is published afterwards. Never waits for the caller.
  void revoke_authorization();

  // Appends the published records to `records`, up to the first with an order of at least `end`;
  // all of them after a revocation. Their memory stays in use until release_records().
  void collect_records(RecordOrder end, std::vector<StagedRecord>& records);
  [[nodiscard]] uint64_t get_drained_position() const { return drained_position_; }
  // `position` is an earlier result of get_drained_position().
  void release_records(uint64_t position);

  [[nodiscard]] size_t get_ring_size() const { return ring_size_; }
  // True if the ring has room for a record of `length`, once its collected records are released.
  [[nodiscard]] bool will_have_room(size_t length) const {
    return fits_after(drained_position_, length);
  }
  [[nodiscard]] bool has_room(size_t length) const {
    return fits_after(released_position_, length);
  }
  // True if it is half full, or has records that have waited for lack of a stamp lease.
  [[nodiscard]] bool needs_drain() const;

 private:
  [[nodiscard]] uint64_t read_head() const;
  [[nodiscard]] bool fits_after(uint64_t position, size_t length) const;

  Buffer header_;
  Buffer ring_;
  Buffer credits_;
  bool is_shared_;
  size_t ring_size_;
  Callback on_drain_request_;
  leasefs_staging_authorization authorization_{};
  bool is_authorized_ = false;
  bool is_attached_ = true;
  bool is_malformed_ = false;
  uint64_t generation_ = 0;
  uint64_t revoked_head_ = 0;
  uint64_t drained_position_ = 0;
  uint64_t released_position_ = 0;
};

}  // namespace leasefs::client
