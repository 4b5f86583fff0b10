// The write calls of one drain.
#pragma once

#include <vector>

#include "common/cluster_clock.h"
#include "protocol/segments.h"

namespace leasefs::client {

// Above that of every call that had returned before this one began.
struct RecordOrder {
  LocalTime time;  // Within the call.
  uint64_t position = 0;

  auto operator<=>(const RecordOrder&) const = default;
};

struct StagedRecord {
  uint64_t offset = 0;
  const char* bytes = nullptr;  // In a ring, which another process may overwrite at any time.
  RecordOrder order;
  ClusterTime stamp = 0;
  uint32_t length = 0;
  bool is_leased = false;

  [[nodiscard]] ByteRange get_range() const { return {offset, offset + length}; }
};

// Sorts `records` by offset, and removes the bytes that a record with a higher order overwrites.
void resolve_overlaps(std::vector<StagedRecord>& records);

}  // namespace leasefs::client
