// `leasefs metadata backup`, `restore` and `forget`.
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <thread>

#include "admin/local_destination.h"
#include "cli/archive_directory.h"
#include "cli/metadata_store.h"
#include "cli/output.h"
#include "journal/backup.h"
#include "journal/format.h"
#include "metadata/restore/backup.h"

namespace leasefs::cli {
namespace {

// Longer than a heartbeat interval and an election, so a running server changes the journal.
constexpr Duration kIdleCheckDuration = 2s;

// Clients and data servers refuse a term below one that they have seen. An election takes a second,
// so the Unix time is also above the terms that followed an earlier restore of the same backup.
uint64_t choose_restored_term(const journal::Backup& backup, const Runtime& runtime) {
  constexpr uint64_t kTermGap = 1 << 20;
  return std::max<uint64_t>(backup.term() + kTermGap, Duration(runtime.get_wall_time_ns()) / 1s);
}

class BackupCommand {
 public:
  BackupCommand(CLI::App& command, const std::string& path_description) : store_(command) {
    command.add_option("FILE", path_, path_description)->required();
    command.add_flag("--json", is_json_, "Print the result as JSON");
  }

  void add_restore_options(CLI::App& command) {
    command.add_flag("--force", is_forced_, "Replace the metadata that etcd holds");
    command.add_option("--number", restore_number_,
                       "The number of this restore, if a data server has refused the default one");
  }

  Status save_backup() {
    RETURN_IF_ERROR(store_.connect());
    const int64_t start_time_ns = store_.get_runtime().get_wall_time_ns();
    ASSIGN_OR_RETURN(const journal::Backup backup, store_.read_backup());
    ASSIGN_OR_RETURN(std::string bytes, journal::encode_backup(backup));
    ASSIGN_OR_RETURN(const auto file, admin::LocalDestination::open(path_, S_IRUSR | S_IWUSR));
    std::FILE* const output = file->is_stream() ? stderr : stdout;
    RETURN_IF_ERROR(file->write_bytes(bytes));
    RETURN_IF_ERROR(file->save_content());
    RETURN_IF_ERROR(file->commit());
    store_.record_backup_time(start_time_ns);
    print_result("Saved", backup, bytes.size(), output);
    return {};
  }

  Status restore_backup() {
    ASSIGN_OR_RETURN(const journal::Backup backup, load_backup(path_));
    ASSIGN_OR_RETURN(const auto settings, metadata::read_settings(backup));
    RETURN_IF_ERROR(store_.connect());
    ASSIGN_OR_RETURN(const uint64_t last_index, store_.read_last_index());
    RealRuntime& runtime = store_.get_runtime();
    pb::RestoreIdentity restore;
    ASSIGN_OR_RETURN(const uint32_t number, choose_restore_number(settings, last_index));
    restore.set_number(number);
    restore.set_id(runtime.generate_random() / 2);  // Each attempt to finish it adds 1.
    ASSIGN_OR_RETURN(std::string state,
                     metadata::prepare_restored_state(backup, restore, runtime.get_wall_time_ns()));
    if (last_index != 0) RETURN_IF_ERROR(check_replaceable(last_index));
    const size_t size = state.size();
    RETURN_IF_ERROR(runtime.run_task(store_.get_store().erase_all()));
    RETURN_IF_ERROR(runtime.run_task(journal::initialize_store(
        store_.get_store(), choose_restored_term(backup, runtime), std::move(state))));
    print_result("Restored", backup, size);
    if (!is_json_) {
      fmt::print("Start all servers, and then run `leasefs metadata finish-restore`\n");
    }
    return {};
  }

 private:
  // Returns the settings in etcd as of the snapshot and the entries up to `minimum_index`.
  Result<metadata::stored::Settings> read_stored_settings(uint64_t minimum_index) {
    return store_.get_runtime()
        .run_task(journal::read_backup(store_.get_store(), minimum_index))
        .and_then(metadata::read_settings);
  }

  // Disks refuse the number of a restore that they have joined. Without a usable snapshot in etcd,
  // only they know of one after the backup.
  Result<uint32_t> choose_restore_number(const metadata::stored::Settings& backup_settings,
                                         uint64_t last_index) {
    if (restore_number_ != 0) return restore_number_;
    const uint32_t number = backup_settings.restore().number() + 1;
    if (last_index == 0) return number;
    auto replaced = read_stored_settings(last_index);
    const bool may_be_joined =
        !replaced || !replaced->has_pending_restore() ||
        replaced->pending_restore().first_restore_id() != replaced->restore().id();
    // A restore saves its number in a snapshot. The entries only show whether disks have joined it.
    if (!replaced) replaced = read_stored_settings(0);
    if (has_error(replaced, ErrorCode::kCorrupt)) {
      spdlog::warn("the number of the last restore is unknown, so this one gets number {}: {}",
                   number, replaced.error().message);
      return number;
    }
    if (!replaced) {
      return make_error(replaced.error().code,
                        "cannot read the number of the last restore, so nothing was changed: {}",
                        replaced.error().message);
    }
    if (replaced->cluster_id() != backup_settings.cluster_id()) return number;
    return std::max(number, replaced->restore().number() + (may_be_joined ? 1 : 0));
  }

  Status check_replaceable(uint64_t last_index) {
    if (!is_forced_) {
      return make_error(ErrorCode::kExists, "etcd already holds metadata; --force replaces it");
    }
    std::this_thread::sleep_for(kIdleCheckDuration);
    ASSIGN_OR_RETURN(const uint64_t later_index, store_.read_last_index());
    if (later_index == last_index) return {};
    return make_error(ErrorCode::kNotPermitted, "a metadata server is running; stop all of them");
  }

  void print_result(std::string_view verb, const journal::Backup& backup, size_t size,
                    std::FILE* output = stdout) const {
    if (is_json_) {
      const Json result{{"index", backup.index()}, {"term", backup.term()}, {"bytes", size}};
      fmt::print(output, "{}\n", result.dump());
    } else {
      fmt::print(output, "{} the metadata up to journal entry {} ({})\n", verb, backup.index(),
                 format_size(size));
    }
  }

  MetadataStore store_;
  std::string path_;
  uint32_t restore_number_ = 0;
  bool is_forced_ = false;
  bool is_json_ = false;
};

class ForgetCommand {
 public:
  explicit ForgetCommand(CLI::App& command) : store_(command) {
    command.add_option("NAME", name_, "The name of the metadata server")->required();
  }

  Status forget_server() {
    RETURN_IF_ERROR(store_.connect());
    return store_.get_runtime().run_task(etcd::erase_server_report(store_.get_client(), name_));
  }

 private:
  MetadataStore store_;
  std::string name_;
};

}  // namespace

void add_backup_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand(
      "metadata", "Back up or restore the metadata; --config names a metadata server's file");
  group.require_subcommand(1);

  CLI::App& backup = *group.add_subcommand("backup", "Save the metadata of a running cluster");
  set_action(backup, [state = std::make_shared<BackupCommand>(backup, "The backup file")] {
    return state->save_backup();
  });

  CLI::App& restore =
      *group.add_subcommand("restore", "Load a backup into etcd while no metadata server runs");
  auto state = std::make_shared<BackupCommand>(
      restore, "A backup file, an archive directory, or one of its files");
  state->add_restore_options(restore);
  set_action(restore, [state] { return state->restore_backup(); });

  CLI::App& forget =
      *group.add_subcommand("forget", "Remove a retired metadata server from `leasefs status`");
  set_action(forget,
             [state = std::make_shared<ForgetCommand>(forget)] { return state->forget_server(); });

  add_finish_restore_command(group);
  add_archive_command(group);
}

}  // namespace leasefs::cli
