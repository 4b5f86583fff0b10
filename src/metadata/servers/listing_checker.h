// Compares the files that data servers list in their heartbeats with the metadata, and queues an
// update for each difference. With the metadata on disk it works in the background, so that no
// heartbeat waits for a read.
#pragma once

#include "metadata/servers/update_stream.h"

namespace leasefs::metadata {

class ListingChecker {
 public:
  ListingChecker(Term& term, UpdateStream& updates);

  void check_listing(ServerId server_id, const pb::Heartbeat::Request& request);
  // The files that each of `server_count` servers should list in a heartbeat.
  [[nodiscard]] uint32_t get_page_size(size_t server_count) const;

 private:
  void check_replica(ServerId server_id, const pb::StoredReplica& replica);
  Task<> check_queued_listings();

  Term& term_;
  UpdateStream& updates_;
  std::deque<std::pair<ServerId, pb::StoredReplica>> queue_;
  Condition queue_filled_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
