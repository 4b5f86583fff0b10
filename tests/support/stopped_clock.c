// For LD_PRELOAD: takes the nanoseconds in the file LEASEFS_CLOCK_FILE off the monotonic clock. A
// test raises them while the process is paused, as if its virtual machine had been.
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { kNanosecondsPerSecond = 1000000000 };

static const volatile int64_t* stopped_ns;

__attribute__((constructor)) static void map_clock_file(void) {
  const int descriptor = open(getenv("LEASEFS_CLOCK_FILE"), O_RDONLY | O_CLOEXEC);
  void* address = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) abort();
  close(descriptor);
  stopped_ns = address;
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (result != 0 || clock != CLOCK_MONOTONIC_RAW || stopped_ns == NULL) return result;
  const int64_t time_ns = time->tv_sec * kNanosecondsPerSecond + time->tv_nsec - *stopped_ns;
  time->tv_sec = time_ns / kNanosecondsPerSecond;
  time->tv_nsec = time_ns % kNanosecondsPerSecond;
  return 0;
}
