// Keeps a program from copying an incomplete file over the target of its refused rename.
//
// Python's shutil.move() copies after any error of rename(). It empties the target before its first
// read, so no error of a read could save that file.
//
// The kernel itself refuses a rename to another file system. `mv` then copies the file, asking for
// its holes, and removes it. The copy has no loss state, so that removal fails.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <chrono>

#include "common/mutex.h"
#include "common/result.h"
#include "protocol/layout.pb.h"

namespace leasefs::fuse {

class Request;

// Thread-safe.
class RefusedRenames {
 public:
  // Call it after `message` has failed with kDataLost.
  void record_refusal(const Request& request, const pb::Rename::Request& message);
  // Fails if `message` would truncate the target of the caller's refused rename, while the caller
  // has the source open for reading. If the target is a symbolic link, fails the caller's next
  // read-only open of the source instead.
  Status check_open(const Request& request, const pb::Open::Request& message);

  // Call it when the caller looks for the holes of a file that has some and may be incomplete.
  void record_sparse_copy(const Request& request, uint64_t file_id);
  // Fails if `location` is the source of such a copy by the caller, and still may be incomplete.
  Status check_removal(const Request& request, const pb::Location& location);

 private:
  using Clock = std::chrono::steady_clock;

  struct Refusal {
    uint64_t source_id = 0;
    uint64_t target_id = 0;  // 0 for a symbolic link, which may lead to any file.
    Clock::time_point expiry;
    bool has_opened_source = false;
  };

  Mutex mutex_;
  absl::flat_hash_map<pid_t, Refusal> refusals_ ABSL_GUARDED_BY(mutex_);  // By thread id.
  // By thread id, until the thread has exited: `mv` copies a whole tree before it removes a file.
  absl::flat_hash_map<pid_t, absl::flat_hash_set<uint64_t>> copied_file_ids_
      ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::fuse
