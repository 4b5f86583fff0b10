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
    uint64_t length = 0;        // How far beyond its origin the first pattern was followed.
    uint64_t range_length = 0;  // Of one of the ranges that followed it.
  };

  // Replaces the entry whose first pattern has the same origin. A full cache starts anew.
  void add_entry(Entry entry) {
    if (entries_.size() == kMaxEntryCount) entries_.clear();
    const uint64_t origin = entry.patterns.front().origin;
    entries_.insert_or_assign(origin, std::move(entry));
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
