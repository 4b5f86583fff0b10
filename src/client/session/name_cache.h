// The names and attributes that one client holds under directory leases.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "common/cluster_clock.h"
#include "common/runtime.h"
#include "protocol/limits.h"
#include "protocol/namespace.pb.h"

namespace leasefs::client {

// Entries outlive their lease, and are valid again under a later one with the same version. A user
// finds only the names that the server has resolved for that user. An answer from the cache needs
// Lease::confirm_validity().
class NameCache {
 public:
  // The cache is emptied at this count.
  static constexpr size_t kMaxEntryCount = 131'072;

  explicit NameCache(Runtime& runtime) : runtime_(runtime) {}

  // Returns the reply if the path ends at a leased file. Of the directories' attributes, only the
  // id, mode and owner are current.
  [[nodiscard]] std::optional<pb::StatPath::Reply> find_path(uint32_t user_id,
                                                             const pb::Location& location) const;
  // Returns null unless `file_id` is a leased file.
  [[nodiscard]] const pb::Attributes* find_file(FileId file_id) const;

  // `request_time` is the departure of the request. No REVOKEVIEW may have arrived since.
  void store_path(uint32_t user_id, const pb::Location& location, const pb::StatPath::Reply& reply,
                  LocalTime request_time);
  void store_listing(uint32_t user_id, const pb::ReadDirectory::Reply& reply,
                     LocalTime request_time);
  void remove_directory(FileId directory_id);
  // Ends the leases of earlier terms, and those of `term` whose expiry is at most `time`.
  void expire_leases(uint64_t term, ClusterTime time) { probed_time_ = {term, time}; }

 private:
  using EntryKey = std::pair<uint32_t, std::string>;  // The user and the name.

  struct Directory {
    std::pair<uint64_t, uint64_t> version;  // With the term.
    LocalTime expiry;
    std::pair<uint64_t, ClusterTime> cluster_expiry;  // With the term.
    std::optional<pb::Attributes> attributes;
    absl::flat_hash_map<EntryKey, FileId> entries;
    absl::flat_hash_map<FileId, pb::Attributes> files;
  };

  [[nodiscard]] const Directory* find_directory(FileId directory_id) const;
  // Returns false if the cache holds a later version.
  bool accept_lease(const pb::DirectoryLease& lease, LocalTime request_time);
  void store_entry(FileId directory_id, EntryKey key, const pb::Attributes& attributes);
  void limit_entry_count();

  Runtime& runtime_;
  absl::flat_hash_map<FileId, Directory> directories_;
  absl::flat_hash_map<FileId, FileId> file_directories_;  // The last one that got each file.
  size_t entry_count_ = 0;
  std::pair<uint64_t, ClusterTime> probed_time_;
};

}  // namespace leasefs::client
