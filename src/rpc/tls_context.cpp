#include "rpc/tls_context.h"

#include <openssl/ssl.h>

namespace leasefs::rpc {
namespace {

template <typename T>
using OpensslPointer = std::unique_ptr<T, void (*)(T*)>;

// Replaces the verification of the chain. OpenSSL still verifies the signature of the handshake.
int verify_server_certificate(X509_STORE_CTX* store, void* expected_public_key) {
  const EVP_PKEY* key = X509_get0_pubkey(X509_STORE_CTX_get0_cert(store));
  Secret public_key{};
  size_t size = public_key.size();
  if (key != nullptr && EVP_PKEY_get_id(key) == EVP_PKEY_ED25519 &&
      EVP_PKEY_get_raw_public_key(key, public_key.data(), &size) == 1 &&
      public_key == *static_cast<const Secret*>(expected_public_key)) {
    return 1;
  }
  X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_REJECTED);
  return 0;
}

// The key also signs challenges. Those start with the magic, unlike a certificate or the input of
// a TLS signature, so that no signature is valid for another purpose.
bool install_server_certificate(SSL_CTX* context, const Key& server_key) {
  const Secret seed = derive_signing_seed(server_key);
  const OpensslPointer<EVP_PKEY> key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()),
      EVP_PKEY_free);
  const OpensslPointer<X509> owner(X509_new(), X509_free);
  X509* const certificate = owner.get();
  return key && certificate != nullptr &&
         ASN1_TIME_set(X509_getm_notBefore(certificate), 0) != nullptr &&
         ASN1_TIME_set(X509_getm_notAfter(certificate), 0) != nullptr &&
         X509_set_pubkey(certificate, key.get()) == 1 &&
         X509_sign(certificate, key.get(), nullptr) > 0 &&
         SSL_CTX_use_certificate(context, certificate) == 1 &&
         SSL_CTX_use_PrivateKey(context, key.get()) == 1;
}

// `key` must outlive the result.
Result<SSL_CTX*> create_openssl_context(Key& key) {
  OpensslPointer<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* const context = owner.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set1_groups_list(context, "X25519") != 1 ||
      SSL_CTX_set1_sigalgs_list(context, "ed25519") != 1 ||
      SSL_CTX_set_num_tickets(context, 0) != 1 ||
      (key.role == Role::kServer && !install_server_certificate(context, key))) {
    return make_tls_error("configuration");
  }
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  // An idle connection then holds no record buffers.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_cert_verify_callback(context, verify_server_certificate, &key.server_public_key);
  return owner.release();
}

}  // namespace

TlsContext::~TlsContext() {
  if (const TlsGuard guard; guard.is_usable()) SSL_CTX_free(context_);
}

Result<SSL*> TlsContext::create_connection(const TlsGuard& guard) {
  RETURN_IF_ERROR(guard.prepare_operation());
  const MutexLock lock(mutex_);
  if (context_ == nullptr) {
    ASSIGN_OR_RETURN(context_, create_openssl_context(key_));
  }
  SSL* const connection = SSL_new(context_);
  if (connection == nullptr) return make_tls_error("allocation");
  return connection;
}

}  // namespace leasefs::rpc
