// Sizes and durations, and their text forms.
#pragma once

#include <chrono>
#include <cstdint>

#include "common/result.h"

namespace leasefs {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of one node's monotonic clock. Readings of different nodes are not comparable.
using LocalTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr Duration kNoTimeout = Duration::max();

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

constexpr uint64_t round_up(uint64_t value, uint64_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

// Accepts "4096", "64M", "64 MiB", "1.5g" and "64MB". Every unit is a power of 1024.
Result<uint64_t> parse_size(std::string_view text);
// Accepts "500ms", "10 s", "1.5M" and "1h30m". A unit is required, except for "0".
Result<Duration> parse_duration(std::string_view text);
// Returns text such as "1.5 GiB".
std::string format_size(uint64_t byte_count);

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace leasefs
