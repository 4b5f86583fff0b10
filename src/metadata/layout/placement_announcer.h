// Sends each holder of a file its layout with the file's new placement, which saves a LAYOUTGET.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "metadata/layout/layout_encoder.h"

namespace leasefs::metadata {

// Best effort: a holder that misses the notice learns of the change from a data server, a commit
// or RENEW. Changes that follow each other quickly share a notice.
class PlacementAnnouncer {
 public:
  PlacementAnnouncer(Term& term, const Sessions& sessions, LayoutEncoder& encoder);

 private:
  struct Notice {
    rpc::ChannelPointer channel;
    pb::LayoutChanged::Request request;
  };

  void queue_holders(FileId file_id);
  Task<> announce_placements();
  std::vector<Notice> take_notices();
  Task<> send_notices(std::vector<Notice> notices);

  Term& term_;
  const Sessions& sessions_;
  LayoutEncoder& encoder_;
  std::deque<LayoutId> queue_;
  absl::flat_hash_set<LayoutId> queued_ids_;
  Condition queued_{term_.runtime};
  TaskScope scope_;
};

}  // namespace leasefs::metadata
