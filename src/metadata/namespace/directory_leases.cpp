#include "metadata/namespace/directory_leases.h"

namespace leasefs::metadata {
namespace {

// Above this count nothing more is leased, and directories are forgotten after
// kDirectoryRemovalInterval.
constexpr size_t kMaxLeasedInodeCount = 1 << 20;
constexpr Duration kDirectoryRemovalInterval = 2s;
// After this time without a lease, a directory gets a new version and clients fetch it again.
constexpr Duration kUnusedTimeout = 1h;
constexpr size_t kMaxDirectoryRemovalsPerInterval = 1 << 15;

// Returns the inode whose names or attributes `mutation` changes, or 0.
FileId find_changed_inode(const State& state, const stored::Mutation& mutation) {
  if (mutation.has_remove_entry()) return find_entry(state, mutation.remove_entry());
  if (mutation.has_add_entry()) return mutation.add_entry().file_id();
  if (mutation.has_set_attributes()) return mutation.set_attributes().file_id();
  return mutation.set_extended_attribute().file_id();
}

}  // namespace

DirectoryLeases::DirectoryLeases(Term& term, ViewLeases& view_leases)
    : term_(term), view_leases_(view_leases) {
  term.add_preparer(std::bind_front(&DirectoryLeases::revoke_for_record, this));
  scope_.spawn(remove_unused_directories());
}

void DirectoryLeases::lease_path(ClientId client_id, bool is_complete, pb::StatPath::Reply& reply) {
  const int last_index = reply.steps_size() - 1;
  const bool may_lease =
      is_complete && last_index > 0 && may_lease_file(client_id, reply.steps(last_index));
  for (const pb::Attributes& step : reply.steps()) {
    if (!S_ISDIR(step.mode()) || (!may_lease && !directories_.contains(step.file_id()))) continue;
    if (pb::DirectoryLease lease; grant_lease(client_id, step.file_id(), lease)) {
      *reply.add_leases() = std::move(lease);
    }
  }
  if (!may_lease || reply.leases_size() != last_index) return;
  reply.set_is_leased(true);
  for (int index = 0; index < last_index; ++index) {
    const FileId directory_id = reply.steps(index).file_id();
    add_leased_inode(directory_id, directory_id);
    add_leased_inode(directory_id, reply.steps(index + 1).file_id());
  }
}

void DirectoryLeases::lease_listing(ClientId client_id, FileId directory_id,
                                    pb::ReadDirectory::Reply& reply) {
  for (pb::DirectoryEntry& entry : *reply.mutable_entries()) {
    if (!may_lease_file(client_id, entry.attributes())) continue;
    if (!reply.has_lease() && !grant_lease(client_id, directory_id, *reply.mutable_lease())) {
      return reply.clear_lease();
    }
    entry.set_is_leased(true);
    add_leased_inode(directory_id, entry.attributes().file_id());
  }
}

Status DirectoryLeases::check_change(const Inode& inode) {
  start_revocations(inode.get_id());
  if (list_directories(inode.get_id()).empty()) return {};
  return make_error(ErrorCode::kRetryLater, "the leases on inode {} are being revoked",
                    inode.get_id());
}

Task<> DirectoryLeases::end_all_leases() {
  ++suspension_count_;
  co_await sleep_for(term_.runtime, kDuration + get_max_drift(kDuration));
  // The next lease of each has a new version. One that is being revoked is reset afterwards.
  for (auto& [directory_id, directory] : directories_) {
    if (!directory.is_revoking) remove_leased_inodes(directory_id, directory);
  }
  --suspension_count_;
}

// A file with a lost transaction may be marked as incomplete at any time. A change time can lie in
// the future if it is from another server's clock.
bool DirectoryLeases::may_lease_file(ClientId client_id, const pb::Attributes& attributes) const {
  constexpr uint32_t kReadBits = S_IRUSR | S_IRGRP | S_IROTH;
  const bool is_public =
      (attributes.mode() & kReadBits) == kReadBits && !attributes.has_access_acl();
  if (!is_public && restricted_client_ids_.contains(client_id)) return false;
  return S_ISREG(attributes.mode()) && attributes.size() <= kMaxFileSize &&
         attributes.open_transaction_count() == 0 && attributes.lost_transaction_count() == 0 &&
         !attributes.is_incomplete() && !attributes.may_be_incomplete() &&
         std::abs(term_.runtime.get_wall_time_ns() - attributes.change_time_ns()) >=
             kMinUnchangedDuration.count() &&
         leased_inodes_.size() < kMaxLeasedInodeCount;
}

bool DirectoryLeases::grant_lease(ClientId client_id, FileId directory_id,
                                  pb::DirectoryLease& lease) {
  const LocalTime now = term_.runtime.get_time();
  Directory& directory = directories_[directory_id];
  if (suspension_count_ > 0 || directory.is_revoking || now < directory.blocked_until) return false;
  const ClusterTime start_time = term_.get_time();
  const Duration duration = view_leases_.grant_holder_lease(directory_id, client_id, kDuration);
  if (duration <= 0s) return false;
  if (directory.version == 0) directory.version = ++last_version_;
  directory.last_grant_time = now;
  lease.set_directory_id(directory_id);
  lease.set_term(term_.number);
  lease.set_version(directory.version);
  lease.set_duration_ns(duration.count());
  lease.set_expiry(start_time + duration.count());
  return true;
}

void DirectoryLeases::add_leased_inode(FileId directory_id, FileId file_id) {
  if (leased_inodes_.emplace(file_id, directory_id).second) {
    directories_.at(directory_id).leased_ids.push_back(file_id);
  }
}

void DirectoryLeases::remove_leased_inodes(FileId directory_id, Directory& directory) {
  for (const FileId file_id : directory.leased_ids) leased_inodes_.erase({file_id, directory_id});
  directory = {};
}

std::vector<FileId> DirectoryLeases::list_directories(FileId file_id) const {
  std::vector<FileId> directory_ids;
  for (auto position = leased_inodes_.lower_bound({file_id, 0});
       position != leased_inodes_.end() && position->first == file_id; ++position) {
    directory_ids.push_back(position->second);
  }
  return directory_ids;
}

void DirectoryLeases::start_revocations(FileId file_id) {
  for (const FileId directory_id : list_directories(file_id)) {
    if (!std::exchange(directories_.at(directory_id).is_revoking, true)) {
      scope_.spawn(revoke_directory(directory_id));
    }
  }
}

// Bounds the effect of a change without check_change().
void DirectoryLeases::revoke_for_record(const stored::Record& record) {
  if (leased_inodes_.empty()) return;
  for (const stored::Mutation& mutation : record.mutations()) {
    start_revocations(find_changed_inode(term_.state, mutation));
  }
}

Task<> DirectoryLeases::revoke_directory(FileId directory_id) {
  while (!co_await view_leases_.try_revoke(directory_id)) {
  }
  Directory& directory = directories_.at(directory_id);
  remove_leased_inodes(directory_id, directory);
  directory.blocked_until = term_.runtime.get_time() + kMinUnchangedDuration;
}

Task<> DirectoryLeases::remove_unused_directories() {
  FileId next_id = 0;
  while (true) {
    co_await sleep_for(term_.runtime, kDirectoryRemovalInterval);
    const LocalTime now = term_.runtime.get_time();
    const bool is_nearly_full = leased_inodes_.size() > kMaxLeasedInodeCount / 4 * 3;
    const Duration timeout = is_nearly_full ? kDirectoryRemovalInterval : kUnusedTimeout;
    auto position = directories_.lower_bound(next_id);
    for (size_t count = 0;
         position != directories_.end() && count < kMaxDirectoryRemovalsPerInterval;) {
      auto& [directory_id, directory] = *position;
      const bool is_unused = directory.version == 0 ? now >= directory.blocked_until
                                                    : now - directory.last_grant_time > timeout;
      ++count;
      if (directory.is_revoking || !is_unused) {
        ++position;
        continue;
      }
      count += directory.leased_ids.size();
      remove_leased_inodes(directory_id, directory);
      position = directories_.erase(position);
    }
    next_id = position == directories_.end() ? 0 : position->first;
  }
}

}  // namespace leasefs::metadata
