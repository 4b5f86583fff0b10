// The space that a new term keeps for clients whose grants it does not know yet.
#pragma once

#include <algorithm>

#include "common/units.h"

namespace leasefs::metadata {

// A client's default write buffer, and as much for what it stores between two heartbeats.
inline constexpr uint64_t kPresumedBytes = 256 * kMiB;

// For one data server or quota. During grace the whole estimate applies, because any client may
// have been granted the last space. Afterwards the silent clients keep at most half of the room.
class PresumedSpace {
 public:
  // `room_bytes` includes what is granted. The limit does not fall while others use up the room.
  void record_room(uint64_t room_bytes) { max_room_bytes_ = std::max(max_room_bytes_, room_bytes); }
  [[nodiscard]] uint64_t limit_estimate(uint64_t estimated_bytes, bool is_in_grace) const {
    return std::min(estimated_bytes, is_in_grace ? UINT64_MAX : max_room_bytes_ / 2);
  }

 private:
  uint64_t max_room_bytes_ = 0;
};

}  // namespace leasefs::metadata
