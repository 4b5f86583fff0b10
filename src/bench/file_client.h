// The blocking file operations of one benchmark client, through the library or through a mount.
#pragma once

#include "admin/blocking_session.h"

namespace leasefs::bench {

enum class OpenMode { kRead, kWrite, kReadWrite, kCreate };  // kCreate writes and truncates.

class FileHandle {
 public:
  virtual ~FileHandle() = default;

  virtual Status write(std::span<const client::WritePiece> pieces) = 0;
  // Returns the number of bytes that were read, which is short only at the end of the file.
  virtual Result<uint64_t> read(std::span<const client::ReadPiece> pieces) = 0;
  virtual Status sync() = 0;
  virtual Status truncate(uint64_t size) = 0;
  virtual Result<uint64_t> get_size() = 0;
  virtual Status close() = 0;
  // Empty unless the file was opened through the library.
  [[nodiscard]] virtual std::string get_ticket() const { return {}; }
};

struct FileStatus {
  FileId file_id = 0;
  uint64_t size = 0;
};

// Paths are relative to the root of the file system. Errors name the path.
class FileClient {
 public:
  virtual ~FileClient() = default;

  virtual Result<std::unique_ptr<FileHandle>> open_file(const std::string& path, OpenMode mode) = 0;
  virtual Result<FileStatus> get_file_status(const std::string& path) = 0;
  Result<uint64_t> get_file_size(const std::string& path) {
    return get_file_status(path).map(&FileStatus::size);
  }
  virtual Status rename_file(const std::string& source, const std::string& target) = 0;
  virtual Status remove_file(const std::string& path) = 0;
  virtual Status make_directory(const std::string& path) = 0;
  // `text` is a value of kStripingAttribute.
  virtual Status set_striping(const std::string& path, const std::string& text) = 0;
  virtual Status remove_directory(const std::string& path) = 0;
};

std::unique_ptr<FileClient> create_library_client(std::unique_ptr<admin::BlockingSession> session,
                                                  client::OpenOptions options);
std::unique_ptr<FileClient> create_posix_client(std::string mount_directory);

}  // namespace leasefs::bench
