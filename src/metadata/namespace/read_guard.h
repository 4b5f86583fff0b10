// Enforces require_complete on opens and reads.
#pragma once

#include "metadata/namespace/rewrite_checker.h"
#include "metadata/sessions.h"

namespace leasefs::metadata {

// True if require_complete applies to `file`, and it is in either loss state or has more than
// `own_writer_count` writers, one of which may just have crashed.
bool needs_read_check(const State& state, const File& file, uint32_t own_writer_count = 0);

class ReadGuard {
 public:
  ReadGuard(Term& term, Sessions& sessions, RewriteChecker& rewrites)
      : term_(term), sessions_(sessions), rewrites_(rewrites) {}

  // For a read-only open or handle. Waits until each writer has answered, has ended or is silent,
  // and evicts none. Fails with kDataLost if the file is then in either loss state.
  Task<Status> check_whole_file(FileId file_id);
  // For a writable handle, after a flush of the other writers. Fails with kDataLost if the file is
  // in either loss state, unless `range` has been rewritten.
  Task<Status> check_range(FileId file_id, ByteRange range);

 private:
  Task<> wait_for_writers(FileId file_id);
  Task<> run_rounds(FileId file_id);
  Task<Status> probe_writer(LayoutId layout_id);

  Term& term_;
  Sessions& sessions_;
  RewriteChecker& rewrites_;
  // Has an entry while run_rounds() runs for the file; null if no reader awaits the next round.
  absl::flat_hash_map<FileId, std::unique_ptr<Condition>> next_rounds_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
