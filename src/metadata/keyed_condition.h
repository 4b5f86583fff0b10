// One condition variable per key, which exists only while it has waiters.
#pragma once

#include <map>

#include "common/async.h"

namespace leasefs::metadata {

class KeyedCondition {
 public:
  explicit KeyedCondition(Runtime& runtime) : runtime_(runtime) {}

  // Returns false on timeout.
  Task<bool> wait(uint64_t key, Duration timeout = kNoTimeout) {
    const Registration registration(*this, key);
    co_return co_await registration.position->second.condition.wait(timeout);
  }
  void notify_key(uint64_t key) {
    auto position = entries_.find(key);
    if (position != entries_.end()) position->second.condition.notify_all();
  }
  void notify_all() {
    for (auto& [key, entry] : entries_) entry.condition.notify_all();
  }

 private:
  struct Entry {
    explicit Entry(Runtime& runtime) : condition(runtime) {}

    Condition condition;
    size_t waiter_count = 0;
  };

  struct Registration {
    Registration(KeyedCondition& parent, uint64_t key)
        : owner(parent), position(parent.entries_.try_emplace(key, parent.runtime_).first) {
      ++position->second.waiter_count;
    }
    Registration(const Registration&) = delete;
    ~Registration() {
      if (--position->second.waiter_count == 0) owner.entries_.erase(position);
    }

    KeyedCondition& owner;
    std::map<uint64_t, Entry>::iterator position;
  };

  Runtime& runtime_;
  std::map<uint64_t, Entry> entries_;
};

}  // namespace leasefs::metadata
