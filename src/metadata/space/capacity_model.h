// Predicts how much of a sequentially written file the space grants will admit, for `df` and
// `fallocate`. Each figure is meant as a lower bound. See journal/capacity-model.md.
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

  // Uses the mirror count and the stripe unit of `striping`, or the defaults for those that are 0.
  [[nodiscard]] ClusterSpace compute_cluster_space(const pb::StripingOptions& striping) const;
  // The bytes by which `file` can grow. With `counts_removals`, once the data servers have freed
  // the space of the files that were just removed or truncated.
  [[nodiscard]] uint64_t compute_growth_bytes(const File& file, bool counts_removals) const;

 private:
  const Term& term_;
  const DataServers& servers_;
};

}  // namespace leasefs::metadata
