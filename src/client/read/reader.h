// Reads committed bytes from the data servers, in parallel over stripes.
#pragma once

#include "client/read/read_plan.h"
#include "client/session/layout.h"

namespace leasefs::client {

// Runs the READs of `plan`, with at most the capacity of `window` in flight. The task may be
// cancelled only if the plan has no destinations.
Task<Status> execute_plan(Layout& layout, Semaphore& window, ReadPlan& plan);

// As File::read(), at the layout's current view or a later one.
Task<Result<uint64_t>> read_pieces(Layout& layout, Semaphore& window,
                                   std::span<const ReadPiece> pieces);

}  // namespace leasefs::client
