#include "fuse/calling_thread.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>

namespace leasefs::fuse {
namespace {

// The index of `exit_code` among the fields of /proc/PID/stat that follow the command name.
constexpr size_t kExitCodeIndex = 49;

std::string read_thread_file(pid_t thread_id, std::string_view name) {
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name));
  std::ostringstream text;
  text << file.rdbuf();
  return text.str();
}

}  // namespace

bool is_thread_killed(pid_t thread_id) {
  // An exiting thread has released its memory. Test that first: `stat` takes a lock that execve
  // holds while it closes descriptors, so reading it then would deadlock.
  if (!read_thread_file(thread_id, "statm").starts_with("0 ")) return false;
  const std::string line = read_thread_file(thread_id, "stat");
  const std::vector<std::string> fields =
      absl::StrSplit(line.substr(line.rfind(')') + 1), ' ', absl::SkipEmpty());
  int wait_status = 0;
  return fields.size() > kExitCodeIndex && absl::SimpleAtoi(fields[kExitCodeIndex], &wait_status) &&
         WIFSIGNALED(wait_status);
}

bool is_mpi_rank(pid_t thread_id) {
  const std::vector<std::string> variables =
      absl::StrSplit(read_thread_file(thread_id, "environ"), '\0');
  return std::ranges::any_of(variables, [](const std::string& variable) {
    return variable.starts_with("PMIX_RANK=") || variable.starts_with("PMI_RANK=");
  });
}

}  // namespace leasefs::fuse
