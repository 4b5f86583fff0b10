// Performs a write call through a region, if that has the result of its system call. That excludes
// calls which use the file offset: no single step could both advance it and publish the record.
#pragma once

#include <stdbool.h>
#include <sys/types.h>
#include <sys/uio.h>

struct WriteCall {
  int descriptor;
  const struct iovec* buffers;
  int buffer_count;
  bool is_vectored;       // `buffers` comes from the program, and may be an invalid address.
  bool uses_file_offset;  // In place of `offset`.
  off_t offset;
  int flags;  // RWF_*.
};

// Returns true if the call has ended with `result`, and with errno if that is -1. Otherwise it has
// had no effect, errno is unchanged, and the caller must make the system call.
bool try_staged_write(const struct WriteCall* call, ssize_t* result);
// The same for fsync() and fdatasync() of a descriptor that has staged writes.
bool try_staged_sync(int descriptor, int* result);
