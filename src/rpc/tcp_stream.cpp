#include "rpc/tcp_stream.h"

#include <linux/pkt_sched.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <asio/dispatch.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>

#include "rpc/tcp_socket.h"

namespace leasefs::rpc {
namespace {

using asio::ip::tcp;

// A payload that holds receive budget must progress within this time.
constexpr Duration kStallTimeout = 10s;
// A peer that sends requests and does not read the replies is disconnected at this backlog.
constexpr size_t kMaxQueuedReplyBytes = 512 * kMiB;
constexpr size_t kCiphertextReadAheadSize = TlsSession::kMaxRecordPlaintextSize + kKiB;

}  // namespace

TcpStream::TcpStream(std::shared_ptr<const TcpEnvironment> environment, tcp::socket socket)
    : environment_(std::move(environment)),
      io_context_(socket.get_executor().target<asio::io_context::executor_type>()->context()),
      receive_queue_(asio::use_service<ReceiveQueue>(io_context_)),
      socket_(std::move(socket)),
      stall_timer_(socket_.get_executor()),
      send_timer_(socket_.get_executor()),
      decoder_(std::bind_front(&TcpStream::allocate_payload, this)) {}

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
  post_to_io_thread([this] {
    const auto handshake = std::make_shared<TcpHandshake>(
        tcp::socket(io_context_), environment_->tls_context.get(),
        [self = shared_from_this()](Result<AuthenticatedSocket> result) {
          if (!result) return self->close_with_error(result.error().code, result.error().message);
          self->socket_ = std::move(result->socket);
          self->tls_ = std::move(result->tls);
          self->start_transfer();
        });
    handshake_ = handshake;
    handshake->start_as_client(environment_->key, *environment_->resolver, peer_.address);
  });
}

void TcpStream::start_as_server(Peer peer, std::unique_ptr<TlsSession> tls,
                                std::function<void(std::shared_ptr<TcpStream>)> on_start) {
  peer_ = std::move(peer);
  tls_ = std::move(tls);
  peer_.is_local = has_local_peer(socket_);
  has_arrival_times_ = environment_->has_accepted_arrival_times;
  asio::dispatch(io_context_, [self = shared_from_this(), on_start = std::move(on_start)] {
    self->submit_callback([self, on_start] { on_start(self); });
    self->start_transfer();
  });
}

void TcpStream::start_transfer() {
  if (has_arrival_times_) {
    // These are the connections with the metadata server. Renewals and heartbeats then overtake
    // file data in this machine's transmit queue.
    set_socket_option(socket_, SOL_SOCKET, SO_PRIORITY, TC_PRIO_INTERACTIVE);
    // With fewer than four segments in flight, the first six retransmissions do not double the
    // retransmission timeout. Exponential backoff can delay a renewal beyond the lease duration.
    set_socket_option(socket_, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
    set_socket_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
    last_read_clocks_ = read_clocks();
  }
  if (tls_) writer_.enable_tls(*tls_);
  receive_bytes();
  if (!is_closed_) flush_frames();
}

void TcpStream::watch_for_stall() {
  if (std::exchange(is_watching_, true)) return;
  has_progressed_ = false;
  stall_timer_.expires_after(kStallTimeout);
  stall_timer_.async_wait([self = shared_from_this()](std::error_code /*error*/) {
    self->is_watching_ = false;
    if (self->is_closed_ || !self->decoder_.is_receiving_payload()) return;
    self->set_low_water_mark(1);  // Bytes below the mark would stay unread for ever.
    if (self->has_progressed_ || has_unread_bytes(self->socket_)) return self->watch_for_stall();
    self->close_with_error(ErrorCode::kDisconnected, "timeout while receiving a payload");
  });
}

ClockReading TcpStream::read_clocks() const {
  // With the wall clock first, a preemption between the two readings makes estimates later.
  const int64_t wall_time_ns = environment_->runtime.get_wall_time_ns();
  return {environment_->runtime.get_time(), wall_time_ns,
          environment_->wall_clock->get_step_count()};
}

// Asio's reads do not return control messages.
std::optional<size_t> TcpStream::read_socket(std::span<iovec> vectors,
                                             std::optional<LocalTime>& arrival_time) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = vectors.data(),
                 .msg_iovlen = vectors.size(),
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = recvmsg(socket_.native_handle(), &message, MSG_DONTWAIT);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
  if (size <= 0) {
    const std::error_code error =
        size == 0 ? asio::error::eof : std::error_code(errno, std::system_category());
    close_with_error(ErrorCode::kDisconnected, error.message());
    return std::nullopt;
  }
  if (!has_arrival_times_) return size;
  const ClockReading previous = std::exchange(last_read_clocks_, read_clocks());
  timespec timestamp{};
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message);
      header != nullptr && header->cmsg_type == SCM_TIMESTAMPNS) {
    std::memcpy(&timestamp, CMSG_DATA(header), sizeof(timestamp));
  }
  arrival_time = convert_arrival_time(timestamp.tv_sec * 1'000'000'000 + timestamp.tv_nsec,
                                      previous, last_read_clocks_);
  return size;
}

void TcpStream::receive_timestamped_bytes() {
  absl::InlinedVector<iovec, 2> vectors;
  for (const std::span<char> buffer : decoder_.get_receive_buffers()) {
    vectors.push_back({buffer.data(), buffer.size()});
  }
  std::optional<LocalTime> arrival_time;
  const std::optional<size_t> size = read_socket(vectors, arrival_time);
  if (!size) return;
  if (*size == 0) return receive_bytes();
  decode_frames(*size, arrival_time);
}

// Reads about one record beyond the present payload, which is all that a paused stream retains.
void TcpStream::receive_ciphertext() {
  thread_local std::vector<char> ciphertext;
  const size_t capacity = decoder_.get_expected_size() + kCiphertextReadAheadSize;
  if (ciphertext.size() < capacity) ciphertext.resize(capacity);
  iovec vector{ciphertext.data(), capacity};
  std::optional<LocalTime> arrival_time;
  const std::optional<size_t> size = read_socket({&vector, 1}, arrival_time);
  if (!size) return;
  has_progressed_ = has_progressed_ || *size > 0;
  is_drained_ = *size < capacity;
  tls_->set_input({ciphertext.data(), *size});
  decrypt_frames(arrival_time);
}

void TcpStream::decrypt_frames(std::optional<LocalTime> arrival_time) {
  while (true) {
    const Result<size_t> size = tls_->decrypt_input(decoder_.get_receive_buffers());
    if (!size) {
      spdlog::warn("closing the connection with {}: {}", peer_.address, size.error().message);
      return close_with_error(ErrorCode::kDisconnected, size.error().message);
    }
    if (*size == 0) break;
    if (!submit_decoded_frames(*size, arrival_time)) return tls_->retain_input();
  }
  tls_->retain_input();  // Frees the copy of an earlier pause.
  if (!is_drained_) return post_to_io_thread([this] { receive_ciphertext(); });
  // OpenSSL may already hold most of a record of the expected bytes.
  const size_t expected_size = decoder_.get_expected_size();
  set_low_water_mark(expected_size - std::min(expected_size, TlsSession::kMaxRecordPlaintextSize) +
                     1);
  call_when_ready<&TcpStream::receive_ciphertext>(tcp::socket::wait_read);
}

void TcpStream::set_low_water_mark(size_t byte_count) {
  if (std::exchange(low_water_mark_, byte_count) == byte_count) return;
  set_socket_option(socket_, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(byte_count));
}

void TcpStream::receive_bytes() {
  if (tls_) return decrypt_frames();
  if (has_arrival_times_) {
    return call_when_ready<&TcpStream::receive_timestamped_bytes>(tcp::socket::wait_read);
  }
  absl::InlinedVector<asio::mutable_buffer, 2> buffers;
  for (const std::span<char> buffer : decoder_.get_receive_buffers()) {
    buffers.emplace_back(buffer.data(), buffer.size());
  }
  // A payload that arrives packet by packet would otherwise wake this thread for each.
  const size_t expected_size = decoder_.get_expected_size();
  if (is_drained_ || low_water_mark_ > expected_size) {
    set_low_water_mark(is_drained_ ? std::max<size_t>(expected_size, 1) : 1);
  }
  socket_.async_read_some(
      buffers, [self = shared_from_this(), capacity = asio::buffer_size(buffers)](
                   std::error_code error, size_t size) {
        if (self->is_closed_) return;
        if (error) return self->close_with_error(ErrorCode::kDisconnected, error.message());
        self->is_drained_ = size < capacity;
        self->decode_frames(size);
      });
}

void TcpStream::decode_frames(size_t received_size, std::optional<LocalTime> arrival_time) {
  if (submit_decoded_frames(received_size, arrival_time)) receive_bytes();
}

bool TcpStream::submit_decoded_frames(size_t received_size, std::optional<LocalTime> arrival_time) {
  has_progressed_ = true;
  const Status status = decoder_.decode_frames(received_size, received_frames_);
  if (!received_frames_.empty()) {
    received_frames_.front().payload_start_time = std::exchange(payload_start_time_, {});
    for (Frame& frame : received_frames_) {
      frame.arrival_time = arrival_time;
      if (frame.kind != FrameKind::kRequest) {
        writer_.release_payload(frame.call_id);
      } else if (frame.method == environment_->decoded_method) {
        frame.decoded_request = environment_->decode_request(frame);
      }
    }
    receive_queue_.submit_frames(*environment_, *this, received_frames_);
    received_frames_.clear();
  }
  if (!status) {
    spdlog::warn("closing the connection with {}: {}", peer_.address, status.error().message);
    close_with_error(ErrorCode::kDisconnected, status.error().message);
    return false;
  }
  if (decoder_.is_receiving_payload()) watch_for_stall();
  if (decoder_.is_receiving_payload() && !payload_start_time_) {
    payload_start_time_ = environment_->runtime.get_time();
  }
  return !decoder_.is_paused();
}

std::optional<Buffer> TcpStream::allocate_payload(FrameKind kind, size_t size) {
  if (granted_payload_) return std::exchange(granted_payload_, std::nullopt);
  if (kind != FrameKind::kRequest) return Buffer::allocate(size);
  return environment_->receive_budget->allocate_buffer(
      size, [self = shared_from_this()](Buffer buffer) {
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
  const bool is_tracked = frame.kind == FrameKind::kRequest && !frame.payload.empty();
  if (is_tracked && !send_tracker_.has_pending_payloads()) schedule_send_sample();
  send_tracker_.add_frame(get_encoded_size(frame), is_tracked,
                          is_tracked ? get_runtime().get_time() : LocalTime());
  queued_frames_.push_back(std::move(frame));
}

void TcpStream::schedule_send_sample() {
  send_timer_.expires_after(SendTracker::kSampleInterval);
  send_timer_.async_wait([self = shared_from_this()](std::error_code /*error*/) {
    if (self->is_closed_) return;
    self->sample_send_progress();
    if (self->send_tracker_.has_pending_payloads()) self->schedule_send_sample();
  });
}

void TcpStream::sample_send_progress() {
  // The socket's count can include the end of the handshake. With TLS it includes the overhead
  // of the unacknowledged records, so the sample is too low until those are acknowledged.
  const uint64_t written_bytes = writer_.get_written_bytes();
  const uint64_t pending_bytes =
      count_unacknowledged_bytes(socket_) + writer_.get_unsent_ciphertext_size();
  send_tracker_.record_sample(written_bytes - std::min(written_bytes, pending_bytes),
                              get_runtime().get_time());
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
  if (const auto handshake = handshake_.lock()) handshake->cancel();
  // Nobody waits for the reply to these payloads, which would compete with their repetitions.
  if (send_tracker_.has_pending_payloads()) sample_send_progress();
  if (send_tracker_.has_pending_payloads()) discard_unsent_bytes_on_close(socket_);
  shut_down_socket(socket_);
  stall_timer_.cancel();
  send_timer_.cancel();
}

}  // namespace leasefs::rpc
