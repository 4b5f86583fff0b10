// Clears the loss states of a file once its data servers show a rewrite: every byte that may be
// lost comes from a descriptor that was opened after the loss, and has a later stamp.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "metadata/keyed_condition.h"
#include "metadata/servers/data_servers.h"
#include "protocol/losses.pb.h"

namespace leasefs::metadata {

// Checks a file by itself when its last writer has closed it, unless the extent of the loss is
// unknown: a new header would then pass for a rewrite, although the next writer leaves a hole.
class RewriteChecker {
 public:
  RewriteChecker(Term& term, DataServers& servers);

  // Call it before a refusal that depends on the file's state. Fails with kRetryLater if no replica
  // of some stripe answers. Without `are_writers_flushed`, a writer from before an unreported loss
  // keeps the state while it is open, because its next commit may show a hole.
  Task<Status> clear_if_rewritten(FileId file_id, bool are_writers_flushed = false);
  // The same in the background, unless the file is open for writing.
  void start_check(FileId file_id);
  // Fails with kDataLost unless every byte that a read of `range` depends on has been rewritten.
  Task<Status> check_range(const File& file, ByteRange range);
  // True if the replicas show where each aborted writer that has not reported was writing.
  Task<bool> have_unreported_layouts_batches(const File& file);

 private:
  [[nodiscard]] bool may_be_rewritten(const File& file, bool are_writers_flushed) const;
  // These three fail with kDataLost if a byte has not been rewritten.
  Task<Status> check_file(const File& file);
  // These two remove the layouts of which a replica has had a batch from `unknown_layout_ids`.
  Task<Status> check_stripes(pb::CheckRewrite::Request request,
                             absl::btree_set<LayoutId>& unknown_layout_ids);
  Task<Status> check_stripe(pb::CheckRewrite::Request request, uint32_t stripe,
                            absl::btree_set<LayoutId>& unknown_layout_ids);
  Task<> check_in_background(FileId file_id);

  Term& term_;
  DataServers& servers_;
  absl::flat_hash_set<FileId> running_file_ids_;
  // The change_count of each file at its last check with a negative result.
  absl::flat_hash_map<FileId, uint64_t> checked_change_counts_;
  KeyedCondition check_finished_;
  Semaphore background_permits_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
