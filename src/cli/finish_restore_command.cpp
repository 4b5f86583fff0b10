// `leasefs metadata finish-restore`.
#include <thread>

#include "cli/metadata_store.h"
#include "cli/output.h"
#include "metadata/restore/backup.h"
#include "protocol/restore.pb.h"
#include "rpc/channel.h"
#include "rpc/tcp_network.h"

namespace leasefs::cli {
namespace {

constexpr Duration kActiveServerTimeout = 30s;
constexpr Duration kActiveServerPollInterval = 200ms;
constexpr Duration kFinishCallTimeout = 10s;

class FinishRestoreCommand {
 public:
  explicit FinishRestoreCommand(CLI::App& command) : store_(command) {
    command
        .add_option("--abandon", abandoned_servers_,
                    "A data server that is missing, or lacks a disk. What it lacks cannot be used "
                    "afterwards, except in another restore")
        ->delimiter(',');
    command.add_flag("--dry-run", is_dry_run_, "Only count the files that match the backup");
    command.add_flag("--json", is_json_, "Print the result as JSON");
  }

  Status finish_restore() {
    RETURN_IF_ERROR(store_.connect());
    RealRuntime& runtime = store_.get_runtime();
    const auto network =
        rpc::create_tcp_network(runtime, store_.get_key(), store_.get_encryption());
    pb::FinishRestore::Request request;
    request.set_attempt_id(runtime.generate_random());
    request.mutable_abandoned_servers()->Add(abandoned_servers_.begin(), abandoned_servers_.end());
    request.set_is_dry_run(is_dry_run_);
    LocalTime deadline = runtime.get_time() + kActiveServerTimeout;
    // After a failover, the next server repeats the attempt.
    for (bool was_pending = false;; was_pending = true) {
      ASSIGN_OR_RETURN(const auto settings, store_.read_backup().and_then(metadata::read_settings));
      if (!settings.has_pending_restore()) {
        if (!was_pending) return make_error(ErrorCode::kNotFound, "no restore awaits its end");
        print_result({{"is_finished", true}}, is_json_);
        return {};
      }
      Status status = make_error(ErrorCode::kNotActive, "none has been elected");
      if (const std::string& address = settings.pending_restore().active_address();
          !address.empty()) {
        status = runtime.run_task(run_attempt(*network, address, request, deadline));
      }
      if (status) break;
      if (!is_server_lost(status)) return status;
      if (runtime.get_time() > deadline) {
        return make_error(ErrorCode::kTimeout, "no metadata server is active; start them: {}",
                          status.error().message);
      }
      std::this_thread::sleep_for(kActiveServerPollInterval);
    }
    print_summary();
    return {};
  }

 private:
  // A standby does not know the method.
  static bool is_server_lost(const Status& status) {
    return has_error(status, ErrorCode::kNotActive) || has_error(status, ErrorCode::kTimeout) ||
           has_error(status, ErrorCode::kDisconnected) ||
           has_error(status, ErrorCode::kNotSupported);
  }

  Task<Status> run_attempt(rpc::Network& network, std::string address,
                           const pb::FinishRestore::Request& request, LocalTime& deadline) {
    RealRuntime& runtime = store_.get_runtime();
    const rpc::ChannelPointer channel =
        rpc::Channel::create(runtime, network.connect(address), /*dispatcher=*/nullptr);
    ProgressBar progress(ProgressBar::Fallback::kPeriodicLines, ProgressBar::Unit::kFiles);
    while (true) {
      CO_ASSIGN_OR_RETURN(auto response,
                          co_await channel->call<pb::FinishRestore>(request, kFinishCallTimeout));
      result_ = std::move(response.reply);
      if (result_.is_done()) co_return Status();
      deadline = runtime.get_time() + kActiveServerTimeout;
      progress.show_progress("Comparing",
                             result_.restored_file_count() + result_.changed_file_count() +
                                 result_.incomplete_file_count(),
                             result_.backup_file_count());
    }
  }

  void print_summary() const {
    const uint64_t lost_count = result_.changed_file_count() + result_.incomplete_file_count() +
                                result_.unknown_file_count();
    print_result({{"is_finished", !is_dry_run_},
                  {"data_server_count", result_.data_server_count()},
                  {"restored_file_count", result_.restored_file_count()},
                  {"lost_found_file_count", lost_count},
                  {"changed_file_count", result_.changed_file_count()},
                  {"incomplete_file_count", result_.incomplete_file_count()},
                  {"unknown_file_count", result_.unknown_file_count()},
                  {"diverged_replica_count", result_.diverged_replica_count()}},
                 is_json_);
    if (is_json_ || is_dry_run_ || lost_count == 0) return;
    print_text("`leasefs lost-found list` shows the files that did not match the backup\n");
  }

  MetadataStore store_;
  std::vector<std::string> abandoned_servers_;
  bool is_dry_run_ = false;
  bool is_json_ = false;
  pb::FinishRestore::Reply result_;
};

}  // namespace

void add_finish_restore_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "finish-restore", "Compare a restored backup with the replicas, and admit the clients");
  set_action(command, [state = std::make_shared<FinishRestoreCommand>(command)] {
    return state->finish_restore();
  });
}

}  // namespace leasefs::cli
