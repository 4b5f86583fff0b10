// The implementation of read_machine_clock(). It is C, because the interception library must read
// the same clock as its mount.
#pragma once

// NOLINTBEGIN(modernize-*)
#include <stdbool.h>
#include <stdint.h>
#include <time.h>

static inline int64_t leasefs_read_posix_clock(clockid_t clock) {
  struct timespec time = {0, 0};
  clock_gettime(clock, &time);
  return time.tv_sec * INT64_C(1000000000) + time.tv_nsec;
}

// Returns the total duration of the machine's suspends. A resume advances the coarse wall clock,
// which is cheap to read, so the two exact clocks are read only once per tick.
static inline int64_t leasefs_get_suspended_duration(void) {
  static int64_t last_tick = 0;
  static int64_t total = 0;
  const int64_t tick = leasefs_read_posix_clock(CLOCK_REALTIME_COARSE);
  if (tick != __atomic_load_n(&last_tick, __ATOMIC_SEQ_CST)) {
    // In this order, the difference is a lower bound.
    const int64_t boot_time = leasefs_read_posix_clock(CLOCK_BOOTTIME);
    const int64_t measured = boot_time - leasefs_read_posix_clock(CLOCK_MONOTONIC);
    int64_t known = __atomic_load_n(&total, __ATOMIC_SEQ_CST);
    while (measured > known && !__atomic_compare_exchange_n(&total, &known, measured, true,
                                                            __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST)) {
    }
    __atomic_store_n(&last_tick, tick, __ATOMIC_SEQ_CST);
  }
  return __atomic_load_n(&total, __ATOMIC_SEQ_CST);
}

// In nanoseconds. Include it in one file per program, so that all callers share its state.
static inline int64_t leasefs_read_machine_time(void) {
  const int64_t running_duration = leasefs_read_posix_clock(CLOCK_MONOTONIC_RAW);
  return running_duration + leasefs_get_suspended_duration();
}
// NOLINTEND(modernize-*)
