// The names and attributes that one client holds under directory leases.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "common/cluster_clock.h"
#include "common/runtime.h"
#include "protocol/limits.h"
#include "protocol/namespace.pb.h"

namespace leasefs::client {

// Its contents are current while is_valid(), which needs Lease::confirm_validity(). They outlive
// the cache lease, and the next one lists what has been revoked since. Under a restricted lease, a
// user finds only the names that the server has resolved for that user.
class NameCache {
 public:
  // The cache is emptied at this count.
  static constexpr size_t kMaxEntryCount = 131'072;

  struct Entry {
    FileId file_id = 0;
    uint32_t type = 0;       // As in st_mode.
    bool is_leased = false;  // By the path lease, so it outlives the listing lease.
    bool is_prefetch_tried = false;
  };
  struct Directory {
    // Without `is_listed`, only the id, mode, owner and ACLs are current.
    std::optional<pb::Attributes> attributes;
    bool is_listed = false;  // It has a listing lease, and `entries` is complete.
    FileId parent_id = 0;    // With `is_listed`.
    absl::btree_map<std::string, Entry, std::less<>> entries;
    absl::flat_hash_map<FileId, pb::Attributes> files;  // The leased entries but directories.

    // For NameLeases, which decides when to fetch a listing.
    bool is_read = false;
    size_t use_count = 0;
    size_t prefetch_count = 0;
    size_t last_missing_name_hash = 0;
  };

  explicit NameCache(Runtime& runtime) : runtime_(runtime) {}

  [[nodiscard]] bool is_valid() const {
    return runtime_.get_time() < expiry_ && probed_time_ < cluster_expiry_;
  }
  [[nodiscard]] LocalTime get_expiry() const { return expiry_; }
  [[nodiscard]] bool is_restricted() const { return is_restricted_; }
  [[nodiscard]] pb::RenewCache::Request make_renewal() const;
  // Returns null unless the cache is valid and `file_id` is a leased file.
  [[nodiscard]] const pb::Attributes* find_valid_file(FileId file_id) const {
    return is_valid() ? find_file(file_id) : nullptr;
  }

  // The following functions do not check is_valid(). Each result may be null.
  [[nodiscard]] const pb::Attributes* find_file(FileId file_id) const;
  Directory* find_directory(uint32_t user_id, FileId directory_id);
  // Returns the attributes of a leased file or a listed directory.
  const pb::Attributes* find_inode(uint32_t user_id, FileId file_id);
  // Returns nothing if the cache cannot tell, and null if the name is absent.
  std::optional<const pb::Attributes*> find_name(uint32_t user_id, FileId directory_id,
                                                 std::string_view name);
  // Returns the reply if the end of the path is leased. Unless that is a symbolic link, the times
  // and link counts of the earlier steps may be outdated.
  std::optional<pb::StatPath::Reply> find_path(uint32_t user_id, const pb::Location& location);

  // `request_time` is the departure of the request. Returns false if a later revocation has
  // overtaken `lease`, so that nothing in its reply may be stored.
  bool apply_lease(const pb::CacheLease& lease, LocalTime request_time);
  // Call these two after apply_lease() has accepted the lease of `reply`.
  void store_path(uint32_t user_id, const pb::Location& location, const pb::StatPath::Reply& reply);
  void store_listing(uint32_t user_id, const pb::ReadDirectory::Reply& reply);
  // Ends a lease of an earlier term, or one of `term` whose expiry is at most `time`.
  void expire_leases(uint64_t term, ClusterTime time) { probed_time_ = {term, time}; }

 private:
  using DirectoryKey = std::pair<FileId, uint32_t>;  // With the user, or 0 unless restricted.

  [[nodiscard]] DirectoryKey make_key(uint32_t user_id, FileId directory_id) const {
    return {directory_id, is_restricted_ ? user_id : 0};
  }
  void store_entry(DirectoryKey key, Directory& directory, std::string_view name,
                   const pb::Attributes& attributes, bool is_leased);
  void apply_revocation(const pb::CacheLease::Revocation& revocation);
  void remove_all_entries();

  Runtime& runtime_;
  std::pair<uint64_t, uint64_t> generation_;  // With the term.
  uint64_t revocation_count_ = 0;
  bool is_restricted_ = false;
  LocalTime expiry_ = LocalTime::min();
  std::pair<uint64_t, ClusterTime> cluster_expiry_;  // With the term.
  std::pair<uint64_t, ClusterTime> probed_time_;
  std::map<DirectoryKey, Directory> directories_;
  absl::flat_hash_map<FileId, DirectoryKey> file_directories_;  // The last one that got each file.
  size_t entry_count_ = 0;
};

// Returns the directory at which `location` starts.
inline FileId get_base_id(const pb::Location& location) {
  return location.base_id() == 0 ? kRootId : location.base_id();
}

}  // namespace leasefs::client
