#include "fuse/ompio_inspection.h"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <string>

#include "common/combining_lock.h"
#include "fuse/process_state.h"
#include "fuse/thread_status.h"
#include "protocol/segments.h"

namespace leasefs::fuse {
namespace {

// Covers the frames of the C library's wrapper and of an interposed profiler.
constexpr size_t kInspectedStackWordCount = 32;

constexpr std::array kOmpioCallNumbers = {SYS_pread64, SYS_preadv, SYS_pwrite64, SYS_pwritev};

// Returns the addresses of the code that makes ompio's system calls, if the process has loaded it.
std::optional<ByteRange> find_ompio_code(pid_t thread_id) {
  std::ifstream table(fmt::format("/proc/{}/maps", thread_id));
  for (std::string range, permissions, rest; std::getline(table >> range >> permissions, rest);) {
    if (permissions == "r-xp" && rest.find("/mca_fbtl_posix.so") != std::string::npos) {
      char* separator = nullptr;
      const uint64_t start_address = std::strtoull(range.c_str(), &separator, 16);
      return ByteRange{start_address, std::strtoull(separator + 1, nullptr, 16)};
    }
  }
  return std::nullopt;
}

// Large collective writes use POSIX aio. The C library's threads for it block all signals, even
// SIGSEGV, and their stacks do not show the submitter.
bool may_serve_posix_aio(pid_t thread_id) {
  const uint64_t blocked_signals = ThreadStatus::read_thread(thread_id).get_number("SigBlk", 16);
  return (blocked_signals & (uint64_t{1} << (SIGSEGV - 1))) != 0;
}

}  // namespace

CallOrigin find_call_origin(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (call && std::ranges::count(kOmpioCallNumbers, call->number) == 0) return CallOrigin::kOther;
  const std::optional<ByteRange> code = find_ompio_code(thread_id);
  if (!code) return CallOrigin::kOther;
  if (!call || may_serve_posix_aio(thread_id)) return CallOrigin::kPossiblyOmpio;
  std::array<uintptr_t, kInspectedStackWordCount> stack{};
  const iovec local{stack.data(), sizeof(stack)};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const iovec remote{reinterpret_cast<void*>(call->stack_pointer), sizeof(stack)};
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) < 0) return CallOrigin::kPossiblyOmpio;
  const bool has_return_address = std::ranges::any_of(
      stack, [&](uintptr_t word) { return word >= code->offset && word < code->end; });
  return has_return_address ? CallOrigin::kOmpio : CallOrigin::kOther;
}

std::shared_future<CallOrigin> start_origin_search(pid_t thread_id) {
  const auto search = std::make_shared<std::packaged_task<CallOrigin()>>(
      [thread_id] { return find_call_origin(thread_id); });
  auto origin = search->get_future().share();
  try {
    start_background_thread("leasefs-origin", [search] { (*search)(); }).detach();
  } catch (const std::system_error&) {
    return {};
  }
  return origin;
}

}  // namespace leasefs::fuse
