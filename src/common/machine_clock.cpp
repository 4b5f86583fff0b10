#include "common/machine_clock.h"

#include <absl/strings/ascii.h>

#include <atomic>
#include <ctime>
#include <fstream>

#include "common/host.h"

#ifdef __x86_64__
#include <cpuid.h>
#endif

namespace leasefs {
namespace {

bool is_physical_machine() {
#ifdef __x86_64__
  constexpr unsigned kHypervisorBit = 1U << 31;
  unsigned unused = 0;
  unsigned features = 0;
  return __get_cpuid(1, &unused, &unused, &features, &unused) != 0 &&
         (features & kHypervisorBit) == 0;
#else
  return false;
#endif
}

Duration read_posix_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Returns the total duration of the machine's suspends. A resume advances the coarse wall clock,
// which is cheap to read, so the two exact clocks are read only once per tick.
Duration get_suspended_duration() {
  static std::atomic<Duration> last_tick{0s};
  static std::atomic<Duration> total{0s};
  if (const Duration tick = read_posix_clock(CLOCK_REALTIME_COARSE); tick != last_tick.load()) {
    // In this order, the difference is a lower bound.
    const Duration boot_time = read_posix_clock(CLOCK_BOOTTIME);
    const Duration measured = boot_time - read_posix_clock(CLOCK_MONOTONIC);
    Duration known = total;
    while (measured > known && !total.compare_exchange_weak(known, measured)) {
    }
    last_tick = tick;
  }
  return total;
}

}  // namespace

Result<ClockTrust> parse_clock_trust(std::string_view text) {
  const std::string word = absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(text)));
  if (word == "auto") return ClockTrust::kAuto;
  if (word == "true") return ClockTrust::kTrue;
  if (word == "false") return ClockTrust::kFalse;
  return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not auto, true or false", text);
}

bool resolve_clock_trust(ClockTrust trust) {
  return trust == ClockTrust::kAuto ? is_physical_machine() : trust == ClockTrust::kTrue;
}

LocalTime read_machine_clock() {
  const Duration running_duration = read_posix_clock(CLOCK_MONOTONIC_RAW);
  return LocalTime(running_duration + get_suspended_duration());
}

// Clones of a running virtual machine have its boot id, and containers can have clock offsets.
std::string read_machine_clock_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id.empty() ? "" : boot_id + " " + get_host_name();
}

}  // namespace leasefs
