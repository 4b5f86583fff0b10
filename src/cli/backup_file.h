// Backups of any size, as files of frames. docs/design/formats.md has the format.
#pragma once

#include <filesystem>
#include <functional>

#include "admin/local_destination.h"
#include "journal/entry.pb.h"

namespace leasefs::cli {

// Receives the pages of a checkpoint that only the metadata servers' disks have.
using PageSink = std::function<Status(std::string page)>;

Result<std::string> encode_backup_frame(journal::Backup backup);

// Renames `source`, and syncs the directory of `target`.
Status rename_durably(const std::filesystem::path& source, const std::filesystem::path& target);

// Opens its file at the first write.
class BackupWriter {
 public:
  explicit BackupWriter(std::string path) : path_(std::move(path)) {}

  Status write_page(std::string page);
  // Completes the file durably. Without a page and `is_extensible`, it has no frames.
  Status finish_file(journal::Backup backup, bool is_extensible);
  [[nodiscard]] uint64_t get_size() const { return size_; }
  [[nodiscard]] bool is_stream() const { return is_stream_; }

 private:
  Status write_bytes(std::string_view bytes);
  Status write_frame(journal::Backup frame);

  std::string path_;
  std::unique_ptr<admin::LocalDestination> file_;
  uint64_t size_ = 0;
  uint64_t page_count_ = 0;
  bool is_stream_ = false;
};

// Reads a backup or a file of an archive. Its pages go to `write_page`.
Result<journal::Backup> read_backup_file(const std::filesystem::path& path,
                                         const PageSink& write_page);

}  // namespace leasefs::cli
