// A small set of file sizes, which stands for every size once it has overflowed.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <optional>

namespace leasefs::fuse {

class SizeSet {
 public:
  SizeSet() = default;
  explicit SizeSet(uint64_t size) : sizes_{size} {}

  void add_size(uint64_t size) {
    if (contains_size(size)) return;
    sizes_.push_back(size);
    if (sizes_.size() > kMaxCount) add_every_size();
  }
  void add_sizes(const SizeSet& other) {
    if (other.has_every_size_) add_every_size();
    for (const uint64_t size : other.sizes_) add_size(size);
  }
  void add_every_size() {
    has_every_size_ = true;
    sizes_.clear();
  }
  // Replaces each size below `end` with `end`.
  void raise_sizes(uint64_t end) {
    const auto lower = std::ranges::remove_if(sizes_, [end](uint64_t size) { return size < end; });
    if (lower.empty()) return;
    sizes_.erase(lower.begin(), lower.end());
    add_size(end);
  }

  [[nodiscard]] bool contains_size(uint64_t size) const {
    return has_every_size_ || std::ranges::count(sizes_, size) > 0;
  }
  [[nodiscard]] bool has_size_within(uint64_t start, uint64_t end) const {
    return has_every_size_ ||
           std::ranges::any_of(sizes_, [=](uint64_t size) { return start <= size && size < end; });
  }
  [[nodiscard]] bool has_size_below(uint64_t end) const { return has_size_within(0, end); }
  [[nodiscard]] uint64_t get_min_size() const {
    return sizes_.empty() ? 0 : std::ranges::min(sizes_);
  }
  // Returns nothing if it has every size, or none.
  [[nodiscard]] std::optional<uint64_t> get_max_size() const {
    return sizes_.empty() ? std::nullopt : std::optional(std::ranges::max(sizes_));
  }
  bool operator==(const SizeSet&) const = default;
  [[nodiscard]] std::optional<uint64_t> get_only_size() const {
    return sizes_.size() == 1 ? std::optional(sizes_.front()) : std::nullopt;
  }

 private:
  static constexpr size_t kMaxCount = 64;

  absl::InlinedVector<uint64_t, 4> sizes_;
  bool has_every_size_ = false;
};

}  // namespace leasefs::fuse
