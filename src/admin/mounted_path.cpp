#include "admin/mounted_path.h"

#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <cerrno>

#include "protocol/system_attributes.h"

namespace leasefs::admin {
namespace {

namespace fs = std::filesystem;

Status check_unambiguous(BlockingSession& session, const std::string& entry_prefix) {
  if (entry_prefix.empty()) return {};
  const auto entry = session.get_attributes(make_cluster_path(entry_prefix));
  struct stat status{};
  if (!entry && has_error(entry, ErrorCode::kTimeout)) return tl::unexpected(entry.error());
  if (!entry || (::stat(entry_prefix.c_str(), &status) == 0 && status.st_ino == entry->file_id())) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{0} is both on a mount and a different entry of the file system; use a path "
                    "relative to the working directory for the first, or {1}{0} for the second",
                    entry_prefix, kClusterPathPrefix);
}

// Errors name `subject`.
Result<std::string> read_attribute(const fs::path& path, const char* name,
                                   const std::string& subject) {
  std::string value(XATTR_SIZE_MAX, '\0');
  const ssize_t size = ::getxattr(path.c_str(), name, value.data(), value.size());
  if (size < 0 && errno == EOPNOTSUPP) {
    return make_error(ErrorCode::kNotSupported,
                      "{}: the mount or the metadata server is too old for paths on a mount; give "
                      "the path from the root of the file system, as {}/PATH",
                      subject, kClusterPathPrefix);
  }
  if (size < 0) return make_system_error(errno, subject);
  value.resize(size);
  return value;
}

}  // namespace

Result<std::optional<MountedPath>> find_mounted_path(const std::string& path,
                                                     FinalSymlink final_symlink) {
  if (strip_cluster_prefix(path).empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the path is empty");
  }
  if (path.starts_with(kClusterPathPrefix)) return std::nullopt;
  return resolve_local_path(path, final_symlink);
}

Status check_mounted_path(BlockingSession& session, const MountedPath& path) {
  ASSIGN_OR_RETURN(const std::string mounted_id,
                   read_directory_attribute(path, kClusterIdAttribute));
  ASSIGN_OR_RETURN(const std::string cluster_id,
                   session.get_extended_attribute(make_cluster_path("/"), kClusterIdAttribute));
  if (mounted_id != cluster_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: its file system is a mount of cluster {}, but --config or "
                      "LEASEFS_CONFIG selects cluster {}",
                      path.argument, mounted_id, cluster_id);
  }
  return check_unambiguous(session, path.entry_prefix);
}

Result<ClusterPath> translate_mounted_path(const MountedPath& path) {
  struct stat status{};
  if (::fstat(path.directory.get_number(), &status) != 0) {
    return make_system_error(errno, path.argument);
  }
  ClusterPath result{.text = get_canonical_path(path).value_or(path.argument)};
  result.location.set_base_id(status.st_ino);
  result.location.set_path(path.relative_path);
  return result;
}

std::string strip_cluster_prefix(const std::string& path) {
  return path.starts_with(kClusterPathPrefix) ? path.substr(kClusterPathPrefix.size()) : path;
}

Result<std::string> read_mounted_attribute(const fs::path& path, const char* name) {
  return read_attribute(path, name, path);
}

Result<std::string> read_directory_attribute(const MountedPath& path, const char* name) {
  return read_attribute(path.directory.get_proc_path(), name, path.argument);
}

Status read_mounted_message(const fs::path& path, const std::string& name,
                            google::protobuf::MessageLite& message) {
  ASSIGN_OR_RETURN(const std::string value, read_mounted_attribute(path, name.c_str()));
  if (message.ParseFromString(value)) return {};
  return make_error(ErrorCode::kCorrupt, "{}: the value of {} is malformed", path.native(), name);
}

Result<std::string> get_canonical_path(const MountedPath& path) {
  ASSIGN_OR_RETURN(const std::string directory, read_directory_attribute(path, kPathAttribute));
  return strip_trailing_slashes(
      fs::path(join_path(directory, path.relative_path)).lexically_normal());
}

}  // namespace leasefs::admin
