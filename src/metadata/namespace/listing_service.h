// READDIR, which also leases what it lists and may add the listings of subdirectories.
#pragma once

#include "metadata/namespace/directory_leases.h"

namespace leasefs::metadata {

class ListingService {
 public:
  static constexpr size_t kPageSize = 1024;
  // The entries of a reply's descendants.
  static constexpr size_t kMaxDescendantEntryCount = 2048;

  ListingService(Term& term, DirectoryLeases& directory_leases)
      : term_(term), directory_leases_(directory_leases) {}

  Result<pb::ReadDirectory::Reply> read_directory(const Caller& caller,
                                                  const pb::ReadDirectory::Request& request);

 private:
  void encode_page(const Caller& caller, const Inode& directory, const std::string& start_after,
                   pb::ReadDirectory::Reply& reply) const;
  // Adds leased listings below that of `reply`, breadth first, with at most `entry_count` entries.
  void add_descendants(const Caller& caller, size_t entry_count, pb::ReadDirectory::Reply& reply);

  Term& term_;
  DirectoryLeases& directory_leases_;
};

}  // namespace leasefs::metadata
