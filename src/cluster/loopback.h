// Addresses for a local cluster. Each cluster has its own random address in 127.0.0.0/8, so its
// ports stay free while it is down, and clusters that start at the same time do not compete.
#pragma once

#include <string>

#include "common/result.h"

namespace leasefs::cluster {

// Below Linux's ephemeral ports, which start at 32768.
inline constexpr uint64_t kFirstPort = 20000;
inline constexpr uint64_t kLastPort = 32767;

std::string generate_loopback_host();

// Returns the first port from `next_port` that can be bound on `host`, and advances `next_port`.
Result<uint64_t> allocate_port(const std::string& host, uint64_t& next_port);

// True if a socket is listening on `address`, an "IPV4:PORT". Does not connect to it.
bool has_listener(const std::string& address);

}  // namespace leasefs::cluster
