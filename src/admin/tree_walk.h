// Walks a tree by directory id, so that neither a rename nor a new symbolic link redirects the
// walk, and the depth has no limit.
#pragma once

#include "admin/blocking_session.h"

namespace leasefs::admin {

// `depth` is 0 for the root of the walk.
using TreeVisitor =
    std::function<Status(const ClusterPath& path, const pb::Attributes&, size_t depth)>;
// Receives the error of a directory that cannot be listed. If it succeeds, the walk continues.
using ListingErrorHandler = std::function<Status(const std::string& path, const Error& error)>;

// Visits `root` and everything below it, each directory after its entries. Follows no symbolic link
// below `root`, and skips a directory that has left its parent before the walk enters it. Without
// `handle_listing_error`, any error ends the walk.
Status walk_tree(BlockingSession& session, const ClusterPath& root, const TreeVisitor& visit,
                 const ListingErrorHandler& handle_listing_error = nullptr);

}  // namespace leasefs::admin
