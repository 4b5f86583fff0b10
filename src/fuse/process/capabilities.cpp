#include "fuse/process/capabilities.h"

#include <fmt/format.h>
#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <string>

namespace leasefs::fuse {
namespace {

// Unlike /proc/PID/ns/user, anyone may read it. It is empty for a process that has exited.
std::string read_user_id_map(std::string_view process) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/uid_map", process)), text, '\0');
  return text;
}

}  // namespace

bool may_read_all_files(pid_t thread_id) {
  if (thread_id == 0) return false;  // capget() would describe this process.
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = thread_id};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  constexpr uint32_t kMask = (1U << CAP_DAC_READ_SEARCH) | (1U << CAP_DAC_OVERRIDE);
  if (syscall(SYS_capget, &header, sets.data()) != 0 || (sets[0].effective & kMask) == 0) {
    return false;
  }
  // Every user has all capabilities in a user namespace of their own.
  static const std::string own_map = read_user_id_map("self");
  return !own_map.empty() && read_user_id_map(std::to_string(thread_id)) == own_map;
}

}  // namespace leasefs::fuse
