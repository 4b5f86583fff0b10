#include "rpc/tcp_handshake.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>

#include "rpc/tcp_socket.h"

namespace leasefs::rpc {
namespace {

using asio::ip::tcp;

constexpr Duration kHandshakeTimeout = 10s;
// After this time, a connection uses the previous result of its lookup.
constexpr Duration kLookupTimeout = 100ms;
constexpr size_t kTlsHandshakeReadSize = 2 * kKiB;

template <typename Message>
asio::mutable_buffer get_message_bytes(Message& message) {
  return {&message, sizeof(message)};
}

}  // namespace

TcpHandshake::TcpHandshake(tcp::socket socket, TlsContext* tls_context, EndCallback on_end)
    : socket_(std::move(socket)),
      timer_(socket_.get_executor()),
      lookup_timer_(socket_.get_executor()),
      on_end_(std::move(on_end)),
      tls_context_(tls_context) {}

template <typename Next>
auto TcpHandshake::continue_with(Next next) {
  return [self = shared_from_this(), next = std::move(next)](std::error_code error,
                                                             auto result) mutable {
    if (!self->on_end_) return;
    if (error) return self->report_failure({ErrorCode::kDisconnected, error.message()});
    if constexpr (std::is_member_function_pointer_v<Next>) {
      std::invoke(next, *self);
    } else {
      next(std::move(result));
    }
  };
}

void TcpHandshake::start_as_client(const Key& key, HostResolver& resolver,
                                   const std::string& address) {
  key_ = &key;
  start_timer("connecting");
  HostResolver::Endpoints previous_endpoints = resolver.resolve_address(
      address,
      [weak_self = weak_from_this(), executor = socket_.get_executor()](const auto& endpoints) {
        asio::post(executor, [weak_self, endpoints] {
          if (const auto self = weak_self.lock()) self->use_endpoints(endpoints);
        });
      });
  if (previous_endpoints.empty()) return;
  lookup_timer_.expires_after(kLookupTimeout);
  lookup_timer_.async_wait([self = shared_from_this(), endpoints = std::move(previous_endpoints)](
                               std::error_code /*error*/) { self->use_endpoints(endpoints); });
}

void TcpHandshake::use_endpoints(const Result<HostResolver::Endpoints>& endpoints) {
  if (!on_end_ || !endpoints_.empty()) return;
  if (!endpoints) return report_failure({ErrorCode::kDisconnected, endpoints.error().message});
  endpoints_ = *endpoints;
  lookup_timer_.cancel();
  connect_to_endpoint(0);
}

// asio::async_connect() would open the socket itself, too late for configure_socket().
void TcpHandshake::connect_to_endpoint(size_t index) {
  std::error_code open_error;  // async_connect() then opens the socket again, and reports it.
  std::ignore = socket_.close(open_error);
  if (!socket_.open(endpoints_[index].protocol(), open_error)) {
    configure_socket(socket_);
    replace_rate_based_congestion_control(socket_.native_handle());
  }
  socket_.async_connect(endpoints_[index],
                        [self = shared_from_this(), index](std::error_code error) {
                          if (!self->on_end_) return;
                          if (!error) return self->send_hello();
                          if (index + 1 < self->endpoints_.size())
                            return self->connect_to_endpoint(index + 1);
                          self->report_failure({ErrorCode::kDisconnected, error.message()});
                        });
}

void TcpHandshake::send_hello() {
  hello_ = create_hello(*key_, tls_context_ != nullptr ? Encryption::kTls : Encryption::kNone);
  asio::async_write(socket_, get_message_bytes(hello_), continue_with([this](size_t /*size*/) {
                      asio::async_read(socket_, get_message_bytes(challenge_),
                                       continue_with(&TcpHandshake::send_proof));
                    }));
}

void TcpHandshake::send_proof() {
  const Result<Proof> proof = answer_challenge(*key_, hello_, challenge_);
  if (!proof) return report_failure(proof.error());
  proof_ = *proof;
  if (tls_context_ != nullptr) return start_tls(TlsSession::Side::kClient);
  asio::async_write(socket_, get_message_bytes(proof_),
                    continue_with(&TcpHandshake::report_success));
}

void TcpHandshake::start_as_server(const Authenticator& authenticator) {
  authenticator_ = &authenticator;
  std::error_code ignored_error;
  peer_.address = format_endpoint(socket_.remote_endpoint(ignored_error));
  configure_socket(socket_);
  start_timer("authenticating");
  asio::async_read(socket_, get_message_bytes(hello_),
                   continue_with(&TcpHandshake::send_challenge));
}

void TcpHandshake::send_challenge() {
  challenge_ = authenticator_->create_challenge(hello_);
  asio::async_write(socket_, get_message_bytes(challenge_),
                    continue_with(&TcpHandshake::receive_proof));
}

void TcpHandshake::receive_proof() {
  if (challenge_.is_accepted == 0) return accept_proof();
  if (tls_context_ != nullptr) return start_tls(TlsSession::Side::kServer);
  asio::async_read(socket_, get_message_bytes(proof_), continue_with(&TcpHandshake::accept_proof));
}

void TcpHandshake::accept_proof() {
  Result<Peer> peer = authenticator_->verify_proof(hello_, challenge_, proof_, channel_binding_);
  if (!peer) {
    spdlog::warn("refused the connection from {}: {}", peer_.address, peer.error().message);
    return report_failure(peer.error());
  }
  peer->address = peer_.address;
  peer_ = std::move(*peer);
  report_success();
}

void TcpHandshake::start_tls(TlsSession::Side side) {
  Result<std::unique_ptr<TlsSession>> session = TlsSession::create(*tls_context_, side);
  if (!session) return report_failure(session.error());
  tls_ = std::move(*session);
  tls_input_.resize(kTlsHandshakeReadSize);
  advance_tls();
}

void TcpHandshake::advance_tls() {
  tls_output_.clear();
  const Result<bool> is_complete = process_tls_input();
  if (!is_complete) {
    if (authenticator_ != nullptr) {
      spdlog::warn("refused the connection from {}: {}", peer_.address,
                   is_complete.error().message);
    }
    return report_failure(is_complete.error());
  }
  tls_->retain_input();
  auto next = &TcpHandshake::receive_tls_input;
  if (*is_complete) {
    next = authenticator_ != nullptr ? &TcpHandshake::accept_proof : &TcpHandshake::report_success;
  }
  asio::async_write(socket_, asio::buffer(tls_output_), continue_with(next));
}

Result<bool> TcpHandshake::process_tls_input() {
  ASSIGN_OR_RETURN(const bool is_established, tls_->advance_handshake(tls_output_));
  if (!is_established) return false;
  ASSIGN_OR_RETURN(channel_binding_, tls_->export_channel_binding());
  if (authenticator_ == nullptr) {
    proof_ = bind_proof(proof_, channel_binding_);
    const iovec vector{proof_.data(), proof_.size()};
    RETURN_IF_ERROR(tls_->encrypt_vectors({&vector, 1}, SIZE_MAX, tls_output_));
    return true;
  }
  const std::span<char> missing_bytes =
      std::span(reinterpret_cast<char*>(proof_.data()), proof_.size())
          .subspan(received_proof_size_);
  ASSIGN_OR_RETURN(const size_t size, tls_->decrypt_input({&missing_bytes, 1}));
  received_proof_size_ += size;
  return received_proof_size_ == proof_.size();
}

void TcpHandshake::receive_tls_input() {
  socket_.async_read_some(asio::buffer(tls_input_), continue_with([this](size_t size) {
                            tls_->set_input({tls_input_.data(), size});
                            advance_tls();
                          }));
}

void TcpHandshake::start_timer(const char* activity) {
  timer_.expires_after(kHandshakeTimeout);
  timer_.async_wait([self = shared_from_this(), activity](std::error_code /*error*/) {
    if (!self->on_end_) return;
    if (has_unread_bytes(self->socket_)) return self->start_timer(activity);
    self->report_failure({ErrorCode::kDisconnected, fmt::format("timeout while {}", activity)});
  });
}

void TcpHandshake::report_success() {
  timer_.cancel();
  std::exchange(
      on_end_, nullptr)(AuthenticatedSocket{std::move(socket_), std::move(peer_), std::move(tls_)});
}

void TcpHandshake::report_failure(Error error) {
  const EndCallback on_end = std::move(on_end_);
  cancel();
  on_end(tl::unexpected(std::move(error)));
}

void TcpHandshake::cancel() {
  on_end_ = nullptr;
  timer_.cancel();
  lookup_timer_.cancel();
  shut_down_socket(socket_);
}

}  // namespace leasefs::rpc
