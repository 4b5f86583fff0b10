// When an application's call began; see pb::CallOrigin.
#pragma once

#include <cstdint>

#include "common/units.h"

namespace leasefs {

struct CallOrigin {
  uint64_t client_id = 0;  // 0 without a lease.
  int64_t time = 0;        // Cluster time.
  LocalTime lease_end;     // Until then, the metadata server does not count the client as silent.
};

}  // namespace leasefs
