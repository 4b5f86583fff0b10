// Makes the client's monotonic clock stop or drift. The linker redirects clock_gettime here.
#include <atomic>
#include <ctime>
#include <thread>

#include "support/commands.h"

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" int __real_clock_gettime(clockid_t clock, timespec* time);
extern "C" int __wrap_clock_gettime(clockid_t clock, timespec* time);
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace leasefs::testing {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

// Each fault can be set once per process.
std::atomic<int64_t> stop_start_ns = 0;
std::atomic<int64_t> stop_duration_ns = 0;
std::atomic<int64_t> drift_start_ns = 0;
std::atomic<int64_t> drift_ppm = 0;

int64_t read_true_time() {
  timespec time{};
  __real_clock_gettime(CLOCK_MONOTONIC_RAW, &time);
  return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
}

int64_t read_faulty_time() {
  const int64_t duration_ns = stop_duration_ns;
  const int64_t rate_ppm = drift_ppm;
  const int64_t now = read_true_time();
  return now - std::clamp<int64_t>(now - stop_start_ns, 0, duration_ns) +
         (now - drift_start_ns) * rate_ppm / 1'000'000;
}

}  // namespace

void add_clock_commands(CommandTable& table) {
  table["stop_clock"] = [](const Message& request) -> Result<Message> {
    const std::chrono::milliseconds duration(request.fields.at("milliseconds"));
    stop_start_ns = read_true_time();
    stop_duration_ns = Duration(duration).count();
    std::this_thread::sleep_for(duration);
    return Message{};
  };
  table["set_clock_drift"] = [](const Message& request) -> Result<Message> {
    drift_start_ns = read_true_time();
    drift_ppm = request.fields.at("ppm");
    return Message{};
  };
}

}  // namespace leasefs::testing

int __wrap_clock_gettime(clockid_t clock, timespec* time) {
  using leasefs::testing::kNanosecondsPerSecond;
  if (clock != CLOCK_MONOTONIC_RAW) return __real_clock_gettime(clock, time);
  const int64_t now = leasefs::testing::read_faulty_time();
  *time = {.tv_sec = now / kNanosecondsPerSecond, .tv_nsec = now % kNanosecondsPerSecond};
  return 0;
}
