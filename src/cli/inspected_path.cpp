#include "cli/inspected_path.h"

#include "admin/mounted_inspection.h"

namespace leasefs::cli {
namespace {

// `path` is `old_root`, or lies below it.
std::string replace_root(const std::string& path, const std::string& old_root,
                         const std::string& new_root) {
  const size_t name_offset = path.find_first_not_of('/', old_root.size());
  if (name_offset == std::string::npos) return new_root;
  return admin::join_path(new_root, path.substr(name_offset));
}

}  // namespace

Result<InspectedPath> InspectedPath::resolve(ClusterConnection& cluster,
                                             const std::string& argument,
                                             FinalSymlink final_symlink) {
  ASSIGN_OR_RETURN(const auto mounted, cluster.find_keyless_path(argument, final_symlink));
  if (!mounted) {
    ASSIGN_OR_RETURN(auto path, cluster.resolve_path(argument, final_symlink));
    return InspectedPath(&cluster, std::move(path));
  }
  std::error_code error;
  const bool is_resolved =
      final_symlink == FinalSymlink::kKeep || !std::filesystem::is_symlink(argument, error);
  std::string text = is_resolved ? argument : std::filesystem::canonical(argument, error).native();
  if (!is_resolved && error) return make_system_error(error.value(), argument);
  ASSIGN_OR_RETURN(auto path, admin::translate_mounted_path(*mounted));
  return InspectedPath(nullptr, std::move(path), std::move(text));
}

Result<pb::Attributes> InspectedPath::fetch_attributes() const {
  if (cluster_ == nullptr) return admin::read_mounted_attributes(local_path_);
  ASSIGN_OR_RETURN(auto* session, cluster_->get_session());
  return session->get_attributes(path_, /*checks_rewrite=*/true);
}

Result<pb::DescribeLayout::Reply> InspectedPath::fetch_layout() const {
  if (cluster_ == nullptr) return admin::read_mounted_layout(local_path_);
  ASSIGN_OR_RETURN(auto* admin_client, cluster_->get_admin_client());
  return admin::add_error_subject(path_.text, admin_client->describe_layout(path_.location));
}

Result<pb::GetServers::Reply> InspectedPath::fetch_server_names() const {
  if (cluster_ == nullptr) return admin::read_mounted_server_names(local_path_);
  ASSIGN_OR_RETURN(auto* admin_client, cluster_->get_admin_client());
  return admin_client->call<pb::GetServers>({});
}

Status InspectedPath::walk_tree(const admin::TreeVisitor& visit,
                                const admin::ListingErrorHandler& handle_listing_error) const {
  const admin::ClusterPath root{admin::strip_trailing_slashes(path_.text), path_.location};
  if (cluster_ == nullptr) {
    const std::string local_root = admin::strip_trailing_slashes(local_path_);
    const auto visit_local_entry = [&](const admin::ClusterPath& entry,
                                       const pb::Attributes& attributes, size_t depth) {
      return visit({.text = replace_root(entry.text, local_root, root.text)}, attributes, depth);
    };
    return admin::walk_mounted_tree(local_root, visit_local_entry, handle_listing_error);
  }
  ASSIGN_OR_RETURN(auto* session, cluster_->get_session());
  return admin::walk_tree(*session, root, visit, handle_listing_error);
}

Status InspectedPath::accept_loss(const admin::ClusterPath& entry) const {
  if (cluster_ == nullptr) {
    return admin::accept_mounted_loss(replace_root(entry.text, path_.text, local_path_));
  }
  ASSIGN_OR_RETURN(auto* admin_client, cluster_->get_admin_client());
  RETURN_IF_ERROR(admin::add_error_subject(entry.text, admin_client->accept_loss(entry.location)));
  return {};
}

}  // namespace leasefs::cli
