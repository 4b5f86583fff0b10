#include "fuse/process_state.h"

#include <fmt/format.h>
#include <sys/utsname.h>

#include <cerrno>
#include <csignal>
#include <cstring>
#include <fstream>

namespace leasefs::fuse {

bool is_thread_of_process(pid_t thread_id, pid_t process_id) {
  return tgkill(process_id, thread_id, 0) == 0 || errno == EPERM;
}

std::optional<uint64_t> identify_write_call(pid_t thread_id) {
  std::ifstream counters(fmt::format("/proc/{0}/task/{0}/io", thread_id));
  std::optional<uint64_t> sum;
  std::string name;
  // `syscw` increases when write() returns. aio and io_uring do not count there, but `write_bytes`
  // increases when their next write starts.
  for (uint64_t value = 0; counters >> name >> value;) {
    if (name == "syscw:" || name == "write_bytes:") sum = sum.value_or(0) + value;
  }
  return sum;
}

bool can_identify_asynchronous_writes() {
  static const bool kResult = [] {
    utsname system{};
    return uname(&system) == 0 && strverscmp(system.release, "6.9") >= 0;
  }();
  return kResult;
}

}  // namespace leasefs::fuse
