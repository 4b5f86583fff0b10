// The admission check for everything that enlarges the metadata. It keeps room in etcd for a
// snapshot, and for the changes that are never refused, such as commits and removals.
#pragma once

#include "metadata/term.h"

namespace leasefs::metadata {

// What a change adds to the state. docs/reference/space.md has the limit of each.
enum class Growth : uint8_t {
  kName,  // An inode, a link or an extended attribute.
  // Beyond the limit, each of these three still has a share of its own, so that files can be
  // removed, locked and opened.
  kTrashEntry,
  kLock,
  kLayout,   // Or a segment.
  kStripes,  // The first writer of a file, for which stripes get versions or move.
  kLongerName,
};

// An estimate of the size of a snapshot.
uint64_t estimate_metadata_bytes(const State& state);
bool is_namespace_nearly_full(uint64_t namespace_bytes, const journal::StoreUsage& usage);
bool is_store_full(const journal::StoreUsage& usage);
// Call it before the change. Fails with kNoSpace, or for a lock with kTooManyLocks.
Status check_metadata_space(const Term& term, Growth growth = Growth::kName);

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
