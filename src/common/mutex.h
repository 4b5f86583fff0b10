// Mutexes that Clang's thread-safety analysis can follow, which those of libstdc++ are not.
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

namespace leasefs {

class ABSL_LOCKABLE Mutex {
 public:
  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { mutex_.lock(); }
  bool try_lock() ABSL_EXCLUSIVE_TRYLOCK_FUNCTION(true) { return mutex_.try_lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }

 private:
  std::mutex mutex_;
};

// Holds a mutex until it is destroyed or unlocked. Works with std::condition_variable_any.
template <typename Lockable>
class ABSL_SCOPED_LOCKABLE MutexLock {
 public:
  explicit MutexLock(Lockable& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : lock_(mutex) {}
  // Takes over a `mutex` that the calling thread holds.
  MutexLock(Lockable& mutex, std::adopt_lock_t tag) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex)
      : lock_(mutex, tag) {}
  ~MutexLock() ABSL_UNLOCK_FUNCTION() = default;

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { lock_.lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { lock_.unlock(); }

 private:
  std::unique_lock<Lockable> lock_;
};

}  // namespace leasefs
