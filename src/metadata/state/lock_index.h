// Finds the locks that overlap a range, in logarithmic time per length class and result.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "protocol/segments.h"

namespace leasefs::metadata {

// The level of a range is that of the smallest aligned block of 2^level bytes that contains it. So
// it includes the middle of that block, and one of its ends decides whether it overlaps another.
class LockIndex {
 public:
  struct Entry {
    ByteRange range;  // Not empty.
    ClientId client_id = 0;
    uint64_t owner = 0;
  };
  // Returns false to end the search.
  using Visitor = absl::FunctionRef<bool(const Entry&)>;

  void add_entry(const Entry& entry);
  void remove_entry(const Entry& entry);
  // Returns false if `visit` has ended the search. `range` must not be empty.
  [[nodiscard]] bool visit_overlaps(ByteRange range, Visitor visit) const;

 private:
  struct Key {
    uint32_t level = 0;
    uint64_t position = 0;        // The first or the last byte of the range.
    uint64_t other_position = 0;  // The opposite one.
    ClientId client_id = 0;
    uint64_t owner = 0;

    auto operator<=>(const Key&) const = default;
  };
  using Keys = absl::btree_set<Key>;

  static Key make_key(const Entry& entry, bool is_by_last_byte);
  // Visits the keys of `level` with a position from `first` to `last`.
  static bool visit_keys(const Keys& keys, uint32_t level, uint64_t first, uint64_t last,
                         Visitor visit);

  Keys by_first_byte_;
  Keys by_last_byte_;
};

}  // namespace leasefs::metadata
