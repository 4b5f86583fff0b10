// What `stat`, `du`, `layout` and `accept-loss` need, through a mount and so without a key. Each
// `path` is a local one, whose final symbolic link is not followed.
#pragma once

#include "admin/tree_walk.h"
#include "protocol/admin.pb.h"

namespace leasefs::admin {

Result<pb::Attributes> read_mounted_attributes(const std::string& path);
// Returns nothing if the descriptor's file is not on a mount.
Result<std::optional<pb::Attributes>> read_descriptor_attributes(int descriptor,
                                                                 const std::string& path);
Result<pb::DescribeLayout::Reply> read_mounted_layout(const std::string& path);
Result<pb::GetServers::Reply> read_mounted_server_names(const std::string& path);
Status accept_mounted_loss(const std::string& path);
// As walk_tree(). The visited paths have only their text, which is a local path.
Status walk_mounted_tree(const std::string& path, const TreeVisitor& visit,
                         const ListingErrorHandler& handle_listing_error);

}  // namespace leasefs::admin
