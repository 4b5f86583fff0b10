// Decides whether and when a failed call to a data server is repeated.
#pragma once

#include "client/session/layout.h"

namespace leasefs::client {

// Reacts to the failure of a data server call that was sent with `ticket`, and returns when the
// call may be repeated. Fails if the layout has ended or after a timeout.
Task<Status> prepare_retry(Layout& layout, ServerId server_id, Error error, std::string ticket,
                           Backoff& backoff);

// As prepare_retry(), for WRITE and CONFIRM: also reports a server that is full, failed or
// unreachable.
Task<Status> prepare_write_retry(Layout& layout, ServerId server_id, Error error,
                                 std::string ticket, Backoff& backoff);

}  // namespace leasefs::client
