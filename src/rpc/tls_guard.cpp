#include "rpc/tls_guard.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <pthread.h>

#include <cstdlib>

#include "common/memory_reserve.h"

namespace leasefs::rpc {
namespace {

// The allocations of OpenSSL's initialization, and of one handshake step or record.
constexpr size_t kTlsInitializationBytes = 2 * kMiB;
constexpr size_t kTlsOperationBytes = 32 * kKiB;  // The largest size in jemalloc's thread cache.

// Guards share it. It prefers the writer, because the guards of busy threads always overlap.
constexpr pthread_rwlock_t kUnlockedOpensslLock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
constinit pthread_rwlock_t openssl_lock = kUnlockedOpensslLock;
constinit bool is_openssl_stopped = false;  // Guarded by openssl_lock.

// At load time and after the memory reserve's, so that fork() locks in the order of an operation.
// The child has another thread id, and cannot unlock.
[[maybe_unused]] const int kOpensslForkHandlerRegistration = pthread_atfork(
    [] { pthread_rwlock_wrlock(&openssl_lock); }, [] { pthread_rwlock_unlock(&openssl_lock); },
    [] { openssl_lock = kUnlockedOpensslLock; });

void stop_openssl_use() {
  pthread_rwlock_wrlock(&openssl_lock);
  is_openssl_stopped = true;
  pthread_rwlock_unlock(&openssl_lock);
}

// OpenSSL calls malloc(), which does not know the reserve.
void ensure_free_memory(size_t byte_count) {
  void* volatile const block = allocate_with_reserve([&] { return std::malloc(byte_count); });
  std::free(block);
}

// Exit handlers may still close files. NO_ATEXIT has no effect if the application has already used
// OpenSSL; its cleanup then calls stop_openssl_use() first.
bool initialize_openssl() {
  ensure_free_memory(kTlsInitializationBytes);
  return OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1 &&
         OPENSSL_init_ssl(0, nullptr) == 1 && OPENSSL_atexit(stop_openssl_use) == 1;
}

// OpenSSL's own destructor of a thread's state would take a global lock without a guard.
struct OpensslThreadState {
  ~OpensslThreadState() {
    if (const TlsGuard guard; guard.is_usable()) OPENSSL_thread_stop();
  }
};

}  // namespace

TlsGuard::TlsGuard()
    : is_usable_(pthread_rwlock_rdlock(&openssl_lock) == 0 && !is_openssl_stopped) {}

TlsGuard::~TlsGuard() {
  pthread_rwlock_unlock(&openssl_lock);
}

Status TlsGuard::prepare_operation() const {
  if (!is_usable_) {
    return make_error(ErrorCode::kUnauthenticated, "the process has called OPENSSL_cleanup()");
  }
  static const bool kIsInitialized = initialize_openssl();
  if (!kIsInitialized) return make_error(ErrorCode::kUnauthenticated, "cannot initialize OpenSSL");
  thread_local const OpensslThreadState kThreadState;
  ensure_free_memory(kTlsOperationBytes);
  return {};
}

tl::unexpected<Error> make_tls_error(std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  auto error = make_error(ErrorCode::kDisconnected, "TLS {} failed: {}", operation,
                          reason != nullptr ? reason : "no reason from OpenSSL");
  ERR_clear_error();
  return error;
}

}  // namespace leasefs::rpc
