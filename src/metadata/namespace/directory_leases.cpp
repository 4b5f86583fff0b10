#include "metadata/namespace/directory_leases.h"

#include "metadata/namespace/incomplete_file_service.h"
#include "metadata/namespace/permissions.h"

namespace leasefs::metadata {
namespace {

// Above either count nothing more is leased. From three quarters of one, directories are forgotten
// after kDirectoryRemovalInterval.
constexpr size_t kMaxLeasedInodeCount = 1 << 20;
constexpr size_t kMaxHolderCount = 1 << 23;
constexpr Duration kDirectoryRemovalInterval = 2s;
// After this time without a grant, a directory's leases end and clients fetch it again.
constexpr Duration kUnusedTimeout = 1h;
constexpr size_t kMaxDirectoryRemovalsPerInterval = 1 << 16;

// Returns the inode whose names or attributes `mutation` changes, or 0.
FileId find_changed_inode(const State& state, const stored::Mutation& mutation) {
  if (mutation.has_remove_entry()) return find_entry(state, mutation.remove_entry());
  if (mutation.has_add_entry()) return mutation.add_entry().file_id();
  if (mutation.has_set_attributes()) return mutation.set_attributes().file_id();
  return mutation.set_extended_attribute().file_id();
}

bool may_be_checkpoint(uint32_t mode, uint64_t size) {
  return size >= DirectoryLeases::kMinCheckpointSize && (mode & S_IXUSR) == 0;
}

}  // namespace

DirectoryLeases::DirectoryLeases(Term& term, CacheLeases& cache_leases)
    : term_(term), cache_leases_(cache_leases) {
  term.add_preparer(std::bind_front(&DirectoryLeases::revoke_for_record, this));
  scope_.spawn(remove_unused_directories());
}

void DirectoryLeases::lease_path(const Caller& caller, pb::StatPath::Reply& reply) {
  const auto& steps = reply.steps();
  const int last_index = steps.size() - 1;
  if (last_index == 0 || !cache_leases_.can_grant()) return;
  const ClientId client_id = caller.client_id;
  const pb::Attributes& last_step = steps[last_index];
  if (S_ISDIR(last_step.mode())
          ? !has_listing_lease(client_id, last_step.file_id())
          : !may_lease_inode(client_id, last_step,
                             has_listing_lease(client_id, steps[last_index - 1].file_id()))) {
    return;
  }
  for (int index = 0; index < last_index; ++index) {
    if (!may_grant(steps[index].file_id(), Scope::kDirectory)) return;
  }
  for (int index = 0; index < last_index; ++index) {
    const FileId directory_id = steps[index].file_id();
    add_holder(directory_id, client_id, Scope::kDirectory);
    add_leased_inode(directory_id, directory_id);
    add_leased_inode(directory_id, steps[index + 1].file_id());
  }
  cache_leases_.grant_lease(caller, *reply.mutable_lease());
}

// An empty directory is about to be filled. The entries of a listing have no access proofs.
bool DirectoryLeases::may_lease_listing(const Caller& caller, const Inode& directory) const {
  const State& state = term_.state;
  const auto is_checkpoint = [&](const NamedInode& entry) {
    const File* file = state.find_file(entry.file_id);
    return file != nullptr && file->size >= kMinCheckpointSize &&
           may_be_checkpoint(state.inodes.at(file->id).attributes.mode(), file->size);
  };
  return !caller.is_confined() && directory.entry_count > 0 && cache_leases_.can_grant() &&
         is_unchanged(directory.attributes.change_time_ns()) &&
         may_grant(directory.get_id(), Scope::kListing) &&
         check_access(caller.credentials, directory, R_OK | X_OK) &&
         !requires_complete(state, directory) &&
         std::ranges::none_of(
             state.entries.list_entries(directory.get_id(), "", directory.entry_count),
             is_checkpoint);
}

bool DirectoryLeases::has_listing_lease(ClientId client_id, FileId directory_id) const {
  const Directory* directory = find_value(directories_, directory_id);
  return directory != nullptr && directory->listing_holders.client_ids.contains(client_id);
}

bool DirectoryLeases::lease_entries(const Caller& caller, const Inode& directory,
                                    bool is_whole_listing, pb::ReadDirectory::Reply& reply) {
  const FileId directory_id = directory.get_id();
  if (caller.is_confined() || !cache_leases_.can_grant() ||
      !may_grant(directory_id, Scope::kDirectory) ||
      !check_access(caller.credentials, directory, X_OK)) {
    return false;
  }
  bool is_leased = is_whole_listing;
  for (pb::DirectoryEntry& entry : *reply.mutable_entries()) {
    if (!may_lease_inode(caller.client_id, entry.attributes(), is_whole_listing)) continue;
    is_leased = true;
    entry.set_is_leased(true);
    add_leased_inode(directory_id, entry.attributes().file_id());
  }
  if (!is_leased) return false;
  reply.set_directory_id(directory_id);
  add_holder(directory_id, caller.client_id, Scope::kDirectory);
  add_leased_inode(directory_id, directory_id);
  if (is_whole_listing) {
    add_holder(directory_id, caller.client_id, Scope::kListing);
    *reply.mutable_leased_attributes() = encode_attributes(term_.state, directory);
  }
  return true;
}

Status DirectoryLeases::check_changes(std::initializer_list<const Inode*> inodes,
                                      std::initializer_list<const Inode*> directories) {
  FileId leased_id = 0;
  for (const Inode* inode : inodes) {
    if (inode != nullptr && !revoke_inode(inode->get_id())) leased_id = inode->get_id();
  }
  for (const Inode* inode : directories) {
    if (inode != nullptr && !revoke_listing(inode->get_id())) leased_id = inode->get_id();
  }
  const auto record_outcome = [&](std::initializer_list<const Inode*> changed, Scope scope) {
    for (const Inode* inode : changed) {
      if (inode == nullptr) continue;
      const std::pair key(inode->get_id(), scope);
      if (leased_id != 0) {
        pending_changes_[key] = term_.runtime.get_time() + term_.options.lease;
      } else if (LocalTime* end_time = find_value(pending_changes_, key)) {
        // The request may wait for something else, and then repeat the call.
        *end_time = term_.runtime.get_time() + kMinUnchangedDuration;
      }
    }
  };
  record_outcome(inodes, Scope::kDirectory);
  record_outcome(directories, Scope::kListing);
  if (leased_id == 0) return {};
  return make_error(ErrorCode::kRetryLater, "the leases on inode {} are being revoked", leased_id);
}

bool DirectoryLeases::has_pending_change(FileId file_id, Scope scope) const {
  const LocalTime* end_time = find_value(pending_changes_, std::pair(file_id, scope));
  return end_time != nullptr && term_.runtime.get_time() < *end_time;
}

// A change time can lie in the future if it is from another server's clock.
bool DirectoryLeases::is_unchanged(int64_t change_time_ns) const {
  return std::abs(term_.runtime.get_wall_time_ns() - change_time_ns) >=
         kMinUnchangedDuration.count();
}

// A file with a lost transaction may be marked as incomplete at any time.
bool DirectoryLeases::may_lease_inode(ClientId client_id, const pb::Attributes& attributes,
                                      bool has_listing_lease) const {
  constexpr uint32_t kReadBits = S_IRUSR | S_IRGRP | S_IROTH;
  const bool is_public =
      (attributes.mode() & kReadBits) == kReadBits && !attributes.has_access_acl();
  if (!is_public && restricted_client_ids_.contains(client_id)) return false;
  const bool is_too_large = has_listing_lease
                                ? may_be_checkpoint(attributes.mode(), attributes.size())
                                : attributes.size() > kMaxFileSize;
  return (S_ISREG(attributes.mode()) || S_ISLNK(attributes.mode())) && !is_too_large &&
         attributes.open_transaction_count() == 0 && attributes.lost_transaction_count() == 0 &&
         !attributes.is_incomplete() && !attributes.may_be_incomplete() &&
         is_unchanged(attributes.change_time_ns()) &&
         !has_pending_change(attributes.file_id(), Scope::kDirectory);
}

bool DirectoryLeases::may_grant(FileId directory_id, Scope scope) const {
  if (leased_inodes_.size() >= kMaxLeasedInodeCount || holder_count_ >= kMaxHolderCount) {
    return false;
  }
  if (has_pending_change(directory_id, Scope::kDirectory) ||
      (scope == Scope::kListing && has_pending_change(directory_id, scope))) {
    return false;
  }
  const auto is_open = [now = term_.runtime.get_time()](const Holders& holders) {
    return !holders.is_revoking && now >= holders.blocked_until;
  };
  const Directory* directory = find_value(directories_, directory_id);
  return directory == nullptr ||
         (is_open(directory->path_holders) &&
          (scope != Scope::kListing || is_open(directory->listing_holders)));
}

void DirectoryLeases::add_holder(FileId directory_id, ClientId client_id, Scope scope) {
  Directory& directory = directories_[directory_id];
  Holders& holders = scope == Scope::kListing ? directory.listing_holders : directory.path_holders;
  holder_count_ += holders.client_ids.insert(client_id).second ? 1 : 0;
  directory.last_grant_time = term_.runtime.get_time();
}

void DirectoryLeases::add_leased_inode(FileId directory_id, FileId file_id) {
  if (leased_inodes_.emplace(file_id, directory_id).second) {
    directories_[directory_id].leased_ids.push_back(file_id);
  }
}

std::vector<FileId> DirectoryLeases::list_directories(FileId file_id) const {
  std::vector<FileId> directory_ids;
  for (auto position = leased_inodes_.lower_bound({file_id, 0});
       position != leased_inodes_.end() && position->first == file_id; ++position) {
    directory_ids.push_back(position->second);
  }
  return directory_ids;
}

bool DirectoryLeases::revoke_inode(FileId file_id) {
  for (const FileId directory_id : list_directories(file_id)) {
    if (!directories_.at(directory_id).path_holders.is_revoking) {
      scope_.spawn(run_revocation(directory_id, Scope::kDirectory));
    }
  }
  return list_directories(file_id).empty();
}

bool DirectoryLeases::revoke_listing(FileId directory_id) {
  const Directory* directory = find_value(directories_, directory_id);
  if (directory == nullptr) return true;
  if (!directory->listing_holders.is_revoking && !directory->listing_holders.client_ids.empty()) {
    scope_.spawn(run_revocation(directory_id, Scope::kListing));
  }
  return !directories_.at(directory_id).listing_holders.is_revoking;
}

// Bounds the effect of a change without check_changes().
void DirectoryLeases::revoke_for_record(const stored::Record& record) {
  if (leased_inodes_.empty()) return;
  for (const stored::Mutation& mutation : record.mutations()) {
    revoke_inode(find_changed_inode(term_.state, mutation));
    if (mutation.has_add_entry()) revoke_listing(mutation.add_entry().directory_id());
    if (mutation.has_remove_entry()) revoke_listing(mutation.remove_entry().directory_id());
  }
}

// It does not suspend unless a holder needs a callback.
Task<> DirectoryLeases::run_revocation(FileId directory_id, Scope scope) {
  const auto get_holders = [&]() -> Holders& {
    Directory& directory = directories_.at(directory_id);
    return scope == Scope::kListing ? directory.listing_holders : directory.path_holders;
  };
  get_holders().is_revoking = true;
  pb::CacheLease::Revocation revocation;
  revocation.set_directory_id(directory_id);
  revocation.set_is_only_listing(scope == Scope::kListing);
  std::vector<Task<Status>> deliveries;
  for (const ClientId client_id : get_holders().client_ids) {
    cache_leases_.add_revocation(client_id, revocation);
    const LocalTime deadline = cache_leases_.get_callback_deadline(client_id, revocation);
    if (scope != Scope::kUnusedDirectory && term_.runtime.get_time() < deadline) {
      deliveries.push_back(cache_leases_.deliver_revocations(client_id, deadline));
    }
  }
  if (scope == Scope::kUnusedDirectory) {
    co_await sleep_for(term_.runtime, CacheLeases::kDuration);
  } else if (!deliveries.empty()) {
    term_.runtime.reach_fault_point("directory_lease_revocation");
    std::ignore = co_await wait_for_all(term_.runtime, std::move(deliveries));
  }
  Directory& directory = directories_.at(directory_id);
  holder_count_ -= std::exchange(directory.listing_holders.client_ids, {}).size();
  if (scope != Scope::kListing) {
    holder_count_ -= std::exchange(directory.path_holders.client_ids, {}).size();
    for (const FileId file_id : std::exchange(directory.leased_ids, {})) {
      leased_inodes_.erase({file_id, directory_id});
    }
  }
  get_holders().is_revoking = false;
  get_holders().blocked_until = term_.runtime.get_time() + kMinUnchangedDuration;
}

Task<> DirectoryLeases::remove_unused_directories() {
  FileId next_id = 0;
  while (true) {
    co_await sleep_for(term_.runtime, kDirectoryRemovalInterval);
    cache_leases_.remove_ended_clients();
    const LocalTime now = term_.runtime.get_time();
    absl::erase_if(pending_changes_, [now](const auto& entry) { return entry.second <= now; });
    const bool is_nearly_full = leased_inodes_.size() > kMaxLeasedInodeCount / 4 * 3 ||
                                holder_count_ > kMaxHolderCount / 4 * 3;
    const Duration timeout = is_nearly_full ? kDirectoryRemovalInterval : kUnusedTimeout;
    auto position = directories_.lower_bound(next_id);
    for (size_t count = 0;
         position != directories_.end() && count < kMaxDirectoryRemovalsPerInterval; ++count) {
      const auto& [directory_id, directory] = *position;
      const Holders& holders = directory.path_holders;
      const bool is_idle = !holders.is_revoking && !directory.listing_holders.is_revoking;
      if (is_idle && holders.client_ids.empty() && now >= holders.blocked_until) {
        position = directories_.erase(position);
        continue;
      }
      if (is_idle && !holders.client_ids.empty() && now - directory.last_grant_time > timeout) {
        count += directory.leased_ids.size() + holders.client_ids.size();
        scope_.spawn(run_revocation(directory_id, Scope::kUnusedDirectory));
      }
      ++position;
    }
    next_id = position == directories_.end() ? 0 : position->first;
  }
}

}  // namespace leasefs::metadata
