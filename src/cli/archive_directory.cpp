#include "cli/archive_directory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "journal/format.h"

namespace leasefs::cli {
namespace {

constexpr std::string_view kArchiveMagic = "LFSARCH1";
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

Result<std::string> encode_archive_frame(journal::Backup backup) {
  ASSIGN_OR_RETURN(std::string bytes, journal::encode_backup(std::move(backup)));
  const uint64_t size = bytes.size();
  return std::move(bytes.insert(0, reinterpret_cast<const char*>(&size), sizeof(size)));
}

// Fails with kNotFound if `bytes` end within the frame.
Result<journal::Backup> take_archive_frame(std::string_view& bytes) {
  uint64_t size = 0;
  if (bytes.size() >= sizeof(size)) std::memcpy(&size, bytes.data(), sizeof(size));
  if (bytes.size() < sizeof(size) || size > bytes.size() - sizeof(size)) {
    return make_error(ErrorCode::kNotFound, "data is truncated");
  }
  ASSIGN_OR_RETURN(auto frame, journal::decode_backup(bytes.substr(sizeof(size), size)));
  bytes.remove_prefix(sizeof(size) + size);
  return frame;
}

// A crash can tear the last frame. Any prefix of the frames is a consistent backup.
Result<journal::Backup> decode_archive(std::string_view bytes, const std::filesystem::path& path) {
  bytes.remove_prefix(kArchiveMagic.size());
  ASSIGN_OR_RETURN(journal::Backup backup, take_archive_frame(bytes));
  while (!bytes.empty()) {
    Result<journal::Backup> increment = take_archive_frame(bytes);
    if (!increment) {
      spdlog::warn("the last {} bytes of {}, after journal entry {}, are unusable: {}",
                   bytes.size(), path.string(), backup.index(), increment.error().message);
      break;
    }
    backup.MergeFrom(*increment);
  }
  return backup;
}

}  // namespace

Result<ArchiveDirectory> ArchiveDirectory::open_directory(const std::filesystem::path& path) {
  RETURN_IF_ERROR(system::create_private_directory(path));
  ASSIGN_OR_RETURN(system::FileLock lock, system::FileLock::try_acquire(path / "lock"));
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
    // system::replace_file() leaves NAME.PID.tmp if it is interrupted.
    if (entry.path().extension() == ".tmp" && parse_archive_name(entry.path().stem().stem())) {
      std::filesystem::remove(entry.path(), error);
    }
  }
  return ArchiveDirectory(path, std::move(lock));
}

Status ArchiveDirectory::start_file(journal::Backup backup, uint64_t cluster_id,
                                    uint32_t restore_number) {
  ASSIGN_OR_RETURN(std::vector<ArchiveName> names, list_archive_names(path_));
  if (!names.empty() && names.back().cluster_id != cluster_id) {
    return make_error(ErrorCode::kNotPermitted,
                      "{} is the archive of cluster {:016x}, but etcd holds cluster {:016x}; "
                      "restore the archive if etcd has lost its data, or use another directory",
                      path_.string(), names.back().cluster_id, cluster_id);
  }
  const ArchiveName name{names.empty() ? 1 : names.back().sequence_number + 1, cluster_id,
                         restore_number, backup.index()};
  ASSIGN_OR_RETURN(std::string bytes, encode_archive_frame(std::move(backup)));
  file_path_ = path_ / name.format_name();
  RETURN_IF_ERROR(system::replace_file(file_path_, bytes.insert(0, kArchiveMagic)));
  backup_bytes_ = bytes.size();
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
  ASSIGN_OR_RETURN(const std::string frame, encode_archive_frame(std::move(increment)));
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

Result<journal::Backup> load_backup(std::filesystem::path path) {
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
  ASSIGN_OR_RETURN(const std::string bytes, system::read_file(path));
  Result<journal::Backup> backup = bytes.starts_with(kArchiveMagic) ? decode_archive(bytes, path)
                                                                    : journal::decode_backup(bytes);
  if (backup) return backup;
  return make_error(backup.error().code, "{} is not a usable backup: {}", path.string(),
                    backup.error().message);
}

}  // namespace leasefs::cli
