#include "etcd/store/quota_query.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <openssl/err.h>
#include <openssl/http.h>

#include <asio/ssl/context.hpp>

namespace leasefs::etcd {
namespace {

constexpr int kTimeoutSeconds = 2;
constexpr size_t kMaxReplySize = 16 * kMiB;
constexpr const char* kMetricPrefix = "etcd_server_quota_backend_bytes ";

BIO* add_tls_layer(BIO* socket, void* context, int is_connecting, int /*detail*/) {
  if (is_connecting == 0) return socket;
  BIO* layer = BIO_new_ssl(static_cast<SSL_CTX*>(context), /*client=*/1);
  return layer == nullptr ? nullptr : BIO_push(layer, socket);
}

// Only holders of the server key have a certificate, so the peer's name needs no check.
Result<std::string> fetch_metrics(const std::string& address, const TlsCredentials& credentials) {
  asio::ssl::context tls(asio::ssl::context::tls_client);
  tls.set_verify_mode(asio::ssl::verify_peer);
  std::error_code error;
  if (tls.add_certificate_authority(asio::buffer(credentials.authority_certificate), error) ||
      tls.use_certificate_chain(asio::buffer(credentials.certificate), error) ||
      tls.use_private_key(asio::buffer(credentials.private_key), asio::ssl::context::pem, error)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid credentials: {}", error.message());
  }
  const std::string url = fmt::format("https://{}/metrics", address);
  const time_t deadline = time(nullptr) + kTimeoutSeconds;
  const std::unique_ptr<BIO, decltype(&BIO_free_all)> body(
      OSSL_HTTP_get(url.c_str(), /*proxy=*/"", /*no_proxy=*/nullptr, /*bio=*/nullptr,
                    /*rbio=*/nullptr, add_tls_layer, tls.native_handle(), /*buf_size=*/0,
                    /*headers=*/nullptr, /*expected_content_type=*/nullptr, /*expect_asn1=*/0,
                    kMaxReplySize, kTimeoutSeconds),
      BIO_free_all);
  std::string text;
  std::array<char, 16 * kKiB> buffer{};
  while (body && text.size() < kMaxReplySize) {
    const int size = BIO_read(body.get(), buffer.data(), buffer.size());
    if (size > 0) {
      text.append(buffer.data(), size);
    } else if (!BIO_should_retry(body.get()) || BIO_wait(body.get(), deadline, 10) <= 0) {
      break;
    }
  }
  const char* cause = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  if (!text.empty()) return text.substr(0, text.rfind('\n'));  // Whole lines only.
  return make_error(ErrorCode::kDisconnected, "cannot read {}: {}", url,
                    cause != nullptr ? cause : "the reply is empty");
}

}  // namespace

Result<uint64_t> query_quota(const std::string& address, const TlsCredentials& credentials) {
  ASSIGN_OR_RETURN(const std::string text, fetch_metrics(address, credentials));
  for (absl::string_view line : absl::StrSplit(text, '\n')) {
    double quota = 0;
    if (absl::ConsumePrefix(&line, kMetricPrefix) && absl::SimpleAtod(line, &quota) &&
        quota >= kMiB && quota < 1e18) {
      return static_cast<uint64_t>(quota);
    }
  }
  return make_error(ErrorCode::kNotFound, "etcd at {} reports no quota", address);
}

}  // namespace leasefs::etcd
