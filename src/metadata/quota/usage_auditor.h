// Holds a client that ignores its quota grants to the byte limits. It charges the committed bytes
// that the data servers hold beyond those that the commits have reported. A file that grows past a
// limit is *overdrawn*: it has no writable segment until its quotas have room again. Files without
// a byte limit have no state here. Only the charges are journaled. See journal/quota-audit.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "metadata/layout/conflict_queue.h"
#include "metadata/servers/data_servers.h"
#include "protocol/usage.pb.h"

namespace leasefs::metadata {

class UsageAuditor {
 public:
  UsageAuditor(Term& term, const DataServers& servers, ConflictQueue& conflict_queue);

  // Called before the heartbeat's handler.
  void process_request(const pb::Heartbeat::Request& request);
  // Fails with kQuotaExceeded while `file` is overdrawn.
  Status check_writable(const File& file);

 private:
  struct Audit {
    FileId file_id = 0;
    uint64_t epoch = 0;  // This and the next are from before the measurement.
    uint64_t charged_bytes = 0;
    bool is_exact = false;
    size_t missing_count = 0;  // The stripes without a valid measurement.
    uint64_t committed_bytes = 0;
    uint64_t uncommitted_bytes = 0;
  };
  struct ServerQueries {
    pb::MeasureReplicas::Request request;
    std::vector<size_t> audit_indexes;  // For each query.
  };
  // The last audit of a file with uncommitted bytes.
  struct WrittenFile {
    uint64_t epoch = 0;
    uint64_t stored_bytes = 0;  // Committed or not.
    bool has_exceeded_limit = false;
  };

  void inspect_record(const stored::Record& record);
  void handle_effects(const Effects& effects);
  void queue_file(FileId file_id);
  Task<> run_audits();
  // Returns the number of the file's stripes that it has queried or found no replica for.
  size_t add_queries(std::vector<Audit>& audits, FileId file_id,
                     std::map<ServerId, ServerQueries>& queries);
  Task<Status> send_queries(rpc::ChannelPointer channel, ServerQueries queries,
                            std::vector<Audit>& audits);
  void finish_audit(const Audit& audit);
  void review_written_files();
  void mark_overdrawn(FileId file_id, const Error& excess);
  Task<> recall_writers(FileId file_id);

  [[nodiscard]] QuotaKeys list_byte_quotas(FileId file_id) const;
  // Fails if the usage of one of the file's quotas is above its limit.
  [[nodiscard]] Status check_limits(FileId file_id, bool counts_uncommitted_bytes) const;
  // True if the layout may have accepted writes under earlier limits.
  [[nodiscard]] bool has_earlier_grant(LayoutId layout_id) const;

  Term& term_;
  const DataServers& servers_;
  ConflictQueue& conflict_queue_;
  std::deque<FileId> queue_;
  absl::flat_hash_set<FileId> queued_ids_;
  absl::flat_hash_set<FileId> exact_ids_;  // Their next audit needs exact counts.
  absl::btree_map<FileId, WrittenFile> written_files_;
  absl::btree_map<QuotaKey, uint64_t> uncommitted_bytes_;  // Of those, after the last audits.
  absl::flat_hash_set<FileId> overdrawn_ids_;
  // The files that the current record commits, with their charges before it.
  std::vector<std::pair<FileId, uint64_t>> committed_files_;
  // As of the last change of a limit, or the start of the term.
  uint64_t limit_change_id_ = term_.state.next_id;
  ClusterTime limit_change_time_ = term_.get_time();
  TaskScope scope_;
};

}  // namespace leasefs::metadata
