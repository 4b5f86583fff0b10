#include "common/memory_reserve.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <functional>
#include <new>

#include "common/buffer_pool.h"
#include "common/mutex.h"

namespace leasefs {
namespace {

// Transfers of a few MiB then need no further address space, even if malloc's arenas take the rest.
constexpr size_t kFullReserveSize = 24 * kMiB;
// What reservations leave for small objects and for the rounding to the buffer pool's slabs.
constexpr size_t kUnreservableSize = 12 * kMiB;
// What every call leaves for commits and closes.
constexpr size_t kClosingReserveSize = 4 * kMiB;
constexpr size_t kMaxIdleReserveSize = 64 * kMiB;
constexpr size_t kReserveStepSize = kMiB;
// Below malloc's threshold for a mapping of its own.
constexpr size_t kHeapBlockSize = 64 * kKiB;
constexpr size_t kHeapBlockCount = 32;

// One mapping, whose pages are not touched, and some heap blocks. Freeing those helps even in a
// process that is above its limit. Nothing calls `new` while the mutex is locked.
class Reserve {
 public:
  std::atomic<bool> is_enabled = false;
  std::atomic<bool> is_scarce = false;
  std::atomic<size_t> reserved_bytes = 0;

  void lock() ABSL_NO_THREAD_SAFETY_ANALYSIS { mutex_.lock(); }
  void unlock() ABSL_NO_THREAD_SAFETY_ANALYSIS { mutex_.unlock(); }

  // Returns true if the reserve has at least `required_size` bytes afterwards.
  bool replenish(size_t required_size) {
    const size_t desired_size = std::max(required_size, kFullReserveSize);
    if (size_ >= desired_size && !is_scarce) return true;
    is_scarce = !grow_to(desired_size, kHeapBlockCount);
    if (grow_to(required_size, kHeapBlockCount / 2)) return true;
    release_idle_pooled_memory();
    return grow_to(required_size, kHeapBlockCount / 2);
  }

  // Removes the last `size` bytes, unless fewer than `min_remaining_size` would be left.
  char* take_pages(size_t size, size_t min_remaining_size) {
    const MutexLock lock(mutex_);
    is_scarce = is_enabled.load();
    if (size_ < size + min_remaining_size) return nullptr;
    size_ -= size;
    return memory_ + size_;
  }

  bool release_heap_block() {
    const MutexLock lock(mutex_);
    if (heap_block_count_ == 0) return false;
    is_scarce = true;
    // The oldest first: malloc() returns a free block at the end of the heap to the kernel.
    std::free(std::exchange(*std::ranges::find_if(heap_blocks_, std::identity()), nullptr));
    --heap_block_count_;
    return true;
  }

  bool release_pages(size_t min_remaining_size) {
    const size_t size = std::min<size_t>(size_, kReserveStepSize);
    char* const pages = size == 0 ? nullptr : take_pages(size, min_remaining_size);
    return pages != nullptr && munmap(pages, size) == 0;
  }

  void trim_if_idle() {
    if (size_ <= kMaxIdleReserveSize) return;
    const MutexLock lock(mutex_);
    // The new size comes first, so a concurrent reservation either sees it or is seen here.
    const size_t size = size_.exchange(std::min<size_t>(size_, kMaxIdleReserveSize));
    if (reserved_bytes > 0) {
      size_ = size;
    } else if (size > size_) {
      munmap(memory_ + size_, size - size_);
    }
  }

 private:
  bool grow_to(size_t size, size_t heap_block_count) {
    size = round_up(size, kReserveStepSize);
    const MutexLock lock(mutex_);
    for (; heap_block_count_ < heap_block_count; ++heap_block_count_) {
      void* const block = std::malloc(kHeapBlockSize);
      if (block == nullptr) return false;
      *std::ranges::find(heap_blocks_, nullptr) = block;
    }
    if (size_ >= size) return true;
    void* const memory =
        size_ == 0 ? mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                   : mremap(memory_, size_, size, MREMAP_MAYMOVE);
    if (memory == MAP_FAILED) return false;
    memory_ = static_cast<char*>(memory);
    size_ = size;
    return true;
  }

  Mutex mutex_;
  char* memory_ ABSL_GUARDED_BY(mutex_) = nullptr;
  std::array<void*, kHeapBlockCount> heap_blocks_ ABSL_GUARDED_BY(mutex_) = {};
  size_t heap_block_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::atomic<size_t> size_ = 0;  // Changes only while the mutex is locked.
};

[[clang::no_destroy]] constinit Reserve process_reserve;
// The first use of a thread_local variable in a library from dlopen() allocates, or aborts.
constinit std::optional<pthread_key_t> reserve_scope_key;
constinit std::atomic<std::new_handler> previous_new_handler = nullptr;

// Before the buffer pool's, so that fork() locks the pool first, as an allocation does.
[[gnu::constructor(101)]] void initialize_memory_reserve() {
  const auto unlock = [] { process_reserve.unlock(); };
  pthread_atfork([] { process_reserve.lock(); }, unlock, unlock);
  if (pthread_key_t key; pthread_key_create(&key, nullptr) == 0) reserve_scope_key = key;
}

void* get_reserve_scope() {
  return reserve_scope_key ? pthread_getspecific(*reserve_scope_key) : nullptr;
}

void set_reserve_scope(void* scope) {
  if (reserve_scope_key) pthread_setspecific(*reserve_scope_key, scope);
}

// Threads without a scope are the application's.
void handle_failed_new() {
  if (get_reserve_scope() != nullptr
          ? release_reserved_memory()
          : process_reserve.release_pages(kUnreservableSize + process_reserve.reserved_bytes)) {
    return;
  }
  const std::new_handler previous = previous_new_handler;
  if (previous == nullptr) throw std::bad_alloc();
  previous();
}

}  // namespace

bool enable_memory_reserve() {
  if (!process_reserve.replenish(kFullReserveSize)) return false;
  // Only once: a later handler of the application may call this one.
  if (!process_reserve.is_enabled.exchange(true)) {
    previous_new_handler = std::set_new_handler(handle_failed_new);
  }
  return true;
}

bool is_memory_scarce() {
  return process_reserve.is_scarce.load(std::memory_order_relaxed);
}

std::optional<MemoryReservation> MemoryReservation::try_create(size_t byte_count) {
  if (!process_reserve.is_enabled) return MemoryReservation(0);
  const size_t reserved_bytes = process_reserve.reserved_bytes += byte_count;
  MemoryReservation reservation(byte_count);
  if (!process_reserve.replenish(kUnreservableSize + reserved_bytes)) return std::nullopt;
  return reservation;
}

std::optional<MemoryReservation> MemoryReservation::try_create_optional(size_t byte_count) {
  return is_memory_scarce() ? std::nullopt : try_create(byte_count);
}

MemoryReservation::~MemoryReservation() {
  if (byte_count_ > 0 && process_reserve.reserved_bytes.fetch_sub(byte_count_) == byte_count_) {
    process_reserve.trim_if_idle();
  }
}

bool has_memory_for_small_call() {
  return !process_reserve.is_enabled || process_reserve.replenish(kClosingReserveSize);
}

MemoryReserveScope::MemoryReserveScope() : outer_scope_(get_reserve_scope()) {
  set_reserve_scope(this);
}

MemoryReserveScope::~MemoryReserveScope() {
  set_reserve_scope(outer_scope_);
}

char* take_reserved_pages(size_t size) {
  return process_reserve.take_pages(size, 0);
}

bool release_reserved_memory() {
  return process_reserve.release_heap_block() || process_reserve.release_pages(0);
}

}  // namespace leasefs
