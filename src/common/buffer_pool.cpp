#include "common/buffer_pool.h"

#include <pthread.h>
#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <bit>
#include <list>
#include <map>
#include <set>
#include <vector>

#include "common/buffer.h"
#include "common/memory_reserve.h"
#include "common/mutex.h"
#include "common/units.h"

namespace leasefs {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;
// Smaller blocks are few, and a huge page for each of their classes would inflate idle processes.
constexpr size_t kMinHugePageBlockSize = 48 * kKiB;
// Clearing a huge page for a few such blocks costs more than it saves. See journal/fixed-cost.md.
constexpr size_t kMinFirstHugePageBlockSize = 768 * kKiB;
constexpr size_t kMaxIdleBytes = 128 * kMiB;

// The classes are 1 and 1.5 times each power of two.
size_t get_class_size(size_t size) {
  const size_t power = std::bit_ceil(std::max(size, kBlockSize));
  const size_t intermediate = power / 4 * 3;
  return size <= intermediate && intermediate % kBlockSize == 0 ? intermediate : power;
}

void* map_memory(void* address, size_t size, int flags) {
  return mmap(address, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
}

char* map_aligned_memory(size_t size) {
  void* mapping = map_memory(nullptr, size + kHugePageSize, 0);
  if (mapping == MAP_FAILED) {
    char* const reserved = take_reserved_pages(size);
    LEASEFS_CHECK(reserved != nullptr);
    return reserved;
  }
  const auto address = reinterpret_cast<uintptr_t>(mapping);
  const size_t prefix_size = round_up(address, kHugePageSize) - address;
  char* memory = static_cast<char*>(mapping) + prefix_size;
  if (prefix_size > 0) munmap(mapping, prefix_size);
  munmap(memory + size, kHugePageSize - prefix_size);
  return memory;
}

// Divides slabs into blocks of one class. An empty slab can be reused for any class.
class BufferPool {
 public:
  static BufferPool& get_instance() {
    // Never destroyed: threads may release buffers during exit.
    static auto* const kInstance = new BufferPool;
    return *kInstance;
  }

  static int register_fork_handlers() {
    const auto unlock = []() ABSL_NO_THREAD_SAFETY_ANALYSIS { get_instance().mutex_.unlock(); };
    return pthread_atfork([]() ABSL_NO_THREAD_SAFETY_ANALYSIS { get_instance().mutex_.lock(); },
                          unlock, unlock);
  }

  PooledBlock allocate_block(size_t block_size) {
    MutexLock lock(mutex_);
    SizeClass& size_class = classes_[block_size];
    if (size_class.available.empty())
      size_class.available.push_back(create_slab(block_size, size_class.full.empty()));
    const auto slab = size_class.available.begin();
    char* block = slab->free_blocks.back();
    slab->free_blocks.pop_back();
    if (slab->free_blocks.empty()) {
      size_class.full.splice(size_class.full.end(), size_class.available, slab);
    }
    lock.unlock();
    ASAN_UNPOISON_MEMORY_REGION(block, block_size);
    const auto release = [this, &size_class, slab](char* memory) {
      release_block(size_class, slab, memory);
    };
    return {std::shared_ptr<char>(block, release), block_size};
  }

  void release_idle_slabs() {
    const MutexLock lock(mutex_);
    for (auto& [size, slabs] : idle_slabs_) {
      for (char* memory : std::exchange(slabs, {})) {
        ASAN_UNPOISON_MEMORY_REGION(memory, size);
        munmap(memory, size);
      }
    }
    idle_bytes_ = 0;
  }

  void replace_pages_on_release(const char* address) {
    const MutexLock lock(mutex_);
    pinned_addresses_.insert(address);
  }

 private:
  struct Slab {
    char* memory;
    size_t size;
    size_t block_size;
    std::vector<char*> free_blocks;
  };
  struct SizeClass {
    std::list<Slab> available;
    std::list<Slab> full;
  };

  Slab create_slab(size_t block_size, bool is_first_of_class)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const bool uses_huge_pages =
        block_size >= (is_first_of_class ? kMinFirstHugePageBlockSize : kMinHugePageBlockSize);
    Slab slab{.size = uses_huge_pages ? round_up(block_size, kHugePageSize) : kHugePageSize / 4,
              .block_size = block_size};
    if (auto& idle = idle_slabs_[slab.size]; !idle.empty()) {
      slab.memory = idle.back();
      idle.pop_back();
      idle_bytes_ -= slab.size;
    } else {
      slab.memory = map_aligned_memory(slab.size);
      if (uses_huge_pages) madvise(slab.memory, slab.size, MADV_HUGEPAGE);
    }
    for (size_t index = slab.size / block_size; index-- > 0;) {
      slab.free_blocks.push_back(slab.memory + index * block_size);
    }
    return slab;
  }

  void replace_pinned_pages(char* block, size_t size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const auto first = pinned_addresses_.lower_bound(block);
    const auto last = pinned_addresses_.lower_bound(block + size);
    if (first == last) return;
    pinned_addresses_.erase(first, last);
    // Unlike MADV_DONTNEED, this also works in a process that has called mlockall(). It fails
    // in one that is above RLIMIT_AS.
    LEASEFS_CHECK(map_memory(block, size, MAP_FIXED) != MAP_FAILED ||
                  madvise(block, size, MADV_DONTNEED) == 0);
  }

  void release_block(SizeClass& size_class, std::list<Slab>::iterator slab, char* block) {
    MutexLock lock(mutex_);
    replace_pinned_pages(block, slab->block_size);
    ASAN_POISON_MEMORY_REGION(block, slab->block_size);
    if (slab->free_blocks.empty()) {
      size_class.available.splice(size_class.available.end(), size_class.full, slab);
    }
    slab->free_blocks.push_back(block);
    if (slab->free_blocks.size() < slab->size / slab->block_size) return;

    char* const memory = slab->memory;
    const size_t size = slab->size;
    size_class.available.erase(slab);
    if (idle_bytes_ + size <= kMaxIdleBytes) {
      idle_slabs_[size].push_back(memory);
      idle_bytes_ += size;
      return;
    }
    lock.unlock();
    ASAN_UNPOISON_MEMORY_REGION(memory, size);
    munmap(memory, size);
  }

  Mutex mutex_;
  std::map<size_t, SizeClass> classes_ ABSL_GUARDED_BY(mutex_);
  std::map<size_t, std::vector<char*>> idle_slabs_ ABSL_GUARDED_BY(mutex_);  // By slab size.
  size_t idle_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::set<const char*> pinned_addresses_ ABSL_GUARDED_BY(mutex_);
};

// At load time, so that fork() also waits for the initialization in get_instance().
[[maybe_unused]] const int kForkHandlerRegistration = BufferPool::register_fork_handlers();

}  // namespace

PooledBlock allocate_pooled_block(size_t size) {
  return BufferPool::get_instance().allocate_block(get_class_size(size));
}

void release_idle_pooled_memory() {
  BufferPool::get_instance().release_idle_slabs();
}

void replace_pages_on_release(const char* address) {
  BufferPool::get_instance().replace_pages_on_release(address);
}

}  // namespace leasefs
