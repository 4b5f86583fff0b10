// `leasefs metadata backup` and `leasefs metadata restore`.
#include <sys/stat.h>

#include <thread>

#include "admin/local_destination.h"
#include "cli/metadata_settings.h"
#include "cli/output.h"
#include "cluster/key_directory.h"
#include "etcd/store/store.h"
#include "journal/backup.h"
#include "journal/format.h"
#include "metadata/restore/backup.h"
#include "system/files.h"

namespace leasefs::cli {
namespace {

// Longer than a heartbeat interval and an election, so a running server changes the journal.
constexpr Duration kIdleCheckDuration = 2s;
// A restore usually follows the start of new etcd members, which must first elect a leader.
constexpr Duration kConnectTimeout = 30s;
constexpr Duration kConnectRetryDelay = 100ms;

// Clients and data servers refuse a term below one that they have seen. An election takes a second,
// so the Unix time is also above the terms that followed an earlier restore of the same backup.
uint64_t choose_restored_term(const journal::Backup& backup, const Runtime& runtime) {
  constexpr uint64_t kTermGap = 1 << 20;
  return std::max<uint64_t>(backup.term() + kTermGap, Duration(runtime.get_wall_time_ns()) / 1s);
}

class BackupCommand {
 public:
  explicit BackupCommand(CLI::App& command) : settings_(command) {
    metadata_.add_to(settings_);
    settings_.restrict_to({"etcd_endpoints", "key_file"});
    command.add_option("FILE", path_, "The backup file")->required();
    command.add_flag("--json", is_json_, "Print the result as JSON");
  }

  void add_restore_options(CLI::App& command) {
    command.add_flag("--force", is_forced_, "Replace the metadata that etcd holds");
    command.add_option("--number", restore_number_,
                       "The number of this restore, if a data server has refused the default one");
  }

  Status save_backup() {
    ASSIGN_OR_RETURN(uint64_t last_index, connect_to_store());
    if (last_index == 0) return make_error(ErrorCode::kNotFound, "etcd holds no metadata");
    ASSIGN_OR_RETURN(auto backup, runtime_->run_task(journal::read_backup(*store_, last_index)));
    ASSIGN_OR_RETURN(std::string bytes, journal::encode_backup(backup));
    ASSIGN_OR_RETURN(const auto file, admin::LocalDestination::open(path_, S_IRUSR | S_IWUSR));
    std::FILE* const output = file->is_stream() ? stderr : stdout;
    RETURN_IF_ERROR(file->write_bytes(bytes));
    RETURN_IF_ERROR(file->save_content());
    RETURN_IF_ERROR(file->commit());
    print_result("Saved", backup, bytes.size(), output);
    return {};
  }

  Status restore_backup() {
    ASSIGN_OR_RETURN(std::string bytes, system::read_file(path_));
    Result<journal::Backup> backup = journal::decode_backup(bytes);
    if (!backup) {
      return make_error(backup.error().code, "{} is not a usable backup: {}", path_,
                        backup.error().message);
    }
    std::vector<std::string> records(backup->records().begin(), backup->records().end());
    ASSIGN_OR_RETURN(uint64_t last_index, connect_to_store());
    pb::RestoreIdentity restore;
    restore.set_number(restore_number_);
    restore.set_id(runtime_->generate_random());
    ASSIGN_OR_RETURN(std::string state,
                     metadata::prepare_restored_state(backup->state(), records, restore,
                                                      runtime_->get_wall_time_ns()));
    if (last_index != 0) RETURN_IF_ERROR(check_replaceable(last_index));
    RETURN_IF_ERROR(runtime_->run_task(store_->erase_all()));
    RETURN_IF_ERROR(runtime_->run_task(journal::initialize_store(
        *store_, choose_restored_term(*backup, *runtime_), std::move(state))));
    print_result("Restored", *backup, bytes.size());
    return {};
  }

 private:
  // Returns the index of the last entry.
  Result<uint64_t> connect_to_store() {
    RETURN_IF_ERROR(settings_.load_values());
    ASSIGN_OR_RETURN(rpc::Key key, cluster::load_server_key(metadata_.server.key_file));
    ASSIGN_OR_RETURN(etcd::TlsCredentials credentials, etcd::issue_credentials(key));
    store_.emplace(client_.emplace(runtime_.emplace(1), metadata_.etcd_endpoints, credentials));
    LocalTime deadline = runtime_->get_time() + kConnectTimeout;
    while (true) {
      Result<uint64_t> index = runtime_->run_task(store_->read_last_index());
      if (index || runtime_->get_time() > deadline) return index;
      std::this_thread::sleep_for(kConnectRetryDelay);
    }
  }

  Status check_replaceable(uint64_t last_index) {
    if (!is_forced_) {
      return make_error(ErrorCode::kExists, "etcd already holds metadata; --force replaces it");
    }
    std::this_thread::sleep_for(kIdleCheckDuration);
    ASSIGN_OR_RETURN(uint64_t later_index, runtime_->run_task(store_->read_last_index()));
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

  Settings settings_;
  MetadataSettings metadata_;
  std::string path_;
  uint32_t restore_number_ = 0;
  bool is_forced_ = false;
  bool is_json_ = false;
  std::optional<RealRuntime> runtime_;
  std::optional<etcd::EtcdClient> client_;
  std::optional<etcd::Store> store_;
};

}  // namespace

void add_backup_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand(
      "metadata", "Back up or restore the metadata; --config names a metadata server's file");
  group.require_subcommand(1);

  CLI::App& backup = *group.add_subcommand("backup", "Save the metadata of a running cluster");
  set_action(backup,
             [state = std::make_shared<BackupCommand>(backup)] { return state->save_backup(); });

  CLI::App& restore =
      *group.add_subcommand("restore", "Load a backup into etcd while no metadata server runs");
  auto state = std::make_shared<BackupCommand>(restore);
  state->add_restore_options(restore);
  set_action(restore, [state] { return state->restore_backup(); });
}

}  // namespace leasefs::cli
