// `leasefs recall`, `evict`, `drain`, `undrain`, `remove`, `maintenance`, `rebalance` and `scrub`.
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <thread>

#include "cli/cluster_connection.h"

namespace leasefs::cli {
namespace {

using Clock = std::chrono::steady_clock;
using ClusterStatus = pb::GetStatus::Reply;

constexpr Duration kPollInterval = 200ms;
// How long a reported obstacle may stop all progress before --wait fails.
constexpr Duration kBlockedTimeout = 5s;

struct OperatorOptions {
  std::string subject;  // A path, a client or a data server.
  std::string client;
  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t rate = 0;  // 0 for no limit.
  bool has_rate = false;
  Duration duration{};
  bool should_wait = false;
};

// Accepts a client's id, or its name if that is unique.
Result<ClientId> find_client(admin::AdminClient& admin_client, const std::string& text) {
  if (ClientId client_id = 0; absl::SimpleAtoi(text, &client_id)) return client_id;
  ASSIGN_OR_RETURN(const auto status, admin_client.get_status(/*list_clients=*/true));
  std::vector<ClientId> matches;
  for (const pb::ClientStatus& client : status.clients()) {
    if (client.name() == text) matches.push_back(client.client_id());
  }
  if (matches.size() == 1) return matches.front();
  return make_error(ErrorCode::kNotFound,
                    "{} clients have the name '{}'; `status --clients` lists their ids",
                    matches.size(), text);
}

Status recall_layouts(ClusterConnection& cluster, const OperatorOptions& options) {
  if (options.subject.empty() && options.client.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "recall requires PATH or --client");
  }
  pb::Recall::Request request;
  if (options.client.empty()) {
    ASSIGN_OR_RETURN(const auto path, cluster.resolve_path(options.subject, FinalSymlink::kFollow));
    *request.mutable_location() = path.location;
    const uint64_t offset = std::min(options.offset, kMaxFileSize);
    const uint64_t length = options.length == 0 ? kMaxFileSize : options.length;
    *request.mutable_range() =
        encode_range({offset, offset + std::min(length, kMaxFileSize - offset)});
  }
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_unchecked_admin_client());
  if (!options.client.empty()) {
    ASSIGN_OR_RETURN(const ClientId client_id, find_client(*admin_client, options.client));
    request.set_client_id(client_id);
  }
  const auto start_time = Clock::now();
  ASSIGN_OR_RETURN(const auto reply,
                   admin::add_error_subject(options.subject + options.client,
                                            admin_client->call<pb::Recall>(request)));
  cluster.print_result({{"recalled_count", reply.recalled_count()},
                        {"revoked_count", reply.revoked_count()},
                        {"recall_s", convert_to_seconds(Clock::now() - start_time)}});
  return {};
}

Status evict_client(ClusterConnection& cluster, const OperatorOptions& options) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_unchecked_admin_client());
  ASSIGN_OR_RETURN(const ClientId client_id, find_client(*admin_client, options.subject));
  pb::Evict::Request request;
  request.set_client_id(client_id);
  RETURN_IF_ERROR(admin_client->call<pb::Evict>(request));
  cluster.print_result({{"evicted_client_id", client_id}});
  return {};
}

struct Progress {
  bool is_done = false;
  uint64_t remaining_bytes = 0;
  std::string obstacle;
};

uint64_t sum_copied_bytes(const ClusterStatus& status) {
  uint64_t byte_count = 0;
  for (const auto& server : status.data_servers()) byte_count += server.copied_bytes();
  return byte_count;
}

// Polls the status, across failovers too, and returns the one in which the operation is done.
Result<ClusterStatus> wait_until_done(
    admin::AdminClient& admin_client, const std::string& label,
    const std::function<Progress(const ClusterStatus&)>& measure) {
  ProgressBar progress_bar(ProgressBar::Fallback::kPeriodicLines);
  uint64_t total_bytes = 0;
  uint64_t initial_copied_bytes = UINT64_MAX;
  std::pair<uint64_t, uint64_t> last_counters;
  auto last_progress_time = Clock::now();
  while (true) {
    const auto request_time = Clock::now();
    ASSIGN_OR_RETURN(auto status, admin_client.get_status());
    // The wait for a metadata server is no evidence of an obstacle.
    last_progress_time += Clock::now() - request_time;
    const Progress progress = measure(status);
    if (progress.is_done) return status;
    const uint64_t copied_bytes = sum_copied_bytes(status);
    const std::pair counters(progress.remaining_bytes, copied_bytes);
    if (std::exchange(last_counters, counters) != counters || progress.obstacle.empty()) {
      last_progress_time = Clock::now();
    } else if (Clock::now() - last_progress_time > kBlockedTimeout) {
      return make_error(ErrorCode::kIo, "{} cannot proceed, with {} remaining: {}", label,
                        format_size(progress.remaining_bytes), progress.obstacle);
    }
    total_bytes = std::max(total_bytes, progress.remaining_bytes);
    // The remaining bytes of a move fall only when a whole replica is in sync.
    initial_copied_bytes = std::min(initial_copied_bytes, copied_bytes);
    const uint64_t done_bytes = std::clamp(copied_bytes - initial_copied_bytes,
                                           total_bytes - progress.remaining_bytes, total_bytes);
    progress_bar.show_progress(label, done_bytes, total_bytes);
    std::this_thread::sleep_for(kPollInterval);
  }
}

pb::DataServerStatus find_server(const ClusterStatus& status, const std::string& name) {
  const auto server = std::ranges::find(status.data_servers(), name, &pb::DataServerStatus::name);
  if (server != status.data_servers().end()) return *server;
  pb::DataServerStatus removed;
  removed.set_name(name);
  removed.set_state("removed");
  return removed;
}

template <bool kIsDraining>
Status set_draining(ClusterConnection& cluster, const OperatorOptions& options) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_unchecked_admin_client());
  pb::SetDraining::Request request;
  request.set_server_name(options.subject);
  request.set_is_draining(kIsDraining);
  if (options.has_rate) request.set_copy_bytes_per_second(options.rate);
  RETURN_IF_ERROR(admin_client->call<pb::SetDraining>(request));
  const auto measure = [&](const ClusterStatus& status) {
    const pb::DataServerStatus server = find_server(status, options.subject);
    const std::string obstacle = server.is_problem_unrelated_to_drain() ? "" : server.problem();
    return Progress{server.state() == "drained" || server.state() == "removed",
                    server.drain_remaining_bytes(),
                    server.state() == "up" ? "the drain was cancelled" : obstacle};
  };
  ASSIGN_OR_RETURN(const auto status,
                   options.should_wait
                       ? wait_until_done(*admin_client, "drain " + options.subject, measure)
                       : admin_client->get_status());
  const pb::DataServerStatus server = find_server(status, options.subject);
  Json result{{"name", server.name()},
              {"state", server.state()},
              {"remaining_bytes", server.drain_remaining_bytes()}};
  if (!server.problem().empty()) result["problem"] = server.problem();
  cluster.print_result(result);
  return {};
}

Status remove_server(ClusterConnection& cluster, const OperatorOptions& options) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_unchecked_admin_client());
  pb::RemoveServer::Request request;
  request.set_server_name(options.subject);
  RETURN_IF_ERROR(admin_client->call<pb::RemoveServer>(request));
  cluster.print_result({{"removed_server", options.subject}});
  return {};
}

Status set_maintenance(ClusterConnection& cluster, const OperatorOptions& options) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_unchecked_admin_client());
  pb::SetMaintenance::Request request;
  request.set_server_name(options.subject);
  request.set_duration_ns(options.duration.count());
  RETURN_IF_ERROR(admin_client->call<pb::SetMaintenance>(request));
  cluster.print_result(
      {{"name", options.subject}, {"maintenance_s", convert_to_seconds(options.duration)}});
  return {};
}

Status rebalance_cluster(ClusterConnection& cluster, const OperatorOptions& options) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_unchecked_admin_client());
  pb::Rebalance::Request request;
  if (options.has_rate) request.set_copy_bytes_per_second(options.rate);
  RETURN_IF_ERROR(admin_client->call<pb::Rebalance>(request));
  const auto measure = [](const ClusterStatus& status) {
    return Progress{!status.is_rebalancing(), status.rebalance_remaining_bytes(),
                    status.rebalance_problem()};
  };
  ASSIGN_OR_RETURN(const auto status, options.should_wait
                                          ? wait_until_done(*admin_client, "rebalance", measure)
                                          : admin_client->get_status());
  Json result{{"is_rebalancing", status.is_rebalancing()},
              {"remaining_bytes", status.rebalance_remaining_bytes()}};
  if (!status.rebalance_problem().empty()) result["problem"] = status.rebalance_problem();
  cluster.print_result(result);
  return {};
}

// Sums the progress of the servers that run the scrub `scrub_id` or a later one.
struct ScrubTotals {
  ScrubTotals(const ClusterStatus& status, uint64_t scrub_id) {
    for (const pb::DataServerStatus& server : status.data_servers()) {
      const pb::ScrubProgress& scrub = server.scrub();
      const bool has_started = scrub.scrub_id() >= scrub_id;
      if (has_started) {
        checked_bytes += scrub.checked_bytes();
        corrupt_count += scrub.corrupt_count();
        repaired_count += scrub.repaired_count();
      }
      if ((has_started && scrub.is_done()) || server.state() == "drained") continue;
      if (server.state() == "down") {
        skipped_servers.push_back(server.name());
        continue;
      }
      progress.is_done = false;
      progress.remaining_bytes +=
          has_started ? scrub.total_bytes() - std::min(scrub.checked_bytes(), scrub.total_bytes())
                      : server.used_bytes();
    }
  }

  Progress progress{.is_done = true};
  uint64_t checked_bytes = 0;
  uint64_t corrupt_count = 0;
  uint64_t repaired_count = 0;
  std::vector<std::string> skipped_servers;
};

Status scrub_cluster(ClusterConnection& cluster, const OperatorOptions& options) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_unchecked_admin_client());
  pb::StartScrub::Request request;
  request.set_bytes_per_second(options.rate);
  ASSIGN_OR_RETURN(const auto reply, admin_client->call<pb::StartScrub>(request));
  if (!options.should_wait) {
    cluster.print_result({{"scrub_id", reply.scrub_id()}});
    return {};
  }
  // Servers are reported as down for a moment after a restart or a metadata failover.
  auto last_progress_time = Clock::now();
  const auto measure = [&](const ClusterStatus& status) {
    ScrubTotals totals(status, reply.scrub_id());
    if (!totals.progress.is_done || status.term_age_ns() < kBlockedTimeout.count()) {
      last_progress_time = Clock::now();
    }
    if (!totals.skipped_servers.empty()) {
      totals.progress.is_done = Clock::now() - last_progress_time > kBlockedTimeout;
    }
    return totals.progress;
  };
  ASSIGN_OR_RETURN(const auto status, wait_until_done(*admin_client, "scrub", measure));
  const ScrubTotals totals(status, reply.scrub_id());
  cluster.print_result({{"scrub_id", reply.scrub_id()},
                        {"checked_bytes", totals.checked_bytes},
                        {"corrupt_count", totals.corrupt_count},
                        {"repaired_count", totals.repaired_count},
                        {"skipped_servers", totals.skipped_servers}});
  if (totals.repaired_count < totals.corrupt_count) {
    return make_error(ErrorCode::kCorrupt, "scrub repaired only {} of {} corruptions",
                      totals.repaired_count, totals.corrupt_count);
  }
  if (totals.skipped_servers.empty()) return {};
  return make_error(ErrorCode::kIo, "scrub is incomplete, because these servers are down: {}",
                    absl::StrJoin(totals.skipped_servers, ", "));
}

void add_background_options(const ClientCommand<OperatorOptions>& target,
                            const std::string& rate_description) {
  target.command.add_flag("--wait", target.options.should_wait,
                          "Show progress and the remaining time until it is done");
  add_size_option(target.command, "--rate", target.options.rate, rate_description)
      ->each([&options = target.options](const std::string&) { options.has_rate = true; });
}

}  // namespace

void add_operator_commands(CLI::App& app) {
  auto recall = add_client_command(
      app, "recall", "Recall and fence the layouts of a file or client", recall_layouts);
  CLI::Option* path = recall.command.add_option("PATH", recall.options.subject, "File");
  add_size_option(recall.command, "--offset", recall.options.offset, "Start of the range")
      ->needs(path);
  add_size_option(recall.command, "--length", recall.options.length, "Length of the range")
      ->needs(path);
  recall.command.add_option("--client", recall.options.client, "Id or name")->excludes(path);

  auto evict = add_client_command(
      app, "evict", "End a client's lease, which discards its uncommitted writes", evict_client);
  evict.command.add_option("CLIENT", evict.options.subject, "Id or name")->required();

  auto drain =
      add_client_command(app, "drain", "Move every replica off a data server", set_draining<true>);
  drain.command.add_option("NODE", drain.options.subject, "Data server")->required();
  const std::string copy_rate_description =
      "Bytes per second that each server copies, for all later moves";
  add_background_options(drain, copy_rate_description);

  auto undrain = add_client_command(app, "undrain", "Let a data server receive replicas again",
                                    set_draining<false>);
  undrain.command.add_option("NODE", undrain.options.subject, "Data server")->required();

  auto remove = add_client_command(app, "remove", "Forget a drained data server", remove_server);
  remove.command.add_option("NODE", remove.options.subject, "Data server")->required();

  auto maintenance = add_client_command(
      app, "maintenance", "Postpone the repairs for an absent data server", set_maintenance);
  maintenance.command.add_option("NODE", maintenance.options.subject, "Data server")->required();
  add_duration_option(maintenance.command, "--duration", maintenance.options.duration,
                      "Time from now in which its absence starts no repair; 0s ends it")
      ->required();

  add_background_options(
      add_client_command(app, "rebalance", "Even out the usage of the data servers",
                         rebalance_cluster),
      copy_rate_description);
  add_background_options(
      add_client_command(app, "scrub", "Verify and repair the checksums of all data",
                         scrub_cluster),
      "Bytes per second that each server reads; no limit by default");
}

}  // namespace leasefs::cli
