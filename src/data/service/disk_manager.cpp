#include "data/service/disk_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "common/checksum.h"
#include "common/task_group.h"

namespace leasefs::data {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr Duration kStallTimeout = 2s;
constexpr Duration kRetryDelay = 1s;
// Well below the time for which the metadata server waits for a probe.
constexpr Duration kVerificationTimeout = 500ms;
// Each return of a disk makes the server register again.
constexpr Duration kMaxReuseDelay = 10min;
// After this time out of use, a disk that hung counts as any other failed disk.
constexpr Duration kMaxHangDuration = 15min;

// The server starts without a disk that has any other error.
bool is_configuration_error(const Status& status) {
  return !status && !has_error(status, ErrorCode::kIo) && !has_error(status, ErrorCode::kCorrupt) &&
         !has_error(status, ErrorCode::kNotFound) && !has_error(status, ErrorCode::kNoSpace);
}

uint32_t get_mount_depth(const pb::DiskIdentity& identity, const std::string& path) {
  const auto record = std::ranges::find(identity.directories(), compute_crc32c(path),
                                        &pb::DirectoryRecord::path_checksum);
  return record != identity.directories().end() ? record->mount_depth() : 0;
}

uint64_t find_mount_id(const MountIds& mount_ids, std::filesystem::path path) {
  while (!mount_ids.contains(path) && path.has_relative_path()) path = path.parent_path();
  const auto found = mount_ids.find(path);
  return found != mount_ids.end() ? found->second : 0;
}

bool has_directory(const pb::DiskIdentity& identity, uint32_t path_checksum) {
  return std::ranges::count(identity.directories(), path_checksum,
                            &pb::DirectoryRecord::path_checksum) > 0;
}

Task<Status> verify_disk(DiskPointer disk, size_t& located_count) {
  CO_RETURN_IF_ERROR(co_await disk->get_probe().check_directory());
  ++located_count;
  co_return co_await disk->get_probe().check_device();
}

bool is_same_cluster(const pb::DiskIdentity& left, const pb::DiskIdentity& right) {
  return left.cluster_id() == right.cluster_id() && left.restore().id() == right.restore().id();
}

// The attempts to finish one restore have ascending ids.
std::pair<uint32_t, uint64_t> get_restore_order(const pb::DiskIdentity& identity) {
  return {identity.restore().number(), identity.restore().id()};
}

}  // namespace

DiskManager::DiskManager(SharedContext& shared, DiskProvider& provider, DiskRouter& router)
    : shared_(shared), provider_(provider), router_(router), slot_changed_(shared.runtime) {
  identity_.set_server_name(shared.options.name);
  for (const std::string& path : shared.options.directories) slots_.push_back({.path = path});
}

Task<Status> DiskManager::open_disks() {
  for (Slot& slot : slots_) scope_.spawn(run_slot(slot));
  co_await wait_for_slots(&Slot::is_attempted);
  auto failed = std::ranges::find_if(slots_, is_configuration_error, &Slot::open_status);
  if (failed == slots_.end() && router_.get_disk_count() == 0) failed = slots_.begin();
  if (failed != slots_.end()) {
    const Error error = failed->open_status.error();
    scope_.cancel_all();
    if (slots_.size() == 1) co_return tl::unexpected(error);
    co_return make_error(error.code, "cannot use the data directory {}: {}", failed->path,
                         error.message);
  }
  for (Slot& slot : slots_) {
    if (!slot.is_attempted) begin_hang(slot);
  }
  // A disk that was opened before one with a later restore is about to be detached.
  const auto is_outdated = [this](const DiskPointer& disk) { return !check_restore(*disk); };
  while (std::ranges::any_of(router_.list_disks(), is_outdated)) {
    co_await sleep_for(shared_.runtime, kCheckInterval);
  }
  advance_generation();
  // A directory that is added to the server must name the cluster before it stores a replica.
  if (identity_.cluster_id() != 0) CO_RETURN_IF_ERROR(co_await update_identity({}));
  publish_identity();
  is_started_ = true;
  router_.finish_startup();
  co_return Status();
}

Task<> DiskManager::wait_for_slots(bool Slot::* is_done) {
  const LocalTime deadline = shared_.runtime.get_time() + shared_.options.disk_timeout;
  while (!std::ranges::all_of(slots_, is_done) &&
         (shared_.runtime.get_time() < deadline || std::ranges::none_of(slots_, is_done))) {
    co_await slot_changed_.wait(kRetryDelay);
  }
}

Task<> DiskManager::run_slot(Slot& slot) {
  while (true) {
    Status status = co_await attach_mounted_disk(slot);
    if (!status && (slots_.size() > 1 || is_started_) &&
        (slot.open_status || slot.open_status.error().message != status.error().message)) {
      spdlog::error("cannot use the data directory {}: {}", slot.path, status.error().message);
    }
    slot.open_status = std::move(status);
    slot.is_identity_read = slot.is_attempted = true;
    slot_changed_.notify_all();
    if (slot.disk) detach_disk(slot, co_await monitor_disk(slot));
    co_await sleep_for(shared_.runtime, kRetryDelay);
  }
}

void DiskManager::begin_hang(Slot& slot) {
  if (!std::exchange(slot.is_hung, true)) ++shared_.hung_disk_count;
  slot.hang_timer = Timer(shared_.runtime, kMaxHangDuration, [this, &slot] { end_hang(slot); });
}

void DiskManager::end_hang(Slot& slot) {
  if (std::exchange(slot.is_hung, false)) --shared_.hung_disk_count;
}

Task<Result<DirectoryLocation>> DiskManager::locate_directory(Slot& slot) {
  CO_ASSIGN_OR_RETURN(DirectoryLocation location, co_await provider_.locate_directory(slot.path));
  for (const Slot& other : slots_) {
    if (&other == &slot || other.canonical_path != location.canonical_path) continue;
    co_return make_error(ErrorCode::kInvalidArgument, "data_dir also lists it as {}", other.path);
  }
  slot.canonical_path = location.canonical_path;
  if (location.has_identity) {
    // The mount point may hide a directory that the server once used. At the start, that cannot be
    // told from a moved directory without the metadata server.
    location.configured_mount_depth = 0;
    if (is_started_) CO_RETURN_IF_ERROR(check_mount_point(slot, location));
    co_return location;
  }
  // The other disks tell an empty disk from the empty mount point of a missing one.
  slot.is_identity_read = true;
  slot_changed_.notify_all();
  if (!slot.is_attempted) co_await wait_for_slots(&Slot::is_identity_read);
  CO_RETURN_IF_ERROR(check_mount_point(slot, location));
  slot.reuse_delay = 0s;
  co_return location;
}

Status DiskManager::check_mount_point(const Slot& slot, const DirectoryLocation& location) const {
  const uint32_t expected_depth =
      std::max(location.configured_mount_depth, get_mount_depth(identity_, slot.path));
  if (expected_depth <= location.mount_depth) return {};
  std::filesystem::path mount_point = location.canonical_path;
  while (std::ranges::distance(mount_point.relative_path()) > expected_depth) {
    mount_point = mount_point.parent_path();
  }
  return make_error(ErrorCode::kNotFound,
                    "no file system is mounted at {}; mount one, or change the path in data_dir",
                    mount_point.string());
}

Task<Status> DiskManager::attach_mounted_disk(Slot& slot) {
  while (true) {
    const MountIds initial_ids = co_await provider_.read_mount_ids();
    TaskGroup attempt(shared_.runtime);
    attempt.spawn_task(attach_disk(slot));
    for (bool is_remounted = false; attempt.is_running() && !is_remounted;) {
      co_await attempt.wait_for_task(kRetryDelay);
      if (!attempt.is_running()) break;
      const MountIds ids = co_await provider_.read_mount_ids();
      const std::string& path = slot.canonical_path.empty() ? slot.path : slot.canonical_path;
      is_remounted = find_mount_id(ids, path) != find_mount_id(initial_ids, path);
    }
    if (!attempt.is_running()) co_return attempt.get_status();
    spdlog::warn("the mount of {} has changed while it was being opened", slot.path);
  }
}

Task<Status> DiskManager::attach_disk(Slot& slot) {
  CO_ASSIGN_OR_RETURN(const DirectoryLocation location, co_await locate_directory(slot));
  if (shared_.runtime.get_time() < slot.failure_time + slot.reuse_delay) co_return slot.failure;
  CO_ASSIGN_OR_RETURN(std::shared_ptr<Disk> opened, co_await provider_.open_disk(slot.path));
  const auto disk = std::make_shared<DiskStore>(shared_, slot.path, std::move(opened));
  CO_RETURN_IF_ERROR(co_await disk->load_directory());
  DiskProbe& probe = disk->get_probe();
  CO_RETURN_IF_ERROR(merge_identity(probe.get_stored_identity()));
  CO_RETURN_IF_ERROR(check_restore(*disk));
  slot.mount.set_mount_depth(location.mount_depth);
  slot.mount.set_stored_mount_depth(get_mount_depth(probe.get_stored_identity(), slot.path));
  record_mount_depth(compute_crc32c(slot.path), location.mount_depth);
  slot.is_identity_read = true;
  slot_changed_.notify_all();
  // The write also proves that a disk which has failed works again.
  if (is_started_ && identity_.cluster_id() != 0) {
    const Status status = co_await probe.store_identity(identity_);
    if (!has_error(status, ErrorCode::kNoSpace)) CO_RETURN_IF_ERROR(status);
  }
  co_await router_.add_disk(disk);
  if (is_started_ && identity_.cluster_id() != 0 &&
      !is_same_cluster(probe.get_stored_identity(), identity_)) {
    router_.remove_disk(*disk);
    observer_();
    scope_.spawn(release_disk(disk));
    co_return make_error(ErrorCode::kIo, "it has not stored the cluster's identity");
  }
  slot.disk = disk;
  slot.failure = {};
  end_hang(slot);
  probe.start_probes(identity_);
  if (!is_started_) co_return Status();
  const size_t replica_count = disk->get_replicas().get_replica_count();
  spdlog::info("the data directory {} is in use, with {} replicas", slot.path, replica_count);
  if (replica_count > 0) observer_();
  co_return Status();
}

Status DiskManager::check_restore(DiskStore& disk) const {
  const pb::DiskIdentity& stored = disk.get_probe().get_stored_identity();
  if (is_restoring_ || stored.cluster_id() == 0 || is_same_cluster(stored, identity_)) return {};
  return make_error(ErrorCode::kIo,
                    "it has missed a restore of the metadata, so its data is kept and not used; "
                    "empty it, or include it in another restore");
}

Status DiskManager::merge_identity(const pb::DiskIdentity& stored) {
  if (stored.cluster_id() == 0) return {};
  if (identity_.cluster_id() != stored.cluster_id() &&
      (identity_.cluster_id() != 0 || is_started_)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it belongs to cluster {:016x}, and the other directories to cluster {:016x}",
                      stored.cluster_id(), identity_.cluster_id());
  }
  if (get_restore_order(stored) > get_restore_order(identity_) && (!is_started_ || is_restoring_)) {
    *identity_.mutable_restore() = stored.restore();
    *durable_identity_.mutable_restore() = stored.restore();
  }
  identity_.set_cluster_id(stored.cluster_id());
  if (is_started_) return {};
  if (stored.has_unreported_disk()) identity_.set_has_unreported_disk(true);
  if (identity_.first_boot_id() == 0) identity_.set_first_boot_id(stored.first_boot_id());
  if (stored.generation() >= identity_.generation())
    identity_.set_last_boot_id(stored.last_boot_id());
  identity_.set_generation(std::max(identity_.generation(), stored.generation()));
  if (stored.completed_scrub_id() > identity_.completed_scrub_id()) {
    identity_.set_completed_scrub_id(stored.completed_scrub_id());
    *identity_.mutable_completed_scrub() = stored.completed_scrub();
  }
  for (const pb::DirectoryRecord& record : stored.directories()) {
    const uint32_t checksum = record.path_checksum();
    const auto has_path = [&](const Slot& slot) { return compute_crc32c(slot.path) == checksum; };
    if (std::ranges::any_of(slots_, has_path) && !has_directory(identity_, checksum)) {
      record_mount_depth(checksum, record.mount_depth());
    }
  }
  return {};
}

void DiskManager::record_mount_depth(uint32_t path_checksum, uint32_t mount_depth) {
  auto& records = *identity_.mutable_directories();
  const auto found = std::ranges::find(records, path_checksum, &pb::DirectoryRecord::path_checksum);
  pb::DirectoryRecord& record = found != records.end() ? *found : *records.Add();
  record.set_path_checksum(path_checksum);
  record.set_mount_depth(mount_depth);
  std::ranges::sort(records, {}, &pb::DirectoryRecord::path_checksum);
}

void DiskManager::advance_generation() {
  if (slots_.size() > 1) identity_.set_generation(identity_.generation() + 1);
}

// Stalls are counted in checks, so that a pause of the process is not one.
Task<Status> DiskManager::monitor_disk(Slot& slot) {
  DiskStore& disk = *slot.disk;
  Duration stall_duration{};
  Duration& probe_duration = slot.probe_duration = {};
  while (disk.get_probe().get_status()) {
    co_await sleep_for(shared_.runtime, kCheckInterval);
    CO_RETURN_IF_ERROR(check_restore(disk));
    stall_duration =
        std::min(stall_duration + kCheckInterval, disk.get_storage().get_stall_duration());
    probe_duration = std::min(probe_duration + kCheckInterval, disk.get_probe().get_running_time());
    // The stall of a single disk is left to the metadata server's failure detector.
    if (slots_.size() == 1) continue;
    if (const bool is_stalled = stall_duration >= kStallTimeout; is_stalled != disk.is_stalled()) {
      spdlog::warn("disk {} {}", disk.get_path(), is_stalled ? "has stalled" : "works again");
      disk.set_stalled(is_stalled);
    }
    const auto is_other_responsive = [&](const DiskPointer& other) {
      return other.get() != &disk && !other->is_stalled() &&
             other->get_probe().get_running_time() < kStallTimeout;
    };
    if (std::max(stall_duration, probe_duration) >= shared_.options.disk_timeout &&
        std::ranges::any_of(router_.list_disks(), is_other_responsive)) {
      begin_hang(slot);
      co_return make_error(ErrorCode::kIo, "no operation has completed for {} s",
                           convert_to_seconds(shared_.options.disk_timeout));
    }
  }
  co_return disk.get_probe().get_status();
}

void DiskManager::detach_disk(Slot& slot, Status failure) {
  spdlog::error("disk {} has failed, with {} replicas: {}", slot.path,
                slot.disk->get_replicas().get_replica_count(), failure.error().message);
  slot.open_status = slot.failure = std::move(failure);
  slot.failure_time = shared_.runtime.get_time();
  slot.reuse_delay = std::clamp(2 * slot.reuse_delay, kRetryDelay, kMaxReuseDelay);
  slot.disk->set_stalled(true);
  router_.remove_disk(*slot.disk);
  advance_generation();
  scope_.spawn(release_disk(std::move(slot.disk)));
  observer_();
}

// Destroys the store outside the tasks that still use it.
Task<> DiskManager::release_disk(DiskPointer disk) {
  do {
    co_await sleep_for(shared_.runtime, kCheckInterval);
  } while (disk.use_count() > 1);
}

Task<Status> DiskManager::update_identity(pb::DiskIdentity changes) {
  if (changes.has_completed_scrub()) identity_.clear_completed_scrub();
  identity_.MergeFrom(changes);
  for (const DiskPointer& disk : router_.list_disks()) {
    DiskProbe& probe = disk->get_probe();
    // With several disks, the probes store the other fields.
    const bool is_deferred = slots_.size() > 1 || changes.completed_scrub_id() == 0;
    const pb::DiskIdentity& stored = probe.get_stored_identity();
    const bool is_optional = is_deferred && is_same_cluster(stored, identity_);
    if (is_optional) continue;
    const Status status = co_await probe.store_identity(identity_);
    if (status) continue;
    spdlog::error("cannot save the identity in {}: {}", disk->get_path(), status.error().message);
    co_return status;
  }
  publish_identity();
  co_return Status();
}

uint64_t DiskManager::mask_boot_id(uint64_t boot_id) const {
  for (const Slot& slot : slots_) {
    if (!slot.disk || boot_id == 0) continue;
    const std::string& file_system_id = slot.disk->get_storage().get_disk_space().file_system_id;
    return boot_id ^ compute_crc32c(file_system_id + slot.canonical_path);
  }
  return 0;
}

void DiskManager::publish_identity() {
  durable_identity_ = identity_;
  durable_identity_.set_last_boot_id(mask_boot_id(identity_.last_boot_id()));
}

void DiskManager::set_last_boot_id(uint64_t boot_id) {
  identity_.set_last_boot_id(mask_boot_id(boot_id));
  durable_identity_.set_last_boot_id(boot_id);
}

Task<bool> DiskManager::verify_disks() {
  const std::vector<DiskPointer> disks = router_.list_disks();
  const auto is_suspect = [](const Slot& slot) {
    return slot.disk && (slot.disk->is_stalled() || slot.probe_duration >= kStallTimeout ||
                         slot.disk->get_probe().is_failing());
  };
  if (std::ranges::any_of(slots_, is_suspect)) co_return false;
  size_t located_count = 0;
  TaskGroup checks(shared_.runtime);
  for (const DiskPointer& disk : disks) checks.spawn_task(verify_disk(disk, located_count));
  const LocalTime deadline = shared_.runtime.get_time() + kVerificationTimeout;
  while (checks.is_running() && shared_.runtime.get_time() < deadline) {
    co_await checks.wait_for_task(deadline - shared_.runtime.get_time());
  }
  // A read that is still running may wait on a disk that is merely busy.
  co_return !checks.has_failed() && located_count == disks.size();
}

void DiskManager::encode_directories(pb::Register::Request& request) const {
  for (const Slot& slot : slots_) {
    pb::DirectoryMount& mount = *request.add_directories();
    if (slot.disk) mount = slot.mount;
    mount.set_path_checksum(compute_crc32c(slot.path));
    request.add_directory_paths(slot.path);
  }
}

// Directories on one file system each see all of its space.
void DiskManager::encode_disks(pb::Heartbeat::Request& request) const {
  const auto get_key = [](const Slot& slot) {
    const std::string& id = slot.disk->get_storage().get_disk_space().file_system_id;
    return id.empty() ? slot.path : id;
  };
  std::map<std::string, size_t> disk_counts;
  for (const Slot& slot : slots_) {
    if (slot.disk) ++disk_counts[get_key(slot)];
  }
  request.set_is_full(!disk_counts.empty());
  for (const Slot& slot : slots_) {
    pb::DiskStatus& status = *request.add_disks();
    status.set_path(slot.path);
    if (!slot.disk) {
      status.set_state(pb::DISK_FAILED);
      const std::string& message = slot.open_status.error().message;
      const bool has_other_cause = !slot.failure && slot.failure.error().message != message;
      status.set_problem(has_other_cause ? slot.failure.error().message + "; " + message : message);
      continue;
    }
    const Storage& storage = slot.disk->get_storage();
    const DiskSpace& space = storage.get_disk_space();
    const size_t disk_count = disk_counts[get_key(slot)];
    const bool is_full = storage.is_full() && !slot.disk->get_context().compaction.is_running();
    status.set_state(slot.disk->is_stalled() ? pb::DISK_STALLED
                     : is_full               ? pb::DISK_FULL
                                             : pb::DISK_UP);
    status.set_capacity_bytes(
        std::min(storage.get_capacity_bytes(), space.capacity_bytes / disk_count));
    status.set_free_bytes(
        std::min(storage.get_free_bytes(), storage.get_file_system_free_bytes() / disk_count));
    status.set_used_bytes(storage.get_used_bytes());
    status.set_replica_count(slot.disk->get_replicas().get_replica_count());
    status.set_error_count(storage.get_error_count());
    status.set_unreadable_replica_count(slot.disk->get_replicas().get_context().unreadable.size());
    if (const size_t count = slot.disk->get_replicas().get_context().with_lost_bytes.size()) {
      status.set_problem(fmt::format("replicas with lost bytes: {}", count));
    }
    request.set_capacity_bytes(request.capacity_bytes() + status.capacity_bytes());
    request.set_free_bytes(request.free_bytes() + status.free_bytes());
    request.set_used_bytes(request.used_bytes() + status.used_bytes());
    request.set_is_full(request.is_full() && is_full);
  }
  // Only the probes notice that idle disks hang.
  Duration probe_duration = disk_counts.empty() ? 0s : Duration::max();
  for (const Slot& slot : slots_) {
    if (slot.disk) probe_duration = std::min(probe_duration, slot.probe_duration);
  }
  const bool are_all_hung = probe_duration >= shared_.options.disk_timeout;
  request.set_disk_stall_ns((are_all_hung ? probe_duration : router_.get_stall_duration()).count());
}

}  // namespace leasefs::data
