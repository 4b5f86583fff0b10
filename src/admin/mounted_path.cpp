#include "admin/mounted_path.h"

#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cerrno>

#include "protocol/system_attributes.h"
#include "system/mount_table.h"

namespace leasefs::admin {
namespace {

namespace fs = std::filesystem;

// Returns the mount point of `resolved_path` if it is on a leasefs mount.
std::optional<fs::path> find_mount_point(const system::MountTable& mounts, fs::path resolved_path) {
  while (!mounts.contains(resolved_path) && resolved_path.has_relative_path()) {
    resolved_path = resolved_path.parent_path();
  }
  const auto found = mounts.find(resolved_path);
  if (found == mounts.end() || found->second != system::kLeasefsMountType) return std::nullopt;
  return resolved_path;
}

Result<fs::path> resolve_symlinks(const fs::path& path, FinalSymlink final_symlink) {
  const bool keeps_name = final_symlink == FinalSymlink::kKeep && path.has_filename() &&
                          path.filename() != "." && path.filename() != "..";
  std::error_code error;
  fs::path resolved = fs::weakly_canonical(keeps_name ? path.parent_path() : path, error);
  if (error) return make_system_error(error.value(), path.native());
  // weakly_canonical() would let ".." cancel a name that does not exist.
  if (std::ranges::count(path, "..") > 0 && !fs::exists(path.parent_path(), error)) {
    return make_system_error(error ? error.value() : ENOENT, path.native());
  }
  if (keeps_name) return resolved / path.filename();
  return resolved.has_filename() ? resolved : resolved.parent_path();
}

// Returns the shortest prefix of `path` that leads onto a mount, or an empty path.
Result<fs::path> find_entry_prefix(const system::MountTable& mounts, const fs::path& path,
                                   FinalSymlink final_symlink) {
  fs::path prefix;
  for (const fs::path& name : path) {
    prefix /= name;
    const auto resolved =
        resolve_symlinks(prefix, prefix == path ? final_symlink : FinalSymlink::kFollow);
    // A dead mount must not turn the argument into a path from the root of the file system.
    if (!resolved && find_mount_point(mounts, prefix.lexically_normal())) {
      return tl::unexpected(resolved.error());
    }
    if (!resolved) break;
    if (find_mount_point(mounts, *resolved)) return prefix;
  }
  return fs::path();
}

Status check_unambiguous(BlockingSession& session, const fs::path& entry_prefix) {
  if (entry_prefix.empty()) return {};
  const auto entry = session.get_attributes(entry_prefix);
  struct stat status{};
  if (!entry && has_error(entry, ErrorCode::kTimeout)) return tl::unexpected(entry.error());
  if (!entry || (::stat(entry_prefix.c_str(), &status) == 0 && status.st_ino == entry->file_id())) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{0} is both on a mount and a different entry of the file system; use a path "
                    "relative to the working directory for the first, or {1}{0} for the second",
                    entry_prefix.native(), kClusterPathPrefix);
}

}  // namespace

Result<std::optional<MountedPath>> find_mounted_path(const std::string& path,
                                                     FinalSymlink final_symlink) {
  const system::MountTable mounts = system::read_mount_table();
  const auto is_leasefs = [](const auto& mount) {
    return mount.second == system::kLeasefsMountType;
  };
  if (path.empty() || path.starts_with(kClusterPathPrefix) ||
      std::ranges::none_of(mounts, is_leasefs)) {
    return std::nullopt;
  }
  std::error_code error;
  fs::path absolute_path = fs::absolute(path, error);
  if (error) return make_system_error(error.value(), "the working directory");
  if (!absolute_path.has_filename()) absolute_path = absolute_path.parent_path();
  ASSIGN_OR_RETURN(const fs::path prefix, find_entry_prefix(mounts, absolute_path, final_symlink));
  if (prefix.empty()) return std::nullopt;
  ASSIGN_OR_RETURN(const fs::path resolved, resolve_symlinks(absolute_path, final_symlink));
  const std::optional<fs::path> mount_point = find_mount_point(mounts, resolved);
  if (!mount_point) {
    return make_error(ErrorCode::kInvalidArgument, "{} leaves the mount and leads to {}", path,
                      resolved.native());
  }
  MountedPath result{*mount_point, resolved.native().substr(mount_point->native().size()),
                     path.starts_with('/') ? prefix : fs::path()};
  const bool names_no_entry = resolved == *mount_point || absolute_path.filename() == "." ||
                              absolute_path.filename() == "..";
  if (final_symlink == FinalSymlink::kKeep && names_no_entry) {
    result.relative_path += "/.";
  } else if (path.ends_with('/') && !result.relative_path.empty()) {
    result.relative_path += '/';
  }
  return result;
}

Result<std::string> translate_mounted_path(BlockingSession& session, const MountedPath& path) {
  ASSIGN_OR_RETURN(const std::string mounted_id,
                   read_mounted_attribute(path.mount_point, kClusterIdAttribute));
  ASSIGN_OR_RETURN(const std::string cluster_id,
                   session.get_extended_attribute("/", kClusterIdAttribute));
  if (mounted_id != cluster_id) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} is a mount of cluster {}, but --config or LEASEFS_CONFIG selects cluster {}",
        path.mount_point.native(), mounted_id, cluster_id);
  }
  RETURN_IF_ERROR(check_unambiguous(session, path.entry_prefix));
  ASSIGN_OR_RETURN(const std::string root,
                   read_mounted_attribute(path.mount_point, kPathAttribute));
  return root == "/" && !path.relative_path.empty() ? path.relative_path
                                                    : root + path.relative_path;
}

std::string strip_cluster_prefix(const std::string& path) {
  return path.starts_with(kClusterPathPrefix) ? path.substr(kClusterPathPrefix.size()) : path;
}

Result<std::string> read_mounted_attribute(const fs::path& path, const char* name) {
  std::string value(XATTR_SIZE_MAX, '\0');
  const ssize_t size = ::getxattr(path.c_str(), name, value.data(), value.size());
  if (size < 0 && errno == EOPNOTSUPP) {
    return make_error(ErrorCode::kNotSupported,
                      "{}: the mount or the metadata server is too old for paths on a mount; give "
                      "the path from the root of the file system, as {}/PATH",
                      path.native(), kClusterPathPrefix);
  }
  if (size < 0) return make_system_error(errno, path.native());
  value.resize(size);
  return value;
}

Status read_mounted_message(const fs::path& path, const std::string& name,
                            google::protobuf::MessageLite& message) {
  ASSIGN_OR_RETURN(const std::string value, read_mounted_attribute(path, name.c_str()));
  if (message.ParseFromString(value)) return {};
  return make_error(ErrorCode::kCorrupt, "{}: the value of {} is malformed", path.native(), name);
}

Result<std::string> get_canonical_path(const MountedPath& path) {
  ASSIGN_OR_RETURN(const std::string root,
                   read_mounted_attribute(path.mount_point, kPathAttribute));
  const fs::path full_path = fs::path(join_path(root, "." + path.relative_path)).lexically_normal();
  return (full_path.has_filename() ? full_path : full_path.parent_path()).native();
}

}  // namespace leasefs::admin
