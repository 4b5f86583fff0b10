#include "fuse/process/ompio_inspection.h"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

#include "common/combining_lock.h"
#include "fuse/process/process_state.h"
#include "fuse/process/thread_status.h"

namespace leasefs::fuse {
namespace {

// Covers the frames of the C library's wrapper and of an interposed profiler.
constexpr size_t kInspectedStackWordCount = 32;

constexpr std::string_view kCallOpcode = "\xe8";
constexpr size_t kCallInstructionSize = 5;
// An indirect `jmp`: plain, after `endbr64`, and after `endbr64` with the prefix `bnd`.
constexpr std::array<std::string_view, 3> kPltOpcodes = {"\xff\x25", "\xf3\x0f\x1e\xfa\xff\x25",
                                                         "\xf3\x0f\x1e\xfa\xf2\xff\x25"};
// From the start of a wrapper. In glibc 2.36 the offset is below 90, and the size above 160.
constexpr uint64_t kMaxSystemCallOffset = 128;

constexpr std::array kOmpioCallNumbers = {SYS_pread64, SYS_preadv, SYS_pwrite64, SYS_pwritev};

// It makes ompio's system calls.
constexpr std::string_view kOmpioLibrary = "/mca_fbtl_posix.so";

// Returns the addresses of the first code that the process has loaded from a path with `path_part`.
std::optional<ByteRange> find_code(pid_t thread_id, std::string_view path_part) {
  std::ifstream table(fmt::format("/proc/{}/maps", thread_id));
  for (std::string range, permissions, rest; std::getline(table >> range >> permissions, rest);) {
    if (permissions == "r-xp" && rest.find(path_part) != std::string::npos) {
      char* separator = nullptr;
      const uint64_t start_address = std::strtoull(range.c_str(), &separator, 16);
      return ByteRange{start_address, std::strtoull(separator + 1, nullptr, 16)};
    }
  }
  return std::nullopt;
}

bool is_in_executable(pid_t thread_id, uintptr_t address) {
  std::error_code error;
  const auto path = std::filesystem::read_symlink(fmt::format("/proc/{}/exe", thread_id), error);
  const auto code = error ? std::nullopt : find_code(thread_id, path.native());
  return code && address >= code->offset && address < code->end;
}

// Large collective writes use POSIX aio. The C library's threads for it block all signals, even
// SIGSEGV, and their stacks do not show the submitter.
bool may_serve_posix_aio(pid_t thread_id) {
  const uint64_t blocked_signals = ThreadStatus::read_thread(thread_id).get_number("SigBlk", 16);
  return (blocked_signals & (uint64_t{1} << (SIGSEGV - 1))) != 0;
}

template <typename T>
std::optional<T> read_value(pid_t thread_id, uintptr_t address) {
  T value{};
  const iovec local{&value, sizeof(value)};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const iovec remote{reinterpret_cast<void*>(address), sizeof(value)};
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) <= 0) return std::nullopt;
  return value;
}

// Returns the target of the x86-64 instruction at `address`, if it consists of `opcode` and a
// 32-bit displacement.
std::optional<uintptr_t> decode_target(pid_t thread_id, uintptr_t address,
                                       std::string_view opcode) {
  const auto bytes = read_value<std::array<char, 8>>(thread_id, address);
  if (!bytes || !std::string_view(bytes->data(), bytes->size()).starts_with(opcode)) {
    return std::nullopt;
  }
  const auto displacement = read_value<int32_t>(thread_id, address + opcode.size());
  if (!displacement) return std::nullopt;
  return address + opcode.size() + sizeof(int32_t) + *displacement;
}

// True if `address` follows a call, through the PLT, of the function that has made `call`.
bool is_wrapper_return_address(pid_t thread_id, const SystemCall& call, uintptr_t address) {
  const auto plt_entry = decode_target(thread_id, address - kCallInstructionSize, kCallOpcode);
  if (!plt_entry) return false;
  return std::ranges::any_of(kPltOpcodes, [&](std::string_view opcode) {
    const auto got_entry = decode_target(thread_id, *plt_entry, opcode);
    const auto function = got_entry ? read_value<uintptr_t>(thread_id, *got_entry) : std::nullopt;
    return function && call.program_counter - *function < kMaxSystemCallOffset;
  });
}

}  // namespace

bool has_ompio_library(pid_t thread_id) {
  return find_code(thread_id, kOmpioLibrary).has_value();
}

CallOrigin find_call_origin(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (call && std::ranges::count(kOmpioCallNumbers, call->number) == 0) return CallOrigin::kOther;
  const std::optional<ByteRange> code = find_code(thread_id, kOmpioLibrary);
  if (!code) return CallOrigin::kOther;
  if (!call || may_serve_posix_aio(thread_id)) return CallOrigin::kPossiblyOmpio;
  const auto stack =
      read_value<std::array<uintptr_t, kInspectedStackWordCount>>(thread_id, call->stack_pointer);
  if (!stack) return CallOrigin::kPossiblyOmpio;
  const auto is_in_ompio = [&](uintptr_t word) { return word >= code->offset && word < code->end; };
  if (std::ranges::none_of(*stack, is_in_ompio)) return CallOrigin::kOther;
  // That address may be stale, in an uninitialized buffer. It counts unless the program itself
  // has called the wrapper: any library may be an interposed profiler.
  for (const uintptr_t word : *stack) {
    if (is_wrapper_return_address(thread_id, *call, word)) {
      return is_in_executable(thread_id, word) ? CallOrigin::kOther : CallOrigin::kOmpio;
    }
  }
  return CallOrigin::kOmpio;
}

ByteRange extend_to_call_end(pid_t thread_id, ByteRange request_range) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || (call->number != SYS_pwrite64 && call->number != SYS_pwritev)) return request_range;
  const uint64_t buffer_address = call->arguments[1];
  const uint64_t element_count = call->arguments[2];
  const uint64_t call_offset = call->arguments[3];
  uint64_t call_end = call_offset;
  if (call->number == SYS_pwrite64) {
    call_end += element_count;
  } else {
    for (uint64_t index = 0; index < std::min<uint64_t>(element_count, IOV_MAX); ++index) {
      const auto buffer = read_value<iovec>(thread_id, buffer_address + (index * sizeof(iovec)));
      if (!buffer) break;
      call_end += buffer->iov_len;
    }
  }
  if (call_offset > request_range.offset) return request_range;
  return {request_range.offset, std::max(request_range.end, std::min(call_end, kMaxFileSize))};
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
