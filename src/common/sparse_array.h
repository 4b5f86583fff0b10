// An array that stores only the elements that have been added.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace leasefs {

template <typename T>
class SparseArray {
 public:
  struct Entry {
    uint32_t index = 0;
    T value;

    bool operator==(const Entry&) const = default;
  };

  SparseArray() = default;
  explicit SparseArray(uint32_t size) : size_(size) {}

  [[nodiscard]] size_t size() const { return size_; }
  // In ascending order of index.
  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }

  // Returns null for an element that was not added.
  [[nodiscard]] const T* find_element(uint32_t index) const {
    const size_t position = find_position(index);
    const bool is_stored = position < entries_.size() && entries_[position].index == index;
    return is_stored ? &entries_[position].value : nullptr;
  }
  [[nodiscard]] T* find_element(uint32_t index) {
    return const_cast<T*>(std::as_const(*this).find_element(index));
  }
  // An element that was not added has the default value.
  const T& operator[](uint32_t index) const {
    static const T kDefaultValue;
    const T* element = find_element(index);
    return element != nullptr ? *element : kDefaultValue;
  }
  // Adds the element if necessary, which invalidates references. `index` must be below size().
  T& edit_element(uint32_t index) {
    const size_t position = find_position(index);
    if (position == entries_.size() || entries_[position].index != index) {
      entries_.insert(entries_.begin() + position, Entry{.index = index});
    }
    return entries_[position].value;
  }
  void reserve_entries(size_t count) { entries_.reserve(count); }

  bool operator==(const SparseArray&) const = default;

 private:
  [[nodiscard]] size_t find_position(uint32_t index) const {
    if (index < entries_.size() && entries_[index].index == index) return index;
    return std::ranges::lower_bound(entries_, index, {}, &Entry::index) - entries_.begin();
  }

  std::vector<Entry> entries_;
  uint32_t size_ = 0;
};

}  // namespace leasefs
