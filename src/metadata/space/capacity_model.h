// What fits: on one server now, for space grants, and into a sequentially written file, for `df`
// and `fallocate`. The latter is meant as a lower bound of the former. See
// journal/capacity-model.md.
#pragma once

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

class CapacityModel {
 public:
  // In bytes of user data.
  struct ClusterSpace {
    uint64_t capacity_bytes = 0;
    uint64_t free_bytes = 0;
    uint64_t available_bytes = 0;  // For one new file with the default stripe count.
  };

  CapacityModel(const Term& term, const DataServers& servers) : term_(term), servers_(servers) {}

  // The server's share of the space, limited to that of the fullest disk that the file can use.
  // For a server that is down it follows from the last heartbeat.
  [[nodiscard]] SpaceLedger::ServerSpace get_file_share(ServerId server_id, FileId file_id) const;
  // What that share leaves for a further grant. The ledger must have the file.
  [[nodiscard]] uint64_t get_available_bytes(ServerId server_id, FileId file_id) const;
  // False while the share presumes a disk that the file may not use.
  [[nodiscard]] bool has_disk_limit(ServerId server_id, FileId file_id) const;

  // Uses the scheme and the stripe unit of `striping`, or the defaults for those that are 0.
  [[nodiscard]] ClusterSpace compute_cluster_space(const pb::StripingOptions& striping) const;
  // The bytes by which `file` can grow. With `counts_removals`, once the data servers have freed
  // the space of the files that were just removed or truncated.
  [[nodiscard]] uint64_t compute_growth_bytes(const File& file, bool counts_removals) const;

 private:
  const Term& term_;
  const DataServers& servers_;
  const SpaceLedger& ledger_ = term_.space_ledger;
};

}  // namespace leasefs::metadata
