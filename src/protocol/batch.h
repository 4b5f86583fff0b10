// The descriptor of a batch of writes to one stripe.
#pragma once

#include <span>
#include <vector>

#include "common/cluster_clock.h"
#include "protocol/compression/block_table.h"
#include "protocol/data.pb.h"
#include "protocol/limits.h"
#include "protocol/lost_write_list.h"

namespace leasefs {

struct BatchId {
  LayoutId layout_id = 0;
  uint64_t transaction = 0;
  uint32_t sequence = 0;

  auto operator<=>(const BatchId&) const = default;
};

// Where committed extents overlap, the higher (stamp, layout_id) wins. Extents of one layout with
// equal stamps do not overlap.
struct Extent {
  uint64_t offset = 0;  // In the file.
  uint32_t length = 0;
  ClusterTime stamp = 0;

  bool operator==(const Extent&) const = default;
};

pb::Batch encode_batch(BatchId id, std::span<const Extent> extents,
                       std::span<const uint32_t> chunk_checksums, const BlockTable& blocks = {});
// Describes a batch that records `lost_writes`. Its payload is kLossBatchPayload.
inline constexpr std::string_view kLossBatchPayload = "L";
pb::Batch encode_loss_batch(BatchId id, const pb::LostWrites& lost_writes);
// Turns the descriptor of a whole batch, or of another fragment of it, into that of `fragment`.
void assign_fragment(const pb::Fragment& fragment, std::span<const uint32_t> chunk_checksums,
                     pb::Batch& batch);

// Checks the limits, and that there is a checksum for each row. Fails with kInvalidArgument.
Status check_fragment(const pb::Fragment& fragment);

// Checks the descriptor's checksum (kCorrupt), and its limits and that it describes `payload_size`
// stored bytes (kInvalidArgument). Does not check the payload.
Result<std::vector<Extent>> decode_batch(const pb::Batch& batch, size_t payload_size);

// `batch` must be valid.
uint64_t sum_extent_lengths(const pb::Batch& batch);

// Returns the stored size of the whole batch, of which a payload of `payload_size` bytes may be a
// fragment. The block table refers to it.
inline size_t get_batch_size(const pb::Batch& batch, size_t payload_size) {
  return batch.has_fragment() ? batch.fragment().batch_size() : payload_size;
}

inline BatchId get_batch_id(const pb::Batch& batch) {
  return {batch.layout_id(), batch.transaction(), batch.sequence()};
}

}  // namespace leasefs
