// `leasefs metadata archive`.
#include <spdlog/spdlog.h>

#include <thread>

#include "cli/archive_directory.h"
#include "cli/metadata_store.h"
#include "journal/backup.h"
#include "metadata/restore/backup.h"

namespace leasefs::cli {
namespace {

// An active metadata server appends an entry several times per second.
constexpr Duration kEntryWaitTimeout = 5s;
// While the entries have no records.
constexpr Duration kIdlePollInterval = 200ms;
constexpr Duration kArchiveRetryDelay = 250ms;
constexpr Duration kBackupTimeInterval = 10s;

// The state of an unfinished restore is no better a backup than the one that it was made from.
bool is_worth_archiving(const metadata::stored::Settings& settings) {
  return settings.cluster_id() != 0 && !settings.has_pending_restore();
}

class ArchiveCommand {
 public:
  explicit ArchiveCommand(CLI::App& command) : store_(command) {
    command.add_option("DIRECTORY", path_, "Created if missing; not on etcd's disk")->required();
  }

  // Returns only with an error of the directory. It outlasts any outage of etcd.
  Status run_archiver() {
    RETURN_IF_ERROR(store_.connect());
    ASSIGN_OR_RETURN(ArchiveDirectory directory, ArchiveDirectory::open_directory(path_));
    while (true) {
      RETURN_IF_ERROR(archive_to_new_file(directory));
      std::this_thread::sleep_for(kArchiveRetryDelay);
    }
  }

 private:
  // Succeeds when a new file is needed.
  Status archive_to_new_file(ArchiveDirectory& directory) {
    BackupWriter writer = directory.create_writer();
    Status write_status;
    const auto owned_reader = store_.create_reader(
        [&](std::string page) { return write_status = writer.write_page(std::move(page)); });
    journal::BackupReader& reader = *owned_reader;
    Result<journal::Backup> backup = store_.read_last_index().and_then([&](uint64_t last_index) {
      return store_.get_runtime().run_task(reader.read_backup(last_index));
    });
    RETURN_IF_ERROR(write_status);
    const auto settings = backup.and_then(metadata::read_settings);
    if (!settings) {
      report_outage(settings.error());
      return {};
    }
    index_ = backup->index();
    if (!is_worth_archiving(*settings)) {
      report_outage({ErrorCode::kNotReady, "it is empty, or has an unfinished restore"});
      while (const auto increment = read_increment(reader)) {
        if (metadata::read_settings(*increment).map(is_worth_archiving).value_or(true)) break;
      }
      return {};
    }
    RETURN_IF_ERROR(directory.start_file(writer, std::move(*backup), settings->cluster_id(),
                                         settings->restore().number()));
    while (!directory.is_file_full()) {
      record_backup_time_if_due();
      std::optional<journal::Backup> increment = read_increment(reader);
      if (!increment) break;
      RETURN_IF_ERROR(directory.append_increment(std::move(*increment)));
    }
    return {};
  }

  // Returns nothing if the journal in etcd no longer continues the one that `reader` has read.
  std::optional<journal::Backup> read_increment(journal::BackupReader& reader) {
    while (true) {
      if (!is_catching_up_) std::this_thread::sleep_for(kIdlePollInterval);
      auto increment = store_.get_runtime().run_task(reader.read_increment(kEntryWaitTimeout));
      is_catching_up_ = increment && !increment->records().empty();
      if (!increment) {
        if (!has_error(increment, ErrorCode::kNotActive)) report_outage(increment.error());
        if (journal::is_transient(increment.error())) continue;
        return std::nullopt;
      }
      const bool is_idle = std::exchange(index_, increment->index()) == increment->index();
      if (is_idle && store_.read_last_index().value_or(index_) < index_) return std::nullopt;
      last_outage_.clear();
      return std::move(*increment);
    }
  }

  void record_backup_time_if_due() {
    const Runtime& runtime = store_.get_runtime();
    if (runtime.get_time() < next_record_time_) return;
    next_record_time_ = runtime.get_time() + kBackupTimeInterval;
    store_.record_backup_time(runtime.get_wall_time_ns());
  }

  void report_outage(const Error& error) {
    if (std::exchange(last_outage_, error.message) == error.message) return;
    spdlog::warn("cannot archive the journal in etcd at present: {}", error.message);
  }

  MetadataStore store_;
  std::filesystem::path path_;
  uint64_t index_ = 0;  // Of the last entry that has been read.
  bool is_catching_up_ = false;
  LocalTime next_record_time_;
  std::string last_outage_;
};

}  // namespace

void add_archive_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "archive", "Copy the journal to a directory as it grows, until stopped");
  set_action(command,
             [state = std::make_shared<ArchiveCommand>(command)] { return state->run_archiver(); });
}

}  // namespace leasefs::cli
