// `leasefs mount`, and `mount.leasefs`, which mount(8) runs for the type "leasefs".
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <optional>

#include "cli/commands.h"
#include "fuse/lifecycle/mount.h"
#include "system/files.h"

namespace leasefs::cli {
namespace {

// At boot, the servers may start later than the clients.
constexpr Duration kMountHelperWaitDuration = 600s;

struct MountArguments {
  fuse::MountOptions options;
  std::vector<std::string> option_lists;
  bool is_foreground = false;
  bool is_dry_run = false;
};

// Releases the caller's terminal, pipes and working directory.
void detach_from_caller(const system::FileDescriptor& log) {
  const system::FileDescriptor input(open("/dev/null", O_RDONLY));
  dup2(input.get_number(), STDIN_FILENO);
  dup2(log.get_number(), STDOUT_FILENO);
  dup2(log.get_number(), STDERR_FILENO);
  setsid();
  std::filesystem::current_path("/");
}

// Returns in both processes: in the parent once the child has mounted, and in the child once it has
// unmounted. If the child fails to mount, it prints the error and the parent exits silently.
Status run_daemon(const fuse::MountOptions& options) {
  const std::string& log_path = options.log_path;
  const system::FileDescriptor log(
      open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (log.get_number() < 0) return make_system_error(errno, log_path);
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "pipe");
  const system::FileDescriptor reader(pipe_ends[0]);
  std::optional<system::FileDescriptor> writer(pipe_ends[1]);
  const pid_t child_id = fork();
  if (child_id < 0) return make_system_error(errno, "fork");
  char ready_byte = 0;
  if (child_id == 0) {
    return fuse::run_mount(options, log.get_number(), [&] {
      detach_from_caller(log);
      std::ignore = write(writer->get_number(), &ready_byte, 1);
    });
  }
  writer.reset();
  if (read(reader.get_number(), &ready_byte, 1) == 1) return {};
  int wait_status = 0;
  waitpid(child_id, &wait_status, 0);
  if (WIFEXITED(wait_status)) std::_Exit(EXIT_FAILURE);
  return make_error(ErrorCode::kIo, "the mount process received signal {}", WTERMSIG(wait_status));
}

Status run_mount_command(const MountArguments& arguments) {
  fuse::MountOptions options = arguments.options;
  options.allow_other_users |= geteuid() == 0;
  for (const std::string& text : arguments.option_lists) {
    RETURN_IF_ERROR(fuse::apply_option_list(text, options));
  }
  if (arguments.is_dry_run) return {};
  if (!arguments.is_foreground) return run_daemon(options);
  return fuse::run_mount(options, STDERR_FILENO,
                         [&] { spdlog::info("mounted {}", options.mount_point.native()); });
}

void add_common_options(CLI::App& command, MountArguments& arguments) {
  command.add_option("MOUNTPOINT", arguments.options.mount_point, "An existing directory")
      ->required();
  command
      .add_option("-o", arguments.option_lists,
                  "Comma-separated: ro, subdirectory=PATH, wait=DURATION, log_file=PATH, "
                  "allow_other, and the generic options of fstab")
      ->allow_extra_args(false);
}

}  // namespace

void add_mount_command(CLI::App& app) {
  const auto arguments = std::make_shared<MountArguments>();
  CLI::App& command = *app.add_subcommand(
      "mount", "Mount the file system with FUSE; unmount it with `fusermount3 -u MOUNTPOINT`");
  add_config_option(command, arguments->options.config_path);
  add_common_options(command, *arguments);
  CLI::Option* foreground = command.add_flag("--foreground", arguments->is_foreground,
                                             "Stay attached and log to standard error");
  command
      .add_option("--log-file", arguments->options.log_path, "Append the daemon's log to this file")
      ->excludes(foreground);
  command.add_flag("--allow-other", arguments->options.allow_other_users,
                   "Admit other users, as a mount by root always does; needs user_allow_other in "
                   "/etc/fuse.conf");
  set_action(command, [arguments] { return run_mount_command(*arguments); });
}

void configure_mount_helper(CLI::App& app) {
  const auto arguments = std::make_shared<MountArguments>();
  arguments->options.wait_duration = kMountHelperWaitDuration;
  app.add_option("CONFIG_FILE", arguments->options.config_path, "Client configuration file")
      ->required();
  add_common_options(app, *arguments);
  app.add_flag("-f", arguments->is_dry_run, "Check the options, and do not mount");
  app.add_flag("-n,-s,-v")->description("Passed by mount(8); no effect");
  set_action(app, [arguments] {
    // `mount -a` recognizes a mounted fstab entry by its source.
    arguments->options.source_name = arguments->options.config_path;
    return run_mount_command(*arguments);
  });
}

}  // namespace leasefs::cli
