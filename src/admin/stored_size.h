// Asks the data servers how much space files take after compression.
#pragma once

#include "admin/admin_client.h"

namespace leasefs::admin {

// Needs operator rights. The AdminClient must outlive it.
class StoredSizeReader {
 public:
  static Result<StoredSizeReader> create(AdminClient& admin_client);

  // Sums the logs of one mirror or k shards per stripe, with their framing and garbage. Returns 0
  // for a file that no longer exists, and fails if a stripe with data has fewer in sync and up.
  Result<uint64_t> read_stored_bytes(FileId file_id);

 private:
  explicit StoredSizeReader(AdminClient& admin_client) : admin_client_(&admin_client) {}

  AdminClient* admin_client_;
  std::map<ServerId, std::string> addresses_;  // Of the servers that are up.
};

}  // namespace leasefs::admin
