// Finds new replicas of written files that copy nothing, as behind a wrong firewall rule. Each
// commit waits for them.
#pragma once

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

class CopyStallDetector {
 public:
  using Callback = std::function<void(const File&, ServerId)>;

  // Invokes `on_stall` once per timeout for each server that has a syncing replica of the file and
  // has copied nothing, although a source in sync is up. It may change the file's placement.
  CopyStallDetector(Term& term, const DataServers& servers, Callback on_stall);

 private:
  [[nodiscard]] absl::btree_set<ServerId> list_idle_targets(const File& file) const;
  Task<> check_copies();

  Term& term_;
  const DataServers& servers_;
  Callback on_stall_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
