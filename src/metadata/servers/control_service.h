// The methods of data servers: REGISTER and HEARTBEAT.
#pragma once

#include "metadata/layout/fences.h"
#include "metadata/placement/repair.h"
#include "metadata/restore/server_list_copies.h"
#include "metadata/servers/listing_checker.h"
#include "metadata/sessions.h"

namespace leasefs::metadata {

class ControlService {
 public:
  ControlService(Term& term, DataServers& servers, Fences& fences, ReplicaTracker& tracker,
                 UpdateStream& updates, Repair& repair)
      : term_(term),
        servers_(servers),
        fences_(fences),
        tracker_(tracker),
        updates_(updates),
        repair_(repair) {}

  Task<Result<pb::Register::Reply>> register_server(const Caller& caller,
                                                    const pb::Register::Request& request);
  // Clears the lists of `request`.
  Result<pb::Heartbeat::Reply> process_heartbeat(const Caller& caller,
                                                 pb::Heartbeat::Request& request);

 private:
  // Fails if another running process has the name in `request`, or if this one was removed.
  Task<Status> check_server_name(const pb::Register::Request& request);

  Term& term_;
  DataServers& servers_;
  Fences& fences_;
  ReplicaTracker& tracker_;
  UpdateStream& updates_;
  Repair& repair_;
  ListingChecker listings_{term_, updates_};
  ServerListCopies server_list_copies_{term_, servers_};
};

}  // namespace leasefs::metadata
