#include "metadata/namespace/listing_service.h"

#include "metadata/namespace/path_resolution.h"
#include "metadata/namespace/permissions.h"

namespace leasefs::metadata {

Result<pb::ReadDirectory::Reply> ListingService::read_directory(
    const Caller& caller, const pb::ReadDirectory::Request& request) {
  ASSIGN_OR_RETURN(const Inode* directory,
                   resolve_inode(term_.state, caller.credentials, request.location()));
  if (!directory->is_directory()) {
    return make_error(ErrorCode::kNotDirectory, "inode {} is not a directory", directory->get_id());
  }
  RETURN_IF_ERROR(check_access(caller.credentials, *directory, R_OK));
  const bool is_prefetch = request.max_prefetched_count() > 0;
  const size_t max_leased_count =
      is_prefetch ? std::min<size_t>(request.max_prefetched_count(), kPageSize) : kPageSize;
  const bool is_listing_leased = request.needs_lease() && request.start_after().empty() &&
                                 directory->entry_count <= max_leased_count &&
                                 directory_leases_.may_lease_listing(caller, *directory);
  pb::ReadDirectory::Reply reply;
  if (is_prefetch && !is_listing_leased) return reply;
  encode_page(caller, *directory, request.start_after(), reply);
  if (!request.needs_lease() ||
      !directory_leases_.lease_entries(caller, *directory, is_listing_leased, reply)) {
    return reply;
  }
  if (is_listing_leased) {
    add_descendants(
        caller, std::min<size_t>(request.max_descendant_count(), kMaxDescendantEntryCount), reply);
  }
  directory_leases_.get_cache_leases().grant_lease(caller, *reply.mutable_lease());
  return reply;
}

void ListingService::encode_page(const Caller& caller, const Inode& directory,
                                 const std::string& start_after,
                                 pb::ReadDirectory::Reply& reply) const {
  // Without the search permission, a directory reveals only names, ids and types.
  const bool shows_attributes = check_access(caller.credentials, directory, X_OK).has_value();
  reply.set_parent_id(directory.parent_id);
  std::vector<NamedInode> entries =
      term_.state.entries.list_entries(directory.get_id(), start_after, kPageSize + 1);
  reply.set_has_more(entries.size() > kPageSize);
  if (reply.has_more()) entries.pop_back();
  for (auto& [name, file_id] : entries) {
    pb::DirectoryEntry& entry = *reply.add_entries();
    entry.set_name(std::move(name));
    const Inode& inode = term_.state.inodes.at(file_id);
    if (shows_attributes) {
      *entry.mutable_attributes() = encode_attributes(term_.state, inode);
    } else {
      entry.mutable_attributes()->set_file_id(inode.get_id());
      entry.mutable_attributes()->set_mode(inode.attributes.mode() & S_IFMT);
    }
  }
}

void ListingService::add_descendants(const Caller& caller, size_t entry_count,
                                     pb::ReadDirectory::Reply& reply) {
  for (int index = -1; index < reply.descendants_size() && entry_count > 0; ++index) {
    for (const pb::DirectoryEntry& entry :
         (index < 0 ? reply : reply.descendants(index)).entries()) {
      if (!S_ISDIR(entry.attributes().mode())) continue;
      const Inode& directory = term_.state.inodes.at(entry.attributes().file_id());
      if (directory.entry_count > std::min(entry_count, kPageSize) ||
          directory_leases_.has_listing_lease(caller.client_id, directory.get_id())) {
        continue;
      }
      entry_count -= directory.entry_count;  // Also the check visits each entry.
      if (!directory_leases_.may_lease_listing(caller, directory)) continue;
      pb::ReadDirectory::Reply& listing = *reply.add_descendants();
      encode_page(caller, directory, {}, listing);
      directory_leases_.lease_entries(caller, directory, /*is_whole_listing=*/true, listing);
    }
  }
}

}  // namespace leasefs::metadata
