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
  bool may_join_equal_rows = true;
};

struct UnionCandidate {
  WritePattern pattern;
  // False if another layout may write the same rows between this window and that of a lower one.
  bool may_join_equal_rows = true;
};

// Each of `candidates` is a member of exactly one result, and the results with the most members
// come first. Patterns are joined if their windows touch, and their rows start side by side, start
// one block above the other, or are equal.
std::vector<PatternUnion> join_patterns(std::span<const UnionCandidate> candidates);

}  // namespace leasefs::client
