#include "protocol/erasure/fragment_map.h"

#include <bit>

#include "protocol/compression/piece_map.h"
#include "protocol/limits.h"

namespace leasefs {
namespace {

// Far above what a server describes in one map.
constexpr uint64_t kMaxSpannedBytes = 4 * kMaxTransferSize;

// Invokes `visit_part` with the batch index and each CellPart of the spans, and `visit_hole` with
// the length of each hole.
template <typename PartVisitor, typename HoleVisitor>
void visit_spans(const pb::FragmentMap& map, RedundancyScheme scheme, PartVisitor visit_part,
                 HoleVisitor visit_hole) {
  for (int index = 0; index < map.span_lengths_size(); ++index) {
    const uint32_t number = map.span_batch_numbers(index);
    const uint64_t offset = map.span_offsets(index);
    if (number == 0) {
      visit_hole(map.span_lengths(index));
    } else {
      visit_cell_parts({scheme, map.batch_sizes(number - 1)},
                       {offset, offset + map.span_lengths(index)},
                       [&](const CellPart& part) { visit_part(number - 1, part); });
    }
  }
}

// Returns the total length of the spans.
Result<uint64_t> check_spans(const pb::FragmentMap& map) {
  const int span_count = map.span_lengths_size();
  bool is_valid = map.span_batch_numbers_size() == span_count &&
                  map.span_offsets_size() == span_count && map.original_size() <= kMaxTransferSize;
  uint64_t total_length = 0;
  for (int index = 0; index < span_count && is_valid; ++index) {
    const uint32_t number = map.span_batch_numbers(index);
    total_length += map.span_lengths(index);
    is_valid = number == 0 || (std::cmp_less_equal(number, map.batch_sizes_size()) &&
                               map.batch_sizes(number - 1) <= kMaxTransferSize &&
                               uint64_t{map.span_offsets(index)} + map.span_lengths(index) <=
                                   map.batch_sizes(number - 1));
  }
  if (is_valid && total_length <= kMaxSpannedBytes &&
      (map.has_pieces() || total_length == map.original_size())) {
    return total_length;
  }
  return make_error(ErrorCode::kCorrupt, "malformed fragment map: {} spans, original_size={}",
                    span_count, map.original_size());
}

class PayloadJoiner {
 public:
  PayloadJoiner(const pb::FragmentMap& map, RedundancyScheme scheme, ShardMask answering_shards,
                const RowCells& payloads)
      : map_(map),
        scheme_(scheme),
        answering_shards_(answering_shards),
        payloads_(payloads),
        degraded_rows_(list_degraded_rows(map, scheme, ~answering_shards)) {}

  Status decode_rows() {
    if (degraded_rows_.empty()) return {};
    if (std::ssize(degraded_rows_) != map_.row_checksums_size() ||
        degraded_rows_.size() * get_row_size() > kMaxSpannedBytes) {
      return make_error(ErrorCode::kCorrupt, "a fragment map has {} row checksums; expected {}",
                        map_.row_checksums_size(), degraded_rows_.size());
    }
    decoded_rows_ = Buffer::allocate(degraded_rows_.size() * get_row_size());
    RowCodec codec(scheme_);
    for (size_t index = 0; index < degraded_rows_.size(); ++index) {
      const auto [batch_index, row] = degraded_rows_[index];
      const FragmentGeometry geometry{scheme_, map_.batch_sizes(batch_index)};
      RowCells cells;
      for (ShardMask mask = answering_shards_; mask != 0; mask &= mask - 1) {
        const uint32_t shard_index = std::countr_zero(mask);
        cells[shard_index] = take_bytes(shard_index, geometry.get_cell_size(shard_index, row));
      }
      if (!codec.decode_row(geometry, row, cells, map_.row_checksums(index),
                            decoded_rows_.data() + index * get_row_size())) {
        return make_error(ErrorCode::kCorrupt, "the decoded row {} of a batch fails its checksum",
                          row);
      }
    }
    return {};
  }

  Status write_spans(absl::FunctionRef<void(std::string_view)> write) {
    const auto write_part = [&](uint32_t batch_index, const CellPart& part) {
      const std::string_view bytes = find_bytes(batch_index, part);
      if (!is_short_) write(bytes);
    };
    const auto write_hole = [&](size_t length) {
      static constexpr std::array<char, kCellSize> kZeros{};
      for (size_t offset = 0; offset < length && !is_short_; offset += kZeros.size()) {
        write({kZeros.data(), std::min(length - offset, kZeros.size())});
      }
    };
    visit_spans(map_, scheme_, write_part, write_hole);
    if (!is_short_ && std::ranges::all_of(payloads_, &std::string_view::empty)) return {};
    return make_error(ErrorCode::kCorrupt, "a shard's payload does not match its fragment map");
  }

 private:
  [[nodiscard]] size_t get_row_size() const { return FragmentGeometry{scheme_}.get_row_size(); }

  std::string_view take_bytes(uint32_t shard_index, size_t length) {
    const std::string_view bytes = payloads_[shard_index].substr(0, length);
    payloads_[shard_index].remove_prefix(bytes.size());
    is_short_ |= bytes.size() < length;
    return bytes;
  }

  std::string_view find_bytes(uint32_t batch_index, const CellPart& part) {
    const BatchRow row{batch_index, part.row};
    const auto found = std::ranges::lower_bound(degraded_rows_, row);
    if (found == degraded_rows_.end() || *found != row) {
      return take_bytes(part.shard_index, part.length);
    }
    const uint32_t stride =
        FragmentGeometry{scheme_, map_.batch_sizes(batch_index)}.get_cell_stride(part.row);
    return decoded_rows_.get_view().substr((found - degraded_rows_.begin()) * get_row_size() +
                                               size_t{part.shard_index} * stride + part.offset,
                                           part.length);
  }

  const pb::FragmentMap& map_;
  RedundancyScheme scheme_;
  ShardMask answering_shards_;
  RowCells payloads_;  // What remains of them.
  std::vector<BatchRow> degraded_rows_;
  Buffer decoded_rows_;
  bool is_short_ = false;
};

}  // namespace

std::vector<BatchRow> list_degraded_rows(const pb::FragmentMap& map, RedundancyScheme scheme,
                                         ShardMask missing_shards) {
  std::vector<BatchRow> rows;
  if ((missing_shards & (get_shard_bit(scheme.data_shard_count) - 1)) == 0) return rows;
  const auto add_row = [&](uint32_t batch_index, const CellPart& part) {
    if ((missing_shards & get_shard_bit(part.shard_index)) != 0) {
      rows.push_back({batch_index, part.row});
    }
  };
  visit_spans(map, scheme, add_row, [](size_t /*length*/) {});
  std::ranges::sort(rows);
  rows.erase(std::ranges::unique(rows).begin(), rows.end());
  return rows;
}

void visit_shard_payload(const pb::FragmentMap& map, RedundancyScheme scheme,
                         std::span<const BatchRow> degraded_rows, uint32_t shard_index,
                         absl::FunctionRef<void(uint32_t, const CellPart&)> visit) {
  for (const auto [batch_index, row] : degraded_rows) {
    const FragmentGeometry geometry{scheme, map.batch_sizes(batch_index)};
    const uint32_t size = geometry.get_cell_size(shard_index, row);
    if (size > 0) visit(batch_index, {row, shard_index, 0, size});
  }
  const auto visit_own_part = [&](uint32_t batch_index, const CellPart& part) {
    if (part.shard_index == shard_index &&
        !std::ranges::binary_search(degraded_rows, BatchRow{batch_index, part.row})) {
      visit(batch_index, part);
    }
  };
  visit_spans(map, scheme, visit_own_part, [](size_t /*length*/) {});
}

std::optional<ShardMask> find_span_shards(const pb::FragmentMap& map, RedundancyScheme scheme) {
  if (!check_spans(map)) return std::nullopt;
  ShardMask shards = 0;
  const auto add_shard = [&shards](uint32_t /*batch_index*/, const CellPart& part) {
    shards |= get_shard_bit(part.shard_index);
  };
  visit_spans(map, scheme, add_shard, [](size_t /*length*/) {});
  return shards;
}

Status join_shard_payloads(const pb::FragmentMap& map, RedundancyScheme scheme,
                           ShardMask answering_shards, RowCells payloads,
                           absl::FunctionRef<void(std::string_view)> write) {
  ASSIGN_OR_RETURN(const uint64_t spanned_size, check_spans(map));
  PayloadJoiner joiner(map, scheme, answering_shards, payloads);
  RETURN_IF_ERROR(joiner.decode_rows());
  if (!map.has_pieces()) return joiner.write_spans(write);
  const Buffer stored = Buffer::allocate(spanned_size);
  char* next = stored.data();
  RETURN_IF_ERROR(joiner.write_spans(
      [&next](std::string_view bytes) { next += bytes.copy(next, bytes.size()); }));
  ASSIGN_OR_RETURN(const Buffer original,
                   expand_pieces(map.pieces(), stored.get_view(), map.original_size()));
  write(original.get_view());
  return {};
}

}  // namespace leasefs
