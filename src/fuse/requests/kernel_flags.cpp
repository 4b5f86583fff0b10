#include "fuse/requests/kernel_flags.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <utility>

#include "fuse/requests/request.h"

namespace leasefs::fuse {
namespace {

// FUSE_DIRECT_IO_ALLOW_MMAP is bit 36 of the INIT flags. Kernels before 6.6 ignore it.
constexpr uint32_t kDirectIoAllowMmap = 1U << (36 - 32);

enum class ReplyType { kOther, kInit, kOpen };
thread_local ReplyType next_reply_type = ReplyType::kOther;

// `vectors` holds the header and then the body, which libfuse builds in writable memory.
ssize_t write_reply(int descriptor, iovec* vectors, int vector_count, void* /*user_data*/) {
  const ReplyType type = std::exchange(next_reply_type, ReplyType::kOther);
  const iovec& body = vectors[vector_count - 1];
  if (type == ReplyType::kInit && body.iov_len == sizeof(fuse_init_out)) {
    auto* reply = static_cast<fuse_init_out*>(body.iov_base);
    reply->flags |= FUSE_HANDLE_KILLPRIV_V2 | FUSE_PARALLEL_DIROPS;
    reply->flags2 |= kDirectIoAllowMmap;
  } else if (type == ReplyType::kOpen) {
    char* body_end = static_cast<char*>(body.iov_base) + body.iov_len;
    auto* reply = reinterpret_cast<fuse_open_out*>(body_end - sizeof(fuse_open_out));
    reply->open_flags |= FOPEN_PARALLEL_DIRECT_WRITES;
  }
  return writev(descriptor, vectors, vector_count);
}

ssize_t read_request(int descriptor, void* buffer, size_t size, void* user_data) {
  FileSystem& file_system = *static_cast<FileSystem*>(user_data);
  const ssize_t byte_count = file_system.crash_watchdog.read_request(descriptor, buffer, size);
  if (byte_count > 0) {
    file_system.unreleased_handles.record_release(
        file_system.kernel_session,
        {static_cast<const char*>(buffer), static_cast<size_t>(byte_count)});
  }
  return byte_count;
}

}  // namespace

Status install_reply_hook(fuse_session* session) {
  const fuse_custom_io hooks{.writev = write_reply, .read = read_request};
  const int result = fuse_session_custom_io(session, &hooks, fuse_session_fd(session));
  if (result != 0) return make_system_error(-result, "fuse_session_custom_io");
  return {};
}

void extend_next_init_reply() {
  next_reply_type = ReplyType::kInit;
}

void extend_next_open_reply() {
  next_reply_type = ReplyType::kOpen;
}

}  // namespace leasefs::fuse
