// Turns the small disk reads of scattered READs into large ones. Other ranks of a restart need the
// adjacent bytes of the log, and find them in the page cache (journal/direct-io.md).
#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "data/log/log_writer.h"
#include "data/log/payload_reader.h"

namespace leasefs::data {

// The indexes of aligned, equally large regions of a log.
using LogRegions = absl::btree_set<uint64_t>;

// Returns the regions that `plan` reads, if it is large and uses little of each; otherwise none.
// The plan of a shard is one of `shard_count` parts of a READ.
LogRegions find_scattered_regions(const DiskReadPlan& plan, uint32_t shard_count = 1);

class Prefetcher {
 public:
  Prefetcher(Storage& storage, const LogWriter& log);

  // Starts to cache those `regions` of a READ of `byte_count` bytes that were not prefetched
  // recently. READs with a lower `file_offset` go first on every server, so their ranks can process
  // the cached bytes and open the next file while the disks still read for the other ranks.
  Task<> prefetch_regions(LogRegions regions, uint64_t file_offset, uint64_t byte_count);

 private:
  using Prefetches = std::vector<Future<Status>>;
  struct Request {
    LogRegions regions;
    size_t max_region_count = 0;
    Promise<Prefetches> dispatched;
  };

  Task<> dispatch_requests();
  // Sets `started` once the disk has the request, and holds `permit` until `region` is cached.
  Task<> load_region(uint64_t region, Promise<Status> started, Semaphore::Permit permit);

  Storage& storage_;
  const LogWriter& log_;
  // No region is prefetched twice, so a page cache that is too small causes at most one additional
  // read of the log.
  LogRegions prefetched_regions_;
  LocalTime last_use_time_;
  LocalTime round_start_time_;
  // Requests that arrive close together form a round. The key is the round's start time and the
  // file offset.
  std::multimap<std::pair<LocalTime, uint64_t>, Request> requests_;
  Semaphore running_regions_;
  TaskScope region_scope_;
  TaskScope dispatch_scope_;
};

}  // namespace leasefs::data
