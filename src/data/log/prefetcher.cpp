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
constexpr Duration kPrefetchResetDelay = 5s;

}  // namespace

LogRegions find_scattered_regions(const DiskReadPlan& plan, uint32_t shard_count) {
  if (plan.get_size() * shard_count < kMinScatteredReadSize) return {};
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
  if (now - std::exchange(last_use_time_, now) > kPrefetchResetDelay) prefetched_regions_.clear();
  absl::erase_if(regions, [this](uint64_t region) {
    return region * kRegionSize >= log_.get_durable_size() || prefetched_regions_.contains(region);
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
      if (prefetched_regions_.contains(region)) continue;
      Semaphore::Permit permit = co_await running_regions_.acquire();
      prefetched_regions_.insert(region);
      const Promise<Status> started(storage_.get_runtime());
      prefetches.push_back(started.get_future());
      region_scope_.spawn(load_region(region, started, std::move(permit)));
    }
    request.dispatched.set_value(std::move(prefetches));
  }
}

Task<> Prefetcher::load_region(uint64_t region, Promise<Status> started,
                               Semaphore::Permit /*permit*/) {
  // Later blocks must not be cached, because direct writes may be filling them.
  const uint64_t end = std::min((region + 1) * kRegionSize, log_.get_durable_size());
  std::vector<std::pair<std::shared_ptr<DiskFile>, uint64_t>> last_bytes;
  Status status;
  for (uint64_t position = region * kRegionSize; position < end && status;
       position = find_next_start(log_.get_segments(), position)) {
    const SegmentPointer segment = find_segment(log_.get_segments(), position);
    if (position >= segment->get_end()) continue;
    const uint64_t offset = position - segment->id.start;
    const uint64_t length = std::min(end, segment->get_end()) - position;
    const auto file = co_await storage_.get_segment_pool().open_segment(segment);
    if (!file) continue;
    status = co_await storage_.await_operation((*file)->prefetch(offset, length),
                                               Storage::Access::kRead);
    last_bytes.emplace_back(*file, offset + length - 1);
  }
  started.set_value(status);
  // A prefetch does not report its end, but a read of its last byte waits for it.
  for (const auto& [file, offset] : last_bytes) {
    std::ignore = co_await storage_.await_operation(file->read(offset, 1));
  }
}

}  // namespace leasefs::data
