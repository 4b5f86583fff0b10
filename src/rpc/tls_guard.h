// Makes OpenSSL usable from background threads of a process that forks, exits, or reaches its
// memory limit at any time.
#pragma once

#include "common/result.h"

namespace leasefs::rpc {

// Every call of OpenSSL in this component needs one. While it exists, fork() waits, so that the
// child inherits none of OpenSSL's locks, and so does OPENSSL_cleanup(). Not recursive.
class TlsGuard {
 public:
  TlsGuard();
  TlsGuard(const TlsGuard&) = delete;
  ~TlsGuard();

  // False after OPENSSL_cleanup(). OpenSSL must not be called then, not even to free an object.
  [[nodiscard]] bool is_usable() const { return is_usable_; }
  // For I/O threads, before each operation. Initializes OpenSSL, and frees enough of the memory
  // reserve for one operation if the process is at its limit.
  [[nodiscard]] Status prepare_operation() const;

 private:
  bool is_usable_;
};

// Returns kDisconnected with OpenSSL's reason, and clears this thread's error queue.
tl::unexpected<Error> make_tls_error(std::string_view operation);

}  // namespace leasefs::rpc
