// What a descriptor refers to. The library asks the kernel in every call, and so needs to see no
// open(), dup() or close().
#pragma once

#include <stdbool.h>
#include <stdint.h>

#include "intercept/requests.h"

#define LOAD_RELAXED(field) __atomic_load_n(&(field), __ATOMIC_RELAXED)
#define STORE_RELAXED(field, value) __atomic_store_n(&(field), value, __ATOMIC_RELAXED)

struct OpenFile {
  int descriptor;
  bool has_set_id_bits;
  uint64_t mount_id;
  uint64_t device;
  uint64_t inode_number;
  uint64_t cached_size;  // The kernel's, which lacks the staged writes.
};

// Returns false unless `descriptor` is a regular file that may be on a mount. Sends no request.
bool identify_file(int descriptor, struct OpenFile* file);

static inline bool is_same_file(const struct OpenFile* first, const struct OpenFile* second) {
  return first->inode_number == second->inode_number && first->device == second->device &&
         first->mount_id == second->mount_id;
}

// Returns a hash of the descriptor and its file, which is not 0.
static inline uint64_t compute_file_key(const struct OpenFile* file) {
  return (file->inode_number << 32 ^ file->mount_id << 20 ^ (uint64_t)file->descriptor) | 1ULL
                                                                                              << 63;
}

// Returns 0 or an errno value. A mount whose clock differs, as in another time namespace, counts as
// another file system.
int send_request(int descriptor, struct leasefs_intercept_request* request);

// Call it before a system call that uses the cached size. Preserves errno. Returns 0 or an errno
// value: ENOTTY for another file system, and EINTR after a signal that would interrupt a write.
int update_cached_size(int descriptor);
// The same for a system call that never gives EINTR.
void update_cached_size_uninterruptibly(int descriptor);
// The same for mmap().
void prepare_mapping(int descriptor);

// Returns nanoseconds of the mount's clock.
int64_t read_clock(void);
