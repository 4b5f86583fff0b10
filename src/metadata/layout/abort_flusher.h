// Turns the aborted layouts of each file into stripe records, in batches.
//
// An abort record only frees space, so it can wait. A killed job aborts thousands of layouts per
// file within a few seconds; together they need one record per stripe instead of thousands. A
// record would create the replicas of an empty stripe, so a stripe at version 0 gets one only if it
// may hold batches.
#pragma once

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

class AbortFlusher {
 public:
  AbortFlusher(Term& term, const DataServers& servers);

 private:
  struct PendingFile {
    LocalTime first_abort_time;
    LocalTime last_abort_time;
  };
  struct Round {
    // By file id: the layouts that had been aborted before the requests were sent.
    std::map<FileId, absl::btree_set<LayoutId>> layout_ids;
    std::map<ServerId, pb::ListUnversionedReplicas::Request> requests;
    std::vector<bool> has_replied;                                // By server id.
    absl::btree_set<std::pair<FileId, uint32_t>> listed_stripes;  // By storage id.
  };

  void add_file(FileId file_id);
  Task<Round> take_due_files();
  Task<Status> list_replicas(ServerId server_id, Round& round);
  // Returns the stripes at version 0 that may hold batches, or nullopt while one of them depends on
  // a server that is expected to reply soon.
  [[nodiscard]] std::optional<std::vector<uint32_t>> select_unversioned_stripes(
      const File& file, const Round& round) const;
  Task<> write_records(const Round& round);
  Task<> run_flushes();

  Term& term_;
  const DataServers& servers_;
  std::map<FileId, PendingFile> files_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
