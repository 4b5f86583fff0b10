// Sizes that the copies of the write and read paths share. See journal/write-batching.md.
#pragma once

#include "common/checksum.h"
#include "common/units.h"

namespace leasefs::client {

// Copies and checksums of at least this many bytes run outside the Runtime's mutex.
inline constexpr size_t kMinParallelBytes = 16 * kKiB;

// Copying and checksumming alternate in steps of this size, so that the second pass hits the cache.
inline constexpr size_t kCopyStepSize = 128 * kKiB;
static_assert(kCopyStepSize % kChecksumChunkSize == 0);

}  // namespace leasefs::client
