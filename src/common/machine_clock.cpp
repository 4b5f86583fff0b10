#include "common/machine_clock.h"

#include <absl/strings/ascii.h>

#include <fstream>

#include "common/host.h"
#include "common/machine_time.h"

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
  return LocalTime(Duration(leasefs_read_machine_time()));
}

// Clones of a running virtual machine have its boot id, and containers can have clock offsets.
std::string read_machine_clock_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id.empty() ? "" : boot_id + " " + get_host_name();
}

}  // namespace leasefs
