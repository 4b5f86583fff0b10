// CHECKPENDING: asks the writable layouts of a file for their pending writes.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "metadata/sessions.h"
#include "protocol/pending_writes.pb.h"
#include "protocol/range_set.h"

namespace leasefs::metadata {

class PendingWriteService {
 public:
  PendingWriteService(Term& term, Sessions& sessions) : term_(term), sessions_(sessions) {}

  Task<Result<pb::CheckPendingWrites::Reply>> check_pending_writes(
      const Caller& caller, const pb::CheckPendingWrites::Request& request);

 private:
  // The requests that share one callback to each layout.
  struct Round {
    explicit Round(Runtime& runtime) : finished(runtime) {}

    ByteRange range;
    // Omits the layouts without pending writes. One that has not answered has the whole file.
    std::vector<std::pair<LayoutId, RangeSet>> pending_writes;
    Condition finished;
  };

  Task<> run_rounds(FileId file_id);
  Task<Status> query_layout(Round& round, LayoutId layout_id, rpc::ChannelPointer channel);
  // Keeps `layout_id` in overdue_layout_ids_ until it answers, ends or loses `channel`.
  Task<> wait_for_answer(LayoutId layout_id, rpc::ChannelPointer channel);

  Term& term_;
  Sessions& sessions_;
  // Has an entry while run_rounds() runs for the file; null if no request awaits the next round.
  absl::flat_hash_map<FileId, std::shared_ptr<Round>> next_rounds_;
  // Layouts whose last query has timed out. They count as pending without a query.
  absl::flat_hash_set<LayoutId> overdue_layout_ids_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
