// Which stripes of a file need attention. The others cost nothing: no server stores them, and they
// are placed again, if necessary, when the file gets a writer.
#pragma once

#include "protocol/stripe_map.h"

namespace leasefs::metadata {

struct File;

// True if the stripe consists of mirror_count replicas in sync.
bool is_stripe_regular(const File& file, const StripePlacement& stripe);
// True if every stripe is regular.
bool is_file_regular(const File& file);
// A stripe is *used* if it has a version above 0, is not regular, or belongs to a restored file.
bool is_stripe_used(const File& file, uint32_t stripe);
StripeList list_used_stripes(const File& file);
// True if writers may have left batches on stripes that are not used.
bool may_have_uncommitted_batches(const File& file);

}  // namespace leasefs::metadata
