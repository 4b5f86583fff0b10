// The fields that `leasefs status` and `top` share.
#pragma once

#include <absl/strings/ascii.h>

#include "cli/output.h"
#include "protocol/admin.pb.h"

namespace leasefs::cli {

// Turns an enumerator such as IOMODE_WRITE into "write".
inline std::string format_enumerator(const std::string& name) {
  return absl::AsciiStrToLower(name.substr(name.find('_') + 1));
}

inline Json describe_cluster(const pb::GetStatus::Reply& status) {
  return {{"active_metadata_server", status.active_metadata_server()},
          {"term", status.term()},
          {"in_grace", status.in_grace()},
          {"is_restoring", status.is_restoring()},
          {"client_count", status.client_count()},
          {"unreclaimed_client_count", status.unreclaimed_client_count()},
          {"layout_count", status.layout_count()},
          {"inode_count", status.inode_count()},
          {"degraded_stripe_count", status.degraded_stripe_count()},
          {"syncing_replica_count", status.syncing_replica_count()},
          {"is_rebalancing", status.is_rebalancing()}};
}

inline Json describe_server(const pb::DataServerStatus& server) {
  return {{"name", server.name()},
          {"state", server.state()},
          {"used_bytes", server.used_bytes()},
          {"capacity_bytes", server.capacity_bytes()},
          {"replica_count", server.replica_count()}};
}

}  // namespace leasefs::cli
