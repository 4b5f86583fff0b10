// The monotonic clock of this machine, and whether it can stop. See journal/trusted-clocks.md.
#pragma once

#include <string>

#include "common/units.h"

namespace leasefs {

// The setting `trust_clock`: whether the clock runs whenever real time passes.
enum class ClockTrust { kAuto, kTrue, kFalse };

Result<ClockTrust> parse_clock_trust(std::string_view text);
// kAuto holds only on an x86 processor that reports no hypervisor.
bool resolve_clock_trust(ClockTrust trust);

// Counts through a suspend. NTP does not adjust its rate, so the drift bound depends only on the
// oscillator. Thread-safe.
LocalTime read_machine_clock();
// Equal in the processes that share that clock, until the machine reboots. Empty if unknown.
std::string read_machine_clock_id();

}  // namespace leasefs
