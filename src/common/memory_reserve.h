// Address space that serves the allocations which fail, as at RLIMIT_AS. Coroutines and callbacks
// cannot unwind std::bad_alloc, so work starts only if the reserve could serve all that it
// allocates. See journal/bugs/library-at-memory-limit.md. Everything here is thread-safe.
#pragma once

#include <cstddef>
#include <optional>
#include <utility>

#include "common/units.h"

namespace leasefs {

// Maps the reserve and installs a std::new_handler, which calls the previous one if it cannot help.
// Returns false if the reserve does not fit. Until then, every reservation succeeds.
bool enable_memory_reserve();

// True from a failed allocation until the reserve has its full size again.
bool is_memory_scarce();

// Keeps a part of the reserve for the buffers of one operation.
class MemoryReservation {
 public:
  // Also requires the part of the reserve that is for small objects and buffered writes.
  static std::optional<MemoryReservation> try_create(size_t byte_count);
  // For work that only saves time. Fails while memory is scarce.
  static std::optional<MemoryReservation> try_create_optional(size_t byte_count);

  MemoryReservation(MemoryReservation&& other) noexcept
      : byte_count_(std::exchange(other.byte_count_, 0)) {}
  MemoryReservation& operator=(MemoryReservation other) noexcept {
    std::swap(byte_count_, other.byte_count_);
    return *this;
  }
  ~MemoryReservation();

 private:
  explicit MemoryReservation(size_t byte_count) : byte_count_(byte_count) {}

  size_t byte_count_;
};

// The check for an operation without buffers. False if the rest of the reserve is needed to close.
bool has_memory_for_small_call();

// While it exists, the failed `new` expressions of its thread may use all of the reserve.
class MemoryReserveScope {
 public:
  MemoryReserveScope();
  MemoryReserveScope(const MemoryReserveScope&) = delete;
  ~MemoryReserveScope();

 private:
  void* outer_scope_;
};

// For a failed mmap(). Returns pages that the caller then owns, or null.
char* take_reserved_pages(size_t size);
// For a failed malloc(). Frees a part of the reserve, or returns false if nothing is left.
bool release_reserved_memory();

// Repeats `allocate` until it returns a pointer or the reserve is empty.
template <typename Allocate>
auto allocate_with_reserve(Allocate allocate) {
  auto* pointer = allocate();
  while (pointer == nullptr && release_reserved_memory()) pointer = allocate();
  return pointer;
}

}  // namespace leasefs
