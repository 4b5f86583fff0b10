// Packs writes to one stripe into the payload and descriptor of a batch.
#pragma once

#include "client/copy_limits.h"
#include "client/write/write_buffer.h"
#include "common/buffer.h"
#include "protocol/batch.h"

namespace leasefs::client {

// A batch of mirrors is sealed once it has this much payload, and no extent is longer.
inline constexpr size_t kBatchSize = kMiB;
// An erasure-coded one has that for each data shard, up to this size. See journal/fragment-cost.md.
inline constexpr size_t kMaxCodedBatchSize = 4 * kMiB;

// Fills space that a batch has reserved. Distinct copies may run on different threads.
struct PayloadCopy {
  std::string_view source;
  char* destination = nullptr;
  size_t head_size = 0;           // Bytes before the first checksum chunk boundary.
  uint32_t* checksums = nullptr;  // Receives those of the whole chunks that follow.
};
using PayloadCopies = absl::InlinedVector<PayloadCopy, 4>;

// Also computes the checksums of the chunks that consecutive `copies` fill together.
void run_payload_copies(std::span<const PayloadCopy> copies);

// The payload grows in blocks of geometrically increasing size, which are never moved. While it is
// much smaller than a block, it is kept in a string instead.
class BatchBuilder {
 public:
  // `seal` is invoked when `buffer` wants the batch to be sent.
  BatchBuilder(WriteBuffer& buffer, Callback seal, uint32_t data_shard_count = 1)
      : reservation_(buffer, std::move(seal), data_shard_count),
        full_size_(std::min(data_shard_count * kBatchSize, kMaxCodedBatchSize)) {}

  [[nodiscard]] size_t get_size() const { return size_; }
  [[nodiscard]] bool is_full() const;

  // Reserves space for `bytes`, and adds to `copies` what must run before the batch is encoded.
  // The previous extent is extended, and takes `stamp`, if it ends at `offset` and its own stamp
  // is in [merge_floor, stamp]. If `bytes` are at least half of the capacity of `owner`, which
  // contains them and is never changed again, the payload refers to them instead of a copy.
  void add_extent(uint64_t offset, std::string_view bytes, ClusterTime stamp,
                  ClusterTime merge_floor, PayloadCopies& copies, const Buffer* owner = nullptr);
  void mark_sealed() { reservation_.mark_sealed(); }
  void mark_straggling() { reservation_.mark_straggling(); }
  void mark_stalled(FileId file_id) { reservation_.mark_stalled(file_id); }

  // Returns the descriptor, after computing the checksums that no copy has covered.
  Task<pb::Batch> encode_descriptor(Runtime& runtime, BatchId id);
  // Call it last. The write buffer counts the payload until the builder is destroyed.
  BufferList take_payload();

 private:
  struct Block {
    Buffer data;
    std::vector<uint32_t> checksums;  // One per chunk of the capacity; 0 if not computed yet.
  };

  [[nodiscard]] BufferList get_payload() const;
  void append_copy(std::string_view bytes, PayloadCopies& copies);
  void append_reference(Buffer bytes, PayloadCopies& copies);
  void append_to_small_payload(std::string_view bytes);
  void add_block(size_t min_size);

  WriteBuffer::Reservation reservation_;
  size_t full_size_;
  std::shared_ptr<std::string> small_payload_;  // Null once there is a block.
  std::vector<Block> blocks_;
  std::vector<Extent> extents_;
  size_t size_ = 0;
};

}  // namespace leasefs::client
