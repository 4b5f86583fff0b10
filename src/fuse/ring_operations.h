// The mount's side of write_ring/layout.h, a prototype for measurements.
#pragma once

#include <fuse_lowlevel.h>

namespace leasefs::fuse {

// Call it last: it makes FLUSH and FSYNC drain the handle's ring first.
void add_ring_operations(fuse_lowlevel_ops& operations);

}  // namespace leasefs::fuse
