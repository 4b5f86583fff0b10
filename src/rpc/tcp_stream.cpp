#include "rpc/tcp_stream.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>

#include "rpc/address.h"

namespace leasefs::rpc {
namespace {

using asio::ip::tcp;

// A handshake, or a payload that holds receive budget, must progress within this time.
constexpr Duration kStallTimeout = 10s;
// A peer that sends requests and does not read the replies is disconnected at this backlog.
constexpr size_t kMaxQueuedReplyBytes = 512 * kMiB;

template <typename Message>
asio::mutable_buffer get_message_bytes(Message& message) {
  return {&message, sizeof(message)};
}

}  // namespace

void replace_rate_based_congestion_control(int descriptor) {
  std::array<char, 16> name{};
  socklen_t size = name.size();
  getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  if (!std::string_view(name.data(), name.size()).starts_with("bbr")) return;
  // Only Reno is always available to unprivileged processes.
  for (const std::string_view algorithm : {"cubic", "reno"}) {
    if (setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size()) ==
        0)
      return;
  }
}

std::string format_endpoint(const tcp::endpoint& endpoint) {
  const std::string host = endpoint.address().to_string();
  return fmt::format("{}:{}", endpoint.address().is_v6() ? "[" + host + "]" : host,
                     endpoint.port());
}

TcpStream::TcpStream(std::shared_ptr<const TcpEnvironment> environment, tcp::socket socket)
    : environment_(std::move(environment)),
      io_context_(socket.get_executor().target<asio::io_context::executor_type>()->context()),
      receive_queue_(asio::use_service<ReceiveQueue>(io_context_)),
      socket_(std::move(socket)),
      stall_timer_(socket_.get_executor()),
      decoder_(std::bind_front(&TcpStream::allocate_payload, this)) {}

template <typename Next>
auto TcpStream::continue_with(Next next) {
  return [self = shared_from_this(), next = std::move(next)](std::error_code error,
                                                             auto result) mutable {
    if (self->is_closed_) return;
    if (error) return self->close_with_error(ErrorCode::kDisconnected, error.message());
    if constexpr (std::is_member_function_pointer_v<Next>) {
      std::invoke(next, *self);
    } else {
      next(std::move(result));
    }
  };
}

template <typename Function>
void TcpStream::post_to_io_thread(Function function) {
  asio::post(socket_.get_executor(),
             [self = shared_from_this(), function = std::move(function)]() mutable {
               if (!self->is_closed_) function();
             });
}

template <void (TcpStream::*method)()>
void TcpStream::call_when_ready(tcp::socket::wait_type type) {
  socket_.async_wait(type, [self = shared_from_this()](std::error_code /*error*/) {
    if (!self->is_closed_) (self.get()->*method)();
  });
}

void TcpStream::submit_callback(Callback callback) {
  receive_queue_.submit_callback(*environment_, std::move(callback));
}

void TcpStream::start_as_client(const std::string& address, bool has_arrival_times) {
  has_arrival_times_ = has_arrival_times;
  peer_ = {.role = Role::kServer, .address = address};
  post_to_io_thread([this] { connect_socket(); });
}

void TcpStream::connect_socket() {
  watch_for_stall("connecting");
  const auto parts = split_address(peer_.address);
  if (!parts) return close_with_error(ErrorCode::kDisconnected, parts.error().message);
  auto resolver = std::make_shared<tcp::resolver>(socket_.get_executor());
  resolver->async_resolve(
      parts->first, parts->second, tcp::resolver::numeric_service,
      continue_with([this, resolver](const tcp::resolver::results_type& endpoints) {
        connect_to_endpoint(endpoints.begin());
      }));
}

// asio::async_connect() would open the socket itself, too late for configure_socket().
void TcpStream::connect_to_endpoint(const tcp::resolver::results_type::iterator& endpoint) {
  std::error_code open_error;  // async_connect() then opens the socket again, and reports it.
  std::ignore = socket_.close(open_error);
  if (!socket_.open(endpoint->endpoint().protocol(), open_error)) {
    configure_socket();
    replace_rate_based_congestion_control(socket_.native_handle());
  }
  socket_.async_connect(
      *endpoint, [self = shared_from_this(), next = std::next(endpoint)](std::error_code error) {
        if (self->is_closed_) return;
        if (!error) return self->send_hello();
        if (next != decltype(next)()) return self->connect_to_endpoint(next);
        self->close_with_error(ErrorCode::kDisconnected, error.message());
      });
}

void TcpStream::send_hello() {
  hello_ = create_hello(environment_->key);
  asio::async_write(socket_, get_message_bytes(hello_), continue_with([this](size_t /*size*/) {
                      asio::async_read(socket_, get_message_bytes(challenge_),
                                       continue_with(&TcpStream::send_proof));
                    }));
}

void TcpStream::send_proof() {
  const Result<Proof> proof = answer_challenge(environment_->key, hello_, challenge_);
  if (!proof) return close_with_error(proof.error().code, proof.error().message);
  proof_ = *proof;
  asio::async_write(socket_, get_message_bytes(proof_), continue_with(&TcpStream::start_transfer));
}

void TcpStream::start_as_server(std::function<void(std::shared_ptr<TcpStream>)> on_authenticated) {
  on_authenticated_ = std::move(on_authenticated);
  post_to_io_thread([this] {
    std::error_code ignored_error;
    peer_.address = format_endpoint(socket_.remote_endpoint(ignored_error));
    configure_socket();
    watch_for_stall("authenticating");
    asio::async_read(socket_, get_message_bytes(hello_), continue_with(&TcpStream::send_challenge));
  });
}

void TcpStream::send_challenge() {
  challenge_ = environment_->authenticator->create_challenge(hello_);
  asio::async_write(socket_, get_message_bytes(challenge_), continue_with([this](size_t /*size*/) {
                      if (challenge_.is_accepted == 0) return accept_proof();
                      asio::async_read(socket_, get_message_bytes(proof_),
                                       continue_with(&TcpStream::accept_proof));
                    }));
}

void TcpStream::accept_proof() {
  const Result<Peer> peer = environment_->authenticator->verify_proof(hello_, challenge_, proof_);
  if (!peer) {
    spdlog::warn("refused the connection from {}: {}", peer_.address, peer.error().message);
    return close_socket();
  }
  peer_.role = peer->role;
  peer_.user_id = peer->user_id;
  if (peer_.role == Role::kServer && environment_->priority_context != nullptr) {
    return move_to_priority_thread();
  }
  finish_accept();
}

// A stream is bound to one I/O thread, so a new one takes over the socket.
void TcpStream::move_to_priority_thread() {
  tcp::socket socket(*environment_->priority_context);
  std::error_code error;
  const tcp::endpoint endpoint = socket_.local_endpoint(error);
  if (!error) {
    const int descriptor = socket_.release();
    if (socket.assign(endpoint.protocol(), descriptor, error)) close(descriptor);
  }
  close_socket();
  if (error) {
    return spdlog::warn("cannot accept the connection from {}: {}", peer_.address, error.message());
  }
  const auto stream = std::make_shared<TcpStream>(environment_, std::move(socket));
  stream->peer_ = peer_;
  stream->on_authenticated_ = std::move(on_authenticated_);
  stream->post_to_io_thread([successor = stream.get()] { successor->finish_accept(); });
}

void TcpStream::finish_accept() {
  has_arrival_times_ = environment_->has_accepted_arrival_times;
  submit_callback(
      [self = shared_from_this()] { std::exchange(self->on_authenticated_, nullptr)(self); });
  start_transfer();
}

void TcpStream::set_option(int level, int name, int value) {
  setsockopt(socket_.native_handle(), level, name, &value, sizeof(value));
}

void TcpStream::configure_socket() {
  fcntl(socket_.native_handle(), F_SETFD, FD_CLOEXEC);
  fcntl(socket_.native_handle(), F_SETFL, O_NONBLOCK);
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // Frees the connections of machines that have disappeared. Failure detection does not rely on it.
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 120);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, 60'000);
}

void TcpStream::start_transfer() {
  is_authenticated_ = true;
  stall_timer_.cancel();
  if (has_arrival_times_) {
    set_option(SOL_SOCKET, SO_TIMESTAMPNS, 1);
    last_read_clocks_ = read_clocks();
  }
  receive_bytes();
  flush_frames();
}

void TcpStream::watch_for_stall(const char* activity) {
  if (std::exchange(is_watching_, true)) return;
  has_progressed_ = false;
  stall_timer_.expires_after(kStallTimeout);
  stall_timer_.async_wait([self = shared_from_this(), activity](std::error_code error) {
    self->is_watching_ = false;
    if (self->is_closed_ || (self->is_authenticated_ && !self->decoder_.is_receiving_payload()))
      return;
    // Unread bytes mean that this process was paused or busy, not that the peer has stalled.
    std::error_code ignored_error;
    if (error || self->has_progressed_ || self->socket_.available(ignored_error) > 0)
      return self->watch_for_stall(activity);
    self->close_with_error(ErrorCode::kDisconnected, fmt::format("timeout while {}", activity));
  });
}

ClockReading TcpStream::read_clocks() const {
  // With the wall clock first, a preemption between the two readings makes estimates later.
  const int64_t wall_time_ns = environment_->runtime.get_wall_time_ns();
  return {environment_->runtime.get_time(), wall_time_ns,
          environment_->wall_clock->get_step_count()};
}

// Asio's reads do not return control messages.
void TcpStream::receive_timestamped_bytes() {
  const auto [in_place, staging] = decoder_.get_receive_buffers();
  std::array vectors{iovec{in_place.data(), in_place.size()},
                     iovec{staging.data(), staging.size()}};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = vectors.data(),
                 .msg_iovlen = vectors.size(),
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = recvmsg(socket_.native_handle(), &message, MSG_DONTWAIT);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return receive_bytes();
  if (size <= 0) {
    const std::error_code error =
        size == 0 ? asio::error::eof : std::error_code(errno, std::system_category());
    return close_with_error(ErrorCode::kDisconnected, error.message());
  }
  const ClockReading previous = std::exchange(last_read_clocks_, read_clocks());
  timespec timestamp{};
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message);
      header != nullptr && header->cmsg_type == SCM_TIMESTAMPNS) {
    std::memcpy(&timestamp, CMSG_DATA(header), sizeof(timestamp));
  }
  decode_frames(size, convert_arrival_time(timestamp.tv_sec * 1'000'000'000 + timestamp.tv_nsec,
                                           previous, last_read_clocks_));
}

void TcpStream::receive_bytes() {
  if (has_arrival_times_) {
    return call_when_ready<&TcpStream::receive_timestamped_bytes>(tcp::socket::wait_read);
  }
  const auto [in_place, staging] = decoder_.get_receive_buffers();
  const std::array buffers{asio::buffer(in_place.data(), in_place.size()),
                           asio::buffer(staging.data(), staging.size())};
  socket_.async_read_some(buffers, continue_with([this](size_t size) { decode_frames(size); }));
}

void TcpStream::decode_frames(size_t received_size, std::optional<LocalTime> arrival_time) {
  has_progressed_ = true;
  const Status status = decoder_.decode_frames(received_size, received_frames_);
  if (!received_frames_.empty()) {
    for (Frame& frame : received_frames_) {
      frame.arrival_time = arrival_time;
      if (frame.kind != FrameKind::kRequest) writer_.release_payload(frame.call_id);
    }
    receive_queue_.submit_frames(*environment_, *this, received_frames_);
    received_frames_.clear();
  }
  if (!status) {
    spdlog::warn("closing the connection with {}: {}", peer_.address, status.error().message);
    return close_with_error(ErrorCode::kDisconnected, status.error().message);
  }
  if (decoder_.is_receiving_payload()) watch_for_stall("receiving a payload");
  if (!decoder_.is_paused()) receive_bytes();
}

std::optional<Buffer> TcpStream::allocate_payload(const FrameHeader& header) {
  if (granted_payload_) return std::exchange(granted_payload_, std::nullopt);
  if (static_cast<FrameKind>(header.kind) != FrameKind::kRequest)
    return Buffer::allocate(header.payload_size);
  return environment_->receive_budget->allocate_buffer(
      header.payload_size, [self = shared_from_this()](Buffer buffer) {
        self->post_to_io_thread([stream = self.get(), buffer = std::move(buffer)]() mutable {
          stream->granted_payload_ = std::move(buffer);
          stream->decode_frames(0);
        });
      });
}

void TcpStream::queue_frame(Frame frame) {
  if (is_closed_) return;
  if (frame.kind != FrameKind::kRequest) {
    queued_reply_bytes_ += sizeof(Frame) + frame.body.size() + get_total_size(frame.payload);
  }
  if (queued_reply_bytes_ > kMaxQueuedReplyBytes) {
    return close_with_error(ErrorCode::kDisconnected, "the peer does not read its replies");
  }
  queued_frames_.push_back(std::move(frame));
}

void TcpStream::start_flush() {
  if (!is_closed_ && !queued_frames_.empty() && !std::exchange(is_flushing_, true)) flush_frames();
}

void TcpStream::flush_frames() {
  queued_reply_bytes_ = 0;
  for (const Frame& frame : queued_frames_) {
    if (frame.departure_time) *frame.departure_time = environment_->runtime.get_time();
  }
  writer_.set_frames(std::move(queued_frames_));
  write_frames();
}

void TcpStream::write_frames() {
  const Result<bool> is_complete = writer_.write_frames(socket_.native_handle());
  if (!is_complete) return close_with_error(ErrorCode::kDisconnected, is_complete.error().message);
  if (!*is_complete) return call_when_ready<&TcpStream::write_frames>(tcp::socket::wait_write);
  is_flushing_ = !queued_frames_.empty();
  if (is_flushing_) post_to_io_thread([this] { flush_frames(); });
}

void TcpStream::close_with_error(ErrorCode code, const std::string& cause) {
  close_socket();
  Error error{code, fmt::format("connection with {}: {}", peer_.address, cause)};
  submit_callback([self = shared_from_this(), error = std::move(error)] {
    if (!std::exchange(self->is_detached_, true) && self->callbacks_.on_close) {
      self->callbacks_.on_close(error);
    }
  });
}

void TcpStream::close_socket() {
  is_closed_ = true;
  std::error_code ignored_error;
  // A forked child may share the descriptor, so close() alone would not end the connection.
  std::ignore = socket_.shutdown(tcp::socket::shutdown_both, ignored_error);
  std::ignore = socket_.close(ignored_error);
  stall_timer_.cancel();
}

}  // namespace leasefs::rpc
