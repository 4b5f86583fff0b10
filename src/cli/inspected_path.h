// The argument of a command that also works without a key, through a mount.
#pragma once

#include "admin/tree_walk.h"
#include "cli/cluster_connection.h"

namespace leasefs::cli {

class InspectedPath {
 public:
  static Result<InspectedPath> resolve(ClusterConnection& cluster, const std::string& argument,
                                       FinalSymlink final_symlink);

  [[nodiscard]] const admin::ClusterPath& get_path() const { return path_; }
  // Shows no loss state that a rewrite has ended.
  [[nodiscard]] Result<pb::Attributes> fetch_attributes() const;
  [[nodiscard]] Result<pb::DescribeLayout::Reply> fetch_layout() const;
  [[nodiscard]] Result<pb::GetServers::Reply> fetch_server_names() const;
  Status walk_tree(const admin::TreeVisitor& visit,
                   const admin::ListingErrorHandler& handle_listing_error) const;
  // `entry` is get_path(), or one that walk_tree() has visited.
  Status accept_loss(const admin::ClusterPath& entry) const;

 private:
  InspectedPath(ClusterConnection* cluster, admin::ClusterPath path, std::string local_path = {})
      : cluster_(cluster), path_(std::move(path)), local_path_(std::move(local_path)) {}

  ClusterConnection* cluster_;  // Null without a key.
  admin::ClusterPath path_;
  std::string local_path_;  // Only without a key: the same entry on the mount.
};

}  // namespace leasefs::cli
