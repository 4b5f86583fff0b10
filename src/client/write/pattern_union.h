// Joins the patterns of a client's ranks, so that the metadata server indexes a few per client.
#pragma once

#include <span>
#include <vector>

#include "protocol/write_pattern.h"

namespace leasefs::client {

struct PatternUnion {
  // Has the rows of all members and no others. Its window is the hull of theirs.
  WritePattern pattern;
  std::vector<size_t> member_indexes;
};

// Each of `patterns` is a member of exactly one result. Patterns are joined if their windows touch
// and their rows are equal, side by side or one block above the other.
std::vector<PatternUnion> join_patterns(std::span<const WritePattern> patterns);

}  // namespace leasefs::client
