// Makes a read return all or none of each commit. See journal/view-leases.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/session/layout.h"

namespace leasefs::client {

// Runs `read`, which fills `pieces` at the layout's view or a later one, and repeats it until all
// its bytes and its length belong to one view. After two conflicts it delays the file's commits.
Task<Result<uint64_t>> read_atomically(Layout& layout, std::span<const ReadPiece> pieces,
                                       absl::FunctionRef<Task<Result<uint64_t>>()> read);

}  // namespace leasefs::client
