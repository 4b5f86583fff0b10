// Keeps one client from writing to a file that another one executes. The kernel of each machine
// does the same for its own processes.
#pragma once

#include <optional>

#include "metadata/sessions.h"

namespace leasefs::metadata {

// For one request.
class ExecutableGuard {
 public:
  enum class Access { kWrite, kExecute };

  ExecutableGuard(Term& term, Sessions& sessions, const Caller& caller)
      : term_(term), sessions_(sessions), caller_(caller) {}

  // Returns true, without suspending, if no other client's handle conflicts with `access`.
  // Otherwise waits briefly and returns false, and the caller must look up the file again. Fails
  // with kTextBusy once the conflict has lasted for longer than a closed handle takes to end.
  Task<Result<bool>> try_admit(const File& file, Access access);

 private:
  [[nodiscard]] const Layout* find_conflict(const File& file, Access access) const;

  Term& term_;
  Sessions& sessions_;
  const Caller& caller_;
  std::optional<LocalTime> deadline_;
};

}  // namespace leasefs::metadata
