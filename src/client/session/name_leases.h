// Answers a Session's lookups and listings from its NameCache, renews the cache lease while it is
// used, and fetches the listings that are likely to save requests. See journal/cache-leases.md.
#pragma once

#include <atomic>

#include "client/session/name_cache.h"
#include "common/shared_query.h"

namespace leasefs::client {

class Lease;
class SessionState;

class NameLeases {
 public:
  struct LeasedInode {
    std::optional<pb::Attributes> attributes;  // Empty for an absent name.
  };

  NameLeases(Runtime& runtime, SessionState& session) : runtime_(runtime), session_(session) {}

  // False if find_inode() would return nothing. Thread-safe.
  [[nodiscard]] bool may_find_inodes() const { return runtime_.get_time() < direct_expiry_.load(); }
  // Returns the inode with `name` in a directory, or with an empty `name` that of `file_id`. It
  // sends no request and checks no permission, so it needs a trusted clock and an unrestricted
  // lease.
  std::optional<LeasedInode> find_inode(FileId file_id, std::string_view name);

  // These two return nothing if the call needs a request. The second needs no path or one name.
  Task<std::optional<pb::StatPath::Reply>> find_path(const pb::StatPath::Request& request);
  Task<std::optional<Result<pb::Stat::Reply>>> find_attributes(const pb::Stat::Request& request);
  // Returns true if NameCache::find_valid_file() has the current attributes of the file.
  Task<bool> confirm_file(FileId file_id);
  // With `needs_lease`, a reply may have only the ids and types of its entries.
  Task<Result<pb::ReadDirectory::Reply>> read_directory(pb::ReadDirectory::Request request);
  // For each reply of the server. `lease` has sent `request` at `request_time`.
  void store_path(Lease& lease, const pb::StatPath::Request& request,
                  const pb::StatPath::Reply& reply, LocalTime request_time);
  // Call it for each open of a file. Programs that open many files use few of the subdirectories.
  void record_open() { walk_length_ -= std::min<size_t>(walk_length_, 1); }
  void apply_revocations(const pb::CacheLease& revocations);

 private:
  [[nodiscard]] NameCache& get_cache() const;
  [[nodiscard]] uint32_t get_user_id(const pb::RequestContext& context) const;
  bool apply_lease(Lease& lease, const pb::CacheLease& message, LocalTime request_time);
  // Returns true if `is_cached` holds for a cache that was valid during this call.
  Task<bool> confirm_cache(absl::FunctionRef<bool()> is_cached);
  void renew_if_due();
  Task<bool> renew_lease();
  Task<Result<pb::ReadDirectory::Reply>> fetch_listing(pb::ReadDirectory::Request request);
  Task<> prefetch_listing(pb::RequestContext context, FileId directory_id, size_t max_entry_count,
                          size_t max_descendant_count);
  // Lists the directory at `location` if a program has listed its parent.
  Task<> prefetch_subdirectory(const pb::RequestContext& context, const pb::Location& location);
  // Starts to list the directories of `reply` that many calls have used.
  void count_uses(const pb::StatPath::Request& request, const pb::StatPath::Reply& reply,
                  bool is_leased);

  Runtime& runtime_;
  SessionState& session_;
  std::atomic<LocalTime> direct_expiry_{LocalTime::min()};
  LocalTime next_renewal_time_ = LocalTime::min();
  size_t walk_length_ = 0;  // The recent listings, less the recent opens.
  SharedQuery<bool> renewal_{runtime_, [this] { return renew_lease(); }};
  TaskScope scope_;
};

}  // namespace leasefs::client
