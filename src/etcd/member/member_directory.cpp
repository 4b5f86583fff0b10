#include "etcd/member/member_directory.h"

#include <spdlog/spdlog.h>

#include "etcd/member/wal.h"

namespace leasefs::etcd {
namespace {

namespace fs = std::filesystem;

// etcd keeps all its state below "member".
fs::path get_data_path(const fs::path& directory) {
  return directory / "member";
}

fs::path get_replaced_data_path(const fs::path& directory) {
  return directory / "member.replaced";
}

fs::path get_mark_path(const fs::path& directory) {
  return get_data_path(directory) / "current";
}

// The exemption holds while the log ends at the position in this file.
fs::path get_exemption_path(const fs::path& directory) {
  return get_data_path(directory) / "exempt";
}

std::string format_position(const pb::LogPosition& position) {
  return fmt::format("{} {}\n", position.term(), position.index());
}

Status remove_tree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (!error) return {};
  return make_error(ErrorCode::kIo, "cannot remove {}: {}", path.string(), error.message());
}

// Data that already has `new_path` stays, because an interrupted rejoin has left it there.
Status move_data(const fs::path& directory, const fs::path& new_path) {
  std::error_code error;
  fs::rename(get_data_path(directory), new_path, error);
  if (!error || error == std::errc::no_such_file_or_directory) return {};
  if (error == std::errc::directory_not_empty || error == std::errc::file_exists) {
    return remove_tree(get_data_path(directory));
  }
  return make_error(ErrorCode::kIo, "cannot rename {} to {}: {}", get_data_path(directory).string(),
                    new_path.string(), error.message());
}

}  // namespace

Result<system::FileLock> lock_directory(const fs::path& directory) {
  return system::FileLock::try_acquire(directory / "lock");
}

Status mark_directory_current(const fs::path& directory) {
  fs::path path = get_mark_path(directory);
  RETURN_IF_ERROR(system::create_private_directory(directory));
  RETURN_IF_ERROR(system::create_private_directory(path.parent_path()));
  RETURN_IF_ERROR(system::replace_file(path, ""));
  ASSIGN_OR_RETURN(std::string identity, system::get_file_identity(path));
  return system::overwrite_file(path, identity);
}

bool is_directory_current(const fs::path& directory) {
  Result<std::string> mark = system::read_file(get_mark_path(directory));
  Result<std::string> identity = system::get_file_identity(get_mark_path(directory));
  return mark && identity && *mark == *identity;
}

Status initialize_directory(const fs::path& directory) {
  ASSIGN_OR_RETURN(const LogSummary log, read_log_summary(directory));
  if (has_exemption(directory, log)) return {};
  if ((log.is_empty() || !is_directory_current(directory)) &&
      has_error(lock_directory(directory), ErrorCode::kWouldBlock)) {
    return make_error(ErrorCode::kNotPermitted,
                      "{} is {} and may lack entries, so its member needs a quorum of the others; "
                      "{}, stop this one first",
                      directory.string(), log.is_empty() ? "empty" : "a copy",
                      log.is_empty() ? "to create a new, empty cluster"
                                     : "if the directories of all members were copied");
  }
  RETURN_IF_ERROR(mark_directory_current(directory));
  return system::replace_file(get_exemption_path(directory), format_position(log.position));
}

bool has_exemption(const fs::path& directory, const LogSummary& log) {
  return system::read_file(get_exemption_path(directory)) == format_position(log.position) &&
         is_directory_current(directory);
}

void remove_exemption(const fs::path& directory) {
  fs::remove(get_exemption_path(directory));
}

Status remove_stored_exemption(const fs::path& directory) {
  const Result<std::string> position = system::read_file(get_exemption_path(directory));
  if (!position || *position == format_position({})) return {};
  return remove_tree(get_exemption_path(directory));
}

Status retire_data(const fs::path& directory) {
  return move_data(directory, get_replaced_data_path(directory));
}

Status remove_replaced_data(const fs::path& directory) {
  return remove_tree(get_replaced_data_path(directory));
}

Status archive_foreign_data(const fs::path& directory, uint64_t cluster_id) {
  fs::path path;
  for (int number = 1; path.empty() || fs::exists(path); ++number) {
    path = directory / fmt::format("member.cluster-{:x}.{}", cluster_id, number);
  }
  spdlog::warn("the data of another etcd cluster moves to {}; delete it when it is not needed",
               path.string());
  return move_data(directory, path);
}

}  // namespace leasefs::etcd
