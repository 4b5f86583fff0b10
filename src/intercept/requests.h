// The ioctl with which libleasefs_intercept.so asks the mount of an open file for a *region*: a
// staging buffer in memory that only the two share. See journal/interception.md.
#pragma once

// NOLINTBEGIN(modernize-*, readability-identifier-naming)
#include <linux/ioctl.h>
#include <stdint.h>
#include <sys/socket.h>
#include <sys/un.h>

#define LEASEFS_INTERCEPT_LIBRARY_NAME "libleasefs_intercept.so"

// Raise it with each change of this file or of staging_format.h.
enum { LEASEFS_INTERCEPT_VERSION = 3 };

// Of a staged write. For longer ones, the request costs less than a second copy.
enum { LEASEFS_INTERCEPT_MAX_LENGTH = 256 * 1024 };

enum leasefs_intercept_operation {
  // Succeeds if LEASEFS_INTERCEPT_ATTACH is worth trying.
  LEASEFS_INTERCEPT_QUERY = 1,
  // Creates and authorizes a region. Before it replies, the mount connects to the caller's socket
  // and sends `region_id` with the descriptor of the region's memory.
  LEASEFS_INTERCEPT_ATTACH,
  // Waits until the region can take the write.
  LEASEFS_INTERCEPT_AUTHORIZE,
  // For leasefs_staging_call::requests_drain. Does not wait.
  LEASEFS_INTERCEPT_DRAIN,
  // Precedes a system call that uses the kernel's cached size of the file, and makes that size
  // include the staged writes.
  LEASEFS_INTERCEPT_UPDATE_SIZE,
  // The same for mmap(). Page faults use that size later, so no region extends the file until its
  // last close.
  LEASEFS_INTERCEPT_PREPARE_MAPPING,
  // Has the effect and the errors of fsync(), unless it fails with EAGAIN.
  LEASEFS_INTERCEPT_SYNC,
};

// Errors: ENOENT if the region has ended, EAGAIN if the write needs its system call, ENOTTY from
// other file systems and versions, and EINTR as for a write.
struct leasefs_intercept_request {
  uint32_t version;
  uint32_t operation;
  uint64_t region_id;  // Random, and chosen by the caller.
  uint64_t socket_id;  // See leasefs_make_socket_address().
  uint64_t file_id;    // The inode number that the caller expects behind the descriptor.
  uint64_t offset;     // Of the next write.
  uint64_t length;
  uint64_t is_extending;  // It ends beyond the kernel's cached size.
  uint64_t may_extend;    // The mount may set it, and it then holds until the region ends.
  int64_t time;           // The mount sets it, and the caller's clock must agree.
};

#define LEASEFS_INTERCEPT_IOCTL _IOWR(0xE7, 0x4C, struct leasefs_intercept_request)

// Sets `address` to a name in the abstract namespace, and returns its length.
static inline socklen_t leasefs_make_socket_address(uint64_t socket_id,
                                                    struct sockaddr_un* address) {
  *address = (struct sockaddr_un){AF_UNIX, "\0leasefs-intercept-"};
  char* digit = address->sun_path + sizeof("leasefs-intercept-");
  for (int shift = 60; shift >= 0; shift -= 4)
    *digit++ = "0123456789abcdef"[socket_id >> shift & 15];
  return (socklen_t)(digit - (char*)address);
}
// NOLINTEND(modernize-*, readability-identifier-naming)
