#include "protocol/batch.h"

#include <bit>
#include <numeric>

#include "common/checksum.h"
#include "protocol/erasure/fragment_geometry.h"

namespace leasefs {
namespace {

static_assert(std::endian::native == std::endian::little, "checksums cover little-endian values");

template <typename Values>
uint32_t extend_checksum(const Values& values, uint32_t checksum) {
  return compute_crc32c(
      {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(*values.data())},
      checksum);
}

uint32_t compute_descriptor_checksum(const pb::Batch& batch) {
  uint32_t checksum = extend_checksum(
      std::array<uint64_t, 3>{batch.layout_id(), batch.transaction(), batch.sequence()}, 0);
  checksum = extend_checksum(batch.offset_deltas(), checksum);
  checksum = extend_checksum(batch.lengths(), checksum);
  checksum = extend_checksum(batch.repeat_counts(), checksum);
  checksum = extend_checksum(batch.stamp_deltas(), checksum);
  checksum = extend_checksum(batch.blocks().original_sizes(), checksum);
  checksum = extend_checksum(batch.blocks().stored_sizes(), checksum);
  if (batch.has_lost_writes()) {
    const pb::LostWrites& lost = batch.lost_writes();
    checksum = extend_checksum(std::array{lost.loss_id()}, checksum);
    checksum = extend_checksum(lost.offset_deltas(), checksum);
    checksum = extend_checksum(lost.lengths(), checksum);
    checksum = extend_checksum(lost.stamp_deltas(), checksum);
  }
  if (batch.has_fragment()) {
    const pb::Fragment& fragment = batch.fragment();
    checksum =
        extend_checksum(std::array{fragment.data_shard_count(), fragment.parity_shard_count(),
                                   fragment.shard_index(), fragment.batch_size()},
                        checksum);
    checksum = extend_checksum(fragment.row_checksums(), checksum);
  }
  return extend_checksum(batch.chunk_checksums(), checksum);
}

Status check_fragment_size(const pb::Fragment& fragment, size_t payload_size) {
  RETURN_IF_ERROR(check_fragment(fragment));
  const size_t expected_size =
      FragmentGeometry::from_message(fragment).get_fragment_size(fragment.shard_index());
  if (payload_size == expected_size) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "malformed fragment: payload_size={}; expected {} for shard_index={}",
                    payload_size, expected_size, fragment.shard_index());
}

Status check_loss_batch(const pb::Batch& batch, size_t payload_size) {
  ASSIGN_OR_RETURN(const auto writes, decode_lost_writes(batch.lost_writes()));
  if (!writes.empty() && writes.size() <= kMaxExtentCount && batch.lengths().empty() &&
      !batch.has_blocks() && get_batch_size(batch, payload_size) == kLossBatchPayload.size() &&
      batch.chunk_checksums_size() == 1) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "malformed batch: {} lost writes (limit {}), extent_count={}, payload_size={}",
                    writes.size(), kMaxExtentCount, batch.lengths_size(), payload_size);
}

// Merges the runs of extents with equal distances and lengths, if that halves their number. Every
// shard receives the descriptor, and the rows of a grid then cost only their stamps.
void merge_extent_runs(pb::Batch& batch) {
  auto& deltas = *batch.mutable_offset_deltas();
  auto& lengths = *batch.mutable_lengths();
  const auto continues_run = [&](int index, int first) {
    return deltas[index] == deltas[first] && lengths[index] == lengths[first];
  };
  int run_count = 1;
  for (int index = 1; index < lengths.size(); ++index) {
    if (!continues_run(index, index - 1)) ++run_count;
  }
  if (2 * run_count > lengths.size()) return;
  auto& counts = *batch.mutable_repeat_counts();
  for (int index = 0; index < lengths.size(); ++index) {
    if (index == 0 || !continues_run(index, counts.size() - 1)) {
      deltas[counts.size()] = deltas[index];
      lengths[counts.size()] = lengths[index];
      counts.Add(0);
    }
    ++counts[counts.size() - 1];
  }
  deltas.Truncate(run_count);
  lengths.Truncate(run_count);
}

uint32_t get_repeat_count(const pb::Batch& batch, int run) {
  return batch.repeat_counts().empty() ? 1 : batch.repeat_counts(run);
}

// True if the arrays describe one extent for each stamp.
bool has_consistent_arrays(const pb::Batch& batch) {
  const int run_count = batch.lengths_size();
  const auto& counts = batch.repeat_counts();
  if (batch.offset_deltas_size() != run_count) return false;
  if (counts.empty()) return run_count == batch.stamp_deltas_size();
  return counts.size() == run_count &&
         std::accumulate(counts.begin(), counts.end(), int64_t{0}) == batch.stamp_deltas_size();
}

}  // namespace

// Deltas use unsigned arithmetic, which wraps instead of overflowing.
pb::Batch encode_batch(BatchId id, std::span<const Extent> extents,
                       std::span<const uint32_t> chunk_checksums, const BlockTable& blocks) {
  pb::Batch batch;
  batch.set_layout_id(id.layout_id);
  batch.set_transaction(id.transaction);
  batch.set_sequence(id.sequence);
  Extent previous;
  for (const Extent& extent : extents) {
    batch.add_offset_deltas(extent.offset - (previous.offset + previous.length));
    batch.add_lengths(extent.length);
    batch.add_stamp_deltas(static_cast<uint64_t>(extent.stamp) - previous.stamp);
    previous = extent;
  }
  merge_extent_runs(batch);
  batch.mutable_chunk_checksums()->Add(chunk_checksums.begin(), chunk_checksums.end());
  blocks.store_in(batch);
  batch.set_descriptor_checksum(compute_descriptor_checksum(batch));
  return batch;
}

pb::Batch encode_loss_batch(BatchId id, const pb::LostWrites& lost_writes) {
  pb::Batch batch = encode_batch(id, {}, std::array{compute_crc32c(kLossBatchPayload)});
  *batch.mutable_lost_writes() = lost_writes;
  batch.set_descriptor_checksum(compute_descriptor_checksum(batch));
  return batch;
}

void assign_fragment(const pb::Fragment& fragment, std::span<const uint32_t> chunk_checksums,
                     pb::Batch& batch) {
  *batch.mutable_fragment() = fragment;
  batch.mutable_chunk_checksums()->Assign(chunk_checksums.begin(), chunk_checksums.end());
  batch.set_descriptor_checksum(compute_descriptor_checksum(batch));
}

Status check_fragment(const pb::Fragment& fragment) {
  const auto geometry = FragmentGeometry::from_message(fragment);
  if (geometry.scheme.is_erasure_coded() && decode_scheme(encode_scheme(geometry.scheme)) &&
      fragment.shard_index() < geometry.scheme.get_replica_count() && geometry.batch_size > 0 &&
      geometry.batch_size <= kMaxTransferSize &&
      std::cmp_equal(fragment.row_checksums_size(), geometry.get_row_count())) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "malformed fragment: shard_index={} of {}, batch_size={} (limit {}), {} row checksums",
      fragment.shard_index(), format_erasure_coding(geometry.scheme), geometry.batch_size,
      kMaxTransferSize, fragment.row_checksums_size());
}

uint64_t sum_extent_lengths(const pb::Batch& batch) {
  uint64_t total_length = 0;
  for (int run = 0; run < batch.lengths_size(); ++run) {
    total_length += uint64_t{batch.lengths(run)} * get_repeat_count(batch, run);
  }
  return total_length;
}

Result<std::vector<Extent>> decode_batch(const pb::Batch& batch, size_t payload_size) {
  if (batch.descriptor_checksum() != compute_descriptor_checksum(batch)) {
    return make_error(ErrorCode::kCorrupt, "batch descriptor checksum mismatch");
  }
  if (batch.has_fragment()) RETURN_IF_ERROR(check_fragment_size(batch.fragment(), payload_size));
  if (batch.has_lost_writes()) {
    RETURN_IF_ERROR(check_loss_batch(batch, payload_size));
    return std::vector<Extent>();
  }
  const int extent_count = batch.stamp_deltas_size();
  if (extent_count == 0 || extent_count > static_cast<int>(kMaxExtentCount) ||
      !has_consistent_arrays(batch) || payload_size > kMaxTransferSize ||
      batch.chunk_checksums_size() * kChecksumChunkSize !=
          round_up(payload_size, kChecksumChunkSize)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "malformed batch: extent_count={} (limit {}), payload_size={} (limit {}), "
                      "checksum_count={}",
                      extent_count, kMaxExtentCount, payload_size, kMaxTransferSize,
                      batch.chunk_checksums_size());
  }
  std::vector<Extent> extents;
  extents.reserve(extent_count);
  Extent extent;
  uint64_t total_length = 0;
  for (int index = 0, run = -1, run_end = 0; index < extent_count; ++index) {
    while (index == run_end) run_end += static_cast<int>(get_repeat_count(batch, ++run));
    extent.offset += extent.length + static_cast<uint64_t>(batch.offset_deltas(run));
    extent.length = batch.lengths(run);
    extent.stamp = static_cast<uint64_t>(extent.stamp) + batch.stamp_deltas(index);
    if (extent.length == 0 || extent.offset > kMaxFileSize - extent.length) {
      return make_error(ErrorCode::kInvalidArgument, "malformed batch: extent offset={}, length={}",
                        extent.offset, extent.length);
    }
    total_length += extent.length;
    extents.push_back(extent);
  }
  const size_t batch_size = get_batch_size(batch, payload_size);
  ASSIGN_OR_RETURN(const BlockTable blocks, BlockTable::decode(batch.blocks(), batch_size));
  if (total_length != blocks.get_original_size(batch_size)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "malformed batch: extents total {} bytes, original_size={}", total_length,
                      blocks.get_original_size(batch_size));
  }
  return extents;
}

}  // namespace leasefs
