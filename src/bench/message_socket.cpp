#include "bench/message_socket.h"

#include <absl/time/time.h>
#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace leasefs::bench {
namespace {

Result<sockaddr_in> resolve_address(const std::string& address) {
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "address '{}' is not HOST:PORT", address);
  }
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* candidates = nullptr;
  const int code = ::getaddrinfo(address.substr(0, colon).c_str(),
                                 address.substr(colon + 1).c_str(), &hints, &candidates);
  if (code != 0) {
    return make_error(code == EAI_AGAIN ? ErrorCode::kTimeout : ErrorCode::kInvalidArgument,
                      "resolve {}: {}", address, ::gai_strerror(code));
  }
  sockaddr_in endpoint{};
  std::memcpy(&endpoint, candidates->ai_addr, sizeof(endpoint));
  ::freeaddrinfo(candidates);
  return endpoint;
}

}  // namespace

Result<std::pair<MessageSocket, MessageSocket>> MessageSocket::create_pair() {
  std::array<int, 2> descriptors{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
    return make_system_error(errno, "socketpair");
  }
  return std::pair(MessageSocket(descriptors[0]), MessageSocket(descriptors[1]));
}

Result<MessageSocket> MessageSocket::listen(const std::string& address) {
  ASSIGN_OR_RETURN(sockaddr_in endpoint, resolve_address(address));
  // A machine's own name often resolves to a loopback address that the others cannot reach.
  if (!address.starts_with("127.") && !address.starts_with("localhost:")) {
    endpoint.sin_addr.s_addr = INADDR_ANY;
  }
  MessageSocket listener(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  listener.set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  if (::bind(listener.descriptor_, reinterpret_cast<sockaddr*>(&endpoint), sizeof(endpoint)) != 0 ||
      ::listen(listener.descriptor_, SOMAXCONN) != 0) {
    return make_system_error(errno, "listen on " + address);
  }
  return listener;
}

Result<MessageSocket> MessageSocket::connect(const std::string& address) {
  ASSIGN_OR_RETURN(sockaddr_in endpoint, resolve_address(address));
  MessageSocket socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::connect(socket.descriptor_, reinterpret_cast<sockaddr*>(&endpoint), sizeof(endpoint)) !=
      0) {
    return make_error(ErrorCode::kDisconnected, "connect to {}: {}", address, std::strerror(errno));
  }
  socket.configure_tcp();
  return socket;
}

MessageSocket::~MessageSocket() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

Result<MessageSocket> MessageSocket::accept() const {
  MessageSocket socket(::accept4(descriptor_, nullptr, nullptr, SOCK_CLOEXEC));
  if (socket.descriptor_ < 0) return make_system_error(errno, "accept");
  socket.configure_tcp();
  return socket;
}

Status MessageSocket::send(const google::protobuf::MessageLite& message) const {
  const uint32_t length = htonl(message.ByteSizeLong());
  std::string frame(reinterpret_cast<const char*>(&length), sizeof(length));
  message.AppendToString(&frame);
  for (std::string_view rest = frame; !rest.empty();) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::send(descriptor_, rest.data(), rest.size(), MSG_NOSIGNAL));
    if (count < 0) return make_system_error(errno, "send");
    rest.remove_prefix(count);
  }
  return {};
}

Status MessageSocket::receive(google::protobuf::MessageLite& message) const {
  uint32_t length = 0;
  RETURN_IF_ERROR(receive_bytes(&length, sizeof(length)));
  length = ntohl(length);
  if (length > kMaxMessageSize) {
    return make_error(ErrorCode::kLimitExceeded, "message of {} bytes exceeds the limit of {}",
                      length, kMaxMessageSize);
  }
  std::string body(length, '\0');
  RETURN_IF_ERROR(receive_bytes(body.data(), length));
  if (!message.ParseFromString(body)) {
    return make_error(ErrorCode::kInvalidArgument, "malformed {}", message.GetTypeName());
  }
  return {};
}

void MessageSocket::set_receive_timeout(Duration timeout) const {
  const timeval value = absl::ToTimeval(absl::FromChrono(timeout));
  ::setsockopt(descriptor_, SOL_SOCKET, SO_RCVTIMEO, &value, sizeof(value));
}

void MessageSocket::set_option(int level, int name, int value) const {
  ::setsockopt(descriptor_, level, name, &value, sizeof(value));
}

// Keep-alive ends the run about two minutes after a machine disappears.
void MessageSocket::configure_tcp() const {
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
}

Status MessageSocket::receive_bytes(void* destination, size_t size) const {
  for (size_t received = 0; received < size;) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        ::recv(descriptor_, static_cast<char*>(destination) + received, size - received, 0));
    if (count < 0) return make_system_error(errno, "receive");
    if (count == 0) return make_error(ErrorCode::kDisconnected, "the connection was closed");
    received += count;
  }
  return {};
}

}  // namespace leasefs::bench
