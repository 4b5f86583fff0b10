// Finds the data and the holes of a file by asking its data servers.
#pragma once

#include "client/session/layout.h"
#include "client/session/session.h"
#include "protocol/range_set.h"

namespace leasefs::client {

// Remembers a part of the map until the file changes, so that a scan needs few requests.
class HoleFinder {
 public:
  explicit HoleFinder(Layout& layout) : layout_(layout) {}

  // As File::seek(), at the layout's current view or a later one.
  Task<Result<std::optional<uint64_t>>> seek(uint64_t offset, SeekTarget target);

 private:
  struct Map {
    uint64_t generation = 0;  // Of the view.
    ByteRange range;
    RangeSet data;
  };

  Task<Result<Map>> fetch_map(uint64_t offset);

  Layout& layout_;
  Map map_;
};

}  // namespace leasefs::client
