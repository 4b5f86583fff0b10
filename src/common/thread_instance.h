// Per-thread objects for code that runs on an application's threads.
#pragma once

#include <pthread.h>

#include <optional>
#include <utility>

namespace leasefs {

// Returns the calling thread's `T`, which is created on first use and destroyed at thread exit.
//
// A `thread_local T` is destroyed before exit handlers, static destructors and some thread-local
// destructors of the application, all of which may call the library. exit() runs no destructor of a
// pthread key, and a call after that destructor creates a new instance.
template <typename T>
T& get_thread_instance() {
  thread_local constinit T* instance = nullptr;
  if (instance != nullptr) return *instance;

  // Unlike the guard of a static variable, pthread_once() is safe across fork().
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  static constinit std::optional<pthread_key_t> key;  // Instances leak if no key is available.
  pthread_once(&once, [] {
    const auto destroy_instance = [](void* /*value*/) { delete std::exchange(instance, nullptr); };
    if (pthread_key_t created; pthread_key_create(&created, destroy_instance) == 0) key = created;
  });
  instance = new T;
  if (key) pthread_setspecific(*key, instance);
  return *instance;
}

}  // namespace leasefs
