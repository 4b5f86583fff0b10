// Turns the aborted layouts of each file into stripe records, in batches.
//
// An abort record only frees space, so it can wait. A killed job aborts thousands of layouts per
// file within a few seconds; together they need one record per stripe instead of thousands.
#pragma once

#include "metadata/term.h"

namespace leasefs::metadata {

class AbortFlusher {
 public:
  explicit AbortFlusher(Term& term);

 private:
  struct PendingFile {
    LocalTime first_abort_time;
    LocalTime last_abort_time;
  };

  void add_file(FileId file_id);
  void flush_due_files();
  Task<> run_flushes();

  Term& term_;
  std::map<FileId, PendingFile> files_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
