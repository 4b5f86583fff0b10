// Creates a TUN device, and returns each packet that is routed to it after a constant delay. It
// stands in for netem, which many kernels of virtual machines lack. See delay.py.
// Usage: leasefs_packet_delay DEVICE DELAY_US. Prints a line once the device exists, and ends with
// its standard input.
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <string>
#include <system_error>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

// The kernel assigns each connection to one queue, so its packets keep their order.
constexpr int kQueueCount = 4;
// An IP packet of 64 KiB and its offload header.
constexpr size_t kMaxPacketSize = 66'000;

struct Packet {
  std::vector<char> buffer = std::vector<char>(kMaxPacketSize);
  size_t size = 0;
  Clock::time_point departure_time;
};

void check_result(int result, const char* operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
}

int open_queue(const std::string& device_name) {
  const int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  check_result(descriptor, "open /dev/net/tun");
  ifreq request{};
  device_name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE | IFF_VNET_HDR;
  check_result(ioctl(descriptor, TUNSETIFF, &request), "TUNSETIFF");
  // As on the loopback device, nothing computes checksums or splits segments.
  check_result(ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4), "TUNSETOFFLOAD");
  return descriptor;
}

void wait_for_packet(int descriptor, const std::deque<Packet>& packets) {
  timespec timeout{.tv_sec = 1};
  if (!packets.empty()) {
    const std::chrono::nanoseconds delay = packets.front().departure_time - Clock::now();
    if (delay.count() <= 0) return;
    timeout = {delay.count() / std::nano::den, delay.count() % std::nano::den};
  }
  pollfd readable{.fd = descriptor, .events = POLLIN};
  ppoll(&readable, 1, &timeout, nullptr);
}

[[noreturn]] void forward_packets(int descriptor, Clock::duration delay) {
  std::deque<Packet> packets;
  std::vector<Packet> unused_packets;
  while (true) {
    if (unused_packets.empty()) unused_packets.emplace_back();
    Packet& packet = unused_packets.back();
    if (const ssize_t size = read(descriptor, packet.buffer.data(), kMaxPacketSize); size > 0) {
      packet.size = size;
      packet.departure_time = Clock::now() + delay;
      packets.push_back(std::move(packet));
      unused_packets.pop_back();
    } else {
      wait_for_packet(descriptor, packets);
    }
    if (packets.empty() || packets.front().departure_time > Clock::now()) continue;
    // A packet that the kernel refuses is lost, as on any link.
    std::ignore = write(descriptor, packets.front().buffer.data(), packets.front().size);
    unused_packets.push_back(std::move(packets.front()));
    packets.pop_front();
  }
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 3) throw std::invalid_argument("expected the arguments DEVICE DELAY_US");
  const std::chrono::microseconds delay(std::stoul(arguments[2]));
  check_result(prctl(PR_SET_TIMERSLACK, 1), "PR_SET_TIMERSLACK");
  for (int index = 0; index < kQueueCount; ++index) {
    std::thread(forward_packets, open_queue(arguments[1]), delay).detach();
  }
  fmt::print("ready\n");
  check_result(std::fflush(stdout), "fflush");
  while (std::getchar() != EOF) {
  }
  std::_Exit(0);
} catch (const std::exception& error) {
  fmt::print(stderr, "leasefs_packet_delay: {}\n", error.what());
  return 1;
}
