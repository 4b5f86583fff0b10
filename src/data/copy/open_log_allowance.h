// Exempts the stores that copies hold from the limit of open logs.
#pragma once

#include "data/replica/replica.h"

namespace leasefs::data {

struct OpenLogAllowanceDeleter {
  void operator()(Semaphore* open_logs) const {
    open_logs->set_capacity(open_logs->get_capacity() - 1);
  }
};
using OpenLogAllowance = std::unique_ptr<Semaphore, OpenLogAllowanceDeleter>;

// Raises the capacity of `context.open_logs` by one until the result is destroyed. A copy holds
// stores on its target and its sources while further sources load theirs, so copies in opposite
// directions would otherwise deadlock. The limits of jobs and sessions bound the increase.
[[nodiscard]] inline OpenLogAllowance add_open_log_allowance(ReplicaContext& context) {
  context.open_logs.set_capacity(context.open_logs.get_capacity() + 1);
  return OpenLogAllowance(&context.open_logs);
}

}  // namespace leasefs::data
