// The patterns that a client's handles have followed, because a program writes its next file or
// checkpoint in the same way.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/write_pattern.h"

namespace leasefs::client {

class PatternCache {
 public:
  struct Entry {
    WritePatterns patterns;
    // How far beyond its origin the first pattern was followed. It is updated whenever the number
    // of ranges has doubled.
    uint64_t length = 0;
    uint64_t range_length = 0;  // Of one of the ranges that followed it.

    // Files of another shape often start at the same offset, after a header of the same size.
    [[nodiscard]] bool matches_length(ByteRange first_range) const {
      const uint64_t first_length = first_range.end - first_range.offset;
      return first_length == range_length || first_length == patterns.front().row_length;
    }
  };

  // Replaces the entry whose first pattern has the same origin. A full cache starts anew.
  void add_entry(Entry entry) {
    if (entries_.size() == kMaxEntryCount) entries_.clear();
    const uint64_t origin = entry.patterns.front().origin;
    entries_.insert_or_assign(origin, std::move(entry));
  }
  // Returns null unless an entry's patterns may start with `first_range`.
  [[nodiscard]] const Entry* find_entry(ByteRange first_range) const {
    const auto found = entries_.find(first_range.offset);
    return found != entries_.end() && found->second.matches_length(first_range) ? &found->second
                                                                                : nullptr;
  }
  // Removes and returns the entry for `origin`, so that one which no longer holds is tried once.
  std::optional<Entry> take_entry(uint64_t origin) {
    auto node = entries_.extract(origin);
    return node ? std::optional(std::move(node.mapped())) : std::nullopt;
  }

 private:
  // 256 ranks with 64 variables each.
  static constexpr size_t kMaxEntryCount = 16'384;

  absl::btree_map<uint64_t, Entry> entries_;
};

}  // namespace leasefs::client
