#include "data/prefetcher.h"

#include "protocol/limits.h"

namespace leasefs::data {
namespace {

constexpr uint64_t kRegionSize = 512 * kKiB;
constexpr size_t kMinRegionCount = 4;
constexpr uint64_t kMaxUsedBytesPerRegion = 128 * kKiB;
// Bounds the cost for a reader of a small part of a file.
constexpr uint64_t kMaxPrefetchedBytesPerReadByte = 16;
// After this long without a scattered READ, the regions may have left the cache.
constexpr Duration kResetDelay = 5s;

}  // namespace

LogRegions find_scattered_regions(const ReadPlan& plan) {
  if (plan.get_size() < kMinScatteredReadSize) return {};
  LogRegions regions;
  for (const ReadPlan::Part& part : plan.get_parts()) {
    regions.insert(part.get_position() / kRegionSize);
    regions.insert((part.get_position() + part.length - 1) / kRegionSize);
  }
  if (regions.size() < std::max(kMinRegionCount, plan.get_size() / kMaxUsedBytesPerRegion))
    return {};
  return regions;
}

Task<> Prefetcher::prefetch_regions(LogRegions regions, uint64_t byte_count) {
  const LocalTime now = storage_.get_runtime().get_time();
  if (now - std::exchange(last_use_time_, now) > kResetDelay) is_prefetched_.clear();
  // Later blocks must not be cached, because direct writes may be filling them.
  const uint64_t log_size = log_.get_durable_size();
  is_prefetched_.resize(round_up(log_size, kRegionSize) / kRegionSize);
  const size_t max_count = byte_count * kMaxPrefetchedBytesPerReadByte / kRegionSize;
  std::vector<Future<Status>> prefetches;
  for (const uint64_t region : regions) {
    if (region >= is_prefetched_.size() || prefetches.size() == max_count) break;
    if (is_prefetched_[region]) continue;
    is_prefetched_[region] = true;
    const uint64_t position = region * kRegionSize;
    prefetches.push_back(
        log_.get_file()->prefetch(position, std::min(kRegionSize, log_size - position)));
  }
  // A read that overtook a prefetch would split its disk request. The read reports any error.
  for (Future<Status>& prefetch : prefetches) {
    std::ignore = co_await storage_.await_operation(std::move(prefetch));
  }
}

}  // namespace leasefs::data
