// The TLS parameters of one Network, and the identity of servers.
#pragma once

#include <openssl/types.h>

#include "common/mutex.h"
#include "rpc/keys.h"
#include "rpc/tls_guard.h"

namespace leasefs::rpc {

// A server presents a certificate for the cluster's signing key. A client accepts only the
// `server_public_key` of its own key, whatever the names and dates. Thread-safe.
class TlsContext {
 public:
  explicit TlsContext(const Key& key) : key_(key) {}
  TlsContext(const TlsContext&) = delete;
  ~TlsContext();

  // The caller owns the result. The first call configures OpenSSL.
  Result<SSL*> create_connection(const TlsGuard& guard);

 private:
  Key key_;
  Mutex mutex_;
  SSL_CTX* context_ ABSL_GUARDED_BY(mutex_) = nullptr;
};

}  // namespace leasefs::rpc
