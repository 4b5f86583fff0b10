// Tests the addresses that a program passes, for which a system call would give EFAULT.
#pragma once

#include <stdbool.h>
#include <stdint.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

struct PageRange {
  uintptr_t start;
  uintptr_t end;
};

// Faults the pages in, or returns false if a read may raise a signal. `verified` is empty at first,
// and caches the previous success.
static inline bool is_readable(const void* address, size_t size, struct PageRange* verified) {
  const uintptr_t page_mask = (uintptr_t)getpagesize() - 1;
  const uintptr_t start = (uintptr_t)address & ~page_mask;
  const uintptr_t end = ((uintptr_t)address + size + page_mask) & ~page_mask;
  if (end < start || (end == start && size > 0)) return false;
  if (verified->start <= start && end <= verified->end) return true;
  *verified = (struct PageRange){start, end};
  return syscall(SYS_madvise, start, end - start, MADV_POPULATE_READ) == 0;
}
