// Checks of a cluster whose faults have ended. Each runs the simulator, and fails after a timeout.
#pragma once

#include "simulation/cluster/cluster.h"
#include "simulation/cluster/recorded_file.h"

namespace leasefs::simulation {

// Runs a scrub to completion on every data server.
Status scrub_replicas(Cluster& cluster);

// Repeats every undrain: a delayed copy of an operator's drain request may have overtaken it.
Status end_drains(Cluster& cluster);

// Drains `machine` until the status says so and its disk is empty, then ends the drain.
Status drain_server(Cluster& cluster, DataMachine& machine);

// Replaces the disk of every data server in turn, as the manual says: it continues as soon as the
// status shows the server up and no degraded stripe. Some replacements coincide with a failover.
Status replace_all_disks(Cluster& cluster);

// Reads every byte of `path` from each of its replicas, for the ReplicaChecker to verify.
Status read_all_replicas(Cluster& cluster, ClientMachine& client, const std::string& path);

// Reads every byte of `path` on a new handle, for the FileHistory to verify.
Task<Status> read_whole_file(RecordedSession session, std::string path);

// Waits until no client or layout is left and no data server stores a replica.
Status wait_until_empty(Cluster& cluster);

}  // namespace leasefs::simulation
