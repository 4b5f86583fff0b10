// Reads committed bytes from the data servers, in parallel over stripes.
#pragma once

#include "client/layout.h"

namespace leasefs::client {

// As File::read(), at the layout's current view or a later one. `window` bounds the bytes in
// flight. The task may be cancelled only if `owner` holds the memory of the destinations.
Task<Result<uint64_t>> read_pieces(Layout& layout, Semaphore& window,
                                   std::span<const ReadPiece> pieces, Buffer owner = {});

}  // namespace leasefs::client
