#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>

#include "bench/file_client.h"
#include "protocol/system_attributes.h"

namespace leasefs::bench {
namespace {

Status check_system_call(ssize_t return_value, std::string_view operation, std::string_view path) {
  if (return_value >= 0) return {};
  const int error_number = errno;
  return make_system_error(error_number, fmt::format("{} {}", operation, path));
}

int get_open_flags(OpenMode mode) {
  if (mode == OpenMode::kCreate) return O_WRONLY | O_CREAT | O_TRUNC;
  if (mode == OpenMode::kReadWrite) return O_RDWR;
  return mode == OpenMode::kRead ? O_RDONLY : O_WRONLY;
}

class PosixHandle final : public FileHandle {
 public:
  PosixHandle(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}
  ~PosixHandle() override {
    if (descriptor_ >= 0) ::close(descriptor_);
  }

  Status write(std::span<const client::WritePiece> pieces) override {
    has_unsynced_writes_ = true;
    for (auto [offset, bytes, owner] : pieces) {
      while (!bytes.empty()) {
        const ssize_t count = ::pwrite(descriptor_, bytes.data(), bytes.size(), offset);
        RETURN_IF_ERROR(check_system_call(count, "write", path_));
        bytes.remove_prefix(count);
        offset += count;
      }
    }
    return {};
  }

  Result<uint64_t> read(std::span<const client::ReadPiece> pieces) override {
    uint64_t total = 0;
    for (auto [offset, destination, may_stop_at_lost_byte, must_be_committed] : pieces) {
      while (!destination.empty()) {
        const ssize_t count = ::pread(descriptor_, destination.data(), destination.size(), offset);
        RETURN_IF_ERROR(check_system_call(count, "read", path_));
        if (count == 0) break;
        destination = destination.subspan(count);
        offset += count;
        total += count;
      }
    }
    return total;
  }

  Status sync() override {
    has_unsynced_writes_ = false;
    return check_system_call(::fsync(descriptor_), "fsync", path_);
  }

  Status truncate(uint64_t size) override {
    return check_system_call(::ftruncate(descriptor_, size), "truncate", path_);
  }

  Result<uint64_t> get_size() override {
    struct stat attributes{};
    RETURN_IF_ERROR(check_system_call(::fstat(descriptor_, &attributes), "stat", path_));
    return attributes.st_size;
  }

  // Other file systems do not make writes durable on close, so it follows an fsync.
  Status close() override {
    if (has_unsynced_writes_) RETURN_IF_ERROR(sync());
    return check_system_call(::close(std::exchange(descriptor_, -1)), "close", path_);
  }

 private:
  int descriptor_;
  std::string path_;
  bool has_unsynced_writes_ = false;
};

class PosixClient final : public FileClient {
 public:
  explicit PosixClient(std::string root) : root_(std::move(root)) {}

  Result<std::unique_ptr<FileHandle>> open_file(const std::string& path, OpenMode mode) override {
    std::string full_path = resolve_path(path);
    const int descriptor = ::open(full_path.c_str(), get_open_flags(mode) | O_CLOEXEC, 0644);
    RETURN_IF_ERROR(check_system_call(descriptor, "open", full_path));
    return std::make_unique<PosixHandle>(descriptor, std::move(full_path));
  }
  Result<FileStatus> get_file_status(const std::string& path) override {
    const std::string full_path = resolve_path(path);
    struct stat attributes{};
    RETURN_IF_ERROR(check_system_call(::stat(full_path.c_str(), &attributes), "stat", full_path));
    return FileStatus{attributes.st_ino, static_cast<uint64_t>(attributes.st_size)};
  }
  Status rename_file(const std::string& source, const std::string& target) override {
    const std::string full_path = resolve_path(source);
    return check_system_call(std::rename(full_path.c_str(), resolve_path(target).c_str()), "rename",
                             full_path);
  }
  Status remove_file(const std::string& path) override {
    const std::string full_path = resolve_path(path);
    return check_system_call(::unlink(full_path.c_str()), "unlink", full_path);
  }
  Status make_directory(const std::string& path) override {
    const std::string full_path = resolve_path(path);
    return check_system_call(::mkdir(full_path.c_str(), 0755), "mkdir", full_path);
  }
  Status set_striping(const std::string& path, const std::string& text) override {
    const std::string full_path = resolve_path(path);
    return check_system_call(
        ::setxattr(full_path.c_str(), kStripingAttribute, text.data(), text.size(), 0), "setxattr",
        full_path);
  }
  Status remove_directory(const std::string& path) override {
    const std::string full_path = resolve_path(path);
    return check_system_call(::rmdir(full_path.c_str()), "rmdir", full_path);
  }

 private:
  [[nodiscard]] std::string resolve_path(const std::string& path) const {
    return root_ / std::filesystem::path(path).relative_path();
  }

  std::filesystem::path root_;
};

}  // namespace

std::unique_ptr<FileClient> create_posix_client(std::string mount_directory) {
  return std::make_unique<PosixClient>(std::move(mount_directory));
}

}  // namespace leasefs::bench
