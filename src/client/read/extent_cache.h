// A bounded cache of byte ranges that evicts the least recently used ones.
#pragma once

#include <list>
#include <map>

#include "client/session/session.h"

namespace leasefs::client {

class ExtentCache {
 public:
  // Names the content to which extents belong.
  struct Key {
    uint64_t id = 0;
    uint64_t version = 0;

    auto operator<=>(const Key&) const = default;
  };

  explicit ExtentCache(uint64_t capacity) : capacity_(capacity) {}

  [[nodiscard]] uint64_t get_capacity() const { return capacity_; }
  // True if every byte of `range` is cached.
  [[nodiscard]] bool covers(Key key, ByteRange range) const;
  // Fills the cached bytes of `piece`, and leaves the others unchanged.
  void copy_bytes(Key key, ReadPiece piece);
  void store_bytes(Key key, WritePiece piece);
  // Removes each extent that overlaps `range`, as a whole.
  void erase_extents(Key key, ByteRange range);

 private:
  using Position = std::pair<Key, uint64_t>;  // With the end offset of an extent.
  struct Extent {
    uint64_t offset;
    std::string bytes;
    std::list<Position>::iterator use_position;
  };
  using Extents = std::map<Position, Extent>;

  [[nodiscard]] bool is_overlapping(Extents::const_iterator entry, Key key, ByteRange range) const;
  void mark_used(const Extent& extent);
  Extents::iterator erase_extent(Extents::iterator entry);

  uint64_t capacity_;
  uint64_t used_bytes_ = 0;
  Extents extents_;                // Disjoint for each key.
  std::list<Position> use_order_;  // The least recently used one first.
};

}  // namespace leasefs::client
