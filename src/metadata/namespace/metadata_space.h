// Stops the growth of the namespace while etcd and the backup format still have room for all other
// changes, such as commits and removals.
#pragma once

#include "metadata/term.h"

namespace leasefs::metadata {

bool is_namespace_nearly_full(uint64_t namespace_bytes, const journal::StoreUsage& usage);
bool is_store_full(const journal::StoreUsage& usage);
// Call it before adding an inode, a link or an extended attribute. Fails with kNoSpace.
Status check_metadata_space(const Term& term);

class MetadataSpaceReporter {
 public:
  explicit MetadataSpaceReporter(const Term& term) : term_(term) { report_usage(); }

  // Sets the gauges, and logs a warning while the namespace is nearly full.
  void report_usage();

 private:
  const Term& term_;
  std::optional<LocalTime> last_warning_time_;
};

}  // namespace leasefs::metadata
