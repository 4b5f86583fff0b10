// Blocking access to small local files, for commands that run outside a Runtime.
#pragma once

#include <filesystem>
#include <optional>
#include <utility>

#include "common/result.h"

namespace leasefs::system {

// Closes its file descriptor when destroyed.
class FileDescriptor {
 public:
  explicit FileDescriptor(int number) : number_(number) {}
  FileDescriptor(FileDescriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  ~FileDescriptor();

  // Adds O_CLOEXEC to `flags`. A new file gets mode 0600.
  static Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags);

  [[nodiscard]] int get_number() const { return number_; }
  // Names the file for calls that take no descriptor, or none with O_PATH.
  [[nodiscard]] std::filesystem::path get_proc_path() const;
  // The caller closes the result.
  [[nodiscard]] int release() { return std::exchange(number_, -1); }

 private:
  int number_;
};

// An exclusive flock on a file, which is created if it is missing.
class FileLock {
 public:
  static Result<FileLock> acquire(const std::filesystem::path& path);
  // Fails with kWouldBlock if another process holds the lock.
  static Result<FileLock> try_acquire(const std::filesystem::path& path);

  void keep_across_exec() const;

 private:
  explicit FileLock(FileDescriptor file) : file_(std::move(file)) {}
  static Result<FileLock> lock_file(const std::filesystem::path& path, int operation);

  FileDescriptor file_;
};

Result<std::string> read_file(const std::filesystem::path& path);

// The most symbolic links that Linux follows for one path.
inline constexpr int kMaxSymlinkCount = 40;
// Returns nothing, and sets errno, unless `name` in the open `directory` is a symbolic link.
std::optional<std::string> read_symlink(int directory, const std::string& name);

enum class Durability { kSynced, kCached };

// Atomically replaces `path` with a new file of mode 0600.
Status replace_file(const std::filesystem::path& path, std::string_view content,
                    Durability durability = Durability::kSynced);
// Keeps the inode of `path`, and is therefore not atomic.
Status overwrite_file(const std::filesystem::path& path, std::string_view content,
                      Durability durability = Durability::kSynced);

// Returns text that survives a rename of `path`, and that a copy does not have.
Result<std::string> get_file_identity(const std::filesystem::path& path);

// Creates `path` with mode 0700, and its parents, unless it exists.
Status create_private_directory(const std::filesystem::path& path);

}  // namespace leasefs::system
