// Long or blocking work, away from the Runtime's mutex and its network threads.
#pragma once

#include "common/async.h"

namespace leasefs {

// Like run_in_parallel(), which may use a network thread, for `work` that may block or take more
// than a few milliseconds. `work` must own everything that it uses.
inline Task<> run_in_background(Runtime& runtime, Callback work) {
  const Promise<bool> done(runtime);
  runtime.post_background(std::move(work), [done] { done.set_value(true); });
  co_await done.get_future();
}

}  // namespace leasefs
