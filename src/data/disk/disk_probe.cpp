#include "data/disk/disk_probe.h"

#include "data/disk/directory.h"

namespace leasefs::data {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kRetryDelay = 200ms;
// Single errors fail only the replicas that meet them.
constexpr size_t kMaxConsecutiveErrorCount = 5;

}  // namespace

Task<Status> DiskProbe::store_identity(const pb::DiskIdentity& identity) {
  const auto permit = co_await mutex_.acquire();
  pb::DiskIdentity value = identity;
  CO_RETURN_IF_ERROR(co_await save_identity(storage_, value));
  stored_identity_ = std::move(value);
  co_return Status();
}

Duration DiskProbe::get_running_time() const {
  return start_time_ ? storage_.get_runtime().get_time() - *start_time_ : 0s;
}

Task<> DiskProbe::run_probes(const pb::DiskIdentity& identity) {
  Runtime& runtime = storage_.get_runtime();
  for (size_t error_count = 0;;) {
    co_await sleep_for(runtime, error_count > 0 ? kRetryDelay : kProbeInterval);
    start_time_ = runtime.get_time();
    Status status = co_await probe_disk(identity);
    start_time_.reset();
    const bool has_failed = !status && !has_error(status, ErrorCode::kNoSpace);
    error_count = has_failed ? error_count + 1 : 0;
    if (error_count == kMaxConsecutiveErrorCount || has_error(status, ErrorCode::kNotFound)) {
      status_ = std::move(status);
      co_return;
    }
  }
}

// Reads bypass Storage::await_operation(): one from the cache would hide a stall of the writes.
Task<Status> DiskProbe::probe_disk(const pb::DiskIdentity& identity) {
  Disk& disk = storage_.get_disk();
  CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await disk.get_space());
  if (space.is_unlinked) {
    co_return make_error(ErrorCode::kNotFound, "the directory was removed, replaced or unmounted");
  }
  if (stored_identity_.cluster_id() != 0) {
    CO_RETURN_IF_ERROR(
        co_await disk.open_file(std::string(kIdentityName), Disk::OpenMode::kExisting));
  }
  const uint64_t error_count = storage_.get_error_count();
  const bool is_current = identity.SerializeAsString() == stored_identity_.SerializeAsString();
  if (identity.cluster_id() == 0 || (is_current && error_count == checked_error_count_)) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await store_identity(identity));
  checked_error_count_ = error_count;
  co_return Status();
}

}  // namespace leasefs::data
