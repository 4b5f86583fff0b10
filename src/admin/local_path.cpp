#include "admin/local_path.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <deque>

#include "admin/cluster_path.h"
#include "system/mount_table.h"

namespace leasefs::admin {
namespace {

namespace fs = std::filesystem;

// Returns the mount point of `resolved_path` if it is on a leasefs mount.
std::optional<fs::path> look_up_mount_point(fs::path resolved_path) {
  const system::MountTable mounts = system::read_mount_table();
  while (!mounts.contains(resolved_path) && resolved_path.has_relative_path()) {
    resolved_path = resolved_path.parent_path();
  }
  const auto found = mounts.find(resolved_path);
  if (found == mounts.end() || found->second != system::kLeasefsMountType) return std::nullopt;
  return resolved_path;
}

// The kernel's path, which can be outdated on a mount. Empty if it is unknown.
fs::path read_kernel_path(const system::FileDescriptor& file) {
  std::error_code error;
  return fs::read_symlink(file.get_proc_path(), error);
}

bool is_missing(int error_number) {
  return error_number == ENOENT || error_number == ENOTDIR;
}

class LocalPathResolver {
 public:
  using Resolution = Result<std::optional<MountedPath>>;

  LocalPathResolver(const std::string& path, FinalSymlink final_symlink)
      : path_(path), final_symlink_(path.ends_with('/') ? FinalSymlink::kFollow : final_symlink) {}

  Resolution resolve_path() {
    const auto is_leasefs = [](const auto& device) {
      return device.second == system::kLeasefsMountType;
    };
    if (path_.starts_with('/') && std::ranges::none_of(device_types_, is_leasefs)) {
      return std::nullopt;
    }
    auto start = open_inode(AT_FDCWD, path_.starts_with('/') ? "/" : ".", 0);
    if (!start) return make_system_error(start.error(), "the working directory");
    names_ = absl::StrSplit(path_, '/', absl::SkipEmpty());
    argument_name_count_ = names_.size();
    prefix_ = "/";
    enter_directory(std::move(*start));
    while (!names_.empty()) {
      const tl::expected<bool, int> has_advanced = resolve_first_name();
      if (!has_advanced) return handle_error(has_advanced.error());
      if (!*has_advanced) break;
    }
    return finish_resolution();
  }

 private:
  struct Inode {
    system::FileDescriptor file;
    mode_t mode = 0;
    bool is_on_mount = false;
    bool is_mount_root = false;
    dev_t device = 0;
  };

  // The error is an errno value.
  [[nodiscard]] tl::expected<Inode, int> open_inode(int directory, const std::string& name,
                                                    int flags) const {
    Inode inode{
        system::FileDescriptor(::openat(directory, name.c_str(), flags | O_PATH | O_CLOEXEC))};
    const int number = inode.file.get_number();
    struct statx status{};
    if (number < 0 ||
        ::statx(number, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) != 0) {
      return tl::unexpected(errno);
    }
    inode.mode = status.stx_mode;
    inode.is_mount_root = (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
    inode.device = makedev(status.stx_dev_major, status.stx_dev_minor);
    if (const auto type = device_types_.find(inode.device); type != device_types_.end()) {
      inode.is_on_mount = type->second == system::kLeasefsMountType;
      return inode;
    }
    // The table lacks a detached mount. Another FUSE file system fails later, for lack of a cluster
    // id.
    struct statfs file_system{};
    if (::fstatfs(number, &file_system) != 0) return tl::unexpected(errno);
    inode.is_on_mount = file_system.f_type == FUSE_SUPER_MAGIC;
    return inode;
  }

  void enter_directory(Inode directory) {
    if (directory.is_on_mount && !has_entered_mount_) {
      has_entered_mount_ = true;
      if (path_.starts_with('/')) entry_prefix_ = prefix_;
    }
    directory_.emplace(std::move(directory));
  }

  void remove_first_name() {
    if (names_.size() == argument_name_count_) {
      prefix_ = join_path(prefix_, names_.front());
      --argument_name_count_;
    }
    names_.pop_front();
  }

  // Returns false if the name is the entry that the path names.
  tl::expected<bool, int> resolve_first_name() {
    const std::string name = names_.front();
    const bool is_last = names_.size() == 1;
    ASSIGN_OR_RETURN(Inode entry, open_inode(directory_->file.get_number(), name, O_NOFOLLOW));
    if (S_ISLNK(entry.mode)) {
      if (is_last && final_symlink_ == FinalSymlink::kKeep) return false;
      return follow_symlink(name, is_last && final_symlink_ == FinalSymlink::kFollowToDirectory);
    }
    const bool is_mount_point = entry.is_mount_root || entry.device != directory_->device;
    if (!S_ISDIR(entry.mode)) {
      // A bind mount of one file hides the entry of its directory.
      if (is_mount_point && (entry.is_on_mount || directory_->is_on_mount)) {
        has_entered_mount_ = true;
        return tl::unexpected(EBUSY);
      }
      if (is_last) return false;
      return tl::unexpected(ENOTDIR);
    }
    if (is_last && !is_mount_point && name != "." && name != "..") return false;
    remove_first_name();
    enter_directory(std::move(entry));
    return true;
  }

  tl::expected<bool, int> follow_symlink(const std::string& name, bool needs_directory) {
    const int directory = directory_->file.get_number();
    auto target = open_inode(directory, name, 0);
    if (target && S_ISDIR(target->mode)) {
      remove_first_name();
      enter_directory(std::move(*target));
      return true;
    }
    if (needs_directory && (target || is_missing(target.error()) || target.error() == ELOOP)) {
      return false;
    }
    // Only the text of the link shows the directory of a file, or whether a broken link leads onto
    // a mount.
    if (!target && symlink_error_ == 0) symlink_error_ = target.error();
    const std::optional<std::string> text = system::read_symlink(directory, name);
    if (!text) return tl::unexpected(errno);
    if (++symlink_count_ > system::kMaxSymlinkCount) return tl::unexpected(ELOOP);
    remove_first_name();
    const std::vector<std::string> names = absl::StrSplit(*text, '/', absl::SkipEmpty());
    names_.insert(names_.begin(), names.begin(), names.end());
    if (!text->starts_with('/')) return true;
    ASSIGN_OR_RETURN(Inode root, open_inode(AT_FDCWD, "/", 0));
    enter_directory(std::move(root));
    return true;
  }

  // Where the remaining names would lead if none were a symbolic link.
  [[nodiscard]] fs::path get_lexical_target() const {
    return (read_kernel_path(directory_->file) / absl::StrJoin(names_, "/")).lexically_normal();
  }

  Resolution handle_error(int error_number) {
    if (directory_->is_on_mount && is_missing(error_number) &&
        std::ranges::count(names_, "..") == 0) {
      return finish_resolution();
    }
    const bool may_be_on_mount = has_entered_mount_ ||
                                 (!path_.starts_with('/') && !is_missing(error_number)) ||
                                 look_up_mount_point(get_lexical_target());
    if (!may_be_on_mount) return std::nullopt;
    if (has_entered_mount_ && !directory_->is_on_mount && is_missing(error_number)) {
      return finish_resolution();
    }
    return make_system_error(error_number, path_);
  }

  Resolution finish_resolution() {
    if (!has_entered_mount_) return std::nullopt;
    if (!directory_->is_on_mount) {
      return make_error(ErrorCode::kInvalidArgument, "{} leaves the mount and leads to {}", path_,
                        strip_trailing_slashes(get_lexical_target()));
    }
    if (symlink_error_ != 0) {
      return make_system_error(symlink_error_, path_ + ": cannot follow a symbolic link");
    }
    std::string relative_path = absl::StrJoin(names_, "/");
    if (path_.ends_with('/') && !relative_path.empty()) relative_path += '/';
    return MountedPath{path_, std::move(directory_->file), std::move(relative_path), entry_prefix_};
  }

  const std::string& path_;
  const FinalSymlink final_symlink_;
  const system::DeviceTypeTable device_types_ = system::read_device_types();
  std::optional<Inode> directory_;
  std::deque<std::string> names_;   // Those that remain to be resolved from `directory_`.
  size_t argument_name_count_ = 0;  // The last ones of `names_`; the others come from links.
  std::string prefix_;              // The resolved part of an absolute `path_`.
  std::string entry_prefix_;
  bool has_entered_mount_ = false;
  int symlink_count_ = 0;
  int symlink_error_ = 0;  // Of the first link that the kernel could not follow.
};

}  // namespace

Result<std::optional<MountedPath>> resolve_local_path(const std::string& path,
                                                      FinalSymlink final_symlink) {
  return LocalPathResolver(path, final_symlink).resolve_path();
}

Result<fs::path> find_mount_point(const MountedPath& path) {
  const std::optional<fs::path> mount_point = look_up_mount_point(read_kernel_path(path.directory));
  struct stat mount_status{};
  struct stat status{};
  if (mount_point && ::stat(mount_point->c_str(), &mount_status) == 0 &&
      ::fstat(path.directory.get_number(), &status) == 0 && status.st_dev == mount_status.st_dev) {
    return *mount_point;
  }
  return make_error(ErrorCode::kNotFound, "{}: its mount point cannot be reached", path.argument);
}

}  // namespace leasefs::admin
