// Marks restored files whose deletion after the backup has removed only some of their replicas.
// See journal/bugs/restore-of-partly-deleted-file.md.
#pragma once

#include <set>

#include "metadata/term.h"
#include "protocol/inventory.pb.h"

namespace leasefs::metadata {

// True if a stripe within the size of the restored `file` has no data, and one with a commit from
// after the backup has too few replicas. Only the report of an awaited server can refute it.
bool is_deletion_suspected(const State& state, const File& file);

class DeletedFileDetector {
 public:
  explicit DeletedFileDetector(Term& term);

  // Journals the replica counts. Call it after `page` has been applied to the state.
  void record_page(ServerId server_id, const pb::ReportInventory::Request& page);
  // Marks the files for which is_deletion_suspected() holds, unless an inventory is awaited.
  void mark_files();

 private:
  Term& term_;
  std::set<FileId> unchecked_file_ids_;
};

}  // namespace leasefs::metadata
