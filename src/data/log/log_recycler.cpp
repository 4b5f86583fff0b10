#include "data/log/log_recycler.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "data/disk/storage.h"
#include "data/log/log_format.h"

namespace leasefs::data {
namespace {

// Freeing a smaller log costs no more than the syncs that prepare a spare.
constexpr uint64_t kMinSpareBytes = 8 * kMiB;
// Bounds the truncation that seals a small log in a large spare.
constexpr uint64_t kMaxSpareBytes = 16 * kGiB;
constexpr size_t kMaxSpareCount = 128;
// With less free space, the disk could fill up before a spare expires.
constexpr uint64_t kMinFreeBytes = 16 * kGiB;
// A spare expires after one such interval in which no spare was claimed and no release was
// deferred.
constexpr Duration kRetentionInterval = 5s;
// The blocks of an older log have left any write cache. Keeping them costs only space, and
// discarding them is slow, so that waits until other logs stop growing, up to kMaxDeferral.
constexpr Duration kMinDeferredAge = 1min;
constexpr Duration kMaxDeferral = 1min;
// So that a small log does not cause a large release.
constexpr int64_t kMaxNetAllocatedBytes = kMinSpareBytes;

// A log takes a spare of at most this many times its LogSizeEstimate::min_size, because the unused
// part must be freed later, possibly during a checkpoint that could have overwritten it.
constexpr uint64_t kGrowthFactor = 3;
constexpr uint64_t kAscendingGrowthFactor = 32;
// The files of a checkpoint are equally large. So from this min_size, a log is presumed to become
// as large as those that have taken spares, and need not move to one later.
constexpr uint64_t kMinCheckpointLogSize = 512 * kKiB;

uint64_t get_max_spare_size(LogSizeEstimate estimate, uint64_t max_recycled_log_size) {
  const uint64_t size = std::min(estimate.min_size, kMaxSpareBytes) *
                        (estimate.is_ascending ? kAscendingGrowthFactor : kGrowthFactor);
  if (estimate.min_size < kMinCheckpointLogSize) return size;
  return std::max(size, std::min(max_recycled_log_size, kMaxSpareBytes) * kGrowthFactor);
}

std::string get_spare_name(uint64_t id) {
  return fmt::format("{}{}{}", LogRecycler::kSparePrefix, id, kTemporarySuffix);
}

}  // namespace

LogRecycler::LogRecycler(Storage& storage)
    : storage_(storage), release_requested_(storage.get_runtime()) {}

Task<Status> LogRecycler::recycle_log(std::string name, uint64_t size, Duration age) {
  if (size >= kMinSpareBytes && size <= kMaxSpareBytes && spares_.size() < kMaxSpareCount &&
      storage_.get_free_bytes() >= kMinFreeBytes) {
    const uint64_t id = next_id_++;
    const Promise<Status> erasure(storage_.get_runtime());
    spares_.emplace(id, Spare{size, erasure.get_future()});
    net_allocated_bytes_ = 0;
    max_recycled_log_size_ = 0;
    deferral_end_time_ =
        storage_.get_runtime().get_time() + (age >= kMinDeferredAge ? kMaxDeferral : 0s);
    const Status status = co_await storage_.get_disk().rename_file(name, get_spare_name(id));
    if (status) {
      scope_.spawn(retain_spare(id, erasure));
      co_return status;
    }
    erasure.set_value(status);
    if (spares_.erase(id) > 0) co_await remove_spare(id);
  }
  co_return co_await storage_.remove_file(std::move(name));
}

LogRecycler::Spares::const_iterator LogRecycler::find_spare(LogSizeEstimate estimate) const {
  const uint64_t max_size = get_max_spare_size(estimate, max_recycled_log_size_);
  const auto largest = std::ranges::max_element(spares_, {}, [max_size](const auto& entry) {
    return entry.second.size <= max_size ? entry.second.size : 0;
  });
  return largest != spares_.end() && largest->second.size <= max_size ? largest : spares_.end();
}

uint64_t LogRecycler::find_spare_size(LogSizeEstimate estimate) const {
  const auto found = find_spare(estimate);
  return found == spares_.end() ? 0 : found->second.size;
}

Task<bool> LogRecycler::claim_spare(LogSizeEstimate estimate,
                                    std::function<Task<Status>(std::string)> rename_spare) {
  const auto found = find_spare(estimate);
  if (found == spares_.end()) co_return false;
  ++renewal_count_;
  max_recycled_log_size_ = std::max(max_recycled_log_size_, estimate.min_size);
  const auto spare = spares_.extract(found);
  Status status = co_await spare.mapped().erasure;
  if (status) status = co_await rename_spare(get_spare_name(spare.key()));
  if (!status) co_await remove_spare(spare.key());
  co_return status.has_value();
}

void LogRecycler::record_allocation(uint64_t byte_count, LogSizeEstimate estimate) {
  if (storage_.get_runtime().get_time() < deferral_end_time_ &&
      storage_.get_free_bytes() >= kMinFreeBytes) {
    ++renewal_count_;
    return;
  }
  if (!spares_.empty() && find_spare_size(estimate) == 0) return;
  net_allocated_bytes_ += static_cast<int64_t>(byte_count);
  while (net_allocated_bytes_ > kMaxNetAllocatedBytes && !spares_.empty()) {
    const auto spare = spares_.extract(spares_.begin());
    net_allocated_bytes_ -= static_cast<int64_t>(spare.mapped().size);
    scope_.spawn(evict_spare(spare.key(), std::move(spare.mapped().erasure)));
  }
  if (net_allocated_bytes_ > kMaxNetAllocatedBytes) release_requested_.notify_all();
}

Task<> LogRecycler::wait_for_release_request() {
  co_await release_requested_.wait();
}

Task<> LogRecycler::evict_spare(uint64_t id, Future<Status> erasure) {
  std::ignore = co_await erasure;  // Until then, the file may still have its old name.
  co_await remove_spare(id);
}

Task<> LogRecycler::retain_spare(uint64_t id, Promise<Status> erasure) {
  erasure.set_value(co_await erase_identity(id));
  uint64_t previous_renewal_count = 0;
  do {
    previous_renewal_count = renewal_count_;
    co_await sleep_for(storage_.get_runtime(), kRetentionInterval);
  } while (spares_.contains(id) && renewal_count_ != previous_renewal_count);
  if (spares_.erase(id) > 0) co_await remove_spare(id);
}

Task<Status> LogRecycler::erase_identity(uint64_t id) {
  // Otherwise a crash could leave a partly erased log under its old name.
  CO_RETURN_IF_ERROR(co_await storage_.sync_directory());
  CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                      co_await storage_.await_operation(storage_.get_disk().open_file(
                          get_spare_name(id), Disk::OpenMode::kExisting)));
  const Buffer zeros = Buffer::allocate(kFirstGroupPosition + kBlockSize);
  std::memset(zeros.data(), 0, zeros.size());
  CO_RETURN_IF_ERROR(co_await storage_.await_operation(opened.file->write(0, {zeros})));
  co_return co_await storage_.await_operation(opened.file->sync());
}

Task<> LogRecycler::remove_spare(uint64_t id) {
  if (const Status status = co_await storage_.remove_file(get_spare_name(id)); !status) {
    spdlog::error("cannot remove {}: {}", get_spare_name(id), status.error().message);
  }
}

}  // namespace leasefs::data
