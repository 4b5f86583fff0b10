#include "data/log/stored_parts.h"

#include <absl/container/flat_hash_map.h>

#include "common/checksum.h"

namespace leasefs::data {
namespace {

using Part = DiskReadPlan::Part;

// What a further piece costs in a PieceMap, with a margin that bounds the size of the map.
constexpr uint32_t kBytesPerPiece = 32;

// Invokes `visit` with each block that the original bytes overlap, and the offset and length of the
// overlap in it. An uncompressed payload counts as one block.
template <typename Visitor>
void visit_blocks(const StoredPayload& payload, uint32_t offset, uint32_t length, Visitor visit) {
  if (payload.blocks.is_empty()) {
    return visit(PayloadBlock{0, payload.size, 0, payload.size}, offset, length);
  }
  const uint32_t end = offset + length;
  for (size_t index = payload.blocks.find_block(offset); offset < end; ++index) {
    const PayloadBlock block = payload.blocks.get_block(index);
    const uint32_t overlap_end = std::min(end, block.get_original_end());
    visit(block, offset - block.original_offset, overlap_end - offset);
    offset = overlap_end;
  }
}

class PartResolver {
 public:
  PartResolver(const std::vector<Part>& parts, OutputForm form) : form_(form) {
    result_.parts.reserve(parts.size());
    if (form == OutputForm::kOriginal) return;
    for (const Part& part : parts) {
      visit_blocks(*part.payload, part.payload_offset, part.length,
                   [&](const PayloadBlock& block, uint32_t /*offset*/, uint32_t length) {
                     if (block.is_compressed()) count_use(*part.payload, block, length);
                   });
    }
    if (!uses_.empty()) result_.pieces.emplace();
  }

  void add_part(const Part& part) {
    add_zeros_before(part.output_offset);
    original_size_ += part.length;
    visit_blocks(*part.payload, part.payload_offset, part.length,
                 [&](const PayloadBlock& block, uint32_t offset, uint32_t length) {
                   if (block.is_compressed()) return add_slice(part.payload, block, offset, length);
                   add_piece(0, 0, length);
                   add_output({part.payload, block.stored_offset + offset, length});
                 });
  }

  StoredParts take_result(uint64_t original_size) {
    add_zeros_before(original_size);
    return std::move(result_);
  }

 private:
  struct BlockUse {
    int64_t saved_bytes = 0;  // If the block is output as it is stored.
    uint32_t number = 0;      // In the PieceMap, once it is output.
  };

  void count_use(const StoredPayload& payload, const PayloadBlock& block, uint32_t length) {
    const auto [entry, is_new] = uses_.try_emplace(payload.position + block.stored_offset);
    entry->second.saved_bytes += int64_t{length} - (is_new ? block.stored_size : kBytesPerPiece);
  }

  void add_slice(const PayloadPointer& payload, const PayloadBlock& block, uint32_t offset,
                 uint32_t length) {
    StoredPart part{payload, block.stored_offset, block.stored_size, 0, block.original_size};
    const auto entry = uses_.find(part.get_position());
    if (entry == uses_.end() || entry->second.saved_bytes <= 0) {
      part.slice_offset = offset;
      part.slice_length = length;
      add_piece(0, 0, length);
      return add_output(std::move(part));
    }
    uint32_t& number = entry->second.number;
    if (number == 0) {
      result_.pieces->add_stored_sizes(block.stored_size);
      number = result_.pieces->stored_sizes_size();
      if (form_ != OutputForm::kVerifiedBlocks) part.block_size = 0;
      add_output(std::move(part));
    }
    add_piece(number, offset, length);
  }

  void add_zeros_before(uint64_t original_offset) {
    const uint64_t length = original_offset - std::exchange(original_size_, original_offset);
    if (length > 0) add_piece(0, 0, length);
    result_.output_size += length;
  }

  void add_piece(uint32_t block_number, uint32_t offset, uint32_t length) {
    if (!result_.pieces) return;
    pb::PieceMap& map = *result_.pieces;
    const int last = map.lengths_size() - 1;
    if (last >= 0 && map.block_numbers(last) == block_number &&
        (block_number == 0 || map.offsets(last) + map.lengths(last) == offset)) {
      return map.set_lengths(last, map.lengths(last) + length);
    }
    map.add_lengths(length);
    map.add_block_numbers(block_number);
    map.add_offsets(offset);
  }

  void add_output(StoredPart part) {
    part.output_offset = result_.output_size;
    result_.output_size += part.get_output_length();
    StoredPart* last = result_.parts.empty() ? nullptr : &result_.parts.back();
    if (last != nullptr && last->payload == part.payload && last->block_size == 0 &&
        part.block_size == 0 && last->stored_offset + last->stored_length == part.stored_offset &&
        last->output_offset + last->stored_length == part.output_offset) {
      last->stored_length += part.stored_length;
    } else {
      result_.parts.push_back(std::move(part));
    }
  }

  OutputForm form_;
  absl::flat_hash_map<uint64_t, BlockUse> uses_;  // Of compressed blocks, by log position.
  uint64_t original_size_ = 0;
  StoredParts result_;
};

// Like find_dependent_parts(), for an extent of a fragment.
void find_damaged_rows(const absl::btree_set<uint64_t>& corrupt_positions,
                       const StoredExtent& extent, StoredExtents& parts) {
  const StoredFragment& fragment = *extent.payload->fragment;
  ByteRange remainder{extent.payload_offset, extent.payload_offset + extent.length};
  const ByteRange rows = fragment.find_rows(remainder);
  for (uint32_t row = rows.offset; row < rows.end; ++row) {
    if (!is_cell_damaged(corrupt_positions, *extent.payload, row)) continue;
    const ByteRange range = fragment.find_original_range(row).intersect(remainder);
    if (range.is_empty()) continue;
    const uint64_t shift = extent.offset - extent.payload_offset;
    parts.push_back(extent.get_slice({range.offset + shift, range.end + shift}));
    remainder.offset = range.end;
  }
}

}  // namespace

bool is_cell_damaged(const absl::btree_set<uint64_t>& corrupt_positions,
                     const StoredPayload& payload, uint32_t row) {
  if (payload.fragment->get_cell_size(row) == 0) return false;
  const std::optional<uint32_t> offset = payload.fragment->find_cell(row);
  return !offset || corrupt_positions.contains(payload.position + *offset);
}

StoredParts resolve_stored_parts(const DiskReadPlan& plan, OutputForm form) {
  PartResolver resolver(plan.get_parts(), form);
  for (const Part& part : plan.get_parts()) resolver.add_part(part);
  return resolver.take_result(plan.get_size());
}

uint64_t get_invalid_block_position(const StoredPart& part) {
  // A block of one byte at the start of a chunk has no other position, and stands for the chunk.
  const bool starts_chunk = part.stored_offset % kChecksumChunkSize == 0;
  return part.get_position() + (starts_chunk && part.stored_length > 1 ? 1 : 0);
}

void find_dependent_parts(const absl::btree_set<uint64_t>& corrupt_positions,
                          const StoredExtent& extent, StoredExtents& parts) {
  const StoredPayload& payload = *extent.payload;
  if (payload.fragment) return find_damaged_rows(corrupt_positions, extent, parts);
  uint64_t file_offset = extent.offset;
  const auto add_parts = [&](const PayloadBlock& block, uint32_t offset, uint32_t length) {
    const uint64_t first_offset = std::exchange(file_offset, file_offset + length);
    const uint64_t start = block.stored_offset + (block.is_compressed() ? 0 : offset);
    const uint64_t end = start + (block.is_compressed() ? block.stored_size : length);
    for (auto position =
             corrupt_positions.lower_bound(payload.position + start - start % kChecksumChunkSize);
         position != corrupt_positions.end() && *position < payload.position + end; ++position) {
      const uint64_t corrupt_offset = *position - payload.position;
      const bool is_chunk = corrupt_offset % kChecksumChunkSize == 0;
      if (block.is_compressed() && (is_chunk || corrupt_offset >= start)) {
        return parts.push_back(extent.get_slice({first_offset, file_offset}));
      }
      if (!is_chunk) continue;
      parts.push_back(extent.get_slice(
          {first_offset + (std::max(corrupt_offset, start) - start),
           first_offset + (std::min(corrupt_offset + kChecksumChunkSize, end) - start)}));
    }
  };
  visit_blocks(payload, extent.payload_offset, extent.length, add_parts);
}

}  // namespace leasefs::data
