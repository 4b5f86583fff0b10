// Lets the caller of a long operation stop it at the last moment before it takes effect.
#pragma once

#include <coroutine>

#include "common/result.h"
#include "common/units.h"

namespace leasefs {

struct CallOrigin;

// Attach it with Task::set_precondition(). The client checks it before it stamps a write for the
// caller or sends a request that opens, locks or changes a file or a name, and never for a commit.
class Precondition {
 public:
  virtual ~Precondition() = default;

  // Runs on the Runtime. An error becomes the operation's result. With `is_resend`, an earlier
  // transmission of the same request may have taken effect.
  virtual Status check_attempt(bool is_resend) = 0;
  // Runs on the Runtime before check_attempt(). If that succeeds, the caller must not be released
  // without the operation's result for `duration`. See pb::RequestContext::caller_deadline.
  // Returns false if it cannot promise that, as for a thread of this process.
  virtual bool hold_caller(Duration /*duration*/) { return false; }
  // Runs on the Runtime. True once the caller has left, so that the operation's wait must not cost
  // another client its lease.
  [[nodiscard]] virtual bool is_abandoned() const { return false; }
  // When the caller's call began, or null.
  [[nodiscard]] virtual const CallOrigin* get_origin() const { return nullptr; }
};

namespace internal {

struct PreconditionAwaiter {
  [[nodiscard]] bool await_ready() const noexcept { return false; }
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> self) noexcept {
    precondition = self.promise().precondition;
    return false;
  }
  [[nodiscard]] Precondition* await_resume() const noexcept { return precondition; }

  Precondition* precondition = nullptr;
};

}  // namespace internal

// Awaiting the result gives the current task's Precondition, or null, without a suspension.
inline internal::PreconditionAwaiter get_precondition() {
  return {};
}

// A null `precondition` always holds.
inline Status check_precondition(Precondition* precondition, bool is_resend = false) {
  return precondition == nullptr ? Status() : precondition->check_attempt(is_resend);
}

inline bool is_abandoned(const Precondition* precondition) {
  return precondition != nullptr && precondition->is_abandoned();
}

}  // namespace leasefs
