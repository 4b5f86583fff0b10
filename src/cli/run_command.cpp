// `leasefs run`.
#include <absl/strings/match.h>
#include <unistd.h>

#include "cli/commands.h"
#include "intercept/requests.h"
#include "system/process.h"

namespace leasefs::cli {
namespace {

Status run_with_interception(const std::vector<std::string>& command) {
  const std::string library_path = system::get_program_path().parent_path().parent_path() / "lib" /
                                   LEASEFS_INTERCEPT_LIBRARY_NAME;
  if (access(library_path.c_str(), R_OK) != 0) return make_system_error(errno, library_path);
  if (library_path.find_first_of(" :") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "LD_PRELOAD cannot name {}, whose path has a space or a colon", library_path);
  }
  // Earlier entries, such as tracers, still see every call.
  const char* variable = getenv("LD_PRELOAD");
  std::string libraries = variable == nullptr ? "" : variable;
  if (!absl::StrContains(libraries, LEASEFS_INTERCEPT_LIBRARY_NAME)) {
    libraries += (libraries.empty() ? "" : ":") + library_path;
  }
  if (setenv("LD_PRELOAD", libraries.c_str(), /*overwrite=*/1) != 0) {
    return make_system_error(errno, "cannot set LD_PRELOAD");
  }
  return system::replace_process(command);
}

}  // namespace

void add_run_command(CLI::App& app) {
  auto arguments = std::make_shared<std::vector<std::string>>();
  CLI::App& command = *app.add_subcommand(
      kRunCommandName, "Run a program whose small writes to mounts go through shared memory");
  command.add_option("program", *arguments, "After --, the program and its arguments")->required();
  set_action(command, [arguments] { return run_with_interception(*arguments); });
}

}  // namespace leasefs::cli
