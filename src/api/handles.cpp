#include "api/handles.h"

#include <pthread.h>

#include "common/memory_limit.h"
#include "common/thread_instance.h"

namespace leasefs::api {
namespace {

// Covers heap objects, partly used slabs, and the calls that share one check.
constexpr uint64_t kMemoryMarginBytes = 16 * kMiB;
// A check costs system calls, so a thread's small calls share one, up to these limits.
constexpr uint64_t kMaxUncheckedBytes = kMiB;
constexpr Duration kMaxMemoryCheckAge = 1ms;
// The most memory for reads in flight, and also for read-ahead.
constexpr uint64_t kMaxReadWindowBytes = 32 * kMiB;

struct LastError {
  std::string message;
};

std::atomic<uint64_t> fork_count = 0;
// At load time: the child of a fork() during a lazy initialization would wait for it forever.
[[maybe_unused]] const int kForkHandlerRegistration =
    pthread_atfork(nullptr, nullptr, [] { ++fork_count; });

// Data may be buffered both compressed and uncompressed, hence twice `byte_count`.
int check_transfer_memory(uint64_t byte_count, uint64_t read_ahead_bytes) {
  thread_local constinit uint64_t unchecked_bytes = 0;
  thread_local constinit uint64_t checked_read_ahead_bytes = 0;
  thread_local constinit std::chrono::steady_clock::time_point expiry_time;
  const auto now = std::chrono::steady_clock::now();
  unchecked_bytes += 2 * byte_count;
  if (unchecked_bytes <= kMaxUncheckedBytes && read_ahead_bytes <= checked_read_ahead_bytes &&
      now < expiry_time) {
    return 0;
  }
  RETURN_IF_NEGATIVE(check_memory(2 * byte_count + read_ahead_bytes));
  unchecked_bytes = 0;
  checked_read_ahead_bytes = read_ahead_bytes;
  expiry_time = now + kMaxMemoryCheckAge;
  return 0;
}

}  // namespace

int report_error(int error_number, std::string message) {
  get_thread_instance<LastError>().message = std::move(message);
  return -error_number;
}

int report_error(const Error& error) {
  return report_error(convert_to_errno(error.code), error.message);
}

uint64_t get_fork_count() {
  return fork_count.load(std::memory_order_relaxed);
}

int check_arguments(std::initializer_list<Argument> arguments) {
  for (const auto& [pointer, name] : arguments) {
    if (pointer == nullptr) return report_error(EINVAL, fmt::format("{} is null", name));
  }
  return 0;
}

int check_call(const leasefs_client* client, std::initializer_list<Argument> arguments) {
  if (client == nullptr) return report_error(EBADF, "client is null");
  if (client->fork_count != get_fork_count()) {
    return report_error(EBADF,
                        "the client belongs to the parent process; connect again after fork");
  }
  return check_arguments(arguments);
}

int check_call(const leasefs_file* file, std::initializer_list<Argument> arguments) {
  if (file == nullptr) return report_error(EBADF, "file is null");
  return check_call(file->client, arguments);
}

int check_memory(uint64_t buffer_bytes) {
  const uint64_t required_bytes = kMemoryMarginBytes + buffer_bytes;
  if (has_memory_headroom(required_bytes)) return 0;
  return report_error(
      ENOMEM,
      fmt::format("the call needs {} free bytes under RLIMIT_AS and RLIMIT_DATA", required_bytes));
}

int check_write_memory(const leasefs_client& client, uint64_t byte_count) {
  const uint64_t capacity = client.context.get_config().session.write_buffer_bytes;
  return check_transfer_memory(std::min(byte_count, capacity), 0);
}

int check_read_memory(const leasefs_client& client, uint64_t byte_count) {
  const uint64_t window_bytes =
      std::min(client.context.get_config().session.write_buffer_bytes / 2, kMaxReadWindowBytes);
  return check_transfer_memory(std::min(byte_count, window_bytes), window_bytes);
}

leasefs_attributes convert_attributes(const pb::Attributes& attributes) {
  return {.file_id = attributes.file_id(),
          .size = attributes.size(),
          .access_time_ns = attributes.access_time_ns(),
          .modify_time_ns = attributes.modify_time_ns(),
          .change_time_ns = attributes.change_time_ns(),
          .mode = attributes.mode(),
          .user_id = attributes.user_id(),
          .group_id = attributes.group_id(),
          .link_count = attributes.link_count(),
          .open_transaction_count = attributes.open_transaction_count(),
          .lost_transaction_count = attributes.lost_transaction_count()};
}

pb::Location make_location(const char* path, bool follow_symlink) {
  pb::Location location = client::make_location(path);
  location.set_follow_symlink(follow_symlink);
  return location;
}

}  // namespace leasefs::api

leasefs::Status leasefs_client::check_attempt(bool is_resend) {
  // A resend uses the lease of the first transmission, and must learn its outcome.
  if (is_resend || session->get_lock_loss_count() == 0) return {};
  const auto lost_locks = session->list_lost_locks();
  if (lost_locks.empty()) return {};
  return leasefs::make_error(
      leasefs::ErrorCode::kDataLost,
      "the client has not released a lock on file {} that ended with its lease",
      lost_locks.begin()->first);
}

const char* leasefs_get_error_message() {
  const leasefs::api::ErrnoGuard errno_guard;
  return leasefs::get_thread_instance<leasefs::api::LastError>().message.c_str();
}
