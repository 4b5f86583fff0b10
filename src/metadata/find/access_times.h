// When files were last used. See journal/find-and-purge.md.
#pragma once

#include "metadata/namespace/cache_leases.h"

namespace leasefs::metadata {

// An open for reading journals the access time only if that is at least this old.
inline constexpr Duration kAccessTimeResolution = 24h;

// Adds the new access time of `file_id` to `record` if one is due.
void add_access_time(stored::Record& record, const Term& term, FileId file_id);
// Writes a record if one is due.
void record_access_time(Term& term, FileId file_id);

// Wall times between which the last use of an inode lies.
struct LastUse {
  int64_t known_time_ns = 0;
  int64_t latest_possible_time_ns = 0;
};

// Notes each close in memory, and keeps the access times of open files current.
class AccessTimes {
 public:
  AccessTimes(Term& term, const Grace& grace, const CacheLeases& cache_leases);

  // A use is a change of the data or the attributes, an open or a close. See also is_open().
  [[nodiscard]] LastUse get_last_use(const Inode& inode) const;
  // Does not know of the opens behind Grace::has_unknown_readers(), or of deferred ones.
  [[nodiscard]] bool is_open(const File& file) const;

 private:
  void record_close(FileId file_id, LayoutId layout_id);
  Task<> refresh_open_files();

  Term& term_;
  const Grace& grace_;
  const CacheLeases& cache_leases_;
  const FileId first_file_id_ = term_.state.next_id;  // Lower ones are from earlier terms.
  TaskScope scope_;
};

}  // namespace leasefs::metadata
