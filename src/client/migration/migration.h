// Converts a file to another placement while it is in use. See docs/design/migration.md.
#pragma once

#include <functional>

#include "common/async.h"
#include "protocol/namespace.pb.h"

namespace leasefs::client {

class SessionState;

struct MigrationProgress {
  uint64_t copied_bytes = 0;  // In the first pass over the file.
  std::string delay_reason;   // Empty unless the migration waits.
};

struct MigrationRequest {
  pb::Location location;
  std::string settings;  // The changes, as for apply_striping_text().
  // The migration fails with kTimeout if it cannot finish this long after its first pass.
  Duration timeout = kNoTimeout;
  std::function<void(const MigrationProgress&)> on_progress;  // May be empty.
};

// Returns false if the file already has the settings. After an error the file is unchanged, unless
// the reply to the last request was lost.
Task<Result<bool>> migrate_file(SessionState& session, MigrationRequest request);

}  // namespace leasefs::client
