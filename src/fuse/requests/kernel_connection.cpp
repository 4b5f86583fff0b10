#include "fuse/requests/kernel_connection.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <sys/uio.h>

#include <cstring>

#include "fuse/operations/operations.h"

namespace leasefs::fuse {
namespace {

// The newest protocol that libfuse 3.14 decodes. Later features are enabled by flags alone.
constexpr uint32_t kProtocolMinorVersion = 38;
// Read-ahead, write-back and releases in progress.
constexpr uint16_t kMaxBackgroundRequestCount = 256;

// Flags of INIT that the headers of Linux 6.1 lack.
constexpr uint64_t kDirectIoAllowMmapFlag = uint64_t{1} << 36;
constexpr uint64_t kRequestTimeoutFlag = uint64_t{1} << 42;
constexpr uint64_t kHasSyncfsFlag = uint64_t{1} << 44;

// FUSE_ASYNC_DIO is missing because the mount reads the flags of a write from its system call,
// which must therefore wait. The metadata server applies the umask, which a default ACL replaces,
// and clears set-user-ID bits.
constexpr uint64_t kRequestedFlags = FUSE_INIT_EXT | FUSE_ASYNC_READ | FUSE_POSIX_LOCKS |
                                     FUSE_FLOCK_LOCKS | FUSE_ATOMIC_O_TRUNC | FUSE_BIG_WRITES |
                                     FUSE_MAX_PAGES | FUSE_AUTO_INVAL_DATA | FUSE_PARALLEL_DIROPS |
                                     FUSE_POSIX_ACL | FUSE_DONT_MASK | FUSE_HANDLE_KILLPRIV_V2 |
                                     kDirectIoAllowMmapFlag | kRequestTimeoutFlag | kHasSyncfsFlag;

// The offset of fuse_init_out::request_timeout, which those headers lack too.
constexpr size_t kRequestTimeoutOffset = offsetof(fuse_init_out, flags2) + 2 * sizeof(uint32_t);

constexpr uint32_t kFileOpenFlags = FOPEN_DIRECT_IO | FOPEN_PARALLEL_DIRECT_WRITES;

void write_reply(const FileSystem& file_system, uint64_t request_id, int error_number,
                 std::span<char> body = {}) {
  fuse_out_header header{.len = static_cast<uint32_t>(sizeof(header) + body.size()),
                         .error = -error_number,
                         .unique = request_id};
  const std::array parts = {iovec{&header, sizeof(header)}, iovec{body.data(), body.size()}};
  // It fails only if the request or the connection has ended.
  std::ignore = writev(fuse_session_fd(file_system.kernel_session), parts.data(), parts.size());
}

void pass_to_libfuse(const FileSystem& file_system, std::span<char> message) {
  const fuse_buf buffer{.size = message.size(), .mem = message.data()};
  fuse_session_process_buf(file_system.kernel_session, &buffer);
}

void answer_init(const FileSystem& file_system, fuse_in_header header, std::span<char> message) {
  fuse_init_in offer{};
  std::memcpy(&offer, message.data() + sizeof(header),
              std::min(sizeof(offer), message.size() - sizeof(header)));
  // libfuse serves nothing before it has seen INIT. The kernel ignores its reply to an unused id.
  const uint64_t request_id = std::exchange(header.unique, ~uint64_t{1});
  std::memcpy(message.data(), &header, sizeof(header));
  pass_to_libfuse(file_system, message);

  const KernelLimits& limits = file_system.kernel_limits;
  const uint64_t flags = kRequestedFlags & (offer.flags | uint64_t{offer.flags2} << 32);
  fuse_init_out reply{
      .major = FUSE_KERNEL_VERSION,
      .minor = kProtocolMinorVersion,
      .max_readahead = offer.max_readahead,
      .flags = static_cast<uint32_t>(flags),
      .max_background = kMaxBackgroundRequestCount,
      .congestion_threshold = kMaxBackgroundRequestCount * 3 / 4,
      .max_write = static_cast<uint32_t>(limits.request_page_count * get_page_size()),
      .time_gran = 1,
      .max_pages = limits.request_page_count,
      .flags2 = static_cast<uint32_t>(flags >> 32)};
  const std::span body(reinterpret_cast<char*>(&reply), sizeof(reply));
  if (limits.has_request_timeout) {
    std::memcpy(&body[kRequestTimeoutOffset], &kMaxRequestTimeoutSeconds, sizeof(uint16_t));
  }
  spdlog::info("FUSE protocol {}.{}: requests of up to {} pages, {} syncfs, {}", offer.major,
               offer.minor, limits.request_page_count,
               (flags & kHasSyncfsFlag) != 0 ? "with" : "without",
               limits.has_request_timeout
                   ? fmt::format("a request timeout of {} s", kMaxRequestTimeoutSeconds)
                   : "no request timeout");
  write_reply(file_system, request_id, 0, body);
}

void answer_syncfs(FileSystem& file_system, uint64_t request_id) {
  const HandleList handles = file_system.open_files.list_all_handles();
  std::vector<Task<Status>> commits;
  Status store_status;
  for (const auto& handle : handles) {
    if (handle->is_writable) commits.push_back(flush_if_open(*handle));
    if (store_status) store_status = check_stores(*handle);
  }
  Status status = file_system.context.run_task(
      wait_for_all(file_system.context.get_runtime(), std::move(commits)));
  if (status) status = store_status;
  if (!status) spdlog::warn("syncfs: {}", status.error().message);
  write_reply(file_system, request_id, status ? 0 : convert_to_errno(status.error().code));
}

template <typename Body>
int reply_with_body(fuse_req_t request, const Body& body) {
  return fuse_reply_buf(request, reinterpret_cast<const char*>(&body), sizeof(body));
}

fuse_attr encode_kernel_attributes(const struct stat& status) {
  fuse_attr attributes{};
  attributes.ino = status.st_ino;
  attributes.size = status.st_size;
  attributes.blocks = status.st_blocks;
  attributes.atime = status.st_atim.tv_sec;
  attributes.mtime = status.st_mtim.tv_sec;
  attributes.ctime = status.st_ctim.tv_sec;
  attributes.atimensec = status.st_atim.tv_nsec;
  attributes.mtimensec = status.st_mtim.tv_nsec;
  attributes.ctimensec = status.st_ctim.tv_nsec;
  attributes.mode = status.st_mode;
  attributes.nlink = status.st_nlink;
  attributes.uid = status.st_uid;
  attributes.gid = status.st_gid;
  attributes.blksize = status.st_blksize;
  attributes.rdev = status.st_rdev;
  return attributes;
}

}  // namespace

tl::expected<std::span<char>, int> receive_request(FileSystem& file_system, RequestBuffer& buffer,
                                                   LocalTime now) {
  fuse_session* session = file_system.kernel_session;
  const auto [first_part, second_part] = buffer.prepare_read(now);
  const ssize_t size =
      file_system.crash_watchdog.read_request(fuse_session_fd(session), first_part, second_part);
  const int error_number = errno;
  std::span<char> message;
  if (size > 0) {
    message = buffer.finish_read(size, now);
    file_system.unreleased_handles.record_release(session, {message.data(), message.size()});
  }
  if (fuse_session_exited(session) != 0 || (size < 0 && error_number == ENODEV)) {
    return std::span<char>();
  }
  // ENOENT means that a signal has ended the request.
  if (size < 0) return tl::unexpected(error_number == ENOENT ? EINTR : error_number);
  return message;
}

void process_request(FileSystem& file_system, std::span<char> message) {
  fuse_in_header header{};
  std::memcpy(&header, message.data(), sizeof(header));
  if (header.opcode == FUSE_INIT) {
    answer_init(file_system, header, message);
  } else if (header.opcode == FUSE_SYNCFS) {
    answer_syncfs(file_system, header.unique);
  } else if (header.opcode > FUSE_SYNCFS) {
    // A newer libfuse would pass FUSE_COPY_FILE_RANGE_64 to a handler, unknown to ActiveRequest.
    write_reply(file_system, header.unique, ENOSYS);
  } else {
    pass_to_libfuse(file_system, message);
  }
}

int reply_to_open(fuse_req_t request, uint64_t handle) {
  return reply_with_body(request, fuse_open_out{.fh = handle, .open_flags = kFileOpenFlags});
}

int reply_to_create(fuse_req_t request, const fuse_entry_param& entry, uint64_t handle) {
  const struct {
    fuse_entry_out entry;
    fuse_open_out open;
  } body{{.nodeid = entry.ino, .attr = encode_kernel_attributes(entry.attr)},
         {.fh = handle, .open_flags = kFileOpenFlags}};
  return reply_with_body(request, body);
}

}  // namespace leasefs::fuse
