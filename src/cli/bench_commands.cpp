// `leasefs bench checkpoint`, `history`, `metadata`, `recall` and `failover`.
#include <csignal>

#include "bench/checkpoint.h"
#include "bench/failover.h"
#include "bench/history.h"
#include "bench/recall.h"
#include "bench/small_files.h"
#include "cli/cluster_connection.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cluster/local_cluster.h"
#include "protocol/redundancy_scheme.h"

namespace leasefs::cli {
namespace {

constexpr uint32_t kMaxClientCount = 1'000'000;

struct BenchFlags {
  bench::JobOptions job;
  bool is_json = false;
  bench::RankRange ranks;
  uint32_t node_index = 0;
  uint32_t node_count = 0;
  uint64_t progress_total_bytes = 0;  // Of one write or verify phase, on all machines.
};

// The flags of one subcommand, which live as long as its action.
template <typename Options>
struct Benchmark : BenchFlags {
  Options options;
};

CLI::Option* add_count_option(CLI::App& command, const std::string& name, uint32_t& target,
                              const std::string& description) {
  CLI::Option* option = command.add_option(name, target, description);
  if (target != 0) option->capture_default_str();
  return option->check(CLI::Range(1U, kMaxClientCount).description(""));
}

void add_common_options(CLI::App& command, BenchFlags& flags) {
  bench::JobOptions& job = flags.job;
  add_config_option(command, job.target.config_path);
  command.add_flag("--json", flags.is_json, "Print only the JSON line");
  add_count_option(command, "--clients", job.client_count, "Writing clients, on all machines");
  add_count_option(command, "--clients-per-process", job.clients_per_process,
                   "Default: one process per core");
  command.add_flag("!--no-shared-connections", job.target.share_connections,
                   "Give each client its own data server connections");
  command.add_flag("--relaxed-ordering", job.target.open_options.relaxed_ordering,
                   "Skip the ordering wait of each write");
  command.add_option("--directory", job.directory, "Directory in the file system under test");
  command.add_option("--seed", job.seed, "Selects the data and the rank sizes; default: random");
}

void add_mount_option(CLI::App& command, BenchFlags& flags) {
  command
      .add_option("--mount", flags.job.target.mount_directories,
                  "Use POSIX calls on these mounts of one file system, in rotation")
      ->delimiter(',')
      ->check(CLI::ExistingDirectory);
}

void add_machine_options(CLI::App& command, BenchFlags& flags) {
  CLI::App& group = *command.add_option_group("Several machines");
  group.add_option("--coordinator", flags.job.coordinator_address,
                   "HOST:PORT on which the machine with rank 0 listens");
  CLI::Option* rank_count =
      add_count_option(group, "--rank-count", flags.ranks.count, "Ranks of this machine");
  group.add_option("--rank-offset", flags.ranks.offset, "Its first rank")->needs(rank_count);
  CLI::Option* node_count =
      add_count_option(group, "--node-count", flags.node_count, "Divide the ranks evenly")
          ->excludes(rank_count);
  group.add_option("--node-index", flags.node_index, "This machine, from 0")->needs(node_count);
  add_duration_option(group, "--join-timeout", flags.job.join_timeout, "Wait for other machines");
}

bench::RankRange select_local_ranks(const BenchFlags& flags) {
  if (flags.ranks.count != 0) return flags.ranks;
  const auto get_first_rank = [&](uint64_t node_index) -> uint32_t {
    return node_index * flags.job.client_count / std::max(1U, flags.node_count);
  };
  const uint32_t offset = get_first_rank(flags.node_index);
  return {offset, get_first_rank(flags.node_index + 1) - offset};
}

// Without --mount, --directory may be a path on a mount.
Status resolve_directory(bench::JobOptions& job) {
  if (!job.target.mount_directories.empty() || job.directory.empty()) return {};
  ClusterConnection cluster(job.target.config_path, /*is_json=*/false);
  ASSIGN_OR_RETURN(job.directory, cluster.resolve_path_text(job.directory, FinalSymlink::kFollow));
  job.target.config_path = cluster.get_config_path();
  return {};
}

// The JSON line is always the last one, also after an error.
Status run_benchmark(const BenchFlags& flags,
                     const std::function<Result<Json>(const bench::JobOptions&)>& run) {
  bench::JobOptions job = flags.job;
  job.local_ranks = select_local_ranks(flags);
  const uint64_t local_bytes =
      flags.progress_total_bytes / job.client_count * job.local_ranks->count;
  ProgressBar progress_bar;
  job.on_progress = [&](const std::string& phase, uint64_t byte_count) {
    if (phase == bench::kWritePhase || phase == bench::kVerifyPhase) {
      progress_bar.show_progress(phase, byte_count, local_bytes);
    }
  };
  const Result<Json> result = resolve_directory(job).and_then([&] { return run(job); });
  progress_bar.clear_line();
  if (!result) {
    print_result({{"verified", false}, {"error", result.error().message}}, /*is_json=*/true);
    return tl::unexpected(result.error());
  }
  if (!flags.is_json) fmt::print("{}\n", format_as_text(*result));
  print_result(*result, /*is_json=*/true);
  if (result->at("verified").get<bool>()) return {};
  return make_error(ErrorCode::kCorrupt, "verification failed; see \"mismatches\" in the result");
}

template <typename Options>
void set_benchmark_action(CLI::App& command, std::shared_ptr<Benchmark<Options>> flags,
                          Result<Json> (*run)(const bench::JobOptions&, const Options&)) {
  set_action(command, [flags, run] {
    if constexpr (std::is_same_v<Options, bench::CheckpointOptions>) {
      flags->progress_total_bytes = flags->options.size;
    }
    return run_benchmark(*flags, [&](const auto& job) { return run(job, flags->options); });
  });
}

// Adds a benchmark that also runs on mounts and across machines.
template <typename Options>
std::pair<CLI::App&, Benchmark<Options>&> add_file_benchmark(
    CLI::App& group, const std::string& name, const std::string& description,
    Result<Json> (*run)(const bench::JobOptions&, const Options&)) {
  CLI::App& command = *group.add_subcommand(name, description);
  auto flags = std::make_shared<Benchmark<Options>>();
  add_common_options(command, *flags);
  add_mount_option(command, *flags);
  add_machine_options(command, *flags);
  set_benchmark_action(command, flags, run);
  return {command, *flags};
}

void add_pattern_option(CLI::App& command, const std::string& name, bench::PatternKind& target,
                        const std::vector<std::string>& choices, const std::string& description) {
  const auto store = [&target](const std::string& text) {
    target = bench::get_pattern_names().at(text);
  };
  command.add_option_function<std::string>(name, store, description)
      ->check(CLI::IsMember(choices))
      ->default_str(choices.front());
}

void add_reader_option(CLI::App& command, BenchFlags& flags, const std::string& description) {
  command.add_option("--readers", flags.job.reader_count, description)
      ->check(CLI::Range(0U, kMaxClientCount).description(""));
  command.add_flag("--readers-on-coordinator", flags.job.has_readers_on_coordinator,
                   "Run all readers on the machine with rank 0");
}

void add_checkpoint_command(CLI::App& group) {
  auto [command, flags] =
      add_file_benchmark(group, "checkpoint", "Write and verify a checkpoint in shared files",
                         bench::run_checkpoint_benchmark);
  bench::CheckpointOptions& options = flags.options;
  add_size_option(command, "--size", options.size, "Size of all files together");
  command.add_option("--data-file", options.data_file_path,
                     "Write repetitions of this file instead of incompressible bytes");
  add_count_option(command, "--files", options.file_count, "Shared files");
  command
      .add_option("--erasure-coding", flags.job.erasure_coding,
                  "K+M data and parity shards, as in 8+2; --directory must be new")
      ->group("")  // Hidden from --help, because only test clusters accept it.
      ->check([](const std::string& text) {
        const Result<RedundancyScheme> scheme = parse_erasure_coding(text);
        return scheme ? std::string() : scheme.error().message;
      });
  add_pattern_option(command, "--pattern", options.pattern,
                     {"segmented", "strided", "grid", "mesh"}, "Decomposition of the writers");
  add_pattern_option(command, "--read-pattern", options.read_pattern, {"contiguous", "strided"},
                     "Decomposition of the verifying clients");
  add_size_option(command, "--record-size", options.record_size,
                  "Default: 1 to 16 MiB (segmented), 47008 (strided) or 3992 (grid, mesh)");
  add_count_option(command, "--records-per-call", options.records_per_call, "For vectored calls");
  command.add_option("--skew", options.skew, "Zipf exponent of the ranks' shares")
      ->check(CLI::Range(0.0, 10.0));
  add_count_option(command, "--repeat", options.repeat_count,
                   "Checkpoints in a row; each is deleted while the next is written");
  add_reader_option(command, flags, "Clients that read an older checkpoint during the write");
  add_size_option(command, "--reader-size", options.analysis_read_size, "Size of each such read");
  add_duration_option(command, "--reader-interval", options.analysis_read_interval,
                      "Pause after each such read");
  command.add_flag("--reader-reopens", options.reopens_for_analysis,
                   "Open and close the file for each such read");
  command.add_flag("--keep", options.keep_files, "Keep the last checkpoint");
  command.add_flag("--verify-only", options.verify_only,
                   "Verify what a run with --keep, the same --seed and the same options wrote");
  command.add_flag("--series", options.report_series, "Report the write rate over time");
  command.add_flag("--timeline", options.report_timeline,
                   "Report what each data server and client did over time");
}

void add_history_command(CLI::App& group) {
  auto [command, flags] =
      add_file_benchmark(group, "history", "Append and commit records while readers follow",
                         bench::run_history_benchmark);
  add_count_option(command, "--records", flags.options.record_count, "Records to append");
  add_size_option(command, "--record-size", flags.options.record_size, "Shared by all writers");
  add_reader_option(command, flags, "Clients that follow the file");
}

void add_metadata_command(CLI::App& group) {
  auto [command, flags] =
      add_file_benchmark(group, "metadata", "Create, stat, read and remove files of single clients",
                         bench::run_small_file_benchmark);
  add_count_option(command, "--files-per-client", flags.options.files_per_client,
                   "All in one directory");
  add_size_option(command, "--file-size", flags.options.file_size, "May be 0");
}

void add_load_option(CLI::App& command, bench::WriteLoadOptions& load) {
  add_duration_option(command, "--write-interval", load.interval,
                      "Mean pause of a client between two 4 KiB writes");
}

void add_recall_command(CLI::App& group) {
  CLI::App& command =
      *group.add_subcommand("recall", "Recall one file from writing clients, and check the fence");
  auto flags = std::make_shared<Benchmark<bench::RecallOptions>>();
  add_common_options(command, *flags);
  add_machine_options(command, *flags);
  add_size_option(command, "--file-size", flags->options.file_size, "Size of the sparse file");
  add_load_option(command, flags->options.load);
  set_benchmark_action(command, flags, bench::run_recall_benchmark);
}

struct FailoverFlags : bench::FailoverOptions {
  std::string cluster_directory;
  bool should_pause = false;
};

Status signal_node(const std::string& cluster_directory, const std::string& name,
                   int signal_number) {
  ASSIGN_OR_RETURN(const auto node, cluster::Node::parse_name(cluster_directory, name));
  if (!node.find_process()) {
    return make_error(ErrorCode::kNotFound, "{} is not a running node of {}", name,
                      cluster_directory);
  }
  node.send_signal(signal_number);
  return {};
}

Result<Json> run_local_failover(const bench::JobOptions& job_options, const FailoverFlags& flags) {
  const std::string& directory = flags.cluster_directory;
  bench::JobOptions job = job_options;
  job.target.config_path = std::filesystem::path(directory) / "client.toml";
  bench::FailoverOptions options = flags;
  if (options.layout_count == 0) options.layout_count = job.client_count;
  options.stop_node = [&](const std::string& name) {
    return signal_node(directory, name, flags.should_pause ? SIGSTOP : SIGKILL);
  };
  options.restore_node = [&](const std::string& name) {
    return flags.should_pause ? signal_node(directory, name, SIGCONT)
                              : cluster::start_node(directory, name);
  };
  return bench::run_failover_benchmark(job, options);
}

void add_failover_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "failover", "Kill the active metadata server of a local cluster under write load");
  auto flags = std::make_shared<Benchmark<FailoverFlags>>();
  add_common_options(command, *flags);
  command.get_option("--config")->description("Unused: --dir has the configuration");
  command.add_option("--dir", flags->options.cluster_directory, "Directory of the cluster")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--layouts", flags->options.layout_count, "Default: one per client");
  command.add_flag("--pause", flags->options.should_pause, "Send SIGSTOP in place of SIGKILL");
  add_load_option(command, flags->options.load);
  set_benchmark_action(command, flags, run_local_failover);
}

}  // namespace

void add_bench_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("bench", "Measure and verify a workload");
  group.require_subcommand(1);
  add_checkpoint_command(group);
  add_history_command(group);
  add_metadata_command(group);
  add_recall_command(group);
  add_failover_command(group);
}

}  // namespace leasefs::cli
