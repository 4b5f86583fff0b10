#include "data/service/disk_router.h"

#include <algorithm>
#include <iterator>

#include "data/copy/local_repair.h"
#include "data/replica/data_verification.h"
#include "protocol/disk_selection.h"

namespace leasefs::data {
namespace {

// The reserve for many small replicas is divided into about this many parts for each disk.
constexpr uint64_t kMaxReservePartsPerDisk = 8;
// A disk keeps a part of the reserve even if this fraction of it is missing, since the part has a
// margin.
constexpr uint64_t kPartBytesPerMissingByte = 8;
// For the checksums and the group headers.
constexpr uint64_t kCopiedBytesPerOverheadByte = 64;

constexpr Duration kCopyRemovalInterval = 250ms;
constexpr Duration kUpdateTimeout = 500ms;
constexpr size_t kMaxUpdateEpochCount = 16'384;

// Of two copies of a replica, the one with the higher rank has more of its data.
// With the same data, it is on the disk that has been in use more recently.
using CopyRank = std::tuple<uint64_t, size_t, uint64_t>;

Task<std::optional<CopyRank>> load_rank(ReplicaPointer replica, uint64_t generation) {
  const Result<StorePointer> store = co_await replica->load_store();
  if (!store) co_return std::nullopt;
  co_return CopyRank((*store)->get_version(),
                     (*store)->get_state().get_uncommitted_batches().size(), generation);
}

bool is_complete(const Replica& replica) {
  return replica.get_assignment().epoch > 0 && replica.is_reconciled() &&
         !replica.is_incomplete() && !replica.has_failed();
}

// Returns true if `superseded` has no needed byte that `used` lacks, after it has supplied them.
Task<bool> merge_copies(SharedContext& server, Replica& used, Replica& superseded) {
  if (used.get_assignment().epoch == 0 || !used.is_reconciled() || used.is_behind()) {
    co_return false;
  }
  const Result<StorePointer> target = co_await used.load_store();
  if (!target || (*target)->needs_verification()) co_return false;
  if (StoredExtents corrupt = co_await (*target)->find_corrupt_extents(); !corrupt.empty()) {
    const Result<StorePointer> source = co_await superseded.load_store();
    if (!source || !co_await repair_locally(**target, std::move(corrupt), **source))
      co_return false;
  }
  if (!is_complete(used) || !used.is_intact()) co_return false;
  ReplicaStore& store = **target;
  if (co_await store.verify_structure() > 0 && !co_await store.repair_structure()) co_return false;
  co_await verify_file_data(server.runtime, store, [&server](uint64_t byte_count) {
    return server.write_load.pace_maintenance(byte_count);
  });
  co_return !store.get_log().is_closed() && used.is_intact();
}

// True if `replica` is an unfinished copy with no version, no batch and no pending append, so that
// no read, commit or peer depends on it.
bool is_restartable_copy(const Replica& replica) {
  if (replica.get_assignment().state != pb::REPLICA_SYNCING || !replica.is_reconciled() ||
      !replica.is_behind() || replica.get_version() > 0) {
    return false;
  }
  const StorePointer& store = replica.get_store();
  if (!store) return !replica.has_log();
  return store->is_clean() && store->get_state().get_uncommitted_batches().empty();
}

uint64_t add_copy_overhead(uint64_t copy_bytes) {
  return copy_bytes + copy_bytes / kCopiedBytesPerOverheadByte;
}

size_t count_file_replicas(DiskStore& disk, FileId file_id) {
  size_t count = 0;
  for (ReplicaKey key{file_id, 0};; ++count) {
    const ReplicaPointer replica = disk.get_replicas().find_next_replica(key);
    if (!replica || replica->get_key().file_id != file_id) return count;
    key = replica->get_key().get_successor();
  }
}

}  // namespace

ReplicaPointer DiskRouter::Entry::find_replica(ReplicaKey key) const {
  return superseded_keys.contains(key) ? nullptr : disk->get_replicas().find_replica(key);
}

uint64_t DiskRouter::Entry::get_free_bytes() const {
  return subtract_saturating(disk->get_storage().get_free_bytes(), uncopied_bytes);
}

uint64_t DiskRouter::Entry::get_unreserved_bytes() const {
  return subtract_saturating(get_free_bytes(), reserved_bytes);
}

uint64_t DiskRouter::Entry::get_required_bytes(uint64_t copy_bytes) const {
  return copy_bytes == 0 ? 0 : copy_bytes + disk->get_storage().get_unsampled_bytes();
}

ReplicaPointer DiskRouter::Entry::add_replica(ReplicaKey key, uint64_t copy_bytes) {
  // A size that fits no disk is the overestimate for a sparse file.
  if (copy_bytes > 0 && copy_bytes <= get_free_bytes()) {
    copy_sizes[key] = copy_bytes;
    uncopied_bytes += copy_bytes;
  }
  superseded_keys.erase(key);
  return disk->get_replicas().find_or_add_replica(key);
}

void DiskRouter::Entry::update_uncopied_bytes() {
  sampled_used_bytes = disk->get_storage().get_used_bytes();
  uncopied_bytes = 0;
  for (auto copy = copy_sizes.begin(); copy != copy_sizes.end();) {
    const ReplicaPointer replica = find_replica(copy->first);
    if (replica && replica->get_assignment().state == pb::REPLICA_SYNCING) {
      uncopied_bytes += subtract_saturating((copy++)->second, replica->get_stored_bytes());
    } else {
      copy = copy_sizes.erase(copy);
    }
  }
}

// The server may take writes and updates while the ranks load, so the choice is made afterwards.
Task<> DiskRouter::add_disk(DiskPointer disk) {
  const auto permit = co_await mutex_.acquire();
  const ReplicaTable& added = disk->get_replicas();
  absl::btree_set<ReplicaKey> outranked_keys;
  for (ReplicaKey key; const ReplicaPointer replica = added.find_next_replica(key);) {
    key = replica->get_key().get_successor();
    const RoutedReplica other = find_replica(replica->get_key());
    if (!other.replica || !other.replica->has_log() || is_complete(*other.replica) ||
        other.disk->is_stalled()) {
      continue;
    }
    const std::optional<CopyRank> rank = co_await load_rank(replica, disk->get_generation());
    if (rank < co_await load_rank(other.replica, other.disk->get_generation()))
      outranked_keys.insert(replica->get_key());
  }
  Entry entry{disk};
  for (ReplicaKey key; const ReplicaPointer replica = added.find_next_replica(key);) {
    key = replica->get_key();
    for (Entry& other : entries_) {
      const ReplicaPointer copy = other.find_replica(key);
      if (!copy) continue;
      const bool is_preferred =
          copy->has_log() && (is_complete(*copy) || outranked_keys.contains(key));
      (is_preferred ? entry : other).superseded_keys.insert(key);
      (is_preferred ? replica : copy)->forget_assignment();
    }
    key = key.get_successor();
  }
  entries_.push_back(std::move(entry));
  handle_disk_change();
}

void DiskRouter::remove_disk(const DiskStore& disk) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.disk.get() == &disk; });
  for (Entry& entry : entries_) {
    for (const ReplicaKey key : absl::btree_set(entry.superseded_keys)) {
      if (!find_replica(key).replica) entry.superseded_keys.erase(key);
    }
  }
  handle_disk_change();
}

void DiskRouter::select_newest_copies() {
  for (Entry& entry : entries_) {
    for (const ReplicaKey key : absl::btree_set(entry.superseded_keys)) {
      const ReplicaPointer copy = entry.disk->get_replicas().find_replica(key);
      const RoutedReplica used = find_replica(key);
      if (!copy || !copy->has_log() || !used.replica ||
          (used.replica->has_log() && used.replica->get_version() >= copy->get_version())) {
        continue;
      }
      std::ranges::find(entries_, used.disk, &Entry::disk)->superseded_keys.insert(key);
      used.replica->forget_assignment();
      entry.superseded_keys.erase(key);
    }
  }
}

void DiskRouter::handle_disk_change() {
  shared_.has_missing_disk = entries_.size() < shared_.options.directories.size();
  divide_capacity();
  start_copy_removal();
}

void DiskRouter::start_copy_removal() {
  if (scope_.get_task_count() == 0) scope_.spawn(run_copy_removal());
}

Task<> DiskRouter::run_copy_removal() {
  const auto has_copies = [](const Entry& entry) { return !entry.superseded_keys.empty(); };
  while (std::ranges::any_of(entries_, has_copies)) {
    co_await sleep_for(shared_.runtime, kCopyRemovalInterval);
    std::vector<std::pair<std::weak_ptr<DiskStore>, ReplicaKey>> copies;
    for (const Entry& entry : entries_) {
      for (const ReplicaKey key : entry.superseded_keys) copies.emplace_back(entry.disk, key);
    }
    for (const auto& [disk, key] : copies) {
      if (!disk.expired()) co_await remove_superseded_copy(disk.lock(), key);
    }
  }
}

Task<> DiskRouter::remove_superseded_copy(DiskPointer disk, ReplicaKey key) {
  const RoutedReplica used = find_replica(key);
  ReplicaPointer superseded = disk->get_replicas().find_replica(key);
  if (used.disk == disk) co_return;
  if (superseded && superseded->has_log()) {
    if (!used.replica || used.disk->is_stalled() || disk->is_stalled() ||
        !co_await merge_copies(shared_, *used.replica, *superseded) ||
        find_replica(key).replica != used.replica) {
      co_return;
    }
  }
  if (superseded) {
    disk->get_replicas().start_removal(std::move(superseded));
    co_return;
  }
  const auto entry = std::ranges::find(entries_, disk, &Entry::disk);
  if (entry != entries_.end()) entry->superseded_keys.erase(key);
}

std::vector<DiskPointer> DiskRouter::list_disks() const {
  std::vector<DiskPointer> disks;
  disks.reserve(entries_.size());
  for (const Entry& entry : entries_) disks.push_back(entry.disk);
  return disks;
}

Status DiskRouter::check_started() const {
  if (is_started_ && !entries_.empty()) return {};
  return make_error(ErrorCode::kNotReady, "{} has no open data directory", shared_.options.name);
}

RoutedReplica DiskRouter::find_replica(ReplicaKey key) const {
  for (const Entry& entry : entries_) {
    if (ReplicaPointer replica = entry.find_replica(key)) return {entry.disk, std::move(replica)};
  }
  return {};
}

RoutedReplica DiskRouter::find_stripe_replica(FileId file_id, uint32_t stripe) const {
  RoutedReplica best;
  for (const Entry& entry : entries_) {
    for (ReplicaKey key{file_id, stripe};; key = key.get_successor()) {
      const ReplicaPointer next = entry.disk->get_replicas().find_next_replica(key);
      if (!next || next->get_key() >= ReplicaKey{file_id, stripe + 1}) break;
      key = next->get_key();
      if (entry.find_replica(key) &&
          (!best.replica || next->get_assignment().epoch > best.replica->get_assignment().epoch)) {
        best = {entry.disk, next};
      }
    }
  }
  return best;
}

Result<RoutedReplica> DiskRouter::find_or_add_replica(ReplicaKey key, uint64_t copy_bytes) {
  if (RoutedReplica found = find_replica(key); found.replica) return found;
  RETURN_IF_ERROR(check_started());
  copy_bytes = add_copy_overhead(copy_bytes);
  Entry& entry = select_disk(key.file_id, copy_bytes);
  return RoutedReplica{entry.disk, entry.add_replica(key, copy_bytes)};
}

void DiskRouter::reassign_blocked_copy(const pb::FileUpdate& file,
                                       const pb::ReplicaUpdate& update) {
  if (update.state() != pb::REPLICA_SYNCING || update.copy_bytes() == 0) return;
  const ReplicaKey key = get_replica_key(file, update);
  const auto [disk, replica] = find_replica(key);
  // An owner other than the table and this function is a task that may still append to the replica.
  if (!replica || replica.use_count() > 2 || !is_restartable_copy(*replica) ||
      file.epoch() < replica->get_assignment().epoch ||
      update.version() < replica->get_assignment().version) {
    return;
  }
  const uint64_t copy_bytes = add_copy_overhead(update.copy_bytes());
  if (copy_bytes <= replica->get_stored_bytes() + disk->get_storage().get_free_bytes()) return;
  Entry* target = nullptr;
  for (Entry& entry : entries_) {
    // A restart may have superseded the copy that an earlier reassignment began.
    const ReplicaPointer earlier = entry.disk->get_replicas().find_replica(key);
    const bool is_resumable = earlier && earlier.use_count() <= 2 && earlier->has_log();
    const uint64_t stored_bytes = earlier ? earlier->get_stored_bytes() : 0;
    if (entry.disk == disk || entry.disk->is_stalled() || (earlier && !is_resumable) ||
        entry.get_free_bytes() + stored_bytes < entry.get_required_bytes(copy_bytes)) {
      continue;
    }
    if (!target || entry.get_unreserved_bytes() > target->get_unreserved_bytes()) target = &entry;
  }
  if (!target) return;
  std::ranges::find(entries_, disk, &Entry::disk)->superseded_keys.insert(key);
  replica->forget_assignment();
  target->add_replica(key, copy_bytes);
  start_copy_removal();
}

bool DiskRouter::needs_update(ReplicaKey key, uint64_t epoch) const {
  // A file's first placement has no syncing replica.
  if (entries_.size() <= 1 || epoch <= 1 || find_replica(key).replica) return false;
  const auto found = update_epochs_.find(key.file_id);
  return found == update_epochs_.end() || found->second < epoch;
}

Task<> DiskRouter::wait_for_update(ReplicaKey key, uint64_t epoch) {
  const LocalTime deadline = shared_.runtime.get_time() + kUpdateTimeout;
  if (needs_update(key, epoch)) entries_.front().disk->get_replicas().request_update(key.file_id);
  while (needs_update(key, epoch) && shared_.runtime.get_time() < deadline) {
    co_await update_applied_.wait(deadline - shared_.runtime.get_time());
  }
}

// A directory that is not in use keeps its share.
void DiskRouter::divide_capacity() {
  uint64_t remaining_bytes = shared_.options.capacity_bytes;
  if (remaining_bytes == 0) return;
  std::vector<uint64_t> used_sizes;
  used_sizes.reserve(entries_.size());
  for (const Entry& entry : entries_)
    used_sizes.push_back(entry.disk->get_storage().get_used_bytes());
  std::ranges::sort(used_sizes, std::greater());
  size_t share_count = shared_.options.directories.size();
  for (const uint64_t used_bytes : used_sizes) {
    if (share_count == 1 || used_bytes <= remaining_bytes / share_count) break;
    remaining_bytes = subtract_saturating(remaining_bytes, used_bytes);
    --share_count;
  }
  for (const Entry& entry : entries_) {
    entry.disk->get_storage().set_max_used_bytes(remaining_bytes / share_count);
  }
}

// Each part holds whole replicas and goes to the emptiest disk, so the disks stay balanced.
void DiskRouter::reserve_space(const pb::ReplacementReserve& reserve) {
  std::vector<Entry*> entries;
  for (Entry& entry : entries_) {
    entry.update_uncopied_bytes();
    entry.reserved_bytes = 0;
    if (!entry.disk->is_stalled()) entries.push_back(&entry);
  }
  if (entries.empty() || entries_.size() == 1 || reserve.max_replica_bytes() == 0) return;
  uint64_t remaining_bytes = reserve.total_bytes();
  uint64_t part_bytes = reserve.max_replica_bytes();
  part_bytes *= remaining_bytes / part_bytes / (entries.size() * kMaxReservePartsPerDisk) + 1;
  while (remaining_bytes > 0 && part_bytes > 0) {
    part_bytes = std::min(part_bytes, remaining_bytes);
    Entry& entry = *std::ranges::max(entries, {}, &Entry::get_unreserved_bytes);
    if (entry.get_unreserved_bytes() < part_bytes - part_bytes / kPartBytesPerMissingByte) {
      part_bytes /= 2;  // Smaller replicas may still fit.
      continue;
    }
    entry.reserved_bytes += part_bytes;
    remaining_bytes -= part_bytes;
  }
}

void DiskRouter::encode_free_space(pb::SpaceReport& report) const {
  for (const Entry& entry : entries_) {
    if (entry.disk->is_stalled()) continue;
    pb::DiskFreeSpace& disk = *report.add_disks();
    report.set_uncopied_bytes(report.uncopied_bytes() + entry.uncopied_bytes);
    disk.set_free_bytes(entry.get_free_bytes());
    disk.set_unreserved_bytes(entry.get_unreserved_bytes());
  }
}

uint64_t DiskRouter::get_min_eligible_free_bytes() const {
  uint64_t max_free_bytes = 0;
  for (const Entry& entry : entries_) {
    if (entry.disk->is_stalled()) continue;
    max_free_bytes = std::max(max_free_bytes, entry.get_unreserved_bytes());
  }
  return max_free_bytes / kMaxFreeSpaceRatio;
}

// Each disk gets a share of the replicas, and of those of each file, in proportion to its free
// space. So concurrent writes use all disks, and the disks become full together.
DiskRouter::Entry& DiskRouter::select_disk(FileId file_id, uint64_t copy_bytes) {
  if (entries_.size() == 1) return entries_.front();
  struct Candidate {
    Entry* entry;
    double weight;
    size_t replica_count;
  };
  const uint64_t min_eligible_bytes = get_min_eligible_free_bytes();
  std::vector<Candidate> candidates;
  double total_weight = 0;
  size_t total_count = 1;
  for (Entry& entry : entries_) {
    const uint64_t free_bytes = entry.get_unreserved_bytes();
    const uint64_t min_free_bytes =
        std::max(min_eligible_bytes, entry.get_required_bytes(copy_bytes));
    if (entry.disk->is_stalled() || free_bytes < min_free_bytes) continue;
    candidates.push_back({&entry, free_bytes + 1.0, count_file_replicas(*entry.disk, file_id)});
    total_weight += candidates.back().weight;
    total_count += candidates.back().replica_count;
  }
  if (candidates.empty()) return select_reserved_disk(copy_bytes);
  Entry* selected = &entries_.front();
  std::optional<std::pair<bool, double>> best_score;
  for (const auto& [entry, weight, replica_count] : candidates) {
    const double share = weight / total_weight;
    entry->credit += share;
    // The margin keeps a disk from a further replica for a slightly larger free space.
    const bool is_below_share =
        replica_count == 0 || replica_count + kMinMissingReplicaCount < total_count * share;
    const std::pair score(is_below_share, entry->credit);
    if (score <= best_score) continue;
    best_score = score;
    selected = entry;
  }
  selected->credit -= 1;
  return *selected;
}

DiskRouter::Entry& DiskRouter::select_reserved_disk(uint64_t copy_bytes) {
  return *std::ranges::min_element(entries_, {}, [copy_bytes](const Entry& entry) {
    const uint64_t free_bytes = entry.get_free_bytes();
    return std::tuple(entry.disk->is_stalled(), subtract_saturating(copy_bytes, free_bytes),
                      subtract_saturating(entry.get_required_bytes(copy_bytes), free_bytes),
                      free_bytes);
  });
}

Status DiskRouter::apply_update(const pb::FileUpdate& update, bool may_remove) {
  RETURN_IF_ERROR(check_started());
  for (const Entry& entry : entries_) entry.disk->get_copier().update_peers(update);
  if (entries_.size() > 1 || !entries_.front().superseded_keys.empty()) {
    return split_update(update, may_remove);
  }
  return entries_.front().disk->get_replicas().apply_update(update, may_remove);
}

Status DiskRouter::split_update(const pb::FileUpdate& update, bool may_remove) {
  const FileId file_id = update.file_id();
  const auto is_new_copy = [&](const pb::ReplicaUpdate& replica) {
    return replica.copy_bytes() > 0 && !find_replica(get_replica_key(update, replica)).replica;
  };
  if (std::ranges::any_of(update.replicas(), is_new_copy)) {
    // The bytes that were copied since the last report would count twice.
    for (Entry& entry : entries_) {
      if (entry.sampled_used_bytes != entry.disk->get_storage().get_used_bytes()) {
        entry.update_uncopied_bytes();
      }
    }
  }
  for (const pb::ReplicaUpdate& replica : update.replicas()) {
    if (replica.version() == 0 && replica.state() != pb::REPLICA_SYNCING) continue;
    reassign_blocked_copy(update, replica);
    RETURN_IF_ERROR(find_or_add_replica(get_replica_key(update, replica), replica.copy_bytes()));
  }
  if (update.epoch() > 1) {
    if (update_epochs_.size() >= kMaxUpdateEpochCount) update_epochs_.erase(update_epochs_.begin());
    update_epochs_[file_id] = update.epoch();
    update_applied_.notify_all();
  }
  for (Entry& entry : entries_) {
    absl::btree_set<ReplicaKey> kept_keys;
    pb::FileUpdate part;
    part.set_file_id(file_id);
    part.set_epoch(update.epoch());
    *part.mutable_scheme() = update.scheme();
    for (const pb::ReplicaUpdate& replica : update.replicas()) {
      const ReplicaKey key = get_replica_key(update, replica);
      if (entry.superseded_keys.contains(key)) kept_keys.insert(key);
      if (entry.find_replica(key)) *part.add_replicas() = replica;
    }
    RETURN_IF_ERROR(
        entry.disk->get_replicas().apply_update(part, may_remove, std::move(kept_keys)));
  }
  return {};
}

std::vector<FileId> DiskRouter::list_files(FileId start_after, size_t max_count,
                                           ReplicaTable::FileFilter filter) const {
  std::vector<FileId> file_ids;
  for (const Entry& entry : entries_) {
    std::vector<FileId> merged_ids;
    std::ranges::set_union(file_ids,
                           entry.disk->get_replicas().list_files(start_after, max_count, filter),
                           std::back_inserter(merged_ids));
    merged_ids.resize(std::min(merged_ids.size(), max_count));
    file_ids = std::move(merged_ids);
  }
  return file_ids;
}

bool DiskRouter::is_reconciled() const {
  return std::ranges::all_of(
      entries_, [](const Entry& entry) { return entry.disk->get_replicas().is_reconciled(); });
}

size_t DiskRouter::count_replicas() const {
  size_t count = 0;
  for (const Entry& entry : entries_) count += entry.disk->get_replicas().get_replica_count();
  return count;
}

Duration DiskRouter::get_stall_duration() const {
  Duration duration = entries_.empty() ? 0s : Duration::max();
  for (const Entry& entry : entries_) {
    duration = std::min(duration, entry.disk->get_storage().get_stall_duration());
  }
  return duration;
}

uint64_t DiskRouter::get_min_free_bytes(std::optional<FileId> file_id) const {
  const uint64_t min_eligible_bytes = get_min_eligible_free_bytes();
  uint64_t min_bytes = entries_.empty() ? 0 : UINT64_MAX;
  for (const Entry& entry : entries_) {
    const uint64_t free_bytes = entry.get_unreserved_bytes();
    if (!file_id || free_bytes >= min_eligible_bytes ||
        count_file_replicas(*entry.disk, *file_id) > 0) {
      min_bytes = std::min(min_bytes, free_bytes);
    }
  }
  return min_bytes;
}

bool DiskRouter::is_unbalanced() const {
  return get_min_free_bytes() < get_min_eligible_free_bytes();
}

}  // namespace leasefs::data
