// The methods of protocol/find.proto. Neither suspends, and each does a bounded amount of work, so
// other requests are served between the steps of a walk. See journal/find-and-purge.md.
#pragma once

#include "metadata/find/access_times.h"
#include "metadata/namespace/directory_leases.h"
#include "metadata/namespace/path_resolution.h"
#include "protocol/find.pb.h"

namespace leasefs::metadata {

class FindService {
 public:
  // A walk skips the directories with a longer path below its root.
  static constexpr size_t kMaxDirectoryPathLength = 4096;

  FindService(Term& term, const Grace& grace, DirectoryLeases& directory_leases)
      : term_(term), grace_(grace), directory_leases_(directory_leases) {}

  Result<pb::FindEntries::Reply> find_entries(const Caller& caller,
                                              const pb::FindEntries::Request& request);
  Result<pb::PurgeFiles::Reply> purge_files(const Caller& caller,
                                            const pb::PurgeFiles::Request& request);

 private:
  enum class Match { kYes, kNo, kOpen, kUncertain };

  [[nodiscard]] Match match_entry(const pb::FileFilter& filter, const std::string& name,
                                  const Inode& inode) const;
  // Adds the entry `name` to the matches or the counts of `reply`.
  void examine_entry(const pb::FileFilter& filter, const std::string& prefix,
                     const std::string& name, const Inode& inode,
                     pb::FindEntries::Reply& reply) const;
  // Returns REMOVED if `path` may be removed now.
  pb::PurgeFiles::Outcome check_purge(const Caller& caller, const pb::FileFilter& filter,
                                      const ResolvedPath& path, bool is_dry_run);

  Term& term_;
  const Grace& grace_;
  DirectoryLeases& directory_leases_;
  AccessTimes access_times_{term_, grace_, directory_leases_.get_cache_leases()};
};

}  // namespace leasefs::metadata
