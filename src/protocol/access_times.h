// What clients and the metadata server must agree on for access times.
#pragma once

#include "common/units.h"

namespace leasefs {

// A mount opens a file without a request for at most this long after it has closed a layout of it.
inline constexpr Duration kMaxUnreportedOpenPeriod = 1h;

}  // namespace leasefs
