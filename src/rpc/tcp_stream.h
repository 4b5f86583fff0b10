// Carries frames in both directions over one TCP socket.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>

#include "common/prefetch.h"
#include "common/real_runtime.h"
#include "rpc/arrival_clock.h"
#include "rpc/frame_codec.h"
#include "rpc/frame_writer.h"
#include "rpc/receive_budget.h"
#include "rpc/receive_queue.h"
#include "rpc/send_tracker.h"
#include "rpc/tcp_handshake.h"

namespace leasefs::rpc {

// What the streams of one Network share.
struct TcpEnvironment {
  RealRuntime& runtime;
  Key key;
  std::optional<Authenticator> authenticator;  // Only with the server key.
  std::shared_ptr<ReceiveBudget> receive_budget;
  std::unique_ptr<TlsContext> tls_context;  // Null without TLS.
  std::shared_ptr<WallClockMonitor> wall_clock = std::make_shared<WallClockMonitor>();
  std::shared_ptr<HostResolver> resolver = std::make_shared<HostResolver>();
  // If set, serves the connections with priority. Other I/O threads block on a full queue.
  asio::io_context* priority_context = nullptr;
  bool has_accepted_arrival_times = false;
  std::optional<uint16_t> decoded_method;
  Network::RequestDecoder decode_request;
};

// Socket operations run outside the runtime's mutex, always on the I/O thread that owns the socket.
class TcpStream : public std::enable_shared_from_this<TcpStream> {
 public:
  TcpStream(std::shared_ptr<const TcpEnvironment> environment, asio::ip::tcp::socket socket);

  // Each may be called on any thread. A client connects and authenticates first. A server's socket
  // is already authenticated, and `on_start` runs under the mutex before the first frame.
  void start_as_client(const std::string& address, bool has_arrival_times);
  void start_as_server(Peer peer, std::unique_ptr<TlsSession> tls,
                       std::function<void(std::shared_ptr<TcpStream>)> on_start);

  // Called under the mutex.
  void set_callbacks(Connection::Callbacks callbacks) { callbacks_ = std::move(callbacks); }
  void end_callbacks() { is_detached_ = true; }
  void deliver_frame(Frame frame) const {
    if (!is_detached_) callbacks_.on_frame(std::move(frame));
  }
  void prefetch_callbacks() const {
    __builtin_prefetch(this, 1);  // The reference count is next to it.
    prefetch_object(callbacks_);
  }
  void prefetch_receiver() const { prefetch_memory(callbacks_.receiver_memory); }
  [[nodiscard]] const Peer& get_peer() const { return peer_; }
  [[nodiscard]] SendProgress get_send_progress() const { return send_tracker_.get_progress(); }
  [[nodiscard]] RealRuntime& get_runtime() const { return environment_->runtime; }
  [[nodiscard]] asio::io_context& get_io_context() const { return io_context_; }

  // Called on the I/O thread.
  void queue_frame(Frame frame);
  void start_flush();
  void close_socket();

 private:
  template <typename Function>
  void post_to_io_thread(Function function);
  // `method` learns of an error from its own system call.
  template <void (TcpStream::*method)()>
  void call_when_ready(asio::ip::tcp::socket::wait_type type);
  // Runs `callback` under the mutex, after this stream's earlier callbacks.
  void submit_callback(Callback callback);

  void start_transfer();
  void set_low_water_mark(size_t byte_count);
  void receive_bytes();
  void receive_timestamped_bytes();
  // Returns the size, or nullopt if the stream is closed. Sets `arrival_time` if the stream has
  // those.
  std::optional<size_t> read_socket(std::span<iovec> vectors,
                                    std::optional<LocalTime>& arrival_time);
  void receive_ciphertext();
  // Decodes the input of `tls_`, and then receives more, unless the decoder pauses.
  void decrypt_frames(std::optional<LocalTime> arrival_time = {});
  [[nodiscard]] ClockReading read_clocks() const;
  void decode_frames(size_t received_size, std::optional<LocalTime> arrival_time = {});
  // Like decode_frames(), but returns true instead of receiving more bytes.
  bool submit_decoded_frames(size_t received_size, std::optional<LocalTime> arrival_time);
  std::optional<Buffer> allocate_payload(FrameKind kind, size_t size);
  void watch_for_stall();
  void schedule_send_sample();
  void sample_send_progress();
  void flush_frames();
  void write_frames();
  void close_with_error(ErrorCode code, const std::string& cause);

  const std::shared_ptr<const TcpEnvironment> environment_;
  asio::io_context& io_context_;
  ReceiveQueue& receive_queue_;
  Peer peer_;

  // Guarded by the runtime's mutex.
  Connection::Callbacks callbacks_;
  bool is_detached_ = false;

  // Used only by the I/O thread.
  asio::ip::tcp::socket socket_;
  asio::steady_timer stall_timer_;
  asio::steady_timer send_timer_;
  bool is_closed_ = false;
  bool has_arrival_times_ = false;
  bool is_watching_ = false;
  bool has_progressed_ = false;
  bool is_drained_ = false;  // The last read took every byte that had arrived.
  size_t low_water_mark_ = 1;
  std::weak_ptr<TcpHandshake> handshake_;
  std::unique_ptr<TlsSession> tls_;  // Null without TLS.
  FrameDecoder decoder_;
  ClockReading last_read_clocks_{};  // Only with arrival times.
  std::optional<Buffer> granted_payload_;
  std::optional<LocalTime> payload_start_time_;  // Of the frame that is incomplete.
  std::vector<Frame> received_frames_;
  std::vector<Frame> queued_frames_;
  size_t queued_reply_bytes_ = 0;
  bool is_flushing_ = true;  // Also during the handshake.
  FrameWriter writer_;
  SendTracker send_tracker_;
};

}  // namespace leasefs::rpc
