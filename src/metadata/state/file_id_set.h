// An ordered set of file ids that needs a few bits for each of many close ids.
#pragma once

#include <absl/container/btree_map.h>

#include <bit>
#include <span>

#include "protocol/limits.h"

namespace leasefs::metadata {

// An id of 0 stands for none.
inline FileId select_lower_id(FileId left, FileId right) {
  return left == 0 || (right != 0 && right < left) ? right : left;
}

class FileIdSource {
 public:
  // Returns the lowest member above `id`, or 0. The set may change between calls.
  [[nodiscard]] virtual FileId find_next(FileId id) const = 0;
  template <typename Visitor>
  void visit_ids(Visitor visit) const {
    for (FileId id = find_next(0); id != 0; id = find_next(id)) visit(id);
  }

 protected:
  ~FileIdSource() = default;
};

inline FileId find_next_of_any(std::span<const FileIdSource* const> sources, FileId id) {
  FileId next_id = 0;
  for (const FileIdSource* source : sources)
    next_id = select_lower_id(next_id, source->find_next(id));
  return next_id;
}

class FileIdSet final : public FileIdSource {
 public:
  void set_membership(FileId id, bool is_member) {
    if (is_member) {
      // New files have the highest ids, so their creation needs no search per replica.
      const uint64_t index = id / kWordBits;
      const auto hint = words_.empty() ? words_.end() : std::prev(words_.end());
      words_.try_emplace(hint, index)->second |= get_bit(id);
    } else if (const auto word = words_.find(id / kWordBits); word != words_.end()) {
      word->second &= ~get_bit(id);
      if (word->second == 0) words_.erase(word);
    }
  }

  [[nodiscard]] bool is_empty() const { return words_.empty(); }
  [[nodiscard]] bool contains(FileId id) const {
    const auto word = words_.find(id / kWordBits);
    return word != words_.end() && (word->second & get_bit(id)) != 0;
  }
  [[nodiscard]] FileId find_next(FileId id) const override {
    for (auto word = words_.lower_bound(id / kWordBits); word != words_.end(); ++word) {
      uint64_t bits = word->second;
      if (word->first == id / kWordBits) bits &= ~(get_bit(id) | (get_bit(id) - 1));
      if (bits != 0) return word->first * kWordBits + std::countr_zero(bits);
    }
    return 0;
  }

 private:
  static constexpr uint64_t kWordBits = 64;

  static uint64_t get_bit(FileId id) { return uint64_t{1} << id % kWordBits; }

  absl::btree_map<uint64_t, uint64_t> words_;  // By id / kWordBits. No word is 0.
};

}  // namespace leasefs::metadata
