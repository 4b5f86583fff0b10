#include "data/copy/batch_matching.h"

#include <algorithm>

namespace leasefs::data {
namespace {

void move_matching_parts(const std::vector<BatchPointer>& batches, StoredExtents& present,
                         StoredExtents& missing) {
  ExtentIndex needed;
  for (const StoredExtent& extent : missing) needed.insert(extent);
  StoredExtents matches;
  for (const BatchPointer& batch : batches) {
    for (const auto& extent : batch->get_stored_extents())
      needed.find_matching_parts(extent, matches);
  }
  ExtentIndex found;
  for (const StoredExtent& extent : matches) found.insert(extent);
  for (const auto& extent : std::exchange(missing, {}))
    found.match_extent(extent, present, missing);
  std::ranges::sort(present, {}, &StoredExtent::offset);
}

}  // namespace

Task<> match_batches(Storage& storage, std::vector<BatchPointer> batches, StoredExtents& present,
                     StoredExtents& missing) {
  uint64_t extent_count = present.size() + missing.size();
  for (const BatchPointer& batch : batches) extent_count += batch->extents.size();
  const auto lists = std::make_shared<std::pair<StoredExtents, StoredExtents>>(std::move(present),
                                                                               std::move(missing));
  co_await storage.process_extents(extent_count, [lists, batches = std::move(batches)] {
    move_matching_parts(batches, lists->first, lists->second);
  });
  std::tie(present, missing) = std::move(*lists);
}

}  // namespace leasefs::data
