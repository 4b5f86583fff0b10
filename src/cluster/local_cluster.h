// Starts and stops a cluster whose nodes are processes on this machine.
#pragma once

#include "cluster/cluster_directory.h"

namespace leasefs::cluster {

// Creates the cluster if need be and starts the nodes that are not running. Returns once a metadata
// server is active and reports every data server. On an error, stops the nodes that it started.
Status start_cluster(const std::filesystem::path& directory, const ClusterShape& shape);

// Returns once every process has exited, paused ones included.
Status stop_cluster(const std::filesystem::path& directory);

// Starts one node, which may be a new data server, and returns once it listens. An etcd member has
// by then rejoined if it had to. Other nodes may be down or paused.
Status start_node(const std::filesystem::path& directory, std::string_view name);

}  // namespace leasefs::cluster
