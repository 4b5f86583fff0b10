// The Reed-Solomon code of one row of cells: a Cauchy matrix over GF(2^8), computed by ISA-L.
#pragma once

#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "protocol/erasure/fragment_geometry.h"

namespace leasefs {

// By shard index. A cell that is unknown, or has no bytes, is empty.
using RowCells = std::array<std::string_view, kMaxShardCount>;

// Returns the checksum of a row, given those of its data cells that are not empty.
uint32_t compute_row_checksum(std::span<const uint32_t> cell_checksums);

// It caches tables, so use one for many rows, and on one thread at a time.
class RowCodec {
 public:
  explicit RowCodec(RedundancyScheme scheme);

  // Writes `cells[0].size()` bytes to each of `parity_cells`, one per parity shard. Reads only the
  // data cells, of which none may be longer than the first.
  void encode_row(const RowCells& cells, std::span<char* const> parity_cells);
  // Writes the batch's bytes in `row` to `output`, which has room for a full row. Returns false if
  // too few `cells` are known, or the result does not have `row_checksum`.
  [[nodiscard]] bool decode_row(const FragmentGeometry& geometry, uint32_t row,
                                const RowCells& cells, uint32_t row_checksum, char* output);

 private:
  void prepare_decoding(ShardMask sources);

  RedundancyScheme scheme_;
  std::vector<uint8_t> matrix_;  // One line of coefficients per shard.
  std::vector<uint8_t> encoding_tables_;
  std::vector<uint8_t> decoding_tables_;
  ShardMask decoding_sources_ = 0;  // The shards that decoding_tables_ take as input.
  std::vector<char> padded_cells_;
};

}  // namespace leasefs
