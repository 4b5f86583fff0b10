#include "admin/remote_destination.h"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "protocol/symlink_protection.h"
#include "system/files.h"

namespace leasefs::admin {
namespace {

namespace fs = std::filesystem;

// `name` may be a relative path.
ClusterPath replace_last_component(ClusterPath path, const std::string& name) {
  path.text = fs::path(path.text).replace_filename(name);
  path.location.set_path(fs::path(path.location.path()).replace_filename(name).native());
  return path;
}

ClusterPath keep_final_symlink(ClusterPath path) {
  path.location.set_follow_symlink(false);
  return path;
}

Result<pb::Attributes> get_parent_attributes(BlockingSession& session, const ClusterPath& path) {
  return session.get_attributes({"create " + path.text, replace_last_component(path, "").location});
}

}  // namespace

Result<std::optional<pb::Attributes>> find_attributes(BlockingSession& session,
                                                      const ClusterPath& path) {
  auto attributes = session.get_attributes(path);
  if (is_file_gone(attributes)) return std::nullopt;
  return attributes;
}

Result<ClusterPath> resolve_move_target(BlockingSession& session, const std::string& source_name,
                                        const ClusterPath& target) {
  ASSIGN_OR_RETURN(const auto attributes, find_attributes(session, target));
  if (attributes && S_ISDIR(attributes->mode())) {
    return make_entry_path(target.text, *attributes, source_name);
  }
  if (!attributes && target.location.follow_symlink()) {
    ASSIGN_OR_RETURN(const auto link, find_attributes(session, keep_final_symlink(target)));
    if (link) {
      return make_error(ErrorCode::kNotFound,
                        "{} is a symbolic link to {}, which does not exist from the root of the "
                        "file system; use a path on a mount, or remove the link",
                        target.text, link->symlink_target());
    }
  }
  return keep_final_symlink(target);
}

Result<FileDestination> resolve_file_destination(BlockingSession& session, ClusterPath path) {
  const bool follows_symlinks = path.location.follow_symlink();
  path = keep_final_symlink(std::move(path));
  ASSIGN_OR_RETURN(auto attributes, find_attributes(session, path));
  for (int count = 0; follows_symlinks && attributes && S_ISLNK(attributes->mode()); ++count) {
    const std::string link_text = path.text;
    const std::string target = attributes->symlink_target();
    if (target.starts_with('/')) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is a symbolic link to the absolute path {}; use a path on a mount, or "
                        "name the file itself",
                        link_text, target);
    }
    if (count == system::kMaxSymlinkCount) return make_system_error(ELOOP, link_text);
    ASSIGN_OR_RETURN(const auto directory, get_parent_attributes(session, path));
    RETURN_IF_ERROR(
        add_error_subject(link_text, check_symlink_owner(geteuid(), directory, *attributes)));
    path = replace_last_component(std::move(path), target);
    ASSIGN_OR_RETURN(attributes, find_attributes(session, path));
    if (!attributes) {
      return make_error(ErrorCode::kNotFound, "{} is a dangling symbolic link", link_text);
    }
  }
  if (attributes && S_ISDIR(attributes->mode())) return make_system_error(EISDIR, path.text);
  if (attributes && !S_ISREG(attributes->mode())) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a regular file", path.text);
  }
  if (path.location.path().ends_with('/')) return make_system_error(ENOTDIR, path.text);
  ASSIGN_OR_RETURN(const auto directory, get_parent_attributes(session, path));
  path.location = make_entry_path("", directory, get_last_component(path.location.path())).location;
  return FileDestination{std::move(path), attributes.has_value()};
}

ClusterPath make_sibling_path(const FileDestination& destination, const std::string& name) {
  return replace_last_component(destination.path, name);
}

}  // namespace leasefs::admin
