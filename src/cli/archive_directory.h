// The directory of `leasefs metadata archive`. Each of its files is a backup followed by the later
// records, and can be restored by itself. docs/design/formats.md has the format.
#pragma once

#include "cli/backup_file.h"
#include "system/files.h"

namespace leasefs::cli {

class ArchiveDirectory {
 public:
  // Creates the directory if necessary. Fails if another process archives into it.
  static Result<ArchiveDirectory> open_directory(const std::filesystem::path& path);

  // Returns the writer of the next file, for its pages.
  [[nodiscard]] BackupWriter create_writer() const { return BackupWriter(get_incoming_path()); }
  // Starts a file with `backup`. Then removes the files that both it and its predecessor supersede,
  // which are never those from before a restore. Fails if the directory is another cluster's.
  Status start_file(BackupWriter& writer, journal::Backup backup, uint64_t cluster_id,
                    uint32_t restore_number);
  // Durably appends the records of `increment`. Without records, it only updates the file's time.
  Status append_increment(journal::Backup increment);
  // True once the records outweigh the backup, so that a new file is due.
  [[nodiscard]] bool is_file_full() const;

 private:
  ArchiveDirectory(std::filesystem::path path, system::FileLock lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  [[nodiscard]] std::filesystem::path get_incoming_path() const { return path_ / "incoming"; }

  std::filesystem::path path_;
  system::FileLock lock_;
  std::filesystem::path file_path_;
  uint64_t backup_bytes_ = 0;
  uint64_t increment_bytes_ = 0;
};

// `path` is a backup file, a file of an archive, or an archive directory, for its last file.
Result<journal::Backup> load_backup(std::filesystem::path path, const PageSink& write_page);

}  // namespace leasefs::cli
