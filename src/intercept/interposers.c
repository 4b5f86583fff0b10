// The functions of the C library that this library replaces. Each either stages a write or passes
// its call on to the next definition, so that other preloaded libraries keep working.
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "intercept/readable_memory.h"
#include "intercept/regions.h"
#include "intercept/staged_write.h"

_Static_assert(sizeof(off_t) == sizeof(long), "the *64 functions must equal the others");

#define EXPORT __attribute__((visibility("default")))
#define EXPORT_ALIAS(name, target) EXPORT __attribute__((alias(#target))) __typeof__(target) name

// clang-format off
#define FOR_EACH_FUNCTION(apply) \
  apply(write) apply(writev) apply(pwrite) apply(pwritev) apply(pwritev2) apply(mmap) \
  apply(copy_file_range) apply(sendfile) apply(splice) apply(statx) apply(ioctl) apply(fcntl) \
  apply(fsync) apply(fdatasync)
// clang-format on

// Null until initialize_library(). An allocator may call earlier, and dlsym() may allocate.
#define DECLARE_NEXT(name) static __typeof__(name)* next_##name;
FOR_EACH_FUNCTION(DECLARE_NEXT)

__attribute__((constructor)) static void initialize_library(void) {
  const int saved_errno = errno;
#define FIND_NEXT(name) next_##name = (__typeof__(name)*)dlsym(RTLD_NEXT, #name);
  FOR_EACH_FUNCTION(FIND_NEXT)
  initialize_regions();
  errno = saved_errno;
}

EXPORT ssize_t write(int descriptor, const void* bytes, size_t length) {
  if (next_write == NULL) return syscall(SYS_write, descriptor, bytes, length);
  const struct iovec buffer = {(void*)bytes, length};
  const struct WriteCall call = {descriptor, &buffer, 1, .uses_file_offset = true};
  ssize_t result = 0;
  return try_staged_write(&call, &result) ? result : next_write(descriptor, bytes, length);
}

EXPORT ssize_t writev(int descriptor, const struct iovec* buffers, int count) {
  if (next_writev == NULL) return syscall(SYS_writev, descriptor, buffers, count);
  const struct WriteCall call = {descriptor, buffers, count, .is_vectored = true,
                                 .uses_file_offset = true};
  ssize_t result = 0;
  return try_staged_write(&call, &result) ? result : next_writev(descriptor, buffers, count);
}

EXPORT ssize_t pwrite(int descriptor, const void* bytes, size_t length, off_t offset) {
  if (next_pwrite == NULL) return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
  const struct iovec buffer = {(void*)bytes, length};
  const struct WriteCall call = {descriptor, &buffer, 1, .offset = offset};
  ssize_t result = 0;
  return try_staged_write(&call, &result) ? result : next_pwrite(descriptor, bytes, length, offset);
}

EXPORT ssize_t pwritev(int descriptor, const struct iovec* buffers, int count, off_t offset) {
  if (next_pwritev == NULL) return syscall(SYS_pwritev, descriptor, buffers, count, offset, 0L);
  const struct WriteCall call = {descriptor, buffers, count, .is_vectored = true, .offset = offset};
  ssize_t result = 0;
  return try_staged_write(&call, &result) ? result
                                          : next_pwritev(descriptor, buffers, count, offset);
}

EXPORT ssize_t pwritev2(int descriptor, const struct iovec* buffers, int count, off_t offset,
                        int flags) {
  if (next_pwritev2 == NULL) {
    return syscall(SYS_pwritev2, descriptor, buffers, count, offset, 0L, flags);
  }
  const struct WriteCall call = {
      descriptor, buffers, count, .is_vectored = true, .uses_file_offset = offset == -1,
      offset,     flags};
  ssize_t result = 0;
  return try_staged_write(&call, &result)
             ? result
             : next_pwritev2(descriptor, buffers, count, offset, flags);
}

EXPORT int fsync(int descriptor) {
  if (next_fsync == NULL) return (int)syscall(SYS_fsync, descriptor);
  int result = 0;
  return try_staged_sync(descriptor, &result) ? result : next_fsync(descriptor);
}

EXPORT int fdatasync(int descriptor) {
  if (next_fdatasync == NULL) return (int)syscall(SYS_fdatasync, descriptor);
  int result = 0;
  return try_staged_sync(descriptor, &result) ? result : next_fdatasync(descriptor);
}

// The remaining calls use the kernel's cached size, without a request to the mount.

EXPORT void* mmap(void* address, size_t length, int protection, int flags, int descriptor,
                  off_t offset) {
  if ((flags & MAP_ANONYMOUS) == 0) prepare_mapping(descriptor);
  if (next_mmap != NULL) return next_mmap(address, length, protection, flags, descriptor, offset);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return (void*)syscall(SYS_mmap, address, length, protection, flags, descriptor, offset);
}

// Returns false, with errno set, if a signal has interrupted the call.
static bool prepare_transfer(int source) {
  if (update_cached_size(source) != EINTR) return true;
  errno = EINTR;
  return false;
}

EXPORT ssize_t copy_file_range(int source, off64_t* source_offset, int target,
                               off64_t* target_offset, size_t length, unsigned flags) {
  if (!prepare_transfer(source)) return -1;
  return next_copy_file_range != NULL
             ? next_copy_file_range(source, source_offset, target, target_offset, length, flags)
             : syscall(SYS_copy_file_range, source, source_offset, target, target_offset, length,
                       flags);
}

EXPORT ssize_t sendfile(int target, int source, off_t* offset, size_t length) {
  if (!prepare_transfer(source)) return -1;
  return next_sendfile != NULL ? next_sendfile(target, source, offset, length)
                               : syscall(SYS_sendfile, target, source, offset, length);
}

EXPORT ssize_t splice(int source, off64_t* source_offset, int target, off64_t* target_offset,
                      size_t length, unsigned flags) {
  if (!prepare_transfer(source)) return -1;
  return next_splice != NULL
             ? next_splice(source, source_offset, target, target_offset, length, flags)
             : syscall(SYS_splice, source, source_offset, target, target_offset, length, flags);
}

EXPORT int statx(int descriptor, const char* restrict path, int flags, unsigned fields,
                 struct statx* restrict status) {
  // With a name, the lookup updates the size.
  const int cached_flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC;
  if ((flags & cached_flags) == cached_flags) update_cached_size_uninterruptibly(descriptor);
  return next_statx != NULL ? next_statx(descriptor, path, flags, fields, status)
                            : (int)syscall(SYS_statx, descriptor, path, flags, fields, status);
}

// The C library too reads the optional argument of these two as a pointer, whatever the command.
#define READ_OPTIONAL_ARGUMENT(name, previous) \
  va_list arguments;                           \
  va_start(arguments, previous);               \
  void* name = va_arg(arguments, void*);       \
  va_end(arguments)

EXPORT int ioctl(int descriptor, unsigned long command, ...) {
  READ_OPTIONAL_ARGUMENT(argument, command);
  if (command == FIONREAD) update_cached_size_uninterruptibly(descriptor);
  return next_ioctl != NULL ? next_ioctl(descriptor, command, argument)
                            : (int)syscall(SYS_ioctl, descriptor, command, argument);
}

static bool is_lock_relative_to_end(int command, const struct flock* lock) {
  const int saved_errno = errno;
  struct PageRange verified = {0, 0};
  const bool result =
      (command == F_GETLK || command == F_SETLK || command == F_SETLKW || command == F_OFD_GETLK ||
       command == F_OFD_SETLK || command == F_OFD_SETLKW) &&
      is_readable(lock, sizeof(*lock), &verified) && lock->l_whence == SEEK_END;
  errno = saved_errno;
  return result;
}

EXPORT int fcntl(int descriptor, int command, ...) {
  READ_OPTIONAL_ARGUMENT(argument, command);
  if (is_lock_relative_to_end(command, argument)) update_cached_size_uninterruptibly(descriptor);
  return next_fcntl != NULL ? next_fcntl(descriptor, command, argument)
                            : (int)syscall(SYS_fcntl, descriptor, command, argument);
}

EXPORT_ALIAS(fcntl64, fcntl);
EXPORT_ALIAS(pwrite64, pwrite);
EXPORT_ALIAS(pwritev64, pwritev);
EXPORT_ALIAS(pwritev64v2, pwritev2);
EXPORT_ALIAS(mmap64, mmap);
EXPORT_ALIAS(sendfile64, sendfile);
