// The entry point of the `leasefs` program.
#include <fcntl.h>
#include <openssl/crypto.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <iostream>

#include "cli/commands.h"
#include "cli/literal_arguments.h"
#include "cli/output.h"

namespace {

// Servers and benchmarks hold thousands of connections, far above the usual soft limit of 1024.
void raise_open_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// A socket would otherwise get the number of a closed stream, and its input or output. The
// replacement is open in the wrong direction, so using it fails as before.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

// Standard output is reserved for results. SPDLOG_LEVEL overrides the level.
void configure_logging() {
  spdlog::set_default_logger(spdlog::stderr_color_mt("leasefs"));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %^%l%$: %v");
  spdlog::cfg::load_env_levels();
}

// CLI11 reports a misspelled subcommand as a missing one.
std::string describe_usage_error(const CLI::App* app, const CLI::Error& error) {
  const std::vector<std::string> unknown_arguments = leasefs::cli::list_unknown_arguments(*app);
  const std::string message =
      unknown_arguments.empty() ? error.what() : CLI::ExtrasError(unknown_arguments).what();
  // The arguments can be names that the shell has expanded.
  return CLI::FailureMessage::simple(
      app, CLI::Error(error.get_name(), leasefs::cli::escape_text(message)));
}

void add_subcommands(CLI::App& app) {
  app.require_subcommand(1);
  leasefs::cli::add_cluster_commands(app);
  leasefs::cli::add_file_commands(app);
  leasefs::cli::add_inspection_commands(app);
  leasefs::cli::add_find_commands(app);
  leasefs::cli::add_top_command(app);
  leasefs::cli::add_striping_commands(app);
  leasefs::cli::add_migrate_command(app);
  leasefs::cli::add_operator_commands(app);
  leasefs::cli::add_quota_commands(app);
  leasefs::cli::add_qos_commands(app);
  leasefs::cli::add_trash_commands(app);
  leasefs::cli::add_key_commands(app);
  leasefs::cli::add_bench_commands(app);
  leasefs::cli::add_mount_command(app);
  leasefs::cli::add_run_command(app);
  leasefs::cli::add_keygen_command(app);
  leasefs::cli::add_etcd_commands(app);
  leasefs::cli::add_metadata_server_command(app);
  leasefs::cli::add_data_server_command(app);
  leasefs::cli::add_backup_commands(app);
  leasefs::cli::add_lost_found_commands(app);
}

}  // namespace

int main(int argc, char** argv) {
  // The program that `leasefs run` executes would inherit these.
  if (argc < 2 || std::string_view(argv[1]) != leasefs::cli::kRunCommandName) {
    reserve_standard_descriptors();
    raise_open_file_limit();
    std::signal(SIGPIPE, SIG_IGN);
  }
  configure_logging();
  // gRPC's threads outlive main(), and may still use OpenSSL while exit handlers run.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

  const bool is_mount_helper = std::string_view(program_invocation_short_name) == "mount.leasefs";
  CLI::App app("A parallel file system for shared-file checkpoints",
               is_mount_helper ? "mount.leasefs" : "leasefs");
  app.set_version_flag("--version", "leasefs " LEASEFS_VERSION);
  app.failure_message(describe_usage_error);
  if (is_mount_helper) {
    leasefs::cli::configure_mount_helper(app);
  } else {
    add_subcommands(app);
  }

  try {
    leasefs::cli::parse_literal_arguments(app, {argv + std::min(argc, 1), argv + argc});
  } catch (const CLI::ParseError& error) {
    if (const int exit_status = app.exit(error)) return exit_status;
  }
  const leasefs::Status status = leasefs::cli::check_standard_output();
  if (status) return EXIT_SUCCESS;
  std::cerr << "leasefs: " << status.error().message << '\n';
  return EXIT_FAILURE;
}
