// Maps the pages of a program's buffers before a call is admitted. If a buffer maps a file on a
// mount, its page fault can wait for a commit of this client. That commit needs the runtime's lock,
// and waits for the admitted write calls.
#pragma once

#include <unistd.h>

#include <cstddef>

namespace leasefs::api {

// MADV_POPULATE_READ can wait for that commit with the address space locked, and so block an mmap()
// that the commit needs. See journal/bugs/page-fault-blocks-library.md.
inline void prefault_buffer(const void* data, size_t size) {
  if (size == 0) return;
  const auto page_size = static_cast<size_t>(getpagesize());
  const auto* const pages = static_cast<const volatile char*>(data);
  for (size_t offset = 0; offset < size; offset += page_size) static_cast<void>(pages[offset]);
  static_cast<void>(pages[size - 1]);
}

}  // namespace leasefs::api
