#include "data/disk/disk_probe.h"

#include "data/disk/directory.h"

namespace leasefs::data {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeRetryDelay = 200ms;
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
  while (true) {
    co_await sleep_for(runtime, consecutive_error_count_ > 0 ? kProbeRetryDelay : kProbeInterval);
    start_time_ = runtime.get_time();
    Status status = co_await probe_disk(identity);
    start_time_.reset();
    const bool has_failed = !status && !has_error(status, ErrorCode::kNoSpace) &&
                            !has_error(status, ErrorCode::kRetryLater);
    consecutive_error_count_ = has_failed ? consecutive_error_count_ + 1 : 0;
    if (consecutive_error_count_ == kMaxConsecutiveErrorCount ||
        has_error(status, ErrorCode::kNotFound)) {
      status_ = std::move(status);
      co_return;
    }
  }
}

Task<> DiskProbe::run_directory_checks() {
  while (status_) {
    co_await sleep_for(storage_.get_runtime(), kProbeInterval);
    Status status = co_await check_directory();
    if (has_error(status, ErrorCode::kNotFound)) status_ = std::move(status);
  }
}

Task<Status> DiskProbe::check_directory() {
  CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await storage_.get_disk().get_space());
  if (!space.is_unlinked) co_return Status();
  co_return make_error(ErrorCode::kNotFound, "the directory was removed, replaced or unmounted");
}

// It bypasses Storage::await_operation(), since the probes measure their own duration.
Task<Status> DiskProbe::check_device() {
  if (stored_identity_.cluster_id() == 0) co_return Status();
  const Result<bool> is_intact = co_await verify_identity(storage_);
  is_identity_damaged_ |= !is_intact.value_or(false);
  CO_RETURN_IF_ERROR(is_intact);
  co_return Status();
}

Task<Status> DiskProbe::probe_disk(const pb::DiskIdentity& identity) {
  CO_RETURN_IF_ERROR(co_await check_directory());
  TaskScope directory_checks;
  directory_checks.spawn(run_directory_checks());
  const Status read_status = co_await check_device();
  if (has_error(read_status, ErrorCode::kNotFound)) co_return read_status;
  const uint64_t error_count = storage_.get_error_count();
  const bool is_current = identity.SerializeAsString() == stored_identity_.SerializeAsString();
  // Only the end of a restore may declare that it has compared the disk's replicas.
  const bool has_missed_restore = stored_identity_.cluster_id() != 0 &&
                                  stored_identity_.restore().id() != identity.restore().id();
  if (identity.cluster_id() != 0 && !has_missed_restore &&
      (!is_current || is_identity_damaged_ || error_count != checked_error_count_)) {
    const Status status = co_await store_identity(identity);
    if (!status) co_return read_status ? status : read_status;
    checked_error_count_ = error_count;
    is_identity_damaged_ = false;
  }
  co_return read_status;
}

}  // namespace leasefs::data
