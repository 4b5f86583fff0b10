// Lets the other tasks of a Runtime run first.
#pragma once

#include "common/async.h"

namespace leasefs {

// Completes once the tasks that are ready have run. Unlike a sleep of 0, it needs no timer thread.
inline Future<bool> yield_to_ready_tasks(Runtime& runtime) {
  const Promise<bool> promise(runtime);
  runtime.post([promise] { promise.set_value(true); });
  return promise.get_future();
}

}  // namespace leasefs
