// Runs a long computation on a copy-on-write image of this process.
#pragma once

#include <functional>
#include <string>

#include "common/async.h"

namespace leasefs::system {

// `compute` sees the memory as of this call, which blocks only while the page tables are copied.
// The child has no other thread and no descriptor, so `compute` may only read memory and allocate.
// If the kernel refuses a child, `compute` runs inline.
Future<Result<std::string>> compute_in_child_process(Runtime& runtime,
                                                     const std::function<std::string()>& compute);

}  // namespace leasefs::system
