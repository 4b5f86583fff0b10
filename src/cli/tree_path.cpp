#include "cli/tree_path.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

namespace leasefs::cli {
namespace {

namespace fs = std::filesystem;

// Removes each trailing "/" and "/.", with which a path would follow a final symbolic link.
std::string strip_directory_suffixes(const std::string& path) {
  std::string entry = admin::strip_cluster_prefix(path);
  const std::string prefix = path.substr(0, path.size() - entry.size());
  while (entry.size() > 1 && (entry.ends_with('/') || entry.ends_with("/."))) entry.pop_back();
  return prefix + entry;
}

// Returns the last local directory on `path` if it is empty or belongs to an automounter. Opening
// it triggers an automount.
std::optional<fs::path> find_unused_mount_point(fs::path path) {
  std::error_code error;
  while (path.has_relative_path() && !fs::is_directory(path, error)) path = path.parent_path();
  struct statfs file_system{};
  if (fs::is_empty(path, error) ||
      (::statfs(path.c_str(), &file_system) == 0 && file_system.f_type == AUTOFS_SUPER_MAGIC)) {
    return path;
  }
  return std::nullopt;
}

Status make_link_error(const std::string& path) {
  return make_error(ErrorCode::kNotDirectory,
                    "{}: not a directory; a command that changes a tree follows no final symbolic "
                    "link, so name its target",
                    path);
}

// For an `entry` that is neither on a mount nor has the cluster prefix.
Status check_unmounted_path(const std::string& path, const std::string& entry) {
  ASSIGN_OR_RETURN(const auto target, admin::find_mounted_path(entry, FinalSymlink::kFollow));
  if (target) return make_link_error(path);
  if (!entry.starts_with('/')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: the relative path is not on a mount; a command that changes a tree "
                      "needs an absolute path",
                      path);
  }
  const std::optional<fs::path> mount_point = find_unused_mount_point(entry);
  if (!mount_point) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{0}: {1} may be a mount point without its mount; mount it, or use {2}{0} for "
                    "that path from the root of the file system",
                    path, mount_point->native(), admin::kClusterPathPrefix);
}

}  // namespace

Status check_tree_path(ClusterConnection& cluster, const std::string& path, FinalLinkUse link_use) {
  if (link_use == FinalLinkUse::kAny) {
    ASSIGN_OR_RETURN(const auto target, admin::find_mounted_path(path, FinalSymlink::kKeep));
    if (target || path.starts_with(admin::kClusterPathPrefix)) return {};
    return check_unmounted_path(path, path);
  }
  const std::string entry = strip_directory_suffixes(path);
  ASSIGN_OR_RETURN(const auto mounted, admin::find_mounted_path(entry, FinalSymlink::kKeep));
  if (!mounted && !entry.starts_with(admin::kClusterPathPrefix)) {
    RETURN_IF_ERROR(check_unmounted_path(path, entry));
  }
  if (link_use == FinalLinkUse::kEntry && entry == path) return {};
  if (std::error_code error; mounted) {
    return fs::is_symlink(entry, error) ? make_link_error(path) : Status();
  }
  ASSIGN_OR_RETURN(const auto location, cluster.resolve_path(entry, FinalSymlink::kKeep));
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  const Result<pb::Attributes> attributes = session->get_attributes(location);
  // The command itself reports a path that is missing or inaccessible.
  if (has_error(attributes, ErrorCode::kTimeout)) return tl::unexpected(attributes.error());
  return attributes && S_ISLNK(attributes->mode()) ? make_link_error(path) : Status();
}

}  // namespace leasefs::cli
