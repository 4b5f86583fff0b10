// Keeps a daemon that is stopped just before it writes a reply from sending outdated timeouts
// later.
#pragma once

#include <array>
#include <cstdint>

#include "common/units.h"

namespace leasefs::fuse {

// While the object exists, a timer signal of the calling thread sets `timeouts` to 0 at `deadline`,
// which is on CLOCK_BOOTTIME. A thread handles its signals before it continues after a stop, so a
// system call that starts later reads zeros. Without a timer they are set to 0 at once.
class ReplyDeadline {
 public:
  ReplyDeadline(Duration deadline, std::array<uint32_t*, 2> timeouts);
  ReplyDeadline(const ReplyDeadline&) = delete;
  ~ReplyDeadline();
};

}  // namespace leasefs::fuse
