#include "metadata/state/lock_index.h"

#include <algorithm>
#include <bit>

namespace leasefs::metadata {

LockIndex::Key LockIndex::make_key(const Entry& entry, bool is_by_last_byte) {
  const uint64_t first = entry.range.offset;
  const uint64_t last = entry.range.end - 1;
  return {static_cast<uint32_t>(std::bit_width(first ^ last)), is_by_last_byte ? last : first,
          is_by_last_byte ? first : last, entry.client_id, entry.owner};
}

void LockIndex::add_entry(const Entry& entry) {
  by_first_byte_.insert(make_key(entry, false));
  by_last_byte_.insert(make_key(entry, true));
}

void LockIndex::remove_entry(const Entry& entry) {
  by_first_byte_.erase(make_key(entry, false));
  by_last_byte_.erase(make_key(entry, true));
}

bool LockIndex::visit_keys(const Keys& keys, uint32_t level, uint64_t first, uint64_t last,
                           Visitor visit) {
  for (auto key = keys.lower_bound({level, first});
       key != keys.end() && key->level == level && key->position <= last; ++key) {
    const auto [low, high] = std::minmax(key->position, key->other_position);
    if (!visit({{low, high + 1}, key->client_id, key->owner})) return false;
  }
  return true;
}

bool LockIndex::visit_overlaps(ByteRange range, Visitor visit) const {
  const uint64_t first = range.offset;
  const uint64_t last = range.end - 1;
  for (auto next = by_first_byte_.begin(); next != by_first_byte_.end();
       next = by_first_byte_.lower_bound({next->level + 1})) {
    const uint32_t level = next->level;
    const uint64_t half_size = level == 0 ? 0 : uint64_t{1} << (level - 1);
    const uint64_t mask = level == 0 ? 0 : half_size | (half_size - 1);
    uint64_t min_first_byte = first & ~mask;
    if ((first & half_size) != 0) {
      const uint64_t block_last_byte = first | mask;
      if (!visit_keys(by_last_byte_, level, first, block_last_byte, visit)) return false;
      if (block_last_byte >= last) continue;
      min_first_byte = block_last_byte + 1;
    }
    if (!visit_keys(by_first_byte_, level, min_first_byte, last, visit)) return false;
  }
  return true;
}

}  // namespace leasefs::metadata
