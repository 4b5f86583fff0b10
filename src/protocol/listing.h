// Pages of a directory, for callers that report the attributes of its entries.
#pragma once

#include "common/result.h"
#include "protocol/namespace.pb.h"

namespace leasefs {

// Without the permission to search the directory, its entries have only names, ids and types.
inline Status check_entry_attributes(const pb::ReadDirectory::Reply& page) {
  if (page.entries().empty() || page.entries(0).attributes().link_count() > 0) return {};
  return make_error(ErrorCode::kAccessDenied, "permission denied to search the directory");
}

}  // namespace leasefs
