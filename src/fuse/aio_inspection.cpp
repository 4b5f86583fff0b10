#include "fuse/aio_inspection.h"

#include <fmt/format.h>
#include <linux/aio_abi.h>
#include <sys/uio.h>

#include <fstream>
#include <map>
#include <span>
#include <sstream>
#include <utility>

#include "common/combining_lock.h"
#include "fuse/process_inspection.h"

namespace leasefs::fuse {
namespace {

constexpr uint64_t kMaxControlBlockCount = 1024;  // UIO_MAXIOV, for one process_vm_readv().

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

}  // namespace

std::optional<std::vector<uint64_t>> list_aio_write_flags(pid_t thread_id, const SystemCall& call,
                                                          uint64_t inode_number) {
  const uint64_t block_count = call.arguments[1];
  if (block_count > kMaxControlBlockCount) return std::nullopt;
  announce_blocking();  // The reads take the lock of the caller's address space.
  std::vector<uint64_t> addresses(block_count);
  std::vector<iovec> sources = {make_remote_range(call.arguments[2], block_count * sizeof(void*))};
  if (!read_memory(thread_id, sources, addresses)) return std::nullopt;
  sources.clear();
  for (const uint64_t address : addresses)
    sources.push_back(make_remote_range(address, sizeof(iocb)));
  std::vector<iocb> blocks(block_count);
  if (!read_memory(thread_id, sources, blocks)) return std::nullopt;

  std::map<uint32_t, bool> matches_by_descriptor;
  std::vector<uint64_t> flags;
  for (const iocb& block : blocks) {
    if (block.aio_lio_opcode != IOCB_CMD_PWRITE && block.aio_lio_opcode != IOCB_CMD_PWRITEV)
      continue;
    const auto [match, is_new] = matches_by_descriptor.try_emplace(block.aio_fildes);
    if (is_new) {
      const Result<FileIdentity> identity =
          get_cached_identity(fmt::format("/proc/{}/fd/{}", thread_id, block.aio_fildes).c_str());
      match->second = identity && identity->inode_number == inode_number;
    }
    if (match->second) flags.push_back(block.aio_rw_flags);
  }
  return flags.empty() ? std::nullopt : std::optional(std::move(flags));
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
