#include "cli/archive_directory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

namespace leasefs::cli {
namespace {

constexpr std::string_view kArchiveExtension = ".archive";
constexpr uint64_t kMinIncrementBytesPerFile = 64 * kMiB;
// Far below the 2 GiB that the records of one backup can have.
constexpr uint64_t kMaxIncrementBytesPerFile = 512 * kMiB;

// The parts of a file's name.
struct ArchiveName {
  uint64_t sequence_number = 0;
  uint64_t cluster_id = 0;
  uint32_t restore_number = 0;
  uint64_t index = 0;  // Of the last entry in its first frame.

  auto operator<=>(const ArchiveName&) const = default;

  [[nodiscard]] std::string format_name() const {
    return fmt::format("{:06}-cluster-{:016x}-restore-{}-entry-{}{}", sequence_number, cluster_id,
                       restore_number, index, kArchiveExtension);
  }
};

std::optional<ArchiveName> parse_archive_name(const std::filesystem::path& path) {
  const std::vector<std::string> parts = absl::StrSplit(path.stem().string(), '-');
  ArchiveName name;
  if (parts.size() == 7 && absl::SimpleAtoi(parts[0], &name.sequence_number) &&
      absl::SimpleHexAtoi(parts[2], &name.cluster_id) &&
      absl::SimpleAtoi(parts[4], &name.restore_number) && absl::SimpleAtoi(parts[6], &name.index) &&
      name.format_name() == path.filename()) {
    return name;
  }
  return std::nullopt;
}

// The oldest comes first.
Result<std::vector<ArchiveName>> list_archive_names(const std::filesystem::path& directory) {
  std::vector<ArchiveName> names;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (const auto name = parse_archive_name(entry.path())) names.push_back(*name);
  }
  if (error) return make_system_error(error.value(), directory.string());
  std::ranges::sort(names);
  return names;
}

}  // namespace

Result<ArchiveDirectory> ArchiveDirectory::open_directory(const std::filesystem::path& path) {
  RETURN_IF_ERROR(system::create_private_directory(path));
  ASSIGN_OR_RETURN(system::FileLock lock, system::FileLock::try_acquire(path / "lock"));
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
    // Earlier releases named their temporary files NAME.PID.tmp.
    if (admin::is_temporary_name(entry.path().filename()) ||
        (entry.path().extension() == ".tmp" && parse_archive_name(entry.path().stem().stem()))) {
      std::filesystem::remove(entry.path(), error);
    }
  }
  return ArchiveDirectory(path, std::move(lock));
}

Status ArchiveDirectory::start_file(BackupWriter& writer, journal::Backup backup,
                                    uint64_t cluster_id, uint32_t restore_number) {
  ASSIGN_OR_RETURN(std::vector<ArchiveName> names, list_archive_names(path_));
  if (!names.empty() && names.back().cluster_id != cluster_id) {
    return make_error(ErrorCode::kNotPermitted,
                      "{} is the archive of cluster {:016x}, but etcd holds cluster {:016x}; "
                      "restore the archive if etcd has lost its data, or use another directory",
                      path_.string(), names.back().cluster_id, cluster_id);
  }
  const ArchiveName name{names.empty() ? 1 : names.back().sequence_number + 1, cluster_id,
                         restore_number, backup.index()};
  RETURN_IF_ERROR(writer.finish_file(std::move(backup), /*is_extensible=*/true));
  file_path_ = path_ / name.format_name();
  RETURN_IF_ERROR(rename_durably(get_incoming_path(), file_path_));
  backup_bytes_ = writer.get_size();
  increment_bytes_ = 0;
  spdlog::info("archiving the journal in {}", file_path_.string());

  std::erase_if(names, [&](const ArchiveName& older) {
    return older.cluster_id != cluster_id || older.restore_number != restore_number ||
           older.index > name.index;
  });
  if (!names.empty()) names.pop_back();
  for (const ArchiveName& superseded : names) {
    const std::filesystem::path path = path_ / superseded.format_name();
    if (unlink(path.c_str()) != 0) return make_system_error(errno, path.string());
  }
  return {};
}

// The file is opened each time, so that its removal is an error.
Status ArchiveDirectory::append_increment(journal::Backup increment) {
  ASSIGN_OR_RETURN(const auto file,
                   system::FileDescriptor::open_file(file_path_, O_WRONLY | O_APPEND));
  if (increment.records().empty()) {
    if (futimens(file.get_number(), nullptr) == 0) return {};
    return make_system_error(errno, file_path_.string());
  }
  ASSIGN_OR_RETURN(const std::string frame, encode_backup_frame(std::move(increment)));
  for (std::string_view bytes = frame; !bytes.empty();) {
    const ssize_t length = write(file.get_number(), bytes.data(), bytes.size());
    if (length < 0) return make_system_error(errno, file_path_.string());
    bytes.remove_prefix(length);
  }
  if (fdatasync(file.get_number()) != 0) return make_system_error(errno, file_path_.string());
  increment_bytes_ += frame.size();
  return {};
}

bool ArchiveDirectory::is_file_full() const {
  return increment_bytes_ >=
         std::clamp(backup_bytes_, kMinIncrementBytesPerFile, kMaxIncrementBytesPerFile);
}

Result<journal::Backup> load_backup(std::filesystem::path path, const PageSink& write_page) {
  if (std::error_code error; std::filesystem::is_directory(path, error)) {
    ASSIGN_OR_RETURN(const std::vector<ArchiveName> names, list_archive_names(path));
    if (names.empty()) {
      return make_error(ErrorCode::kNotFound, "the directory {} has no file of `metadata archive`",
                        path.string());
    }
    path /= names.back().format_name();
    spdlog::info("restoring {}", path.string());
    const uint32_t number = names.back().restore_number;
    const auto earlier = std::find_if(names.rbegin(), names.rend(), [&](const ArchiveName& name) {
      return name.restore_number != number;
    });
    if (earlier != names.rend()) {
      spdlog::warn("that file follows restore {}; to undo that restore, name the file {}", number,
                   (path.parent_path() / earlier->format_name()).string());
    }
  }
  return read_backup_file(path, write_page);
}

}  // namespace leasefs::cli
