// The patterns of one file's stamp leases, indexed for overlap tests.
#pragma once

#include <absl/container/btree_map.h>

#include "common/cluster_clock.h"
#include "protocol/write_pattern.h"

namespace leasefs::metadata {

// Patterns are grouped by the modulus in which they repeat and by their rough width, and ordered by
// their residues. So a
// search among the ranks of one segmented, strided or tiled array visits only the neighbours.
class PatternIndex {
 public:
  struct Conflict {
    uint64_t offset = 0;  // As from find_first_overlap().
    LayoutId layout_id = 0;
    uint64_t window_offset = 0;  // Of that layout's pattern.
  };

  // Replaces the layout's patterns.
  void set_patterns(LayoutId layout_id, const WritePatterns& patterns, ClusterTime expiry);
  void remove_patterns(LayoutId layout_id);
  // Returns the conflict with the lowest offset, among other layouts' patterns that expire after
  // `now`. Adds to `cost` about one for each 5 ns that this takes.
  [[nodiscard]] std::optional<Conflict> find_conflict(WritePattern pattern, LayoutId layout_id,
                                                      ClusterTime now, int64_t& cost) const;

 private:
  struct Key {
    uint64_t residue = 0;
    LayoutId layout_id = 0;
    size_t pattern_index = 0;

    auto operator<=>(const Key&) const = default;
  };
  // A search reaches back by a group's widest entry, so a wide one must not be among narrow ones.
  struct GroupKey {
    uint64_t modulus = 0;
    uint64_t width_class = 0;

    auto operator<=>(const GroupKey&) const = default;
  };
  struct Entry {
    WritePattern pattern;
    ClusterTime expiry = 0;
  };
  struct Group {
    absl::btree_map<Key, Entry> entries;
    uint64_t max_width = 0;  // Of the residues of any entry that it has had.
  };

  absl::btree_map<GroupKey, Group> groups_;
  absl::btree_map<LayoutId, absl::InlinedVector<std::pair<GroupKey, Key>, 1>> keys_;
};

}  // namespace leasefs::metadata
