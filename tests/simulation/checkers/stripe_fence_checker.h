// Checks I6 for changes of a placement: once a data server has acknowledged the fence of an epoch,
// it accepts no WRITE whose ticket is from before a change of that stripe's writable replicas.
//
// It takes the changes from the placements that clients receive, and not from the fences.
#pragma once

#include "protocol/placement.h"
#include "protocol/ticket.h"
#include "simulation/checkers/frame_monitor.h"
#include "simulation/checkers/report.h"

namespace leasefs::simulation {

class StripeFenceChecker {
 public:
  StripeFenceChecker(Simulator& simulator, FrameMonitor& monitor, Report& report,
                     TicketKey ticket_key);

 private:
  struct File {
    std::map<uint64_t, Placement> placements;  // By epoch.
    // By server and epoch, the time of the first acknowledgement.
    std::map<const Node*, std::map<uint64_t, SimulatedTime>> fence_times;
  };

  void record_layout(const pb::Layout& layout);
  void check_part(const ObservedCall& call, const ObservedPart& part);

  Report& report_;
  TicketKey ticket_key_;
  std::map<FileId, File> files_;
};

}  // namespace leasefs::simulation
