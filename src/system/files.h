// Blocking access to small local files, for commands that run outside a Runtime.
#pragma once

#include <filesystem>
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
