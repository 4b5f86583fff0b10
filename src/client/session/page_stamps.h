// When each cached page of a file last had the file's bytes. The kernel does not say when a program
// has stored into a page, but it was after that time.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/lost_write_list.h"

namespace leasefs::client {

class PageStamps {
 public:
  // The cached pages of `range` include every write to it below `stamp`.
  void record_range(ByteRange range, ClusterTime stamp) {
    for (uint64_t index = range.offset / kUnitSize; index * kUnitSize < range.end; ++index) {
      stamps_[index] = std::max(stamps_[index], stamp);
    }
  }

  // Appends the parts of `range` to `writes`, each with the stamp of its page.
  void append_lost_stores(ByteRange range, std::vector<LostWrite>& writes) const {
    for (auto page = stamps_.lower_bound(range.offset / kUnitSize);
         page != stamps_.end() && page->first * kUnitSize < range.end; ++page) {
      const uint64_t offset = page->first * kUnitSize;
      writes.push_back({range.intersect({offset, offset + kUnitSize}), page->second});
    }
  }

 private:
  static constexpr uint64_t kUnitSize = 4 * kKiB;  // It divides every page size.

  absl::btree_map<uint64_t, ClusterTime> stamps_;  // By offset / kUnitSize.
};

}  // namespace leasefs::client
