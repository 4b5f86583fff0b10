// The objects behind the opaque types of leasefs.h, and the conversions that its functions share.
#pragma once

#include <leasefs/leasefs.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>

#include "api/bounce_buffers.h"
#include "client/session/context.h"
#include "common/memory_reserve.h"
#include "common/precondition.h"

// A client is also the Precondition of its calls that change files or names; see check_attempt().
struct leasefs_client final : leasefs::Precondition {
  explicit leasefs_client(leasefs::client::ClientConfig config) : context(std::move(config)) {}
  leasefs_client(const leasefs_client&) = delete;
  leasefs_client& operator=(const leasefs_client&) = delete;
  ~leasefs_client() override { context.release(session); }

  // Fails while the client has not released a lock that ended with its lease.
  leasefs::Status check_attempt(bool is_resend) override;

  leasefs::client::Context context;
  std::unique_ptr<leasefs::client::Session> session;
  leasefs::api::WritableFiles writable_files;
  std::atomic<size_t> open_file_count = 0;
  std::atomic<bool> has_written = false;  // Until then, no mount waits for its commits.
  std::atomic<uint64_t> next_lock_owner = 1;
  uint64_t fork_count = 0;  // Of the process, at connect.
};

struct leasefs_file {
  leasefs_client* client;
  std::shared_ptr<leasefs::client::File> file;
  uint64_t lock_owner;
  bool is_writable;
};

namespace leasefs::api {

// Restores errno, and lets failed allocations use the memory reserve. It is the first variable of
// each function of leasefs.h that could change errno or allocate.
class ErrnoGuard {
 public:
  ErrnoGuard() = default;
  ErrnoGuard(const ErrnoGuard&) = delete;
  ErrnoGuard& operator=(const ErrnoGuard&) = delete;
  ~ErrnoGuard() { errno = saved_value_; }

 private:
  int saved_value_ = errno;
  MemoryReserveScope reserve_scope_;
};

// Each of these stores the calling thread's error message and returns the negative errno value.
int report_error(int error_number, std::string message);
int report_error(const Error& error);

template <typename T>
int report_outcome(const Result<T>& result) {
  return result ? 0 : report_error(result.error());
}

// Returns how many times the process has been the child of a fork() since it loaded the library.
uint64_t get_fork_count();

// A pointer argument that must not be null, and its name for the error message.
struct Argument {
  const void* pointer;
  const char* name;
};

// Each of these returns 0, or reports why the call cannot proceed.
int check_arguments(std::initializer_list<Argument> arguments);
int check_client(const leasefs_client* client);
// Also fails with ENOMEM. Calls on an open file do not, so that it can be saved and closed.
int check_call(const leasefs_client* client, std::initializer_list<Argument> arguments = {});
int check_call(const leasefs_file* file, std::initializer_list<Argument> arguments = {});

int report_lack_of_memory();

leasefs_attributes convert_attributes(const pb::Attributes& attributes);
pb::Location make_location(const char* path, bool follow_symlink);

}  // namespace leasefs::api

// Returns from the enclosing function if `check` is a negative errno value.
#define RETURN_IF_NEGATIVE(...)                                      \
  do {                                                               \
    if (const int result = (__VA_ARGS__); result < 0) return result; \
  } while (false)
