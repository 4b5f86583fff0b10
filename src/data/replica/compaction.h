// Frees the segments of a log that hold overwritten, truncated or aborted data.
#pragma once

#include "data/server_context.h"

namespace leasefs::data {

// Selects the segments whose live bytes are relocated. Every mode frees those without any.
enum class CompactionMode {
  kDeadOnly,
  kBusy,      // At least half is garbage.
  kIdle,      // At least a fifth. It yields to client writes, and ends when the version changes.
  kShortage,  // At least a sixteenth. It ends after the few segments with the most garbage.
};

// Relocates the live bytes of a few segments at a time to the end of the log, writes a manifest and
// frees those segments. Writes and reads continue. Returns the size of the freed segments.
Task<Result<uint64_t>> compact_replica(DiskContext& server, StorePointer store,
                                       CompactionMode mode);

}  // namespace leasefs::data
