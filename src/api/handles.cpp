#include "api/handles.h"

#include <pthread.h>

#include "common/thread_instance.h"

namespace leasefs::api {
namespace {

struct LastError {
  std::string message;
};

std::atomic<uint64_t> fork_count = 0;
// At load time: the child of a fork() during a lazy initialization would wait for it forever.
[[maybe_unused]] const int kForkHandlerRegistration =
    pthread_atfork(nullptr, nullptr, [] { ++fork_count; });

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

int report_lack_of_memory() {
  return report_error(ENOMEM,
                      "cannot map enough memory for the call; see RLIMIT_AS and RLIMIT_DATA");
}

int check_client(const leasefs_client* client) {
  if (client == nullptr) return report_error(EBADF, "client is null");
  if (client->fork_count != get_fork_count()) {
    return report_error(EBADF,
                        "the client belongs to the parent process; connect again after fork");
  }
  return 0;
}

int check_call(const leasefs_client* client, std::initializer_list<Argument> arguments) {
  RETURN_IF_NEGATIVE(check_client(client));
  RETURN_IF_NEGATIVE(check_arguments(arguments));
  return has_memory_for_small_call() ? 0 : report_lack_of_memory();
}

int check_call(const leasefs_file* file, std::initializer_list<Argument> arguments) {
  if (file == nullptr) return report_error(EBADF, "file is null");
  RETURN_IF_NEGATIVE(check_client(file->client));
  return check_arguments(arguments);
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

// Asio allocates its operations with aligned_alloc(), which calls no std::new_handler.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names.
extern "C" void* __real_aligned_alloc(size_t alignment, size_t size);
extern "C" void* __wrap_aligned_alloc(size_t alignment, size_t size) {
  return leasefs::allocate_with_reserve([&] { return __real_aligned_alloc(alignment, size); });
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
