// The payloads that an index refers to, and how much of each log segment they keep alive.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <vector>

#include "data/disk/log_segment.h"
#include "data/index/stored_fragment.h"
#include "protocol/compression/block_table.h"
#include "protocol/segments.h"

namespace leasefs::data {

// The data of one log entry.
struct StoredPayload {
  // Stands for bytes that were corrupt at the source of a copy, or whose segment is missing.
  // Reading them fails with kCorrupt.
  static constexpr uint64_t kLostPosition = 0;

  uint64_t position = 0;                  // In the log.
  uint32_t size = 0;                      // As stored.
  std::vector<uint32_t> chunk_checksums;  // Of the stored bytes.
  BlockTable blocks;                      // Empty for a fragment.
  SegmentPointer segment;                 // Null for lost bytes.
  FragmentPointer fragment;               // Null on a mirror.

  [[nodiscard]] uint32_t get_original_size() const { return blocks.get_original_size(size); }
  // The number of original bytes to which extents can refer.
  [[nodiscard]] uint32_t get_described_size() const {
    return fragment ? fragment->get_original_size() : get_original_size();
  }
};
using PayloadPointer = std::shared_ptr<const StoredPayload>;

// Returns a payload that keeps the description of `fragment`, and stores none of its rows.
PayloadPointer make_lost_fragment(StoredFragment fragment);

// Some rows of the fragment in `payload`.
struct FragmentRows {
  PayloadPointer payload;
  RangeSet rows;

  [[nodiscard]] uint32_t get_size() const { return payload->fragment->sum_cell_sizes(rows); }
  [[nodiscard]] bool lacks_cells() const;
};
using FragmentRowsList = std::vector<FragmentRows>;

// Both payloads are fragments of one batch.
struct PayloadReplacement {
  PayloadPointer old_payload;
  PayloadPointer new_payload;
};
using PayloadReplacements = std::vector<PayloadReplacement>;

// Takes the place of a segment's start for the bytes that are not stored.
inline constexpr uint64_t kNoSegment = UINT64_MAX;

inline uint64_t get_segment_start(const PayloadPointer& payload) {
  return payload && payload->segment ? payload->segment->id.start : kNoSegment;
}

struct SegmentUse {
  uint64_t extent_count = 0;
  // Counts each extent with the compression ratio of its payload, or the live cells of a fragment.
  uint64_t stored_bytes = 0;
  // Changes whenever an earlier list of the segment's extents becomes wrong, which an overwrite by
  // a higher rank does not cause. Comparable between an index and its copies.
  uint64_t revision = 0;
};

// Gives small numbers to the payloads that are in use.
class PayloadTable {
 public:
  // `range` is the file range of the referring extent.
  uint32_t add_reference(const PayloadPointer& payload, ByteRange range, uint32_t payload_offset);
  void remove_reference(uint32_t number, uint32_t payload_offset, uint32_t length);
  // Gives the number and the references of the old payload, if it has any, to the new one.
  void replace_payload(const PayloadReplacement& replacement);
  // Changes the revision of the segment of `payload`, which has an extent up to `end_offset`.
  void revise_segment(const PayloadPointer& payload, uint64_t end_offset);
  // Changes the revision of each segment that has had an extent beyond `offset`.
  void revise_segments_beyond(uint64_t offset);

  [[nodiscard]] const PayloadPointer& get_payload(uint32_t number) const {
    return slots_[number].payload;
  }
  [[nodiscard]] bool has_lost_payload() const { return lost_count_ > 0; }
  [[nodiscard]] SegmentUse get_segment_use(uint64_t start) const;
  // Returns disjoint, ascending file ranges that contain every extent in the segments `starts`.
  [[nodiscard]] std::vector<ByteRange> list_file_ranges(const SegmentStarts& starts) const;
  // Returns the fragments with their *live* rows, which the extents need: all, or those in the
  // segment `start`.
  [[nodiscard]] FragmentRowsList list_fragments(std::optional<uint64_t> start) const;

 private:
  struct Slot {
    PayloadPointer payload;
    uint64_t reference_count = 0;
    ByteRange file_range;  // Contains every extent that has referred to the payload.
    std::vector<uint32_t> row_reference_counts;  // Only for a fragment.
  };
  struct SegmentEntry {
    SegmentUse use;
    uint64_t end_offset = 0;  // Includes the extents that were overwritten or never visible.
    absl::flat_hash_set<uint32_t> payload_numbers;
  };

  // Adds the payload of slot `number` to the totals, or with a `sign` of -1 removes it.
  void count_payload(uint32_t number, int sign);
  void count_extent(Slot& slot, uint32_t payload_offset, uint32_t length, int sign);
  void count_live_row(const StoredPayload& payload, uint32_t row, int sign);

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_numbers_;
  absl::flat_hash_map<const StoredPayload*, uint32_t> numbers_;
  absl::flat_hash_map<uint64_t, SegmentEntry> segments_;  // By start.
  uint64_t last_revision_ = 0;
  size_t lost_count_ = 0;  // Of lost payloads of mirrors, and live cells that are not stored.
};

}  // namespace leasefs::data
