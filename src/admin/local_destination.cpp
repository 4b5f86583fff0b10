#include "admin/local_destination.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <random>

#include "admin/permissions.h"

namespace leasefs::admin {
namespace {

namespace fs = std::filesystem;

bool is_on_procfs(int descriptor) {
  struct statfs file_system{};
  return ::fstatfs(descriptor, &file_system) == 0 && file_system.f_type == PROC_SUPER_MAGIC;
}

}  // namespace

std::string make_temporary_name() {
  std::random_device random;
  return fmt::format(".leasefs-{:08x}{:08x}.tmp", random(), random());
}

bool is_temporary_name(const std::string& name) {
  return ::fnmatch(".leasefs-????????????????.tmp", name.c_str(), 0) == 0;
}

Result<std::unique_ptr<LocalDestination>> LocalDestination::open(const std::string& path,
                                                                 mode_t mode) {
  auto destination = std::make_unique<LocalDestination>(path);
  RETURN_IF_ERROR(destination->open_file(mode));
  return destination;
}

LocalDestination::~LocalDestination() {
  file_.reset();
  if (!is_stream()) ::unlinkat(directory_->get_number(), temporary_name_.c_str(), 0);
}

tl::unexpected<Error> LocalDestination::make_errno_error(std::string_view operation) const {
  const int error_number = errno;
  return make_system_error(error_number, fmt::format("{} {}", operation, path_));
}

Status LocalDestination::open_file(mode_t mode) {
  if (path_ == kStandardStream) return open_stream(::dup(STDOUT_FILENO));
  if (path_.empty()) return make_error(ErrorCode::kInvalidArgument, "the local path is empty");
  RETURN_IF_ERROR(enter_parent(path_));
  // The kernel decides whether the links may be followed, and so limits their number.
  struct stat status{};
  const bool exists = ::fstatat(directory_->get_number(), name_.c_str(), &status, 0) == 0;
  if (!exists && errno != ENOENT) return make_errno_error("create");
  for (int count = 0; count < system::kMaxSymlinkCount; ++count) {
    const auto target = system::read_symlink(directory_->get_number(), name_);
    if (!target) break;
    if (!exists) return make_error(ErrorCode::kNotFound, "{} is a dangling symbolic link", path_);
    if (is_on_procfs(directory_->get_number())) return open_process_descriptor();
    RETURN_IF_ERROR(enter_parent(*target));
  }
  if (!exists) return create_temporary_file(mode & ACCESSPERMS);
  if (S_ISREG(status.st_mode)) return create_temporary_file(S_IRUSR | S_IWUSR);
  return open_stream(::openat(directory_->get_number(), name_.c_str(), O_WRONLY | O_CLOEXEC));
}

// Descriptors, unlike paths, still name the directory after a rename.
Status LocalDestination::enter_parent(const fs::path& path) {
  const fs::path parent = path.has_parent_path() ? path.parent_path() : ".";
  const int descriptor = ::openat(directory_ ? directory_->get_number() : AT_FDCWD, parent.c_str(),
                                  O_PATH | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return make_errno_error("create");
  directory_.emplace(descriptor);
  name_ = path.has_filename() ? path.filename() : ".";
  return {};
}

Status LocalDestination::open_stream(int descriptor) {
  if (descriptor < 0) return make_errno_error("open");
  file_.emplace(descriptor);
  return {};
}

// Others write through the same descriptor, so this shares its offset, or else appends.
Status LocalDestination::open_process_descriptor() {
  std::error_code error;
  int number = 0;
  if (!fs::equivalent(directory_->get_proc_path(), "/proc/self/fd", error) ||
      !absl::SimpleAtoi(name_, &number)) {
    return open_stream(
        ::openat(directory_->get_number(), name_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  }
  if (::fcntl(number, F_GETFD) == 0) return open_stream(::dup(number));
  return make_error(ErrorCode::kBadHandle, "{}: descriptor {} is not inherited", path_, number);
}

Status LocalDestination::create_temporary_file(mode_t mode) {
  std::string name = make_temporary_name();
  const int descriptor = ::openat(directory_->get_number(), name.c_str(),
                                  O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  if (descriptor < 0) return make_errno_error("create");
  file_.emplace(descriptor);
  temporary_name_ = std::move(name);
  return {};
}

Status LocalDestination::write_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(get_descriptor(), bytes.data(), bytes.size());
    if (count < 0) return make_errno_error("write");
    bytes.remove_prefix(count);
  }
  return {};
}

Status LocalDestination::inherit_permissions() {
  if (is_stream()) return {};
  struct stat status{};
  if (::fstatat(directory_->get_number(), name_.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) {
    return errno == ENOENT ? Status() : make_errno_error("stat");
  }
  if (!S_ISREG(status.st_mode)) return {};
  const int descriptor = get_descriptor();
  const auto set_owner = [&](std::optional<uid_t> user_id, gid_t group_id) {
    const bool has_succeeded = ::fchown(descriptor, user_id.value_or(-1), group_id) == 0;
    return has_succeeded ? Status() : make_errno_error("keep the owner of");
  };
  const auto read_attribute = [this](char* bytes, size_t capacity) {
    return ::lgetxattr((directory_->get_proc_path() / name_).c_str(), kAccessAclAttribute, bytes,
                       capacity);
  };
  ASSIGN_OR_RETURN(pb::Acl acl, read_local_acl(read_attribute, status.st_mode));
  ASSIGN_OR_RETURN(acl, inherit_owner({status.st_uid, status.st_gid, acl}, set_owner));
  if (acl.has_group_rights()) {
    const std::string bytes = encode_acl(acl);
    const int result = ::fsetxattr(descriptor, kAccessAclAttribute, bytes.data(), bytes.size(), 0);
    return result == 0 ? Status() : make_errno_error("keep the ACL of");
  }
  // The directory's default ACL may have given the temporary file one.
  ::fremovexattr(descriptor, kAccessAclAttribute);
  const mode_t mode = acl.mode();
  // A file system without modes, such as FAT, refuses any change.
  if (::fstat(descriptor, &status) == 0 && (status.st_mode & ALLPERMS) == mode) return {};
  return ::fchmod(descriptor, mode) == 0 ? Status() : make_errno_error("keep the mode of");
}

Status LocalDestination::save_content() {
  if (!is_stream() && ::fsync(get_descriptor()) != 0) return make_errno_error("write");
  return ::close(file_->release()) == 0 ? Status() : make_errno_error("write");
}

Status LocalDestination::commit() {
  if (is_stream()) return {};
  const int directory = directory_->get_number();
  if (::renameat(directory, temporary_name_.c_str(), directory, name_.c_str()) != 0) {
    return make_errno_error("replace");
  }
  temporary_name_.clear();
  // Neither a directory without read permission nor every file system allows a sync.
  const system::FileDescriptor readable(::openat(directory, ".", O_RDONLY | O_CLOEXEC));
  if (readable.get_number() < 0 || ::fsync(readable.get_number()) == 0 || errno == EINVAL)
    return {};
  return make_errno_error("sync the directory of");
}

}  // namespace leasefs::admin
