#include "rpc/tcp_socket.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <fstream>
#include <sstream>

namespace leasefs::rpc {

using asio::ip::tcp;

void set_socket_option(tcp::socket& socket, int level, int name, int value) {
  setsockopt(socket.native_handle(), level, name, &value, sizeof(value));
}

void configure_socket(tcp::socket& socket) {
  fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
  fcntl(socket.native_handle(), F_SETFL, O_NONBLOCK);
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Frees the connections of machines that have disappeared. Failure detection does not rely on it.
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 120);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 60'000);
}

void shut_down_socket(tcp::socket& socket) {
  std::error_code ignored_error;
  std::ignore = socket.shutdown(tcp::socket::shutdown_both, ignored_error);
  std::ignore = socket.close(ignored_error);
}

bool has_local_peer(const tcp::socket& socket) {
  std::error_code error;
  const asio::ip::address address = socket.remote_endpoint(error).address();
  return !error && (address.is_loopback() || address == socket.local_endpoint(error).address());
}

bool has_unread_bytes(const tcp::socket& socket) {
  std::error_code ignored_error;
  return socket.available(ignored_error) > 0;
}

uint64_t count_unacknowledged_bytes(tcp::socket& socket) {
  int byte_count = 0;
  return ioctl(socket.native_handle(), SIOCOUTQ, &byte_count) == 0 ? byte_count : 0;
}

void discard_unsent_bytes_on_close(tcp::socket& socket) {
  // Not with set_option(), after which Asio's destructor of a socket would undo it.
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.native_handle(), SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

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

uint64_t read_irregular_segment_count() {
  // A line of names is followed by a line of values.
  std::ifstream file("/proc/net/netstat");
  std::string names;
  std::string values;
  std::getline(std::getline(file, names), values);
  std::istringstream name_stream(names);
  std::istringstream value_stream(values);
  uint64_t total_count = 0;
  for (std::string name, value; name_stream >> name && value_stream >> value;) {
    if (name == "TCPOFOQueue" || name == "TCPDSACKOldSent") total_count += std::stoull(value);
  }
  return total_count;
}

std::string format_endpoint(const tcp::endpoint& endpoint) {
  const std::string host = endpoint.address().to_string();
  return fmt::format("{}:{}", endpoint.address().is_v6() ? "[" + host + "]" : host,
                     endpoint.port());
}

}  // namespace leasefs::rpc
