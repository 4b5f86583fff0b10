// The implementation of File: checks arguments, and replaces a layout that ended without loss.
#pragma once

#include "client/session/session_state.h"

namespace leasefs::client {

Task<Result<std::shared_ptr<File>>> open_file(SessionState& session, pb::Open::Request request,
                                              OpenOptions options);

}  // namespace leasefs::client
