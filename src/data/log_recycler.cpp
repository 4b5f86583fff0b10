#include "data/log_recycler.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "data/log_format.h"
#include "data/storage.h"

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
constexpr int64_t kMaxDeficitBytes = kMinSpareBytes;

std::string get_spare_name(uint64_t id) {
  return fmt::format("{}{}{}", LogRecycler::kSparePrefix, id, kTemporarySuffix);
}

}  // namespace

LogRecycler::LogRecycler(Storage& storage)
    : storage_(storage), deficit_increased_(storage.get_runtime()) {}

Task<Status> LogRecycler::recycle_log(std::string name, uint64_t size, Duration age) {
  if (size >= kMinSpareBytes && size <= kMaxSpareBytes && spares_.size() < kMaxSpareCount &&
      storage_.get_free_bytes() >= kMinFreeBytes) {
    const uint64_t id = next_id_++;
    const Promise<Status> erasure(storage_.get_runtime());
    spares_.emplace(id, Spare{size, erasure.get_future()});
    deficit_bytes_ = 0;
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

Task<bool> LogRecycler::claim_spare(std::string name) {
  if (spares_.empty()) co_return false;
  ++renewal_count_;
  const auto spare = spares_.extract(spares_.begin());
  Status status = co_await spare.mapped().erasure;
  if (status) {
    status = co_await storage_.await_operation(
        storage_.get_disk().rename_file(get_spare_name(spare.key()), std::move(name)));
  }
  if (!status) co_await remove_spare(spare.key());
  co_return status.has_value();
}

void LogRecycler::record_allocation(uint64_t byte_count) {
  if (storage_.get_runtime().get_time() < deferral_end_time_ &&
      storage_.get_free_bytes() >= kMinFreeBytes) {
    ++renewal_count_;
    return;
  }
  deficit_bytes_ += static_cast<int64_t>(byte_count);
  while (deficit_bytes_ > kMaxDeficitBytes && !spares_.empty()) {
    const auto spare = spares_.extract(spares_.begin());
    deficit_bytes_ -= static_cast<int64_t>(spare.mapped().size);
    scope_.spawn(evict_spare(spare.key(), std::move(spare.mapped().erasure)));
  }
  if (deficit_bytes_ > kMaxDeficitBytes) deficit_increased_.notify_all();
}

Task<> LogRecycler::wait_for_deficit() {
  co_await deficit_increased_.wait();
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
