// Exact records of written bytes, in which the rows of a column take constant space.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "protocol/segments.h"

namespace leasefs::client {

// Ranges of `length` bytes that start `stride` bytes apart.
struct StridedRange {
  ByteRange hull;
  uint64_t length = 0;
  uint64_t stride = 0;

  // Returns false unless `range` is the next one of the pattern.
  bool try_append(ByteRange range);
};

// Becomes empty only if every byte has been removed, and does so if the bytes of each StridedRange
// are removed in ascending order.
class StridedRangeSet {
 public:
  void add_range(const StridedRange& range) { ranges_.emplace(range.hull.offset, range); }
  void remove_range(ByteRange range);
  // Removes what has been removed from `other`. Both must descend from copies of one set.
  void intersect_ranges(const StridedRangeSet& other);
  [[nodiscard]] bool is_empty() const { return ranges_.empty(); }

 private:
  absl::btree_multimap<uint64_t, StridedRange> ranges_;  // By the first remaining byte.
};

// The uncommitted writes of one handle.
class UncommittedRangeLog {
 public:
  void record_write(ByteRange range, uint64_t transaction_number);
  void record_commit(uint64_t transaction_number);
  // Returns nothing if a write has exceeded kMaxEntryCount.
  [[nodiscard]] std::optional<StridedRangeSet> get_ranges() const;

 private:
  struct Entry {
    StridedRange range;
    uint64_t transaction_number = 0;
  };

  static constexpr size_t kMaxEntryCount = 65536;

  std::vector<Entry> entries_;
  std::optional<uint64_t> overflowed_transaction_;  // The last one with an omitted write.
};

}  // namespace leasefs::client
