#include "cli/backup_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "journal/format.h"

namespace leasefs::cli {
namespace {

constexpr std::string_view kArchiveMagic = "LFSARCH1";
constexpr size_t kBackupReadSize = 4 * kMiB;

// Appends up to `byte_count` bytes. A damaged size thus allocates no more than the file has.
Status append_file_bytes(int descriptor, uint64_t byte_count, std::string& bytes) {
  while (byte_count > 0) {
    const size_t offset = bytes.size();
    bytes.resize(offset + std::min<uint64_t>(byte_count, kBackupReadSize));
    const ssize_t length = read(descriptor, bytes.data() + offset, bytes.size() - offset);
    if (length < 0) return make_system_error(errno, "read");
    bytes.resize(offset + length);
    if (length == 0) break;
    byte_count -= length;
  }
  return {};
}

// Returns nothing at the end of the file.
Result<std::optional<journal::Backup>> read_backup_frame(int descriptor) {
  std::string bytes;
  uint64_t size = 0;
  RETURN_IF_ERROR(append_file_bytes(descriptor, sizeof(size), bytes));
  if (bytes.empty()) return std::nullopt;
  if (bytes.size() < sizeof(size)) return make_error(ErrorCode::kNotFound, "data is truncated");
  std::memcpy(&size, bytes.data(), sizeof(size));
  bytes.clear();
  RETURN_IF_ERROR(append_file_bytes(descriptor, size, bytes));
  if (bytes.size() < size) return make_error(ErrorCode::kNotFound, "data is truncated");
  return journal::decode_backup(bytes);
}

// A crash can tear the last frame. Any prefix of the frames after the pages is a consistent backup.
Result<journal::Backup> read_backup_frames(int descriptor, const std::filesystem::path& path,
                                           const PageSink& write_page) {
  std::optional<journal::Backup> backup;
  for (uint64_t page_count = 0;; ++page_count) {
    ASSIGN_OR_RETURN(backup, read_backup_frame(descriptor));
    if (!backup) return make_error(ErrorCode::kNotFound, "data is truncated");
    if (backup->page_count() != page_count) {
      return make_error(ErrorCode::kCorrupt, "frame {} follows {} pages", backup->page_count(),
                        page_count);
    }
    if (!backup->has_page()) break;
    RETURN_IF_ERROR(write_page(std::move(*backup->mutable_page())));
  }
  while (true) {
    const auto increment = read_backup_frame(descriptor);
    if (!increment) {
      spdlog::warn("the last bytes of {}, after journal entry {}, are unusable: {}", path.string(),
                   backup->index(), increment.error().message);
    }
    if (!increment || !*increment) return std::move(*backup);
    backup->MergeFrom(**increment);
  }
}

}  // namespace

Result<std::string> encode_backup_frame(journal::Backup backup) {
  ASSIGN_OR_RETURN(std::string bytes, journal::encode_backup(std::move(backup)));
  const uint64_t size = bytes.size();
  return std::move(bytes.insert(0, reinterpret_cast<const char*>(&size), sizeof(size)));
}

Status rename_durably(const std::filesystem::path& source, const std::filesystem::path& target) {
  if (rename(source.c_str(), target.c_str()) != 0) return make_system_error(errno, target.string());
  ASSIGN_OR_RETURN(
      const auto directory,
      system::FileDescriptor::open_file(std::filesystem::absolute(target).parent_path(), O_RDONLY));
  if (fsync(directory.get_number()) != 0) return make_system_error(errno, target.string());
  return {};
}

Status BackupWriter::write_bytes(std::string_view bytes) {
  if (!file_) {
    ASSIGN_OR_RETURN(file_, admin::LocalDestination::open(path_, S_IRUSR | S_IWUSR));
    is_stream_ = file_->is_stream();
  }
  size_ += bytes.size();
  return file_->write_bytes(bytes);
}

Status BackupWriter::write_frame(journal::Backup frame) {
  if (size_ == 0) RETURN_IF_ERROR(write_bytes(kArchiveMagic));
  frame.set_page_count(page_count_++);
  ASSIGN_OR_RETURN(const std::string bytes, encode_backup_frame(std::move(frame)));
  return write_bytes(bytes);
}

Status BackupWriter::write_page(std::string page) {
  journal::Backup frame;
  frame.set_page(std::move(page));
  return write_frame(std::move(frame));
}

Status BackupWriter::finish_file(journal::Backup backup, bool is_extensible) {
  if (is_extensible || size_ > 0) {
    RETURN_IF_ERROR(write_frame(std::move(backup)));
  } else {
    ASSIGN_OR_RETURN(const std::string bytes, journal::encode_backup(std::move(backup)));
    RETURN_IF_ERROR(write_bytes(bytes));
  }
  RETURN_IF_ERROR(file_->save_content());
  return file_->commit();
}

Result<journal::Backup> read_backup_file(const std::filesystem::path& path,
                                         const PageSink& write_page) {
  ASSIGN_OR_RETURN(const auto file, system::FileDescriptor::open_file(path, O_RDONLY));
  std::string bytes;
  Result<journal::Backup> backup =
      append_file_bytes(file.get_number(), kArchiveMagic.size(), bytes).and_then([&] {
        if (bytes == kArchiveMagic) return read_backup_frames(file.get_number(), path, write_page);
        return append_file_bytes(file.get_number(), UINT64_MAX, bytes).and_then([&] {
          return journal::decode_backup(bytes);
        });
      });
  if (backup) return backup;
  return make_error(backup.error().code, "{} is not a usable backup: {}", path.string(),
                    backup.error().message);
}

}  // namespace leasefs::cli
