#include "cli/inspected_path.h"

#include "admin/mounted_inspection.h"

namespace leasefs::cli {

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
  return InspectedPath(nullptr, {.text = std::move(text)});
}

Result<pb::Attributes> InspectedPath::fetch_attributes() const {
  if (cluster_ == nullptr) return admin::read_mounted_attributes(path_.text);
  ASSIGN_OR_RETURN(auto* session, cluster_->get_session());
  return session->get_attributes(path_, /*checks_rewrite=*/true);
}

Result<pb::DescribeLayout::Reply> InspectedPath::fetch_layout() const {
  if (cluster_ == nullptr) return admin::read_mounted_layout(path_.text);
  ASSIGN_OR_RETURN(auto* admin_client, cluster_->get_admin_client());
  return admin::add_error_subject(path_.text, admin_client->describe_layout(path_.location));
}

Result<pb::GetServers::Reply> InspectedPath::fetch_server_names() const {
  if (cluster_ == nullptr) return admin::read_mounted_server_names(path_.text);
  ASSIGN_OR_RETURN(auto* admin_client, cluster_->get_admin_client());
  return admin_client->call<pb::GetServers>({});
}

Status InspectedPath::walk_tree(const admin::TreeVisitor& visit,
                                const admin::ListingErrorHandler& handle_listing_error) const {
  const admin::ClusterPath root{admin::strip_trailing_slashes(path_.text), path_.location};
  if (cluster_ == nullptr) return admin::walk_mounted_tree(root.text, visit, handle_listing_error);
  ASSIGN_OR_RETURN(auto* session, cluster_->get_session());
  return admin::walk_tree(*session, root, visit, handle_listing_error);
}

Status InspectedPath::accept_loss(const admin::ClusterPath& entry) const {
  if (cluster_ == nullptr) return admin::accept_mounted_loss(entry.text);
  ASSIGN_OR_RETURN(auto* admin_client, cluster_->get_admin_client());
  RETURN_IF_ERROR(admin::add_error_subject(entry.text, admin_client->accept_loss(entry.location)));
  return {};
}

}  // namespace leasefs::cli
