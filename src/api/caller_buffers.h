// Maps the pages of a program's buffers before a call is admitted. If a buffer maps a file on a
// mount, its page fault can wait for a commit of this client. That commit needs the runtime's lock,
// and waits for the admitted write calls.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <cstddef>
#include <cstdint>

namespace leasefs::api {

inline void prefault_buffer(const void* data, size_t size) {
  constexpr size_t kMinPopulateSize = 1 << 20;
  if (size == 0) return;
  const auto page_size = static_cast<size_t>(getpagesize());
  const size_t page_offset = reinterpret_cast<uintptr_t>(data) % page_size;
  char* const bytes = const_cast<char*>(static_cast<const char*>(data));
  // Linux has MADV_POPULATE_READ since 5.14.
  if (size >= kMinPopulateSize &&
      madvise(bytes - page_offset, page_offset + size, MADV_POPULATE_READ) == 0) {
    return;
  }
  const volatile char* const pages = bytes;
  for (size_t offset = 0; offset < size; offset += page_size) static_cast<void>(pages[offset]);
  static_cast<void>(pages[size - 1]);
}

}  // namespace leasefs::api
