// The releases of etcd that may hold the journal. See journal/etcd-bugs.md.
#pragma once

#include <array>
#include <string>

#include "common/result.h"

namespace leasefs::etcd {

// Major, minor and patch number.
using Version = std::array<int, 3>;

// Runs `program --version`. Refuses a release with a bug that loses data and that leasefs cannot
// avoid.
Result<Version> read_supported_version(const std::string& program);

}  // namespace leasefs::etcd
