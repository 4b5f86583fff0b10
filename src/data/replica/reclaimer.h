// Compacts replicas, also under writes, while the server is low on space.
#pragma once

#include "data/server_context.h"

namespace leasefs::data {

// True if a removal or a compaction is running, or a compaction may be about to start.
bool is_reclaiming_space(ServerContext& server);

// Turns kNoSpace into kNotReady while space is being reclaimed. A compaction's new log may have
// taken the space that was granted to the write.
Status postpone_full_disk(ServerContext& server, Status status);

class Reclaimer {
 public:
  explicit Reclaimer(ServerContext& server);

 private:
  Task<> run_reclaiming();
  // Garbage from before the start of the process is in logs that may never be loaded.
  void schedule_largest_logs();

  ServerContext& server_;
  TaskScope scope_;
};

}  // namespace leasefs::data
