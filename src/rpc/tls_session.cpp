#include "rpc/tls_session.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

namespace leasefs::rpc {

// A memory BIO would copy the input once more, and keep its largest size for each connection.
BIO* TlsSession::create_bio() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "leasefs");
    if (method == nullptr) return method;
    BIO_meth_set_read(method, [](BIO* bio, char* data, int capacity) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      BIO_clear_retry_flags(bio);
      if (input.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const size_t size = input.copy(data, capacity);
      input.remove_prefix(size);
      return static_cast<int>(size);
    });
    // Decryption writes only the alert for a fatal error, which the peer does not need.
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      std::string* const output = static_cast<TlsSession*>(BIO_get_data(bio))->output_;
      if (output != nullptr) output->append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, int64_t, void*) -> int64_t {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return kMethod != nullptr ? BIO_new(kMethod) : nullptr;
}

Result<std::unique_ptr<TlsSession>> TlsSession::create(TlsContext& context, Side side) {
  auto session = std::make_unique<TlsSession>();  // Its destructor takes a guard.
  const TlsGuard guard;
  ASSIGN_OR_RETURN(session->connection_, context.create_connection(guard));
  BIO* const bio = create_bio();
  if (bio == nullptr) return make_tls_error("allocation");
  BIO_set_data(bio, session.get());
  BIO_set_init(bio, 1);
  SSL_set_bio(session->connection_, bio, bio);
  if (side == Side::kClient) {
    SSL_set_verify(session->connection_, SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(session->connection_);
  } else {
    SSL_set_verify(session->connection_, SSL_VERIFY_NONE, nullptr);  // See handshake.h.
    SSL_set_accept_state(session->connection_);
  }
  return session;
}

TlsSession::~TlsSession() {
  if (const TlsGuard guard; guard.is_usable()) SSL_free(connection_);
}

void TlsSession::set_input(std::string_view ciphertext) {
  LEASEFS_CHECK(input_.empty());
  input_ = ciphertext;
}

void TlsSession::retain_input() {
  std::string(input_).swap(retained_input_);
  input_ = retained_input_;
}

Result<bool> TlsSession::advance_handshake(std::string& output) {
  const TlsGuard guard;
  RETURN_IF_ERROR(guard.prepare_operation());
  ERR_clear_error();
  output_ = &output;
  const int result = SSL_do_handshake(connection_);
  output_ = nullptr;
  if (result == 1) return true;
  if (SSL_get_error(connection_, result) == SSL_ERROR_WANT_READ) return false;
  auto error = make_tls_error("handshake");
  if (SSL_get_verify_result(connection_) == X509_V_OK) return error;
  return make_error(ErrorCode::kUnauthenticated,
                    "authentication failed: the TLS peer does not have this cluster's server key");
}

Result<Secret> TlsSession::export_channel_binding() {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";  // RFC 9266.
  const TlsGuard guard;
  RETURN_IF_ERROR(guard.prepare_operation());
  Secret binding{};
  if (SSL_export_keying_material(connection_, binding.data(), binding.size(), kLabel.data(),
                                 kLabel.size(), nullptr, 0, 0) != 1) {
    return make_tls_error("key export");
  }
  return binding;
}

Status TlsSession::encrypt_record(std::string_view plaintext) {
  if (++record_count_ % kRecordsPerKey == 0 &&
      SSL_key_update(connection_, SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
    return make_tls_error("key update");
  }
  size_t size = 0;
  if (SSL_write_ex(connection_, plaintext.data(), plaintext.size(), &size) != 1) {
    return make_tls_error("encryption");
  }
  return {};
}

Result<size_t> TlsSession::encrypt_vectors(std::span<const iovec> plaintext, size_t max_output_size,
                                           std::string& output) {
  const TlsGuard guard;
  RETURN_IF_ERROR(guard.prepare_operation());
  output_ = &output;
  const absl::Cleanup reset_output = [this] { output_ = nullptr; };
  // Small vectors share a record, which costs 22 bytes and a fixed time.
  std::array<char, kMaxRecordPlaintextSize> record;
  size_t gathered_size = 0;
  size_t encrypted_size = 0;
  for (const iovec& vector : plaintext) {
    std::string_view bytes(static_cast<const char*>(vector.iov_base), vector.iov_len);
    while (!bytes.empty()) {
      const std::string_view piece = bytes.substr(0, record.size() - gathered_size);
      bytes.remove_prefix(piece.size());
      if (piece.size() == record.size()) {
        RETURN_IF_ERROR(encrypt_record(piece));
      } else {
        gathered_size += piece.copy(&record[gathered_size], piece.size());
        if (gathered_size < record.size()) break;
        RETURN_IF_ERROR(encrypt_record({record.data(), std::exchange(gathered_size, 0)}));
      }
      encrypted_size += record.size();
      if (output.size() >= max_output_size) return encrypted_size;
    }
  }
  if (gathered_size > 0) RETURN_IF_ERROR(encrypt_record({record.data(), gathered_size}));
  return encrypted_size + gathered_size;
}

Result<size_t> TlsSession::decrypt_input(std::span<const std::span<char>> buffers) {
  const TlsGuard guard;
  RETURN_IF_ERROR(guard.prepare_operation());
  size_t total_size = 0;
  for (std::span<char> buffer : buffers) {
    while (!buffer.empty()) {
      if (input_.empty() && SSL_pending(connection_) == 0) return total_size;
      size_t size = 0;
      if (SSL_read_ex(connection_, buffer.data(), buffer.size(), &size) != 1) {
        if (SSL_get_error(connection_, 0) == SSL_ERROR_WANT_READ && input_.empty())
          return total_size;
        return make_tls_error("decryption");
      }
      buffer = buffer.subspan(size);
      total_size += size;
    }
  }
  return total_size;
}

}  // namespace leasefs::rpc
