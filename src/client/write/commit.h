// CONFIRM and LAYOUTCOMMIT.
#pragma once

#include "client/session/layout.h"
#include "client/write/transaction.h"

namespace leasefs::client {

// Commits `transaction`, whose batches have all been acknowledged, and with `close` also closes the
// layout. Has each replica confirm the batches where its acknowledgements are not valid for the
// current placement. After an error other than a revocation, the outcome may be unknown.
// While `may_wait_for_space` returns true, a lack of space fails nothing.
Task<Status> commit_transaction(Layout& layout, Transaction& transaction, bool close,
                                std::function<bool()> may_wait_for_space);

}  // namespace leasefs::client
