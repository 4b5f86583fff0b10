// Fetches what one shard of an erasure-coded stripe lacks, with a session on each of its peers.
#pragma once

#include "data/copy/copy_target.h"
#include "data/copy/decode_delegator.h"

namespace leasefs::data {

class ShardCopy {
 public:
  ShardCopy(CopyTarget target, ShardSources& sources);

  // Copies the uncommitted batches of `source` that the store lacks. It skips those of which the
  // sources have too few fragments: their client has not finished sending them, or they are lost.
  Task<Status> copy_batches(ShardSource& source);
  // Brings the store to the summary and the visible extents of `source`, and fetches only the rows
  // that neither the store nor `staged` holds. After a failure, `staged` has those that were
  // fetched. Rows that the sources cannot supply are left to repair_fragments().
  Task<Status> copy_committed_state(ShardSource& source, ExtentIndex& staged);
  // Replaces the fragments whose live cells are corrupt or not stored, as far as that is possible.
  Task<Status> repair_fragments();

  [[nodiscard]] bool may_have_missed_bytes() const { return fetcher_.may_have_missed_bytes(); }

 private:
  // Of this shard's bytes.
  [[nodiscard]] uint64_t get_transfer_size() const;
  Task<Status> fetch_cells(FragmentDrafts& drafts);
  Task<Status> transfer_batches(ShardSource& source, const PeerSession::BatchTransfer& transfer);
  // Inserts a page of a peer's extents into `index`. A batch that is not in `payloads` gets a
  // payload without rows.
  Task<Status> add_extents(StoredExtents page, const pb::ListExtents::Reply& reply,
                           FragmentPayloads& payloads, std::shared_ptr<ExtentIndex> index);
  // Stores new copies of `fragments` where that gains a cell, and adds them to `replacements`.
  Task<Status> rebuild_fragments(FragmentRowsList fragments, PayloadReplacements& replacements);
  Task<Status> transfer_fragments(FragmentRowsList fragments, PayloadReplacements& replacements);

  CopyTarget target_;
  FragmentFetcher fetcher_;
  DecodeDelegator delegator_;
  absl::btree_set<BatchId> attempted_batches_;
  bool is_repairing_ = false;
};

}  // namespace leasefs::data
