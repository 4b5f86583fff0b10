#include "client/write/payload_slice.h"

namespace leasefs::client {
namespace {

// Shorter fragments are copied at once: deferring one costs as much as copying it.
constexpr size_t kMinDeferredCopySize = 256;

}  // namespace

void PayloadSlice::add_extent(const std::shared_ptr<PendingBatch>& batch, WritePiece piece,
                              ClusterTime stamp, ClusterTime merge_floor) {
  if (batches_.empty() || batches_.back() != batch) {
    ++batch->running_copy_count;
    batches_.push_back(batch);
  }
  const size_t previous_count = copies_.size();
  batch->builder.add_extent(piece.offset, piece.bytes, stamp, merge_floor, copies_, piece.owner);
  if (piece.bytes.size() >= kMinDeferredCopySize) {
    size_ += piece.bytes.size();
    return;
  }
  run_payload_copies(std::span(copies_).subspan(previous_count));
  copies_.resize(previous_count);
}

void PayloadSlice::finish_copies() {
  for (const auto& batch : batches_) {
    if (--batch->running_copy_count == 0) batch->changed.notify_all();
  }
  batches_.clear();
  copies_.clear();
  size_ = 0;
}

}  // namespace leasefs::client
