#include "metadata/namespace/path_resolution.h"

#include "metadata/namespace/permissions.h"
#include "metadata/trash/trash_records.h"
#include "protocol/symlink_protection.h"

namespace leasefs::metadata {
namespace {

constexpr int kMaxSymlinkCount = 40;

// Removes the first component of `path`, with the slashes around it, and returns it.
std::string_view take_component(std::string_view& path) {
  const auto skip_slashes = [&] {
    path.remove_prefix(std::min(path.find_first_not_of('/'), path.size()));
  };
  skip_slashes();
  const std::string_view component = path.substr(0, path.find('/'));
  path.remove_prefix(component.size());
  skip_slashes();
  return component;
}

class PathResolver {
 public:
  PathResolver(const State& state, const pb::Credentials& credentials,
               const StepVisitor& visit_step)
      : state_(state), credentials_(credentials), visit_step_(visit_step) {}

  Result<ResolvedPath> resolve(const Inode& base, std::string_view path, bool follow_symlink) {
    const bool has_trailing_slash = path.ends_with('/');
    ResolvedPath result{.inode = path.starts_with('/') ? state_.find_inode(kRootId) : &base};
    if (visit_step_) visit_step_(result);
    while (!path.empty()) {
      const std::string_view name = take_component(path);
      if (name.empty()) break;
      ASSIGN_OR_RETURN(result, look_up_name(result, name));
      if (visit_step_) visit_step_(result);
      const bool is_followed = follow_symlink || !path.empty();
      if (is_followed && result.inode != nullptr && result.inode->is_symlink()) {
        if (path.empty()) {
          RETURN_IF_ERROR(check_symlink_owner(credentials_.user_id(), result.directory->attributes,
                                              result.inode->attributes));
        }
        ASSIGN_OR_RETURN(result, follow_link(result));
      }
    }
    result.has_trailing_slash |= has_trailing_slash;
    if (has_trailing_slash && result.inode != nullptr) RETURN_IF_ERROR(check_directory(result));
    return result;
  }

  static Status check_existence(const ResolvedPath& path) {
    if (path.inode != nullptr) return {};
    return make_error(ErrorCode::kNotFound, "no such file or directory: \"{}\"", path.name);
  }

 private:
  static Status check_directory(const ResolvedPath& path) {
    RETURN_IF_ERROR(check_existence(path));
    if (path.inode->is_directory()) return {};
    return make_error(ErrorCode::kNotDirectory, "not a directory: \"{}\"", path.name);
  }

  Result<ResolvedPath> look_up_name(const ResolvedPath& parent, std::string_view name) const {
    RETURN_IF_ERROR(check_directory(parent));
    const Inode& directory = *parent.inode;
    RETURN_IF_ERROR(check_access(credentials_, directory, X_OK));
    if (name.size() > kMaxNameLength) {
      return make_error(ErrorCode::kNameTooLong, "a name has {} bytes; the limit is {}",
                        name.size(), kMaxNameLength);
    }
    ResolvedPath result{.name = std::string(name)};
    if (name == "." || name == "..") {
      result.inode = name == "." ? &directory : state_.find_inode(directory.parent_id);
      return result;
    }
    result.directory = &directory;
    if (const FileId file_id = state_.entries.find_entry(directory.get_id(), name)) {
      result.inode = state_.find_inode(file_id);
    }
    return result;
  }

  Result<ResolvedPath> follow_link(const ResolvedPath& link) {
    if (++symlink_count_ > kMaxSymlinkCount) {
      return make_error(ErrorCode::kSymlinkLoop, "more than {} symbolic links at \"{}\"",
                        kMaxSymlinkCount, link.name);
    }
    return resolve(*link.directory, link.inode->attributes.symlink_target(), true);
  }

  const State& state_;
  const pb::Credentials& credentials_;
  const StepVisitor& visit_step_;
  int symlink_count_ = 0;
};

}  // namespace

Result<ResolvedPath> resolve_path(const State& state, const pb::Credentials& credentials,
                                  const pb::Location& location, bool follow_symlink,
                                  const StepVisitor& visit_step) {
  const std::string& path = location.path();
  if (path.size() > kMaxPathLength) {
    return make_error(ErrorCode::kNameTooLong, "the path has {} bytes; the limit is {}",
                      path.size(), kMaxPathLength);
  }
  if (path.find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "the path contains a NUL byte");
  }
  const Inode* base = state.find_inode(location.base_id() == 0 ? kRootId : location.base_id());
  if (base == nullptr || is_only_in_trash(state, *base)) {
    return make_error(ErrorCode::kStaleFile, "inode {} no longer exists", location.base_id());
  }
  return PathResolver(state, credentials, visit_step).resolve(*base, path, follow_symlink);
}

Result<ResolvedPath> resolve_existing_path(const State& state, const pb::Credentials& credentials,
                                           const pb::Location& location, bool follow_symlink,
                                           const StepVisitor& visit_step) {
  ASSIGN_OR_RETURN(ResolvedPath path,
                   resolve_path(state, credentials, location, follow_symlink, visit_step));
  RETURN_IF_ERROR(PathResolver::check_existence(path));
  return path;
}

Result<const Inode*> resolve_inode(const State& state, const pb::Credentials& credentials,
                                   const pb::Location& location, const StepVisitor& visit_step) {
  const bool follow_symlink = location.follow_symlink() || location.path().ends_with('/');
  ASSIGN_OR_RETURN(const ResolvedPath path,
                   resolve_existing_path(state, credentials, location, follow_symlink, visit_step));
  return path.inode;
}

Result<const File*> get_regular_file(const State& state, const Inode& inode) {
  if (inode.is_regular()) return &state.files.at(inode.get_id());
  if (inode.is_directory()) {
    return make_error(ErrorCode::kIsDirectory, "inode {} is a directory", inode.get_id());
  }
  return make_error(ErrorCode::kInvalidArgument, "inode {} is not a regular file", inode.get_id());
}

}  // namespace leasefs::metadata
