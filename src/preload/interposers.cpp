// The libc functions that this library replaces. exports.map lists them.
#include <alloca.h>
#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>

#include "preload/bypass.h"
#include "preload/private_descriptors.h"

#define LEASEFS_NEXT_FUNCTION(name) \
  decltype(&::name) name = reinterpret_cast<decltype(&::name)>(dlsym(RTLD_NEXT, #name))

namespace leasefs::preload {
namespace {

// The definitions that this library hides.
struct NextFunctions {
  LEASEFS_NEXT_FUNCTION(read);
  LEASEFS_NEXT_FUNCTION(pread);
  LEASEFS_NEXT_FUNCTION(readv);
  LEASEFS_NEXT_FUNCTION(preadv);
  LEASEFS_NEXT_FUNCTION(preadv2);
  LEASEFS_NEXT_FUNCTION(write);
  LEASEFS_NEXT_FUNCTION(pwrite);
  LEASEFS_NEXT_FUNCTION(writev);
  LEASEFS_NEXT_FUNCTION(pwritev);
  LEASEFS_NEXT_FUNCTION(pwritev2);
  LEASEFS_NEXT_FUNCTION(fsync);
  LEASEFS_NEXT_FUNCTION(fdatasync);
  LEASEFS_NEXT_FUNCTION(close);
  LEASEFS_NEXT_FUNCTION(close_range);
  LEASEFS_NEXT_FUNCTION(closefrom);
  LEASEFS_NEXT_FUNCTION(dup2);
  LEASEFS_NEXT_FUNCTION(dup3);
  LEASEFS_NEXT_FUNCTION(execve);
  LEASEFS_NEXT_FUNCTION(execveat);
  LEASEFS_NEXT_FUNCTION(execvpe);
  LEASEFS_NEXT_FUNCTION(fexecve);
  LEASEFS_NEXT_FUNCTION(_exit);
};

const NextFunctions& get_next() {
  static const NextFunctions functions;
  return functions;
}

// dlsym() must not run for the first time in a signal handler or in the child of a vfork().
[[gnu::constructor]] void resolve_next_functions() {
  get_next();
}

std::optional<ssize_t> try_vectors(int descriptor, bool is_write, const iovec* buffers, int count,
                                   std::optional<off_t> offset = {}) {
  if (count <= 0) return std::nullopt;
  return try_transfer({descriptor, is_write, {buffers, static_cast<size_t>(count)}, offset});
}

// For preadv2() and pwritev2(), where an `offset` of -1 selects the descriptor's.
std::optional<ssize_t> try_vectors_with_flags(int descriptor, bool is_write, const iovec* buffers,
                                              int count, off_t offset, int flags) {
  if (flags != 0) return std::nullopt;
  return try_vectors(descriptor, is_write, buffers, count,
                     offset == -1 ? std::nullopt : std::optional(offset));
}

std::optional<ssize_t> try_buffer(int descriptor, bool is_write, const void* data, size_t size,
                                  std::optional<off_t> offset = {}) {
  const iovec buffer{const_cast<void*>(data), size};
  return try_vectors(descriptor, is_write, &buffer, 1, offset);
}

// Calls `execute` with the arguments of an execl() call, and `rest` after their terminator. Uses
// the stack, because the caller may be the child of a vfork().
template <typename Function>
int execute_with_list(const char* first, va_list& rest, Function execute) {
  va_list counted;
  va_copy(counted, rest);
  size_t count = 1;
  for (const char* word = first; word != nullptr; word = va_arg(counted, const char*)) ++count;
  va_end(counted);
  auto** words = static_cast<char**>(alloca(count * sizeof(char*)));
  words[0] = const_cast<char*>(first);
  for (size_t index = 1; index < count; ++index) words[index] = va_arg(rest, char*);
  const int result = execute(words);
  va_end(rest);
  return result;
}

}  // namespace
}  // namespace leasefs::preload

using namespace leasefs::preload;

#pragma GCC visibility push(default)
extern "C" {

ssize_t read(int descriptor, void* data, size_t size) {
  const auto result = try_buffer(descriptor, /*is_write=*/false, data, size);
  return result ? *result : get_next().read(descriptor, data, size);
}

ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  const auto result = try_buffer(descriptor, /*is_write=*/false, data, size, offset);
  return result ? *result : get_next().pread(descriptor, data, size, offset);
}

ssize_t readv(int descriptor, const iovec* buffers, int count) {
  const auto result = try_vectors(descriptor, /*is_write=*/false, buffers, count);
  return result ? *result : get_next().readv(descriptor, buffers, count);
}

ssize_t preadv(int descriptor, const iovec* buffers, int count, off_t offset) {
  const auto result = try_vectors(descriptor, /*is_write=*/false, buffers, count, offset);
  return result ? *result : get_next().preadv(descriptor, buffers, count, offset);
}

ssize_t write(int descriptor, const void* data, size_t size) {
  const auto result = try_buffer(descriptor, /*is_write=*/true, data, size);
  return result ? *result : get_next().write(descriptor, data, size);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  const auto result = try_buffer(descriptor, /*is_write=*/true, data, size, offset);
  return result ? *result : get_next().pwrite(descriptor, data, size, offset);
}

ssize_t writev(int descriptor, const iovec* buffers, int count) {
  const auto result = try_vectors(descriptor, /*is_write=*/true, buffers, count);
  return result ? *result : get_next().writev(descriptor, buffers, count);
}

ssize_t pwritev(int descriptor, const iovec* buffers, int count, off_t offset) {
  const auto result = try_vectors(descriptor, /*is_write=*/true, buffers, count, offset);
  return result ? *result : get_next().pwritev(descriptor, buffers, count, offset);
}

ssize_t preadv2(int descriptor, const iovec* buffers, int count, off_t offset, int flags) {
  const auto result =
      try_vectors_with_flags(descriptor, /*is_write=*/false, buffers, count, offset, flags);
  return result ? *result : get_next().preadv2(descriptor, buffers, count, offset, flags);
}

ssize_t pwritev2(int descriptor, const iovec* buffers, int count, off_t offset, int flags) {
  const auto result =
      try_vectors_with_flags(descriptor, /*is_write=*/true, buffers, count, offset, flags);
  return result ? *result : get_next().pwritev2(descriptor, buffers, count, offset, flags);
}

int fsync(int descriptor) {
  prepare_sync(descriptor);
  return get_next().fsync(descriptor);
}

int fdatasync(int descriptor) {
  prepare_sync(descriptor);
  return get_next().fdatasync(descriptor);
}

// Does not use get_next(), because an allocator may call it from within dlsym().
void* mmap(void* address, size_t size, int protection, int flags, int descriptor,
           off_t offset) noexcept {
  if ((flags & MAP_ANONYMOUS) == 0) prepare_mapping(descriptor);
  return reinterpret_cast<void*>(  // NOLINT(performance-no-int-to-ptr)
      syscall(SYS_mmap, address, size, protection, flags, descriptor, offset));
}

static_assert(sizeof(off_t) == sizeof(off64_t));
[[gnu::alias("pread")]] decltype(pread64) pread64;
[[gnu::alias("preadv")]] decltype(preadv64) preadv64;
[[gnu::alias("pwrite")]] decltype(pwrite64) pwrite64;
[[gnu::alias("pwritev")]] decltype(pwritev64) pwritev64;
[[gnu::alias("preadv2")]] decltype(preadv64v2) preadv64v2;
[[gnu::alias("pwritev2")]] decltype(pwritev64v2) pwritev64v2;
[[gnu::alias("mmap")]] decltype(mmap64) mmap64;

int close(int descriptor) {
  if (is_private_descriptor(descriptor)) stop_bypass();
  const int result = get_next().close(descriptor);
  // The mount has died, so it will recall nothing, and its successor may reuse its device number.
  if (result != 0 && (errno == ENOTCONN || errno == ECONNABORTED)) stop_bypass();
  return result;
}

int close_range(unsigned first, unsigned last, int flags) noexcept {
  if ((flags & CLOSE_RANGE_CLOEXEC) == 0) stop_bypass();
  return get_next().close_range(first, last, flags);
}

void closefrom(int first) noexcept {
  stop_bypass();
  get_next().closefrom(first);
}

int dup2(int source, int target) noexcept {
  if (is_private_descriptor(target)) stop_bypass();
  return get_next().dup2(source, target);
}

int dup3(int source, int target, int flags) noexcept {
  if (is_private_descriptor(target)) stop_bypass();
  return get_next().dup3(source, target, flags);
}

// exec and _exit end the client's threads before the kernel closes any descriptor.

int execve(const char* path, char* const words[], char* const environment[]) noexcept {
  return stop_bypass() ? get_next().execve(path, words, environment) : -1;
}

int execveat(int directory, const char* path, char* const words[], char* const environment[],
             int flags) noexcept {
  return stop_bypass() ? get_next().execveat(directory, path, words, environment, flags) : -1;
}

int execvpe(const char* name, char* const words[], char* const environment[]) noexcept {
  return stop_bypass() ? get_next().execvpe(name, words, environment) : -1;
}

int fexecve(int descriptor, char* const words[], char* const environment[]) noexcept {
  return stop_bypass() ? get_next().fexecve(descriptor, words, environment) : -1;
}

int execv(const char* path, char* const words[]) noexcept {
  return execve(path, words, environ);
}

int execvp(const char* name, char* const words[]) noexcept {
  return execvpe(name, words, environ);
}

int execl(const char* path, const char* first, ...) noexcept {
  va_list rest;
  va_start(rest, first);
  return execute_with_list(first, rest, [&](char** words) { return execv(path, words); });
}

int execlp(const char* name, const char* first, ...) noexcept {
  va_list rest;
  va_start(rest, first);
  return execute_with_list(first, rest, [&](char** words) { return execvp(name, words); });
}

int execle(const char* path, const char* first, ...) noexcept {
  va_list rest;
  va_start(rest, first);
  return execute_with_list(first, rest,
                           [&](char** words) { return execve(path, words, va_arg(rest, char**)); });
}

void _exit(int status) {
  stop_bypass();
  get_next()._exit(status);
  __builtin_unreachable();
}

void _Exit(int status) noexcept {
  _exit(status);
}

}  // extern "C"
#pragma GCC visibility pop
