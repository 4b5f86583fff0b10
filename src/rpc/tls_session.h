// One end of a TLS 1.3 connection. Its owner moves the ciphertext, so that it keeps control of the
// socket's timestamps and of the size of each system call.
#pragma once

#include <sys/uio.h>

#include <span>

#include "rpc/tls_context.h"

namespace leasefs::rpc {

// Use it on one I/O thread at a time. After an error, it can only be destroyed.
class TlsSession {
 public:
  enum class Side { kClient, kServer };

  static constexpr size_t kMaxRecordPlaintextSize = 16 * kKiB;
  // Far below the 2^24.5 records that RFC 8446 allows for one AES-GCM key.
  static constexpr uint64_t kRecordsPerKey = 1 << 16;

  // `context` must stay valid until the handshake has ended.
  static Result<std::unique_ptr<TlsSession>> create(TlsContext& context, Side side);
  TlsSession() = default;
  TlsSession(const TlsSession&) = delete;
  ~TlsSession();

  // Earlier input must be consumed. `ciphertext` must stay valid until it is consumed too, or until
  // retain_input().
  void set_input(std::string_view ciphertext);
  // Copies the input that has not been consumed.
  void retain_input();

  // Returns false if it needs more input. Appends the bytes for the peer to `output`. Fails with
  // kUnauthenticated if the server lacks the server key.
  Result<bool> advance_handshake(std::string& output);
  // After the handshake. Only the two ends of this session know the value.
  Result<Secret> export_channel_binding();

  // Appends the records for a prefix of `plaintext` to `output`, until that has `max_output_size`
  // bytes, and returns the size of the prefix.
  Result<size_t> encrypt_vectors(std::span<const iovec> plaintext, size_t max_output_size,
                                 std::string& output);
  // Fills `buffers` in order with authenticated bytes, and returns their number. If the buffers are
  // not full, the input is consumed.
  Result<size_t> decrypt_input(std::span<const std::span<char>> buffers);

 private:
  static BIO* create_bio();
  Status encrypt_record(std::string_view plaintext);

  SSL* connection_ = nullptr;
  std::string_view input_;
  std::string retained_input_;
  std::string* output_ = nullptr;  // Only during a call that has one.
  uint64_t record_count_ = 0;
};

}  // namespace leasefs::rpc
