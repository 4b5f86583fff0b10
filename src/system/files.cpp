#include "system/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>

namespace leasefs::system {

namespace fs = std::filesystem;

FileDescriptor::~FileDescriptor() {
  if (number_ >= 0) close(number_);
}

Result<FileDescriptor> FileDescriptor::open_file(const fs::path& path, int flags) {
  int number = open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (number < 0) return make_system_error(errno, path.string());
  return FileDescriptor(number);
}

fs::path FileDescriptor::get_proc_path() const {
  return fmt::format("/proc/self/fd/{}", number_);
}

std::optional<std::string> read_symlink(int directory, const std::string& name) {
  std::array<char, PATH_MAX> target;
  const ssize_t length = readlinkat(directory, name.c_str(), target.data(), target.size());
  if (length < 0) return std::nullopt;
  return std::string(target.data(), length);
}

Result<FileLock> FileLock::acquire(const fs::path& path) {
  return lock_file(path, LOCK_EX);
}

Result<FileLock> FileLock::try_acquire(const fs::path& path) {
  return lock_file(path, LOCK_EX | LOCK_NB);
}

void FileLock::keep_across_exec() const {
  fcntl(file_.get_number(), F_SETFD, 0);
}

Result<FileLock> FileLock::lock_file(const fs::path& path, int operation) {
  ASSIGN_OR_RETURN(FileDescriptor file, FileDescriptor::open_file(path, O_RDONLY | O_CREAT));
  if (flock(file.get_number(), operation) == 0) return FileLock(std::move(file));
  if (errno != EWOULDBLOCK) return make_system_error(errno, path.string());
  return make_error(ErrorCode::kWouldBlock, "another process has locked {}", path.string());
}

Result<std::string> read_file(const fs::path& path) {
  ASSIGN_OR_RETURN(FileDescriptor file, FileDescriptor::open_file(path, O_RDONLY));
  std::string content;
  std::array<char, 65536> block;
  while (ssize_t length = read(file.get_number(), block.data(), block.size())) {
    if (length < 0) return make_system_error(errno, path.string());
    content.append(block.data(), length);
  }
  return content;
}

Status replace_file(const fs::path& path, std::string_view content, Durability durability) {
  fs::path temporary_path = fmt::format("{}.{}.tmp", path.string(), getpid());
  Status status = overwrite_file(temporary_path, content, durability);
  if (status && rename(temporary_path.c_str(), path.c_str()) != 0) {
    status = make_system_error(errno, path.string());
  }
  if (!status) unlink(temporary_path.c_str());
  if (!status || durability == Durability::kCached) return status;
  ASSIGN_OR_RETURN(FileDescriptor directory,
                   FileDescriptor::open_file(fs::absolute(path).parent_path(), O_RDONLY));
  if (fsync(directory.get_number()) != 0) return make_system_error(errno, path.string());
  return {};
}

Status overwrite_file(const fs::path& path, std::string_view content, Durability durability) {
  ASSIGN_OR_RETURN(FileDescriptor file,
                   FileDescriptor::open_file(path, O_WRONLY | O_CREAT | O_TRUNC));
  while (!content.empty()) {
    ssize_t length = write(file.get_number(), content.data(), content.size());
    if (length < 0) return make_system_error(errno, path.string());
    content.remove_prefix(length);
  }
  if (durability == Durability::kSynced && fsync(file.get_number()) != 0) {
    return make_system_error(errno, path.string());
  }
  return {};
}

Result<std::string> get_file_identity(const fs::path& path) {
  struct statx attributes{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &attributes) != 0) {
    return make_system_error(errno, path.string());
  }
  // Without a creation time, a copy that gets the same inode looks like a rolled-back disk.
  if ((attributes.stx_mask & STATX_BTIME) == 0) attributes.stx_btime = {};
  return fmt::format("inode {} created {}.{:09}\n", attributes.stx_ino, attributes.stx_btime.tv_sec,
                     attributes.stx_btime.tv_nsec);
}

Status create_private_directory(const fs::path& path) {
  std::error_code error;
  if (fs::create_directories(path, error)) fs::permissions(path, fs::perms::owner_all, error);
  if (error) return make_system_error(error.value(), path.string());
  return {};
}

}  // namespace leasefs::system
