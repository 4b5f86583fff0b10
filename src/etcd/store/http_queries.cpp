#include "etcd/store/http_queries.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <openssl/err.h>
#include <openssl/http.h>

#include <asio/ssl/context.hpp>
#include <regex>

namespace leasefs::etcd {
namespace {

constexpr int kTimeoutSeconds = 2;
constexpr size_t kMaxReplySize = 16 * kMiB;

struct HttpExchange {
  asio::ssl::context tls{asio::ssl::context::tls_client};
  std::string reply;  // With the header, which OSSL_HTTP_get() does not return.
};

long record_reply(BIO* layer, int operation, const char* data, size_t /*length*/, int /*argi*/,
                  long /*argl*/, int result, size_t* byte_count) {
  if (operation == (BIO_CB_READ | BIO_CB_RETURN) && result > 0) {
    static_cast<HttpExchange*>(BIO_get_app_data(layer))->reply.append(data, *byte_count);
  }
  return result;
}

BIO* add_tls_layer(BIO* socket, void* exchange, int is_connecting, int /*detail*/) {
  if (is_connecting == 0) return socket;
  BIO* layer = BIO_new_ssl(static_cast<HttpExchange*>(exchange)->tls.native_handle(), /*client=*/1);
  if (layer == nullptr) return nullptr;
  BIO_set_app_data(layer, exchange);
  BIO_set_callback_ex(layer, record_reply);
  return BIO_push(layer, socket);
}

// Only holders of the server key have a certificate, so the peer's name needs no check.
Result<std::string> fetch_reply_lines(const std::string& url, const TlsCredentials& credentials) {
  HttpExchange exchange;
  asio::ssl::context& tls = exchange.tls;
  tls.set_verify_mode(asio::ssl::verify_peer);
  std::error_code error;
  if (tls.add_certificate_authority(asio::buffer(credentials.authority_certificate), error) ||
      tls.use_certificate_chain(asio::buffer(credentials.certificate), error) ||
      tls.use_private_key(asio::buffer(credentials.private_key), asio::ssl::context::pem, error)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid credentials: {}", error.message());
  }
  const time_t deadline = time(nullptr) + kTimeoutSeconds;
  const std::unique_ptr<BIO, decltype(&BIO_free_all)> body(
      OSSL_HTTP_get(url.c_str(), /*proxy=*/"", /*no_proxy=*/nullptr, /*bio=*/nullptr,
                    /*rbio=*/nullptr, add_tls_layer, &exchange, /*buf_size=*/0,
                    /*headers=*/nullptr, /*expected_content_type=*/nullptr, /*expect_asn1=*/0,
                    kMaxReplySize, kTimeoutSeconds),
      BIO_free_all);
  const std::string& text = exchange.reply;
  std::array<char, 16 * kKiB> buffer{};
  while (body && text.size() < kMaxReplySize) {
    if (BIO_read(body.get(), buffer.data(), buffer.size()) > 0) continue;
    if (!BIO_should_retry(body.get()) || BIO_wait(body.get(), deadline, 10) <= 0) break;
  }
  const char* cause = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  if (body) return text.substr(0, text.rfind('\n'));  // Whole lines only.
  return make_error(ErrorCode::kDisconnected, "cannot read {}: {}", url,
                    cause != nullptr ? cause : "there is no reply");
}

Result<std::string> fetch_metrics(const std::string& address, const TlsCredentials& credentials) {
  return fetch_reply_lines(fmt::format("https://{}/metrics", address), credentials);
}

Result<double> find_metric(const std::string& metrics, const std::string& name) {
  for (absl::string_view line : absl::StrSplit(metrics, '\n')) {
    double value = 0;
    if (absl::ConsumePrefix(&line, name) && absl::ConsumePrefix(&line, " ") &&
        absl::SimpleAtod(line, &value))
      return value;
  }
  return make_error(ErrorCode::kNotFound, "etcd has no metric {}", name);
}

}  // namespace

Result<uint64_t> query_quota(const std::string& client_address, const TlsCredentials& credentials) {
  ASSIGN_OR_RETURN(const std::string metrics, fetch_metrics(client_address, credentials));
  ASSIGN_OR_RETURN(const double quota, find_metric(metrics, "etcd_server_quota_backend_bytes"));
  if (quota >= kMiB && quota < 1e18) return static_cast<uint64_t>(quota);
  return make_error(ErrorCode::kNotFound, "etcd at {} reports no quota", client_address);
}

Result<SyncTotals> query_sync_totals(const std::string& client_address,
                                     const TlsCredentials& credentials) {
  ASSIGN_OR_RETURN(const std::string metrics, fetch_metrics(client_address, credentials));
  SyncTotals totals;
  ASSIGN_OR_RETURN(totals.count,
                   find_metric(metrics, "etcd_disk_wal_fsync_duration_seconds_count"));
  ASSIGN_OR_RETURN(totals.seconds,
                   find_metric(metrics, "etcd_disk_wal_fsync_duration_seconds_sum"));
  return totals;
}

Result<uint64_t> query_cluster_id(const std::string& peer_address,
                                  const TlsCredentials& credentials) {
  static const std::regex kPattern("\nX-Etcd-Cluster-ID: ([0-9a-f]{1,16})\r", std::regex::icase);
  ASSIGN_OR_RETURN(const std::string text,
                   fetch_reply_lines(fmt::format("https://{}/members", peer_address), credentials));
  if (std::smatch match; std::regex_search(text, match, kPattern)) {
    return std::stoull(match[1], nullptr, 16);
  }
  return make_error(ErrorCode::kNotFound, "etcd at {} reports no cluster id", peer_address);
}

}  // namespace leasefs::etcd
