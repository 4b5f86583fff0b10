// The descriptors that this library opens for itself. A program does not know about them, so it may
// close one or replace it with dup2(), and the client would then send its frames to the wrong file.
//
// The linker redirects the library's own socket(), close() and similar calls to wrappers that move
// each new descriptor to a high number and record it. All functions are async-signal-safe.
#pragma once

namespace leasefs::preload {

bool is_private_descriptor(int descriptor);

// For the child of a fork(), which has none of the threads that use them.
void close_private_descriptors();

}  // namespace leasefs::preload
