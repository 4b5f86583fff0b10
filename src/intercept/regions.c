// All system calls are direct: the wrappers are cancellation points, or may be interposed.
#include "intercept/regions.h"

#include <errno.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum {
  kMaxRegionCount = 32,
  kMinAllocatedSize = 16 * 1024,
  // The mount has released a region whose authorization has been expired for this long.
  kIdleTimeoutNs = 100000000,
};

struct RegionTable {
  size_t used_count;  // No entry from this index on has ever been used.
  struct Region entries[kMaxRegionCount];
};

static struct RegionTable* table;

// Returns null after a failure. `advice` keeps the memory from a forked child.
static void* map_memory(size_t size, int flags, int descriptor, int advice) {
  const long address = syscall(SYS_mmap, NULL, size, PROT_READ | PROT_WRITE, flags, descriptor, 0L);
  if (address == -1) return NULL;
  if (syscall(SYS_madvise, address, size, advice) == 0) {
    return (void*)address;  // NOLINT(performance-no-int-to-ptr)
  }
  syscall(SYS_munmap, address, size);
  return NULL;
}

void initialize_regions(void) {
  void* memory = map_memory(sizeof(*table), MAP_PRIVATE | MAP_ANONYMOUS, -1, MADV_WIPEONFORK);
  __atomic_store_n(&table, memory, __ATOMIC_RELEASE);
}

static size_t count_used_entries(void) {
  const struct RegionTable* current = __atomic_load_n(&table, __ATOMIC_ACQUIRE);
  return current == NULL ? 0 : LOAD_RELAXED(current->used_count);
}

static bool try_acquire(struct Region* region) {
  return !__atomic_exchange_n(&region->is_acquired, true, __ATOMIC_ACQUIRE);
}

void release_region(struct Region* region) {
  __atomic_store_n(&region->is_acquired, false, __ATOMIC_RELEASE);
}

struct Region* acquire_region(const struct OpenFile* file, uint64_t length) {
  const uint64_t key = compute_file_key(file);
  const size_t used_count = count_used_entries();
  struct Region* best = NULL;
  for (size_t index = 0; index < used_count; ++index) {
    struct Region* region = &table->entries[index];
    if (LOAD_RELAXED(region->key) != key || LOAD_RELAXED(region->max_length) < length ||
        !try_acquire(region)) {
      continue;
    }
    if (region->key != key || region->max_length < length ||
        region->file.descriptor != file->descriptor || !is_same_file(&region->file, file)) {
      release_region(region);
      continue;
    }
    if (best != NULL) release_region(best);
    best = region;
    length = region->max_length + 1;
  }
  return best;
}

static void unmap_region(struct Region* region) {
  STORE_RELAXED(region->key, 0);
  if (region->header != NULL) syscall(SYS_munmap, region->header, region->size);
  region->header = NULL;
}

void discard_region(struct Region* region) {
  unmap_region(region);
  release_region(region);
}

// Also discards the regions whose descriptors have been closed, which has ended them.
static struct Region* acquire_unused_entry(void) {
  if (__atomic_load_n(&table, __ATOMIC_ACQUIRE) == NULL) return NULL;
  struct Region* unused = NULL;
  for (size_t index = 0; index < kMaxRegionCount; ++index) {
    struct Region* region = &table->entries[index];
    if (!try_acquire(region)) continue;
    struct OpenFile file;
    if (region->key != 0 &&
        !(identify_file(region->file.descriptor, &file) && is_same_file(&region->file, &file))) {
      unmap_region(region);
    }
    if (region->key != 0 || unused != NULL) {
      release_region(region);
      continue;
    }
    unused = region;
    size_t used_count = count_used_entries();
    while (used_count <= index &&
           !__atomic_compare_exchange_n(&table->used_count, &used_count, index + 1, true,
                                        __ATOMIC_RELAXED, __ATOMIC_RELAXED)) {
    }
  }
  return unused;
}

// For a full table. The mount keeps the published records of a region that is unmapped.
static struct Region* acquire_idle_entry(void) {
  const int64_t min_expiry = read_clock() - kIdleTimeoutNs;
  for (size_t index = 0; index < count_used_entries(); ++index) {
    struct Region* region = &table->entries[index];
    if (!try_acquire(region)) continue;
    if (region->key == 0 || LOAD_RELAXED(region->header->authorization.expiry) < min_expiry) {
      unmap_region(region);
      return region;
    }
    release_region(region);
  }
  return NULL;
}

// Returns -1 after a failure.
static int create_listener(uint64_t socket_id) {
  const int listener =
      (int)syscall(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  if (listener < 0) return -1;
  struct sockaddr_un address;
  const socklen_t address_size = leasefs_make_socket_address(socket_id, &address);
  if (syscall(SYS_bind, listener, &address, address_size) == 0 &&
      syscall(SYS_listen, listener, 1) == 0) {
    return listener;
  }
  syscall(SYS_close, listener);
  return -1;
}

static void* map_shared_file(int descriptor, size_t* size) {
  struct stat status;
  if (syscall(SYS_fstat, descriptor, &status) != 0) return NULL;
  *size = (size_t)status.st_size;
  return map_memory(*size, MAP_SHARED, descriptor, MADV_DONTFORK);
}

// Any process can connect to `listener`, but only the mount knows the id of the region.
static bool receive_memory(int listener, struct Region* region) {
  const int connection = (int)syscall(SYS_accept4, listener, NULL, NULL, SOCK_CLOEXEC);
  if (connection < 0) return false;
  uint64_t id = 0;
  struct iovec payload = {&id, sizeof(id)};
  _Alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof(int))];
  struct msghdr message = {.msg_iov = &payload,
                           .msg_iovlen = 1,
                           .msg_control = control,
                           .msg_controllen = sizeof(control)};
  const long size = syscall(SYS_recvmsg, connection, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  syscall(SYS_close, connection);
  const struct cmsghdr* header = size < 0 ? NULL : CMSG_FIRSTHDR(&message);
  if (header == NULL || header->cmsg_type != SCM_RIGHTS) return false;
  // The padding of `control` has room for a second one.
  int descriptors[(sizeof(control) - CMSG_LEN(0)) / sizeof(int)];
  const size_t count = (header->cmsg_len - CMSG_LEN(0)) / sizeof(int);
  memcpy(descriptors, CMSG_DATA(header), count * sizeof(int));
  if (count == 1 && size == sizeof(id) && id == region->id) {
    region->header = map_shared_file(descriptors[0], &region->size);
  }
  for (size_t index = 0; index < count; ++index) syscall(SYS_close, descriptors[index]);
  return region->header != NULL;
}

// Returns 0 or an errno value.
static int request_memory(int descriptor, struct leasefs_intercept_request* request,
                          struct Region* region) {
  uint64_t ids[2];
  if (syscall(SYS_getrandom, ids, sizeof(ids), GRND_NONBLOCK) != sizeof(ids)) return EAGAIN;
  request->operation = LEASEFS_INTERCEPT_ATTACH;
  request->region_id = region->id = ids[0];
  request->socket_id = ids[1];
  const int listener = create_listener(request->socket_id);
  if (listener < 0) return EAGAIN;
  int error_number = send_request(descriptor, request);
  if (error_number == 0 && !receive_memory(listener, region)) error_number = EAGAIN;
  syscall(SYS_close, listener);
  return error_number;
}

struct Region* attach_region(const struct OpenFile* file, struct leasefs_intercept_request* request,
                             int* error_number) {
  request->operation = LEASEFS_INTERCEPT_QUERY;
  *error_number = send_request(file->descriptor, request);
  if (*error_number != 0) return NULL;
  struct Region* region = acquire_unused_entry();
  if (region == NULL) region = acquire_idle_entry();
  if (region == NULL) return NULL;
  *error_number = request_memory(file->descriptor, request, region);
  // Another thread may have replaced the descriptor by one of another mount.
  struct OpenFile current_file;
  if (*error_number == 0 &&
      !(identify_file(file->descriptor, &current_file) && is_same_file(file, &current_file))) {
    *error_number = EAGAIN;
  }
  if (*error_number != 0) {
    discard_region(region);
    return NULL;
  }
  region->file = *file;
  region->may_extend = request->may_extend != 0;
  region->used_size = LEASEFS_STAGING_HEADER_SIZE;
  region->allocated_size = 0;
  STORE_RELAXED(region->max_length, leasefs_get_max_record_length(region->header->ring_size));
  STORE_RELAXED(region->key, compute_file_key(file));
  return region;
}

// The allocation doubles, so that a short file pays for few pages and a long one for few calls.
bool allocate_record_pages(struct Region* region, uint64_t length) {
  if (region->allocated_size >= region->size) return true;
  region->used_size += length + 2 * sizeof(struct leasefs_staging_record);
  if (region->used_size <= region->allocated_size) return true;
  size_t size = kMinAllocatedSize;
  while (size < region->used_size) size *= 2;
  if (size > region->size) size = region->size;
  const size_t start = region->allocated_size & -(size_t)getpagesize();
  if (syscall(SYS_madvise, (char*)region->header + start, size - start, MADV_POPULATE_WRITE) != 0) {
    return false;
  }
  region->allocated_size = size;
  return true;
}
