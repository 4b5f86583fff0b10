// Which bytes each shard sends in reply to a READ, and how a client joins them.
//
// A client sends one READ to k shards, and names the *missing* data shards, which it does not ask.
// A row is *degraded* if a missing shard holds a byte of a span in it. A shard's payload has its
// whole cell of each degraded row, in ascending order, and then its bytes of the spans in all other
// rows, in the order of the spans. So without missing shards, no byte is sent that is not needed.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "protocol/erasure/row_codec.h"
#include "protocol/fragment_map.pb.h"

namespace leasefs {

// The bytes of a span that lie in one cell.
struct CellPart {
  uint32_t row = 0;
  uint32_t shard_index = 0;
  uint32_t offset = 0;  // In the cell.
  uint32_t length = 0;
};

// Invokes `visit` with each CellPart of the stored bytes `range`, which lies in the batch.
template <typename Visitor>
void visit_cell_parts(const FragmentGeometry& geometry, ByteRange range, Visitor visit) {
  for (uint32_t row = range.offset / geometry.get_row_size(); !range.is_empty(); ++row) {
    const uint32_t stride = geometry.get_cell_stride(row);
    const uint32_t offset = range.offset - uint64_t{row} * geometry.get_row_size();
    for (CellPart part{row, offset / stride, offset % stride};
         part.shard_index < geometry.scheme.data_shard_count && !range.is_empty();
         ++part.shard_index, part.offset = 0) {
      part.length = std::min<uint64_t>(stride - part.offset, range.end - range.offset);
      visit(std::as_const(part));
      range.offset += part.length;
    }
  }
}

struct BatchRow {
  uint32_t batch_index = 0;  // The batch number less 1.
  uint32_t row = 0;

  auto operator<=>(const BatchRow&) const = default;
};

// The spans of `map` must lie within its batches. The result is in ascending order.
std::vector<BatchRow> list_degraded_rows(const pb::FragmentMap& map, RedundancyScheme scheme,
                                         ShardMask missing_shards);

// Invokes `visit` with the batch index and the position of each part of one shard's payload.
void visit_shard_payload(const pb::FragmentMap& map, RedundancyScheme scheme,
                         std::span<const BatchRow> degraded_rows, uint32_t shard_index,
                         absl::FunctionRef<void(uint32_t, const CellPart&)> visit);

// Returns the data shards that hold bytes of the spans, or nullopt if `map` is malformed.
std::optional<ShardMask> find_span_shards(const pb::FragmentMap& map, RedundancyScheme scheme);

// Passes the first map.original_size() requested bytes to `write`, in order. `payloads` are by
// shard index, and those of `answering_shards` count. All arguments may be arbitrary. Fails with
// kCorrupt, after it has passed only verified bytes.
Status join_shard_payloads(const pb::FragmentMap& map, RedundancyScheme scheme,
                           ShardMask answering_shards, RowCells payloads,
                           absl::FunctionRef<void(std::string_view)> write);

}  // namespace leasefs
