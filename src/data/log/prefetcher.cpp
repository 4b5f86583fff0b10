#include "data/log/prefetcher.h"

#include "protocol/limits.h"

namespace leasefs::data {
namespace {

constexpr uint64_t kRegionSize = 512 * kKiB;
constexpr size_t kMinRegionCount = 4;
constexpr uint64_t kMaxUsedBytesPerRegion = 128 * kKiB;
// Bounds the cost for a reader of a small part of a file.
constexpr uint64_t kMaxPrefetchedBytesPerReadByte = 16;
// Keeps a disk busy, yet leaves most requests in the ordered queue.
constexpr uint64_t kMaxRunningRegionCount = 16;
// Only READs that arrive within this time are reordered, so that none waits indefinitely.
constexpr Duration kMaxRoundDuration = 500ms;
// After this long without a scattered READ, the regions may have left the cache.
constexpr Duration kResetDelay = 5s;

}  // namespace

LogRegions find_scattered_regions(const DiskReadPlan& plan) {
  if (plan.get_size() < kMinScatteredReadSize) return {};
  LogRegions regions;
  for (const DiskReadPlan::Part& part : plan.get_parts()) {
    const ByteRange range = part.estimate_log_range();
    regions.insert(range.offset / kRegionSize);
    regions.insert((range.end - 1) / kRegionSize);
  }
  if (regions.size() < std::max(kMinRegionCount, plan.get_size() / kMaxUsedBytesPerRegion))
    return {};
  return regions;
}

Prefetcher::Prefetcher(Storage& storage, const LogWriter& log)
    : storage_(storage),
      log_(log),
      running_regions_(storage.get_runtime(), kMaxRunningRegionCount) {}

Task<> Prefetcher::prefetch_regions(LogRegions regions, uint64_t file_offset, uint64_t byte_count) {
  const LocalTime now = storage_.get_runtime().get_time();
  if (now - std::exchange(last_use_time_, now) > kResetDelay) is_prefetched_.clear();
  is_prefetched_.resize(round_up(log_.get_durable_size(), kRegionSize) / kRegionSize);
  absl::erase_if(regions, [this](uint64_t region) {
    return region >= is_prefetched_.size() || is_prefetched_[region];
  });
  if (regions.empty()) co_return;
  const size_t max_region_count = byte_count * kMaxPrefetchedBytesPerReadByte / kRegionSize;
  if (requests_.empty() || now - round_start_time_ > kMaxRoundDuration) round_start_time_ = now;
  const Promise<Prefetches> dispatched(storage_.get_runtime());
  requests_.emplace(std::pair(round_start_time_, file_offset),
                    Request{std::move(regions), max_region_count, dispatched});
  if (dispatch_scope_.get_task_count() == 0) dispatch_scope_.spawn(dispatch_requests());
  // A read that overtook a prefetch would split its disk request. The read reports any error.
  Prefetches prefetches = co_await dispatched.get_future();
  for (Future<Status>& prefetch : prefetches) std::ignore = co_await prefetch;
}

Task<> Prefetcher::dispatch_requests() {
  while (!requests_.empty()) {
    const Request request = std::move(requests_.extract(requests_.begin()).mapped());
    Prefetches prefetches;
    for (const uint64_t region : request.regions) {
      if (prefetches.size() == request.max_region_count) break;
      if (is_prefetched_[region]) continue;
      Semaphore::Permit permit = co_await running_regions_.acquire();
      is_prefetched_[region] = true;
      const Promise<Status> started(storage_.get_runtime());
      prefetches.push_back(started.get_future());
      region_scope_.spawn(load_region(region, started, std::move(permit)));
    }
    request.dispatched.set_value(std::move(prefetches));
  }
}

Task<> Prefetcher::load_region(uint64_t region, Promise<Status> started,
                               Semaphore::Permit /*permit*/) {
  const uint64_t position = region * kRegionSize;
  // Later blocks must not be cached, because direct writes may be filling them.
  const uint64_t length = std::min(kRegionSize, log_.get_durable_size() - position);
  started.set_value(co_await storage_.await_operation(log_.get_file()->prefetch(position, length)));
  // A prefetch does not report its end, but a read of its last byte waits for it.
  std::ignore = co_await storage_.await_operation(log_.get_file()->read(position + length - 1, 1));
}

}  // namespace leasefs::data
