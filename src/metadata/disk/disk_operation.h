// Runs an operation of the metadata's disk on a background thread, and ends the process if it
// hangs. The active server would otherwise keep its term, and serve only what it has cached.
#pragma once

#include "common/async.h"
#include "metadata/state/pager.h"

namespace leasefs::metadata {

// `work` must own everything that it uses. A pause of the process counts as one second.
inline Task<> run_disk_operation(Runtime& runtime, Duration timeout, Callback work) {
  const Promise<bool> done(runtime);
  runtime.post_background(std::move(work), [done] { done.set_value(true); });
  Future<bool> future = done.get_future();
  for (Duration waited{}; !co_await future.wait_until_ready(runtime, 1s); waited += 1s) {
    if (waited < timeout) continue;
    exit_on_disk_error(
        {ErrorCode::kTimeout, fmt::format("an operation has not completed in {} s", timeout / 1s)});
  }
}

}  // namespace leasefs::metadata
