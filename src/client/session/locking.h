// Setting and releasing file locks, with the commit and refresh that make them order I/O.
#pragma once

#include "client/session/session_state.h"

namespace leasefs::client {

// Sets a lock under the lease of `handle`, and refreshes the file's view.
Task<Status> acquire_lock(SessionState& session, Handle& handle, pb::SetLock::Request request,
                          std::function<bool()> is_interrupted);

// Commits the Session's writes to `file`, and then releases a lock.
Task<Status> release_lock(SessionState& session, SharedFile& file, pb::SetLock::Request request);

}  // namespace leasefs::client
