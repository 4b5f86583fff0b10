// An ordered map from ids to large objects, with stable references. With millions of entries a
// lookup in std::map misses the cache at most levels, and a hash table would stop the server while
// it grows. It has no iterators, because a pass over all objects must be able to pause.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <utility>

namespace leasefs::metadata {

template <typename T>
class IdMap {
 public:
  using mapped_type = T;

  [[nodiscard]] size_t size() const { return tree_.size(); }
  [[nodiscard]] bool contains(uint64_t id) const { return tree_.contains(id); }
  [[nodiscard]] const T& at(uint64_t id) const { return *tree_.at(id); }
  T& at(uint64_t id) { return *tree_.at(id); }
  // Both return null for an unknown `id`.
  [[nodiscard]] const T* find_object(uint64_t id) const { return look_up_object(id); }
  T* find_object(uint64_t id) { return look_up_object(id); }
  // Returns the lowest id above `id`, or 0. The map may change between calls.
  [[nodiscard]] uint64_t find_next(uint64_t id) const {
    const auto position = tree_.upper_bound(id);
    return position == tree_.end() ? 0 : position->first;
  }

  // Keeps an existing entry. Returns the entry's value.
  T& emplace(uint64_t id, T value) {
    return *tree_.try_emplace(tree_.end(), id, std::make_unique<T>(std::move(value)))->second;
  }
  void erase(uint64_t id) { tree_.erase(id); }

 private:
  [[nodiscard]] T* look_up_object(uint64_t id) const {
    const auto position = tree_.find(id);
    return position == tree_.end() ? nullptr : position->second.get();
  }

  absl::btree_map<uint64_t, std::unique_ptr<T>> tree_;
};

}  // namespace leasefs::metadata
