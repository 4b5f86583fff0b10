// The ranges of fcntl and flock locks. They reach beyond the largest file, since programs lock
// single bytes at hashed offsets.
#pragma once

#include "protocol/namespace.pb.h"
#include "protocol/segments.h"

namespace leasefs {

// Every offset that an off_t can name.
inline constexpr ByteRange kWholeLockRange{0, uint64_t{1} << 63};

// Clips the range to kWholeLockRange, all of which an flock lock covers.
inline ByteRange decode_lock_range(const pb::FileLock& lock) {
  if (lock.is_flock()) return kWholeLockRange;
  return {std::min(lock.range().offset(), kWholeLockRange.end),
          std::min(lock.range().end(), kWholeLockRange.end)};
}

}  // namespace leasefs
