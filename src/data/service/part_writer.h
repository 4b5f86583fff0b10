// Stores the parts of one admitted WRITE on their replicas.
#pragma once

#include "data/service/disk_router.h"
#include "data/service/write_request.h"

namespace leasefs::data {

// A part for a loaded replica needs no task of its own. A stalled disk fails only its own parts,
// whose appends then outlive the reply.
class PartWriter : public std::enable_shared_from_this<PartWriter> {
 public:
  PartWriter(SharedContext& server, std::shared_ptr<DecodedWrite> write);

  // Stores the parts that have not failed yet, and sets their statuses. All count as running before
  // the first suspension, so no fence comes between their admission and that.
  Task<> store_parts(DiskRouter& router, rpc::Channel& channel);
  // While this is true, the writer must be kept.
  [[nodiscard]] bool has_running_appends() const { return running_count_ > 0; }
  Task<> wait_for_appends();

 private:
  struct RunningPart {
    PartWriter* writer = nullptr;
    DecodedWrite::Part* decoded = nullptr;
    uint64_t byte_count = 0;
    const char* payload_address = nullptr;  // The log owns that memory.
    RoutedReplica target;
    StorePointer store;
    std::optional<DiskStore::RunningWrite> counts;  // Unset once the append has ended.
  };

  void start_part(RunningPart& part);
  Task<> prepare_and_append(RunningPart& part);
  // Verifies its blocks, and loads its store with room in the index.
  static Task<Status> prepare_part(RunningPart& part);
  void append_part(RunningPart& part);
  void finish_append(RunningPart& part, Status status);
  // Called if the part's disk stalls.
  void abandon_part(RunningPart& part, Status status);
  void set_outcome(RunningPart& part, Status status);
  void record_metrics(Duration latency);

  SharedContext& server_;
  std::shared_ptr<DecodedWrite> write_;
  std::vector<RunningPart> parts_;
  size_t undecided_count_ = 0;
  size_t running_count_ = 0;
  Condition changed_{server_.runtime};
  TaskScope scope_;
};

}  // namespace leasefs::data
