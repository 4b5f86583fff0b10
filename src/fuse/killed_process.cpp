#include "fuse/killed_process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <fstream>
#include <string>
#include <vector>

namespace leasefs::fuse {
namespace {

// The index of `exit_code` among the fields of /proc/PID/stat that follow the command name.
constexpr size_t kExitCodeIndex = 49;

std::string read_thread_file(pid_t thread_id, std::string_view name) {
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name));
  std::string text;
  std::getline(file, text, '\0');
  return text;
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

}  // namespace leasefs::fuse
