#include "preload/command_server.h"

#include <poll.h>
#include <sys/random.h>

#include "common/real_runtime.h"

namespace leasefs::preload {
namespace {

constexpr size_t kMaxThreadCount = 256;
constexpr Duration kAcceptRetryDelay = 10ms;

}  // namespace

Result<std::unique_ptr<CommandServer>> CommandServer::start(Handler handler) {
  uint64_t socket_token = 0;
  if (getrandom(&socket_token, sizeof(socket_token), 0) < 0) {
    return make_system_error(errno, "getrandom");
  }
  system::FileDescriptor listener(
      socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const int number = listener.get_number();
  const sockaddr_un address = fuse::make_delegation_address(socket_token);
  if (number < 0 ||
      bind(number, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      listen(number, SOMAXCONN) != 0) {
    return make_system_error(errno, "listen for the mount's commands");
  }
  return std::make_unique<CommandServer>(std::move(listener), socket_token, std::move(handler));
}

CommandServer::CommandServer(system::FileDescriptor listener, uint64_t socket_token,
                             Handler handler)
    : listener_(std::move(listener)), socket_token_(socket_token), handler_(std::move(handler)) {
  start_thread();
  thread_id_.wait(0);
}

CommandServer::~CommandServer() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  shutdown(listener_.get_number(), SHUT_RDWR);
  for (std::thread& thread : threads_) thread.join();
}

void CommandServer::start_thread() {
  const std::scoped_lock lock(mutex_);
  if (is_stopping_ || threads_.size() >= kMaxThreadCount) return;
  ++idle_thread_count_;
  threads_.push_back(start_background_thread("leasefs-recall", [this] { accept_connections(); }));
}

void CommandServer::accept_connections() {
  thread_id_ = gettid();
  thread_id_.notify_one();
  // A blocked accept4() would reserve the lowest free descriptor, which the program may expect.
  while (wait_until_readable(listener_.get_number())) {
    const system::FileDescriptor connection(
        accept4(listener_.get_number(), nullptr, nullptr, SOCK_CLOEXEC));
    if (connection.get_number() < 0) {
      if (errno != EAGAIN) std::this_thread::sleep_for(kAcceptRetryDelay);
      continue;
    }
    if (--idle_thread_count_ == 0) start_thread();
    serve_connection(connection.get_number());
    ++idle_thread_count_;
  }
}

void CommandServer::serve_connection(int connection) const {
  const std::optional<ucred> sender = fuse::get_peer_credentials(connection);
  fuse::DelegationCommand command;
  if (!sender || !wait_until_readable(connection) ||
      recv(connection, &command, sizeof(command), 0) != sizeof(command)) {
    return;
  }
  handler_(command, sender->uid, [connection](fuse::DelegationReply reply) {
    send(connection, &reply, sizeof(reply), MSG_NOSIGNAL);
  });
}

// Returns false once the server is stopping.
bool CommandServer::wait_until_readable(int descriptor) const {
  std::array events = {pollfd{.fd = listener_.get_number()},
                       pollfd{.fd = descriptor, .events = POLLIN}};
  while (poll(events.data(), events.size(), -1) < 0) std::this_thread::yield();
  return events.front().revents == 0;
}

}  // namespace leasefs::preload
