#include "client/read/hole_finder.h"

#include <algorithm>

#include "client/read/replica_read.h"
#include "common/task_group.h"

namespace leasefs::client {
namespace {

constexpr size_t kMaxRunningRequestCount = 256;

// Adds the stripe's data to `ranges`, and lowers `end` to the end of its map.
Task<Status> fetch_stripe_map(Layout& layout, uint32_t stripe, uint64_t offset,
                              std::vector<ByteRange>& ranges, uint64_t& end) {
  CO_RETURN_IF_ERROR(layout.check_storage());
  const uint64_t min_version = layout.get_view().get_min_version(stripe);
  if (min_version == 0) co_return Status();
  StripeRead read{.range = {offset, kMaxFileSize}};
  read.request.set_stripe(stripe);
  read.request.set_min_version(min_version);
  read.request.set_map_offset(offset);
  CorruptionHistory corruption;
  CO_ASSIGN_OR_RETURN(const auto reply, co_await read_from_replicas(layout, read, corruption));
  const pb::DataMap& map = reply.response.reply.data_map();
  if (map.end() <= offset) {
    co_return make_error(ErrorCode::kIo, "the data map of stripe {} ends at {}, before offset {}",
                         stripe, map.end(), offset);
  }
  for (const pb::Range& range : map.ranges()) ranges.push_back(decode_range(range));
  end = std::min(end, map.end());
  co_return Status();
}

}  // namespace

Task<Result<HoleFinder::Map>> HoleFinder::fetch_map(uint64_t offset) {
  Map map{layout_.get_view().get_generation(), {offset, kMaxFileSize}};
  std::vector<ByteRange> ranges;
  TaskGroup tasks(layout_.get_runtime(), kMaxRunningRequestCount);
  const size_t stripe_count = layout_.get_placement()->stripes.size();
  for (uint32_t stripe = 0; stripe < stripe_count; ++stripe) {
    co_await tasks.start_task(fetch_stripe_map(layout_, stripe, offset, ranges, map.range.end));
  }
  CO_RETURN_IF_ERROR(co_await tasks.finish());
  map.data = RangeSet(std::move(ranges)).intersect(map.range);
  co_return map;
}

Task<Result<std::optional<uint64_t>>> HoleFinder::seek(uint64_t offset, SeekTarget target) {
  const FileView& view = layout_.get_view();
  const uint64_t size = view.get_size();
  if (offset >= size) co_return std::nullopt;
  // A reader that skipped the holes of an incomplete file would take them for zeros.
  if (view.is_incomplete()) co_return target == SeekTarget::kData ? offset : size;
  while (offset < size) {
    if (map_.generation != view.get_generation() || !map_.range.overlaps({offset, offset + 1})) {
      CO_ASSIGN_OR_RETURN(map_, co_await fetch_map(offset));
    }
    const std::vector<ByteRange>& ranges = map_.data.get_ranges();
    const auto next = std::ranges::upper_bound(ranges, offset, {}, &ByteRange::end);
    const bool is_data = next != ranges.end() && next->offset <= offset;
    if (is_data == (target == SeekTarget::kData)) co_return offset;
    offset = is_data ? next->end : next != ranges.end() ? next->offset : map_.range.end;
  }
  co_return target == SeekTarget::kHole ? std::optional(size) : std::nullopt;
}

}  // namespace leasefs::client
