#include "fuse/requests/active_request.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "fuse/process/process_state.h"

namespace leasefs::fuse {
namespace {

thread_local ActiveRequest* current_request = nullptr;

template <typename T>
T decode_prefix(std::span<const char> bytes) {
  T value{};
  std::memcpy(&value, bytes.data(), std::min(bytes.size(), sizeof(value)));
  return value;
}

}  // namespace

ActiveRequest::ActiveRequest(std::span<const char> message) {
  current_request = this;
  const auto header = decode_prefix<fuse_in_header>(message);
  const std::span body = message.subspan(std::min(message.size(), sizeof(header)));
  opcode = header.opcode;
  id = header.unique;
  node_id = header.nodeid;
  thread_id = static_cast<pid_t>(header.pid);
  switch (opcode) {
    case FUSE_INTERRUPT:
      interrupted_id = decode_prefix<fuse_interrupt_in>(body).unique;
      break;
    case FUSE_GETATTR:
    case FUSE_GETXATTR:
    case FUSE_LOOKUP:
    case FUSE_READLINK:
      may_precede_change = true;
      break;
    case FUSE_READ:
      is_for_page_cache = (decode_prefix<fuse_read_in>(body).read_flags & FUSE_READ_LOCKOWNER) == 0;
      break;
    case FUSE_WRITE: {
      const auto arguments = decode_prefix<fuse_write_in>(body);
      is_modifying = true;
      written_node_id = node_id;
      is_append = (arguments.flags & O_APPEND) != 0;
      is_for_page_cache = (arguments.write_flags & FUSE_WRITE_CACHE) != 0;
      break;
    }
    case FUSE_OPEN:
      is_modifying = (decode_prefix<fuse_open_in>(body).flags & O_TRUNC) != 0;
      is_execution = (decode_prefix<fuse_open_in>(body).flags & kOpenForExecution) != 0;
      break;
    case FUSE_SETATTR:
      is_barrier = is_thread_of_process(thread_id, getpid());
      is_modifying = !is_barrier;
      break;
    case FUSE_COPY_FILE_RANGE:
      is_modifying = true;
      written_node_id = decode_prefix<fuse_copy_file_range_in>(body).nodeid_out;
      break;
    case FUSE_CREATE:
    case FUSE_FALLOCATE:
    case FUSE_LINK:
    case FUSE_MKDIR:
    case FUSE_MKNOD:
    case FUSE_REMOVEXATTR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
    case FUSE_RMDIR:
    case FUSE_SETXATTR:
    case FUSE_SYMLINK:
    case FUSE_UNLINK:
      is_modifying = true;
      break;
    default:
      break;
  }
}

ActiveRequest::~ActiveRequest() {
  current_request = nullptr;
}

ActiveRequest& ActiveRequest::get_current() {
  return *current_request;
}

Status ActiveRequest::begin_effect() {
  unsigned state = 0;
  if (state_.compare_exchange_strong(state, kEffectBegun) || state == kEffectBegun) return {};
  return make_error((state & kEffectBegun) != 0 ? ErrorCode::kTimeout : ErrorCode::kInterrupted,
                    "a signal has interrupted the call");
}

bool ActiveRequest::begin_reply() {
  return (state_.fetch_or(kReplyBegun) & kAbandoned) == 0;
}

void ActiveRequest::hold_caller(Clock::time_point end_time) {
  const MutexLock lock(hold_mutex_);
  hold_end_ = end_time;
}

ActiveRequest::Clock::time_point ActiveRequest::get_hold_end() const {
  const MutexLock lock(hold_mutex_);
  return hold_end_;
}

// EINTR says that nothing has happened, and programs repeat the call. After close(), they take it
// for success. So a call that may still take effect reports ETIMEDOUT.
std::optional<int> ActiveRequest::abandon() {
  const MutexLock lock(hold_mutex_);
  if (Clock::now() < hold_end_) return std::nullopt;
  unsigned state = state_;
  do {
    if ((state & kReplyBegun) != 0) return std::nullopt;
  } while (!state_.compare_exchange_weak(state, state | kAbandoned));
  const bool has_begun = (state & kEffectBegun) != 0;
  const bool may_take_effect =
      opcode == FUSE_FLUSH || is_lock_request() || (has_begun && is_modifying);
  return may_take_effect ? ETIMEDOUT : EINTR;
}

bool ActiveRequest::is_lock_request() const {
  return opcode == FUSE_SETLK || opcode == FUSE_SETLKW;
}

bool ActiveRequest::is_data_request() const {
  return opcode == FUSE_READ || opcode == FUSE_WRITE;
}

bool ActiveRequest::is_for_directory_entries() const {
  return opcode == FUSE_LOOKUP || opcode == FUSE_READDIR || opcode == FUSE_CREATE ||
         opcode == FUSE_MKDIR || opcode == FUSE_MKNOD || opcode == FUSE_SYMLINK ||
         opcode == FUSE_UNLINK || opcode == FUSE_RMDIR || opcode == FUSE_RENAME ||
         opcode == FUSE_RENAME2;
}

bool ActiveRequest::is_transfer() const {
  return opcode == FUSE_READ || opcode == FUSE_WRITE || opcode == FUSE_FSYNC ||
         opcode == FUSE_FLUSH || opcode == FUSE_COPY_FILE_RANGE || opcode == FUSE_SETATTR ||
         opcode == FUSE_FALLOCATE || opcode == FUSE_IOCTL || is_lock_request();
}

bool ActiveRequest::must_wait_for(const ActiveRequest& earlier) const {
  // The header of a copy names only its source.
  if (opcode == FUSE_RELEASE && earlier.opcode == FUSE_COPY_FILE_RANGE) return true;
  // A truncate must remove what `earlier` writes.
  if (opcode == FUSE_SETATTR) return node_id == earlier.written_node_id;
  if (node_id != earlier.node_id) return false;
  switch (opcode) {
    case FUSE_RELEASE:  // They free the handle that `earlier` may use.
    case FUSE_RELEASEDIR:
      return true;
    case FUSE_READDIR:  // A stream serves one request at a time.
      return earlier.opcode == FUSE_READDIR;
    case FUSE_FLUSH:  // It must release a lock that `earlier` obtains.
      return earlier.is_lock_request();
    case FUSE_SETLK:  // A late release must not end the new lock.
    case FUSE_SETLKW:
      return earlier.is_lock_request() || earlier.opcode == FUSE_FLUSH;
    default:
      return false;
  }
}

}  // namespace leasefs::fuse
