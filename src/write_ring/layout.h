/* A prototype for measurements: memory through which one descriptor's small writes reach the mount.
 * It does the work of a correct design per call, but is not correct; see journal/write-ring.md. */
#pragma once

#include <linux/ioctl.h>
#include <stdint.h>

enum { kRingCapacity = 4 << 20, kMaxRecordSize = 128 << 10 };

struct RecordHeader {
  uint64_t offset;
  uint64_t size; /* 0 skips to the start of the ring. */
};

struct WriteRing {
  __attribute__((aligned(64))) uint64_t produced_size;
  __attribute__((aligned(64))) uint64_t consumed_size;
  __attribute__((aligned(64))) int64_t ordering_delay_ns;
  int64_t error_number;
  __attribute__((aligned(64))) char records[kRingCapacity];
};

struct RingAddress {
  int32_t process_id;
  int32_t descriptor;
};

#define CREATE_RING _IOR('L', 1, struct RingAddress)

static inline uint64_t get_record_size(uint64_t size) {
  return sizeof(struct RecordHeader) + (size + 15) / 16 * 16;
}
