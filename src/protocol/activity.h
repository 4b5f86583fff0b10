// The limits of activity reports.
#pragma once

#include <cstddef>

#include "protocol/activity.pb.h"

namespace leasefs {

inline constexpr size_t kCallKindCount = pb::CallKind_ARRAYSIZE;
// Longer names are truncated.
inline constexpr size_t kMaxJobNameLength = 64;
// Pairs of a user and a job in one report. One more entry sums the others.
inline constexpr size_t kMaxActivityEntryCount = 256;

}  // namespace leasefs
