#include "rpc/tcp_network.h"

#include <fcntl.h>
#include <sodium.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <atomic>

#include "rpc/address.h"
#include "rpc/send_queue.h"
#include "rpc/tcp_socket.h"
#include "rpc/tcp_stream.h"

namespace leasefs::rpc {
namespace {

using asio::ip::tcp;

constexpr Duration kAcceptRetryDelay = 200ms;
constexpr int kMaxAcceptBurst = 1024;
constexpr int kListenBacklog = 65535;  // The kernel lowers it to net.core.somaxconn.
// Connections leave this fraction of RLIMIT_NOFILE to files and to the server's own connections.
// Those of clients leave twice as much, so that other servers can still connect.
constexpr rlim_t kDescriptorsPerReservedDescriptor = 16;
constexpr Duration kRefusalWarningInterval = 10s;

// The kernel assigns the lowest free descriptor, so this limits the number of admitted sockets.
bool admit_descriptor(tcp::socket& socket, rlim_t reserve_count) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlim_t max_count =
      limit.rlim_cur - limit.rlim_cur / kDescriptorsPerReservedDescriptor * reserve_count;
  if (std::cmp_less(socket.native_handle(), max_count)) return true;
  static std::atomic<std::chrono::steady_clock::time_point> next_warning_time;
  if (const auto now = std::chrono::steady_clock::now(); now >= next_warning_time.load()) {
    next_warning_time = now + kRefusalWarningInterval;
    spdlog::warn("refusing connections: {} of {} file descriptors are in use; raise RLIMIT_NOFILE",
                 socket.native_handle(), limit.rlim_cur);
  }
  return false;
}

class TcpConnection final : public Connection {
 public:
  explicit TcpConnection(std::shared_ptr<TcpStream> stream)
      : stream_(std::move(stream)),
        runtime_(stream_->get_runtime()),
        send_queue_(asio::use_service<SendQueue>(stream_->get_io_context())) {}
  ~TcpConnection() override {
    stream_->end_callbacks();
    send_queue_.add_close(runtime_, std::move(stream_));
  }

  void start(Callbacks callbacks) override { stream_->set_callbacks(std::move(callbacks)); }
  void send(Frame frame) override { send_queue_.add_frame(runtime_, *stream_, std::move(frame)); }
  [[nodiscard]] const Peer& get_peer() const override { return stream_->get_peer(); }
  [[nodiscard]] SendProgress get_send_progress() const override {
    return stream_->get_send_progress();
  }

 private:
  std::shared_ptr<TcpStream> stream_;
  RealRuntime& runtime_;
  SendQueue& send_queue_;
};

// Binds the open `socket` to the I/O thread of `context`.
std::error_code move_socket(tcp::socket& socket, asio::io_context& context) {
  std::error_code error;
  const tcp::endpoint endpoint = socket.local_endpoint(error);
  if (error) return error;
  const int descriptor = socket.release();
  socket = tcp::socket(context);
  if (socket.assign(endpoint.protocol(), descriptor, error)) close(descriptor);
  return error;
}

void start_accepted_stream(const std::shared_ptr<const TcpEnvironment>& environment,
                           AuthenticatedSocket accepted,
                           const std::weak_ptr<Network::AcceptCallback>& weak_on_accept) {
  if (accepted.peer.role == Role::kClient && !admit_descriptor(accepted.socket, 2)) return;
  if (accepted.peer.role == Role::kServer && environment->priority_context != nullptr) {
    if (const auto error = move_socket(accepted.socket, *environment->priority_context)) {
      return spdlog::warn("cannot accept the connection from {}: {}", accepted.peer.address,
                          error.message());
    }
  }
  std::make_shared<TcpStream>(environment, std::move(accepted.socket))
      ->start_as_server(std::move(accepted.peer), std::move(accepted.tls),
                        [weak_on_accept](std::shared_ptr<TcpStream> stream) {
                          auto connection = std::make_unique<TcpConnection>(std::move(stream));
                          if (const auto on_accept = weak_on_accept.lock())
                            (*on_accept)(std::move(connection));
                        });
}

// Accepts on one I/O thread and spreads the sockets over all of them.
class AcceptLoop : public std::enable_shared_from_this<AcceptLoop> {
 public:
  AcceptLoop(std::shared_ptr<const TcpEnvironment> environment, tcp::acceptor acceptor,
             Network::AcceptCallback on_accept)
      : environment_(std::move(environment)),
        acceptor_(std::move(acceptor)),
        retry_timer_(acceptor_.get_executor()),
        on_accept_(std::make_shared<Network::AcceptCallback>(std::move(on_accept))),
        weak_on_accept_(on_accept_) {}

  void start() {
    asio::post(acceptor_.get_executor(), [self = shared_from_this()] { self->accept_socket(); });
  }

  // Called under the runtime's mutex.
  void stop() {
    on_accept_.reset();
    asio::post(acceptor_.get_executor(), [self = shared_from_this()] { self->acceptor_.close(); });
  }

 private:
  void accept_socket() {
    acceptor_.async_accept(environment_->runtime.select_io_context(),
                           [self = shared_from_this()](std::error_code error, tcp::socket socket) {
                             if (!self->acceptor_.is_open()) return;
                             if (error) return self->retry_later(error);
                             self->authenticate_socket(std::move(socket));
                             self->accept_backlog();
                             self->accept_socket();
                           });
  }

  // One accept per turn of a busy I/O thread would let the listen queue overflow, and the kernel
  // repeats a dropped SYN only after a second. The next async_accept() handles any error.
  void accept_backlog() {
    for (int count = 0; count < kMaxAcceptBurst; ++count) {
      std::error_code error;
      tcp::socket socket = acceptor_.accept(environment_->runtime.select_io_context(), error);
      if (error) return;
      authenticate_socket(std::move(socket));
    }
  }

  void retry_later(std::error_code error) {
    spdlog::warn("cannot accept a connection: {}", error.message());
    // The socket no longer listens. A server that nobody can reach must not keep its role.
    LEASEFS_CHECK(error != asio::error::invalid_argument);
    retry_timer_.expires_after(kAcceptRetryDelay);
    retry_timer_.async_wait(
        [self = shared_from_this()](std::error_code) { self->accept_socket(); });
  }

  void authenticate_socket(tcp::socket socket) {
    if (!admit_descriptor(socket, 1)) return;
    const auto executor = socket.get_executor();
    const auto handshake = std::make_shared<TcpHandshake>(
        std::move(socket), environment_->tls_context.get(),
        [environment = environment_,
         on_accept = weak_on_accept_](Result<AuthenticatedSocket> result) {
          if (result) start_accepted_stream(environment, std::move(*result), on_accept);
        });
    asio::post(executor, [handshake, &authenticator = *environment_->authenticator] {
      handshake->start_as_server(authenticator);
    });
  }

  std::shared_ptr<const TcpEnvironment> environment_;
  tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_;
  std::shared_ptr<Network::AcceptCallback> on_accept_;
  const std::weak_ptr<Network::AcceptCallback> weak_on_accept_;
};

class TcpListener final : public Listener {
 public:
  TcpListener(std::shared_ptr<AcceptLoop> loop, std::string address)
      : loop_(std::move(loop)), address_(std::move(address)) {
    loop_->start();
  }
  ~TcpListener() override { loop_->stop(); }

  [[nodiscard]] std::string get_address() const override { return address_; }

 private:
  std::shared_ptr<AcceptLoop> loop_;
  std::string address_;
};

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(TcpEnvironment environment)
      : environment_(std::make_shared<TcpEnvironment>(std::move(environment))) {}
  ~TcpNetwork() override {
    environment_->receive_budget->cancel_requests();
    environment_->resolver->cancel_callbacks();
  }

  std::unique_ptr<Connection> connect(const std::string& address) override {
    return connect_on_thread(environment_->runtime.select_io_context(), address,
                             /*has_arrival_times=*/false);
  }

  std::unique_ptr<Connection> connect_with_priority(const std::string& address) override {
    asio::io_context* context = environment_->priority_context;
    if (context == nullptr) context = &environment_->runtime.select_io_context();
    return connect_on_thread(*context, address, /*has_arrival_times=*/true);
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptCallback on_accept) override {
    if (!environment_->authenticator) {
      return make_error(ErrorCode::kNotPermitted,
                        "a server requires the server key, not the {} key",
                        get_role_name(environment_->key.role));
    }
    ASSIGN_OR_RETURN(const auto parts, split_address(address));
    asio::io_context& context = environment_->runtime.select_io_context();
    try {
      const tcp::endpoint endpoint =
          *tcp::resolver(context)
               .resolve(parts.first, parts.second, tcp::resolver::passive)
               .begin();
      tcp::acceptor acceptor(context, endpoint.protocol());
      fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
      acceptor.set_option(tcp::acceptor::reuse_address(true));
      replace_rate_based_congestion_control(acceptor.native_handle());
      acceptor.bind(endpoint);
      acceptor.listen(kListenBacklog);
      acceptor.non_blocking(true);
      std::string bound_address = format_endpoint(acceptor.local_endpoint());
      return std::make_unique<TcpListener>(
          std::make_shared<AcceptLoop>(environment_, std::move(acceptor), std::move(on_accept)),
          std::move(bound_address));
    } catch (const std::system_error& error) {
      return make_error(ErrorCode::kIo, "cannot listen on {}: {}", address, error.what());
    }
  }

  [[nodiscard]] uint64_t count_irregular_segments() const override {
    return read_irregular_segment_count();
  }

  void release_receive_budget(const char* address) override {
    environment_->receive_budget->release_buffer(address);
  }

  void enable_arrival_times() override { environment_->has_accepted_arrival_times = true; }

  void set_request_decoder(uint16_t method, const RequestDecoder& decode) override {
    environment_->decoded_method = method;
    environment_->decode_request = decode;
  }

  void enable_priorities() override {
    environment_->priority_context = &environment_->runtime.start_reserved_io_thread();
  }

 private:
  std::unique_ptr<Connection> connect_on_thread(asio::io_context& context,
                                                const std::string& address,
                                                bool has_arrival_times) {
    auto stream = std::make_shared<TcpStream>(environment_, tcp::socket(context));
    stream->start_as_client(address, has_arrival_times);
    return std::make_unique<TcpConnection>(std::move(stream));
  }

  std::shared_ptr<TcpEnvironment> environment_;
};

}  // namespace

std::unique_ptr<Network> create_tcp_network(RealRuntime& runtime, const Key& key,
                                            Encryption encryption, uint64_t receive_budget_bytes) {
  LEASEFS_CHECK(sodium_init() >= 0);
  TcpEnvironment environment{
      .runtime = runtime,
      .key = key,
      .receive_budget = std::make_shared<ReceiveBudget>(receive_budget_bytes)};
  if (key.role == Role::kServer) environment.authenticator.emplace(key, encryption);
  if (encryption == Encryption::kTls) environment.tls_context = std::make_unique<TlsContext>(key);
  return std::make_unique<TcpNetwork>(std::move(environment));
}

}  // namespace leasefs::rpc
