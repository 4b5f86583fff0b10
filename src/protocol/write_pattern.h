// A regular set of a file's bytes, as a stamp lease covers it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "common/result.h"
#include "protocol/layout.pb.h"
#include "protocol/segments.h"

namespace leasefs {

// Blocks start at `origin` and repeat with `period`. Each has `row_count` rows of `row_length`
// bytes, `row_stride` apart. The pattern is the part of these rows within `window`.
struct WritePattern {
  uint64_t origin = 0;
  uint64_t row_length = kMaxFileSize;
  uint64_t row_stride = kMaxFileSize;
  uint64_t row_count = 1;
  uint64_t period = kMaxFileSize;
  ByteRange window;

  [[nodiscard]] uint64_t get_block_length() const {
    return (row_count - 1) * row_stride + row_length;
  }
  // Returns the first part of a row at or after `offset`; empty if there is none.
  [[nodiscard]] ByteRange find_next_range(uint64_t offset) const;
  // True if `range`, which is not empty, lies within one row.
  [[nodiscard]] bool contains(ByteRange range) const;
  // True if the patterns differ at most in their windows.
  [[nodiscard]] bool has_same_rows(const WritePattern& other) const;
};

// Per stream of write calls, and per stamp lease.
inline constexpr size_t kMaxPatternCount = 8;
inline constexpr size_t kMaxLeasePatternCount = 256;
using WritePatterns = absl::InlinedVector<WritePattern, 1>;

// Returns the lowest offset in both patterns. If the search takes too many steps, returns an offset
// below which they are disjoint.
std::optional<uint64_t> find_first_overlap(const WritePattern& first, const WritePattern& second);

pb::WritePattern encode_pattern(const WritePattern& pattern);
// Fails with kInvalidArgument unless the rows and blocks are disjoint and start before the window.
Result<WritePattern> decode_pattern(const pb::WritePattern& message);

}  // namespace leasefs
