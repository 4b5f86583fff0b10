// The stored forms of the objects in an IdMap.
#pragma once

#include "metadata/state/checkpoint.pb.h"
#include "metadata/state/usage.h"

namespace leasefs::metadata {

stored::UsageCounts encode_usage_counts(const Usage& usage);
Usage decode_usage_counts(const stored::UsageCounts& counts);

}  // namespace leasefs::metadata
