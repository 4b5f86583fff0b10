// Space that batches have reserved, and that one thread fills outside the Runtime's mutex.
#pragma once

#include "client/write/transaction.h"

namespace leasefs::client {

class PayloadSlice {
 public:
  // As BatchBuilder::add_extent(). `batch` is not sent before finish_copies().
  void add_extent(const std::shared_ptr<PendingBatch>& batch, WritePiece piece, ClusterTime stamp,
                  ClusterTime merge_floor);
  // The bytes that run_copies() will read.
  [[nodiscard]] size_t get_size() const { return size_; }
  // May run on any thread.
  void run_copies() const { run_payload_copies(copies_); }
  // Leaves the slice empty.
  void finish_copies();

 private:
  PayloadCopies copies_;
  absl::InlinedVector<std::shared_ptr<PendingBatch>, 4> batches_;
  size_t size_ = 0;
};

}  // namespace leasefs::client
