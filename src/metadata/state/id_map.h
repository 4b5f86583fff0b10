// An ordered map from ids to large objects, with stable references and a subset of the interface of
// std::map. With millions of entries a lookup in std::map misses the cache at most levels, and a
// hash table would stop the server while it grows.
#pragma once

#include <absl/container/btree_map.h>

#include <iterator>
#include <memory>
#include <utility>

namespace leasefs::metadata {

template <typename T>
class IdMap {
  using Entry = std::pair<const uint64_t, T>;
  using Tree = absl::btree_map<uint64_t, std::unique_ptr<Entry>>;

  template <typename Value>
  class Iterator {
   public:
    using iterator_category = std::forward_iterator_tag;
    using value_type = Entry;
    using difference_type = std::ptrdiff_t;
    using pointer = Value*;
    using reference = Value&;

    Iterator() = default;
    explicit Iterator(typename Tree::const_iterator position) : position_(position) {}

    Value& operator*() const { return *position_->second; }
    Value* operator->() const { return position_->second.get(); }
    Iterator& operator++() {
      ++position_;
      return *this;
    }
    Iterator operator++(int) { return Iterator(position_++); }
    bool operator==(const Iterator& other) const { return position_ == other.position_; }

   private:
    typename Tree::const_iterator position_;
  };

 public:
  using mapped_type = T;

  [[nodiscard]] size_t size() const { return tree_.size(); }
  [[nodiscard]] bool empty() const { return tree_.empty(); }
  [[nodiscard]] bool contains(uint64_t id) const { return tree_.contains(id); }
  [[nodiscard]] const T& at(uint64_t id) const { return tree_.at(id)->second; }
  T& at(uint64_t id) { return tree_.at(id)->second; }

  // An insertion or a removal invalidates iterators.
  [[nodiscard]] auto begin() const { return Iterator<const Entry>(tree_.begin()); }
  [[nodiscard]] auto end() const { return Iterator<const Entry>(tree_.end()); }
  [[nodiscard]] auto find(uint64_t id) const { return Iterator<const Entry>(tree_.find(id)); }
  auto begin() { return Iterator<Entry>(tree_.begin()); }
  auto end() { return Iterator<Entry>(tree_.end()); }
  auto find(uint64_t id) { return Iterator<Entry>(tree_.find(id)); }

  // Keeps an existing entry. Returns the entry's value.
  T& emplace(uint64_t id, T value) {
    auto entry = std::make_unique<Entry>(id, std::move(value));
    return tree_.try_emplace(tree_.end(), id, std::move(entry))->second->second;
  }
  void erase(uint64_t id) { tree_.erase(id); }

 private:
  Tree tree_;
};

}  // namespace leasefs::metadata
