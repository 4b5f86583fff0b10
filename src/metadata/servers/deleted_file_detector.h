// Marks restored files whose deletion after the backup has removed only some of their replicas.
// See journal/bug-restore-of-partly-deleted-file.md.
#pragma once

#include <map>
#include <set>

#include "metadata/term.h"
#include "protocol/inventory.pb.h"

namespace leasefs::metadata {

class DeletedFileDetector {
 public:
  explicit DeletedFileDetector(Term& term) : term_(term) {}

  // Call it after `page` has been applied to the state.
  void record_page(ServerId server_id, const pb::ReportInventory::Request& page);
  // Evaluates and discards the recorded pages, unless an inventory is awaited.
  void mark_files();

 private:
  struct ReportedStripe {
    std::set<ServerId> server_ids;
    bool has_later_commit = false;  // From after the backup.
  };

  Term& term_;
  std::map<std::pair<FileId, uint32_t>, ReportedStripe> stripes_;
  std::set<ServerId> complete_server_ids_;  // `stripes_` reflects all their replicas.
};

}  // namespace leasefs::metadata
