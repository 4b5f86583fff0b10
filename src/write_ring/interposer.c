/* Copies small pwrite() calls into a WriteRing. One thread at a time may use a descriptor. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#include "write_ring/layout.h"

enum { kMaxDescriptorCount = 4096, kMinSleepNs = 80000 };

static struct {
  uint64_t inode_number;
  struct WriteRing* ring;
} descriptors[kMaxDescriptorCount];

static int64_t get_time_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

static struct WriteRing* map_ring(int descriptor) {
  struct RingAddress address;
  if (ioctl(descriptor, CREATE_RING, &address) != 0) return NULL;
  char path[64];
  snprintf(path, sizeof(path), "/proc/%d/fd/%d", address.process_id, address.descriptor);
  const int memory = open(path, O_RDWR | O_CLOEXEC);
  void* ring = mmap(NULL, sizeof(struct WriteRing), PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0);
  close(memory);
  prctl(PR_SET_TIMERSLACK, 1);
  return ring == MAP_FAILED ? NULL : ring;
}

/* libc closes descriptors and changes flags without a call that can be interposed. */
static struct WriteRing* find_ring(int descriptor) {
  struct statx status;
  if (descriptor < 0 || descriptor >= kMaxDescriptorCount ||
      statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0 ||
      (fcntl(descriptor, F_GETFL) & (O_APPEND | O_DSYNC)) != 0) {
    return NULL;
  }
  if (descriptors[descriptor].inode_number != status.stx_ino) {
    descriptors[descriptor].inode_number = status.stx_ino;
    descriptors[descriptor].ring = map_ring(descriptor);
  }
  return descriptors[descriptor].ring;
}

static void append_record(struct WriteRing* ring, const void* data, size_t size, off_t offset) {
  uint64_t position = ring->produced_size;
  while (position + 2 * get_record_size(size) >
         __atomic_load_n(&ring->consumed_size, __ATOMIC_ACQUIRE) + kRingCapacity) {
    usleep(50);
  }
  const uint64_t room = kRingCapacity - position % kRingCapacity;
  if (room < get_record_size(size)) {
    memset(ring->records + position % kRingCapacity, 0, sizeof(struct RecordHeader));
    position += room;
  }
  struct RecordHeader* header = (struct RecordHeader*)(ring->records + position % kRingCapacity);
  *header = (struct RecordHeader){offset, size};
  memcpy(header + 1, data, size);
  __atomic_store_n(&ring->produced_size, position + get_record_size(size), __ATOMIC_RELEASE);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  struct WriteRing* ring = size == 0 || size > kMaxRecordSize ? NULL : find_ring(descriptor);
  if (ring == NULL) {
    static ssize_t (*next_pwrite)(int, const void*, size_t, off_t);
    if (next_pwrite == NULL) next_pwrite = dlsym(RTLD_NEXT, "pwrite");
    return next_pwrite(descriptor, data, size, offset);
  }
  const int64_t return_time =
      get_time_ns() + __atomic_load_n(&ring->ordering_delay_ns, __ATOMIC_RELAXED);
  append_record(ring, data, size, offset);
  for (int64_t delay; (delay = return_time - get_time_ns()) > 0;) {
    if (delay < kMinSleepNs) {
      sched_yield();
    } else {
      usleep((delay - kMinSleepNs / 2) / 1000);
    }
  }
  const int64_t error_number = __atomic_load_n(&ring->error_number, __ATOMIC_RELAXED);
  if (error_number == 0) return size;
  errno = error_number;
  return -1;
}
