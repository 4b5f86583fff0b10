#include "fuse/process/path_call.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <climits>

#include "common/combining_lock.h"

namespace leasefs::fuse {
namespace {

// Pages are a multiple of this size, so an aligned chunk is mapped as a whole.
constexpr uint64_t kChunkSize = 512;

struct PathArgument {
  size_t index = 0;
  bool changes_entry = false;
  bool opens_for_reading = false;
  std::optional<int> writing_open_flags;
};

PathArgument describe_open(size_t index, uint64_t flags) {
  constexpr uint64_t kOtherUses = O_ACCMODE | O_CREAT | O_TRUNC | O_DIRECTORY | O_PATH;
  const uint64_t use = flags & (kOtherUses | O_EXCL) & ~uint64_t{O_CREAT};
  return {index, (flags & O_CREAT) != 0, (flags & (kOtherUses | O_NOATIME)) == O_RDONLY,
          use == O_WRONLY || use == O_RDWR ? std::optional(static_cast<int>(flags)) : std::nullopt};
}

std::optional<PathArgument> find_path_argument(const SystemCall& call) {
  switch (call.number) {
    case SYS_openat:
      return describe_open(1, call.arguments[2]);
    case SYS_mkdirat:
    case SYS_mknodat:
    case SYS_unlinkat:
      return PathArgument{1, true};
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_fchmodat:
    case SYS_fchownat:
    case SYS_linkat:
    case SYS_newfstatat:
    case SYS_openat2:
    case SYS_readlinkat:
    case SYS_renameat:
    case SYS_renameat2:
    case SYS_statx:
    case SYS_utimensat:
      return PathArgument{1};
#ifdef SYS_open  // Newer architectures have only the calls above.
    case SYS_open:
      return describe_open(0, call.arguments[1]);
    case SYS_creat:
    case SYS_mkdir:
    case SYS_rmdir:
    case SYS_unlink:
      return PathArgument{0, true};
    case SYS_access:
    case SYS_chmod:
    case SYS_chown:
    case SYS_lchown:
    case SYS_link:
    case SYS_lstat:
    case SYS_readlink:
    case SYS_rename:
    case SYS_stat:
#endif
    case SYS_chdir:
    case SYS_execve:
    case SYS_getxattr:
    case SYS_lgetxattr:
    case SYS_listxattr:
    case SYS_llistxattr:
    case SYS_statfs:
    case SYS_truncate:
      return PathArgument{0};
    default:
      return std::nullopt;
  }
}

std::optional<std::string> read_string(pid_t thread_id, uint64_t address) {
  std::string text;
  while (text.size() < PATH_MAX) {
    std::array<char, kChunkSize> chunk{};
    const uint64_t start = address + text.size();
    const iovec local{chunk.data(), kChunkSize - start % kChunkSize};
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const iovec remote{reinterpret_cast<void*>(start), local.iov_len};
    const ssize_t size = process_vm_readv(thread_id, &local, 1, &remote, 1, 0);
    if (size <= 0) break;
    const std::string_view bytes(chunk.data(), size);
    const size_t end = bytes.find('\0');
    text += bytes.substr(0, end);
    if (end != std::string_view::npos) return text;
  }
  return std::nullopt;
}

}  // namespace

std::optional<PathCall> read_path_call(pid_t thread_id) {
  announce_blocking();
  const std::optional<SystemCall> call = read_system_call(thread_id);
  const std::optional<PathArgument> argument = call ? find_path_argument(*call) : std::nullopt;
  if (!call || !argument) return std::nullopt;
  std::optional<std::string> path = read_string(thread_id, call->arguments.at(argument->index));
  if (!path) return std::nullopt;
  return PathCall{*call,
                  std::move(*path),
                  argument->changes_entry,
                  argument->opens_for_reading,
                  argument->writing_open_flags,
                  argument->index == 0 ? AT_FDCWD : static_cast<int>(call->arguments[0])};
}

}  // namespace leasefs::fuse
