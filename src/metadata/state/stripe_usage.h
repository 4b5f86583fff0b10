// Which stripes of a file need attention. The others cost nothing: no server stores them, and they
// are placed again, if necessary, before the file gets a writer.
#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/stripe_map.h"

namespace leasefs::metadata {

struct File;
struct State;

// What the replicas of a stripe can hold that a new replica would need.
enum class StripeContent : uint8_t {
  kNothing,
  kRecords,      // Only records without batches, all of which the metadata server still has.
  kUncommitted,  // Batches of the file's writers or stale ones, but none that is committed.
  kCommitted,
};

StripeContent get_stripe_content(const File& file, uint32_t stripe);

// True if the stripe consists of a full set of replicas in sync.
bool is_stripe_regular(const File& file, const StripePlacement& stripe);
// True if every stripe is regular. The search starts at `first_stripe`, so that a caller that
// changes the stripes in ascending order does not visit all earlier ones each time.
bool is_file_regular(const File& file, uint32_t first_stripe = 0);
// A stripe is *used* if it has a version above 0 or stale batches, or is not regular.
bool is_stripe_used(const File& file, uint32_t stripe);
// True if a used stripe has a replica on `server_id`. `first_stripe` is as for is_file_regular().
bool has_used_stripe(const File& file, ServerId server_id, uint32_t first_stripe);
StripeList list_used_stripes(const File& file);
// True if writers may have left batches on stripes that are not used.
bool may_have_uncommitted_batches(const File& file);
// Returns a superset of the stripes that are not regular, have too many replicas in a failure
// domain, or have one on any of `server_ids`.
StripeList list_suspect_stripes(const State& state, const File& file,
                                std::span<const ServerId> server_ids);
// Counts the stripes that have a version or whose file has writers, and that lack a full
// set; see ReplicaIndex::count_set_members(). If more than 250,000 stripes of written files are
// affected, the result is an upper bound, which is exact while only one failure domain is not up.
// A server with Server::may_lack_batches does not count for a file with writers.
uint64_t count_degraded_stripes(
    const State& state, absl::FunctionRef<bool(ServerId)> is_up,
    absl::FunctionRef<bool(const File&, uint32_t)> may_have_missed_batches);

}  // namespace leasefs::metadata
