#include "cluster/loopback.h"

#include <arpa/inet.h>

#include <random>

#include "rpc/address.h"
#include "system/files.h"

namespace leasefs::cluster {
namespace {

// Returns 0 or an errno value. With SO_REUSEADDR, only a listening socket causes EADDRINUSE, and
// the probe does not keep a server from binding.
int probe_address(const std::string& host, uint16_t port) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  if (inet_pton(AF_INET, host.c_str(), &address.sin_addr) != 1) return EINVAL;
  system::FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  int is_enabled = 1;
  setsockopt(probe.get_number(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  bool is_bound =
      bind(probe.get_number(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  return is_bound ? 0 : errno;
}

}  // namespace

std::string generate_loopback_host() {
  std::random_device random;
  std::uniform_int_distribution<int> octet(1, 254);
  return fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random));
}

Result<uint64_t> allocate_port(const std::string& host, uint64_t& next_port) {
  for (; next_port <= kLastPort; ++next_port) {
    int error_number = probe_address(host, next_port);
    if (error_number == 0) return next_port++;
    if (error_number != EADDRINUSE) return make_system_error(error_number, "cannot bind " + host);
  }
  return make_error(ErrorCode::kLimitExceeded, "{} has no free port up to {}", host, kLastPort);
}

bool has_listener(const std::string& address) {
  auto parts = rpc::split_address(address);
  return parts && probe_address(parts->first, std::stoi(parts->second)) == EADDRINUSE;
}

}  // namespace leasefs::cluster
