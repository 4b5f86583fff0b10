#include "fuse/process/aio_inspection.h"

#include <fmt/format.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <span>
#include <sstream>
#include <utility>

#include "common/combining_lock.h"
#include "fuse/process/process_inspection.h"

namespace leasefs::fuse {
namespace {

constexpr uint64_t kMaxControlBlockCount = 1024;  // UIO_MAXIOV, for one process_vm_readv().
// The highest count of submission queue entries, of 128 bytes each.
constexpr uint64_t kMaxSubmissionQueueSize = uint64_t{32768} * 128;

iovec make_remote_range(uint64_t address, size_t size) {
  return {reinterpret_cast<void*>(address), size};  // NOLINT(performance-no-int-to-ptr)
}

template <typename T>
bool read_memory(pid_t thread_id, std::span<const iovec> sources, std::vector<T>& values) {
  const iovec destination{values.data(), values.size() * sizeof(T)};
  return std::cmp_equal(
      process_vm_readv(thread_id, &destination, 1, sources.data(), sources.size(), 0),
      destination.iov_len);
}

bool is_descriptor_of(pid_t thread_id, int64_t descriptor, uint64_t inode_number) {
  const Result<FileIdentity> identity =
      get_cached_identity(fmt::format("/proc/{}/fd/{}", thread_id, descriptor).c_str());
  return identity && identity->inode_number == inode_number;
}

// `address` is that of `block_count` pointers to control blocks. Returns nothing after an error.
std::optional<std::vector<uint64_t>> read_write_flags(pid_t thread_id, uint64_t address,
                                                      uint64_t block_count, uint64_t inode_number) {
  announce_blocking();  // The reads take the lock of the caller's address space.
  std::vector<uint64_t> addresses(block_count);
  std::vector<iovec> sources = {make_remote_range(address, block_count * sizeof(void*))};
  if (!read_memory(thread_id, sources, addresses)) return std::nullopt;
  sources.clear();
  for (const uint64_t block_address : addresses)
    sources.push_back(make_remote_range(block_address, sizeof(iocb)));
  std::vector<iocb> blocks(block_count);
  if (!read_memory(thread_id, sources, blocks)) return std::nullopt;

  std::map<uint32_t, bool> matches_by_descriptor;
  std::vector<uint64_t> flags;
  for (const iocb& block : blocks) {
    if (block.aio_lio_opcode != IOCB_CMD_PWRITE && block.aio_lio_opcode != IOCB_CMD_PWRITEV)
      continue;
    const auto [match, is_new] = matches_by_descriptor.try_emplace(block.aio_fildes);
    if (is_new) match->second = is_descriptor_of(thread_id, block.aio_fildes, inode_number);
    if (match->second) flags.push_back(block.aio_rw_flags);
  }
  return flags;
}

bool has_flag_in_call(pid_t thread_id, const SystemCall& call, uint64_t inode_number,
                      uint64_t flag) {
  for (uint64_t index = 0; index < call.arguments[1]; index += kMaxControlBlockCount) {
    const auto flags =
        read_write_flags(thread_id, call.arguments[2] + index * sizeof(void*),
                         std::min(kMaxControlBlockCount, call.arguments[1] - index), inode_number);
    if (!flags) break;
    if (std::ranges::any_of(*flags, [&](uint64_t value) { return (value & flag) != 0; })) {
      return true;
    }
  }
  return false;
}

// Some kernels before 6.12 map a submission queue so that no other process can read it.
bool has_flag_in_rings(pid_t thread_id, uint64_t inode_number, uint64_t flag) {
  const auto has_flag = [&](const io_uring_sqe& entry) {
    return (entry.opcode == IORING_OP_WRITE || entry.opcode == IORING_OP_WRITEV ||
            entry.opcode == IORING_OP_WRITE_FIXED) &&
           (entry.rw_flags & flag) != 0 &&
           ((entry.flags & IOSQE_FIXED_FILE) != 0 ||
            is_descriptor_of(thread_id, entry.fd, inode_number));
  };
  std::ifstream maps(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(maps, line);) {
    if (!line.ends_with("anon_inode:[io_uring]")) continue;
    uint64_t start = 0;
    uint64_t end = 0;
    uint64_t offset = 0;
    char separator = 0;
    std::string permissions;
    std::istringstream(line) >> std::hex >> start >> separator >> end >> permissions >> offset;
    if (offset != IORING_OFF_SQES) continue;
    const uint64_t size = std::min(end - start, kMaxSubmissionQueueSize);
    std::vector<io_uring_sqe> entries(size / sizeof(io_uring_sqe));
    if (read_memory(thread_id, std::array{make_remote_range(start, size)}, entries) &&
        std::ranges::any_of(entries, has_flag)) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::optional<std::vector<uint64_t>> list_aio_write_flags(pid_t thread_id, const SystemCall& call,
                                                          uint64_t inode_number) {
  if (call.arguments[1] > kMaxControlBlockCount) return std::nullopt;
  auto flags = read_write_flags(thread_id, call.arguments[2], call.arguments[1], inode_number);
  return flags && !flags->empty() ? std::move(flags) : std::nullopt;
}

bool has_submitted_flag(pid_t thread_id, uint64_t inode_number, uint64_t flag) {
  announce_blocking();
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call) return false;
  return call->number == SYS_io_submit ? has_flag_in_call(thread_id, *call, inode_number, flag)
                                       : has_flag_in_rings(thread_id, inode_number, flag);
}

bool may_write_asynchronously(pid_t thread_id) {
  constexpr int kFlagsField = 9;
  constexpr uint64_t kIoWorkerFlag = 0x10;  // PF_IO_WORKER.
  announce_blocking();
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{0}/task/{0}/stat", thread_id)), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));  // It ends the second field.
  for (int number = 3; number < kFlagsField; ++number) fields >> text;
  if (uint64_t flags = 0; !(fields >> flags) || (flags & kIoWorkerFlag) != 0) return true;
  text.clear();
  std::getline(std::ifstream(fmt::format("/proc/{}/maps", thread_id)), text, '\0');
  return text.empty() || text.find("/[aio]") != std::string::npos;
}

}  // namespace leasefs::fuse
