// Establishes one TCP connection: name resolution, connect, the messages of handshake.h, and TLS.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>

#include "rpc/handshake.h"
#include "rpc/host_resolver.h"
#include "rpc/tls_session.h"

namespace leasefs::rpc {

struct AuthenticatedSocket {
  asio::ip::tcp::socket socket;
  Peer peer;
  std::unique_ptr<TlsSession> tls;  // Null without TLS. It may hold the first frames.
};

// Use it only on the I/O thread of its socket. It keeps itself alive until it has ended.
class TcpHandshake : public std::enable_shared_from_this<TcpHandshake> {
 public:
  // Is invoked once, unless the handshake is cancelled.
  using EndCallback = std::function<void(Result<AuthenticatedSocket>)>;

  // `tls_context` is null without TLS.
  TcpHandshake(asio::ip::tcp::socket socket, TlsContext* tls_context, EndCallback on_end);

  // `tls_context`, `key` and `authenticator` must stay valid as long as `on_end` exists.
  void start_as_client(const Key& key, HostResolver& resolver, const std::string& address);
  void start_as_server(const Authenticator& authenticator);
  void cancel();

 private:
  // Returns a completion handler that ends the handshake on an error and otherwise calls `next`.
  template <typename Next>
  auto continue_with(Next next);

  void use_endpoints(const Result<HostResolver::Endpoints>& endpoints);
  void connect_to_endpoint(size_t index);
  void send_hello();
  void send_proof();
  void send_challenge();
  void receive_proof();
  void accept_proof();
  void start_tls(TlsSession::Side side);
  void advance_tls();
  // Returns true once the proof has been encrypted or decrypted.
  Result<bool> process_tls_input();
  void receive_tls_input();
  void start_timer(const char* activity);
  void report_success();
  void report_failure(Error error);

  asio::ip::tcp::socket socket_;
  asio::steady_timer timer_;
  asio::steady_timer lookup_timer_;
  HostResolver::Endpoints endpoints_;
  EndCallback on_end_;  // Empty once the handshake has ended.
  const Key* key_ = nullptr;
  const Authenticator* authenticator_ = nullptr;
  Peer peer_;
  Hello hello_;
  Challenge challenge_;
  Proof proof_{};

  TlsContext* tls_context_;
  std::unique_ptr<TlsSession> tls_;
  std::string tls_input_;
  std::string tls_output_;
  Secret channel_binding_{};
  size_t received_proof_size_ = 0;
};

}  // namespace leasefs::rpc
