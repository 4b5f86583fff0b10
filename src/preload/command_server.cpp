#include "preload/command_server.h"

#include <poll.h>
#include <sys/random.h>

#include "common/real_runtime.h"

namespace leasefs::preload {
namespace {

constexpr timeval kReceiveTimeout{.tv_sec = 60};
constexpr Duration kAcceptRetryDelay = 10ms;

void serve_connection(fuse::Descriptor connection, CommandServer::Handler handler) {
  const int number = connection.get_number();
  setsockopt(number, SOL_SOCKET, SO_RCVTIMEO, &kReceiveTimeout, sizeof(kReceiveTimeout));
  const std::optional<ucred> sender = fuse::get_peer_credentials(number);
  fuse::DelegationCommand command;
  if (!sender ||
      TEMP_FAILURE_RETRY(recv(number, &command, sizeof(command), 0)) != sizeof(command)) {
    return;
  }
  const fuse::DelegationReply reply = handler(command, sender->uid);
  send(number, &reply, sizeof(reply), MSG_NOSIGNAL);
}

}  // namespace

Result<std::unique_ptr<CommandServer>> CommandServer::start(Handler handler) {
  uint64_t socket_token = 0;
  if (getrandom(&socket_token, sizeof(socket_token), 0) < 0) {
    return make_system_error(errno, "getrandom");
  }
  fuse::Descriptor listener(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  const int number = listener.get_number();
  const sockaddr_un address = fuse::make_delegation_address(socket_token);
  if (number < 0 ||
      bind(number, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      listen(number, SOMAXCONN) != 0) {
    return make_system_error(errno, "listen for the mount's commands");
  }
  return std::make_unique<CommandServer>(std::move(listener), socket_token, std::move(handler));
}

CommandServer::CommandServer(fuse::Descriptor listener, uint64_t socket_token, Handler handler)
    : listener_(std::move(listener)),
      socket_token_(socket_token),
      handler_(std::move(handler)),
      thread_(start_background_thread("leasefs-recall", [this] { accept_connections(); })) {
  thread_id_.wait(0);
}

CommandServer::~CommandServer() {
  shutdown(listener_.get_number(), SHUT_RDWR);
  thread_.join();
}

void CommandServer::accept_connections() {
  thread_id_ = gettid();
  thread_id_.notify_one();
  // A blocked accept4() would reserve the lowest free descriptor, which the program may expect.
  pollfd event{.fd = listener_.get_number(), .events = POLLIN};
  while (TEMP_FAILURE_RETRY(poll(&event, 1, -1)) == 1 && (event.revents & POLLHUP) == 0) {
    fuse::Descriptor connection(accept4(event.fd, nullptr, nullptr, SOCK_CLOEXEC));
    if (connection.is_open()) {
      std::thread(serve_connection, std::move(connection), handler_).detach();
    } else {
      std::this_thread::sleep_for(kAcceptRetryDelay);
    }
  }
}

}  // namespace leasefs::preload
