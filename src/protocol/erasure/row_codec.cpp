#include "protocol/erasure/row_codec.h"

#include <isa-l/erasure_code.h>

#include <bit>
#include <cstring>

namespace leasefs {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;

using CellPointers = std::array<uint8_t*, kMaxShardCount>;

// ISA-L does not declare its inputs const.
uint8_t* get_library_pointer(const char* bytes) {
  return reinterpret_cast<uint8_t*>(const_cast<char*>(bytes));
}

std::vector<uint8_t> create_tables(size_t source_count, std::span<uint8_t> coefficients) {
  std::vector<uint8_t> tables(coefficients.size() * kTableBytesPerCoefficient);
  ec_init_tables(source_count, coefficients.size() / source_count, coefficients.data(),
                 tables.data());
  return tables;
}

char* copy_padded_cell(std::string_view cell, size_t size, char* target) {
  std::memset(target + cell.copy(target, size), 0, size - cell.size());
  return target;
}

}  // namespace

uint32_t compute_row_checksum(std::span<const uint32_t> cell_checksums) {
  return compute_crc32c(
      {reinterpret_cast<const char*>(cell_checksums.data()), cell_checksums.size_bytes()});
}

RowCodec::RowCodec(RedundancyScheme scheme)
    : scheme_(scheme), matrix_(size_t{scheme.get_replica_count()} * scheme.data_shard_count) {
  const size_t data_count = scheme.data_shard_count;
  gf_gen_cauchy1_matrix(matrix_.data(), scheme.get_replica_count(), data_count);
  encoding_tables_ = create_tables(data_count, std::span(matrix_).subspan(data_count * data_count));
}

void RowCodec::encode_row(const RowCells& cells, std::span<char* const> parity_cells) {
  const size_t size = cells[0].size();
  CellPointers sources;
  CellPointers targets;
  for (size_t index = 0; index < scheme_.data_shard_count; ++index) {
    const char* cell = cells[index].data();
    if (cells[index].size() < size) {
      padded_cells_.resize(size_t{scheme_.data_shard_count} * kCellSize);
      cell = copy_padded_cell(cells[index], size, &padded_cells_[index * kCellSize]);
    }
    sources[index] = get_library_pointer(cell);
  }
  std::ranges::transform(parity_cells, targets.begin(), get_library_pointer);
  ec_encode_data(size, scheme_.data_shard_count, parity_cells.size(), encoding_tables_.data(),
                 sources.data(), targets.data());
}

bool RowCodec::decode_row(const FragmentGeometry& geometry, uint32_t row, const RowCells& cells,
                          uint32_t row_checksum, char* output) {
  const size_t data_count = scheme_.data_shard_count;
  const size_t size = geometry.get_cell_size(0, row);
  CellPointers sources;
  CellPointers targets;
  size_t source_count = 0;
  size_t target_count = 0;
  ShardMask source_mask = 0;
  for (size_t index = 0; index < scheme_.get_replica_count() && source_count < data_count;
       ++index) {
    const bool is_data = index < data_count;
    if (cells[index].size() == geometry.get_cell_size(index, row)) {
      source_mask |= get_shard_bit(index);
      sources[source_count++] =
          get_library_pointer(is_data ? copy_padded_cell(cells[index], size, output + index * size)
                                      : cells[index].data());
    } else if (is_data) {
      targets[target_count++] = get_library_pointer(output + index * size);
    }
  }
  if (source_count < data_count) return false;
  if (target_count > 0) {
    prepare_decoding(source_mask);
    ec_encode_data(size, data_count, target_count, decoding_tables_.data(), sources.data(),
                   targets.data());
  }
  std::array<uint32_t, kMaxDataShardCount> checksums;
  size_t cell_count = 0;
  for (; cell_count < data_count && geometry.get_cell_size(cell_count, row) > 0; ++cell_count) {
    checksums[cell_count] =
        compute_crc32c({output + cell_count * size, geometry.get_cell_size(cell_count, row)});
  }
  return compute_row_checksum(std::span(checksums).first(cell_count)) == row_checksum;
}

void RowCodec::prepare_decoding(ShardMask sources) {
  if (std::exchange(decoding_sources_, sources) == sources) return;
  const size_t data_count = scheme_.data_shard_count;
  const auto select_lines = [data_count](std::span<const uint8_t> matrix, ShardMask mask) {
    std::vector<uint8_t> lines;
    for (; mask != 0; mask &= mask - 1) {
      const auto line = matrix.subspan(std::countr_zero(mask) * data_count, data_count);
      lines.insert(lines.end(), line.begin(), line.end());
    }
    return lines;
  };
  std::vector<uint8_t> inverse(data_count * data_count);
  LEASEFS_CHECK(
      gf_invert_matrix(select_lines(matrix_, sources).data(), inverse.data(), data_count) == 0);
  std::vector<uint8_t> coefficients =
      select_lines(inverse, ~sources & (get_shard_bit(data_count) - 1));
  decoding_tables_ = create_tables(data_count, coefficients);
}

}  // namespace leasefs
