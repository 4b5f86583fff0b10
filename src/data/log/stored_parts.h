// Translates a DiskReadPlan, which counts original bytes, to the stored bytes that it needs.
#pragma once

#include <absl/container/btree_set.h>

#include "data/log/payload_reader.h"

namespace leasefs::data {

struct StoredPart {
  PayloadPointer payload;
  uint32_t stored_offset = 0;  // In the payload.
  uint32_t stored_length = 0;
  uint64_t output_offset = 0;
  // Unless it is 0, the stored bytes are a block of this original size, and are decompressed.
  uint32_t block_size = 0;
  // The decompressed bytes that are output. If the length is 0, the stored bytes are output.
  uint32_t slice_offset = 0;
  uint32_t slice_length = 0;

  [[nodiscard]] uint64_t get_position() const { return payload->position + stored_offset; }
  [[nodiscard]] uint32_t get_output_length() const {
    return slice_length > 0 ? slice_length : stored_length;
  }
};

struct StoredParts {
  std::vector<StoredPart> parts;  // The output has zeros between them.
  uint64_t output_size = 0;
  std::optional<pb::PieceMap> pieces;  // As in ChecksummedData.
};

// A block is output as it is stored if `form` allows it and that is shorter than its needed parts.
StoredParts resolve_stored_parts(const DiskReadPlan& plan, OutputForm form);

// A known corrupt position is the start of a checksum chunk, or else lies in a compressed block
// whose chunks are intact but which cannot be decompressed. Returns the position of such a block.
uint64_t get_invalid_block_position(const StoredPart& part);

// True if the fragment `payload` lacks the cell of `row`, or has it in a corrupt chunk.
bool is_cell_damaged(const absl::btree_set<uint64_t>& corrupt_positions,
                     const StoredPayload& payload, uint32_t row);

// Appends the parts of `extent` that depend on a position in `corrupt_positions` to `parts`.
void find_dependent_parts(const absl::btree_set<uint64_t>& corrupt_positions,
                          const StoredExtent& extent, StoredExtents& parts);

}  // namespace leasefs::data
