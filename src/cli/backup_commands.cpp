// `leasefs metadata backup`, `restore` and `forget`.
#include <thread>

#include "cli/archive_directory.h"
#include "cli/checkpoint_restore.h"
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
    BackupWriter writer(path_);
    ASSIGN_OR_RETURN(const journal::Backup backup,
                     store_.read_backup(std::bind_front(&BackupWriter::write_page, &writer)));
    RETURN_IF_ERROR(writer.finish_file(backup, /*is_extensible=*/false));
    store_.record_backup_time(start_time_ns);
    print_result("Saved", backup, writer.get_size(), writer.is_stream() ? stderr : stdout);
    return {};
  }

  Status restore_backup() {
    RETURN_IF_ERROR(store_.connect());
    CheckpointRestore checkpoint(store_.get_settings());
    ASSIGN_OR_RETURN(
        const journal::Backup backup,
        load_backup(path_, std::bind_front(&CheckpointRestore::write_page, &checkpoint)));
    ASSIGN_OR_RETURN(const auto settings, metadata::read_settings(backup));
    ASSIGN_OR_RETURN(const uint64_t last_index, store_.read_last_index());
    RealRuntime& runtime = store_.get_runtime();
    pb::RestoreIdentity restore;
    restore.set_number(restore_number_ != 0 ? restore_number_ : choose_restore_number(settings));
    restore.set_id(runtime.generate_random() / 2);  // Each attempt to finish it adds 1.
    const bool has_checkpoint = backup.state().starts_with(metadata::kImagePrefix);
    std::string state;
    if (has_checkpoint) {
      RETURN_IF_ERROR(checkpoint.prepare_state(backup, restore, runtime.get_wall_time_ns()));
    } else {
      ASSIGN_OR_RETURN(
          state, metadata::prepare_restored_state(backup, restore, runtime.get_wall_time_ns()));
    }
    if (last_index != 0) RETURN_IF_ERROR(check_replaceable(last_index));
    etcd::Store& store = store_.get_store();
    RETURN_IF_ERROR(runtime.run_task(store.erase_all()));
    const uint64_t term = choose_restored_term(backup, runtime);
    if (has_checkpoint) {
      ASSIGN_OR_RETURN(const uint64_t journal_id, runtime.run_task(store.read_journal_id()));
      ASSIGN_OR_RETURN(
          state, checkpoint.install_state({.index = 1, .term = term, .journal_id = journal_id},
                                          runtime.generate_random()));
    }
    const size_t size = has_checkpoint ? checkpoint.get_namespace_bytes() : state.size();
    RETURN_IF_ERROR(runtime.run_task(journal::initialize_store(store, term, std::move(state))));
    print_result("Restored", backup, size);
    if (!is_json_) {
      fmt::print("Start all servers, and then run `leasefs metadata finish-restore`\n");
    }
    return {};
  }

 private:
  // Disks refuse the number of a restore that they have joined. Without usable metadata in etcd,
  // only they know of one after the backup.
  uint32_t choose_restore_number(const metadata::stored::Settings& backup_settings) {
    const uint32_t number = backup_settings.restore().number() + 1;
    const auto replaced = store_.read_backup().and_then(metadata::read_settings);
    if (!replaced || replaced->cluster_id() != backup_settings.cluster_id()) return number;
    const bool is_joined =
        !replaced->has_pending_restore() ||
        replaced->pending_restore().first_restore_id() != replaced->restore().id();
    return std::max(number, replaced->restore().number() + (is_joined ? 1 : 0));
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
