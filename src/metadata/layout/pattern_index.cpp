#include "metadata/layout/pattern_index.h"

#include <algorithm>
#include <bit>

namespace leasefs::metadata {
namespace {

// Each search visits every group. Patterns with further moduli are ordered by their windows, which
// suits ranks that each have a stride of their own within their segment.
constexpr size_t kMaxGroupCount = 64;
// Of two patterns whose windows overlap. Skipping an entry costs 1.
constexpr int64_t kOverlapTestCost = 32;

// `width` consecutive residues, which may wrap around.
struct Residues {
  uint64_t first = 0;
  uint64_t width = 0;
};

uint64_t select_modulus(const WritePattern& pattern) {
  return pattern.period % pattern.row_stride == 0 ? pattern.row_stride : pattern.period;
}

// Returns a superset of the residues of the pattern's offsets.
Residues compute_residues(const WritePattern& pattern, uint64_t modulus) {
  const Residues window{pattern.window.offset % modulus,
                        std::min(pattern.window.end - pattern.window.offset, modulus)};
  if (pattern.period % modulus != 0) return window;
  const uint64_t width =
      pattern.row_stride % modulus == 0 ? pattern.row_length : pattern.get_block_length();
  return width < window.width ? Residues{pattern.origin % modulus, width} : window;
}

}  // namespace

void PatternIndex::set_patterns(LayoutId layout_id, const WritePatterns& patterns,
                                ClusterTime expiry) {
  remove_patterns(layout_id);
  for (size_t index = 0; index < patterns.size(); ++index) {
    const WritePattern& pattern = patterns[index];
    if (pattern.window.is_empty()) continue;
    uint64_t modulus = select_modulus(pattern);
    const auto first_group = groups_.lower_bound(GroupKey{.modulus = modulus});
    if (groups_.size() >= kMaxGroupCount &&
        (first_group == groups_.end() || first_group->first.modulus != modulus)) {
      modulus = kMaxFileSize;
    }
    const Residues residues = compute_residues(pattern, modulus);
    const Key key{residues.first, layout_id, index};
    const GroupKey group_key{modulus, static_cast<uint64_t>(std::bit_width(residues.width)) / 2};
    Group& group = groups_[group_key];
    group.entries.emplace(key, Entry{pattern, expiry});
    group.max_width = std::max(group.max_width, residues.width);
    keys_[layout_id].emplace_back(group_key, key);
  }
}

void PatternIndex::remove_patterns(LayoutId layout_id) {
  const auto position = keys_.find(layout_id);
  if (position == keys_.end()) return;
  for (const auto& [group_key, key] : position->second) {
    Group& group = groups_.at(group_key);
    group.entries.erase(key);
    if (group.entries.empty()) groups_.erase(group_key);
  }
  keys_.erase(position);
}

std::optional<PatternIndex::Conflict> PatternIndex::find_conflict(WritePattern pattern,
                                                                  LayoutId layout_id,
                                                                  ClusterTime now,
                                                                  int64_t& cost) const {
  std::optional<Conflict> conflict;
  // Each conflict shortens the window, which makes the remaining tests cheaper.
  const auto search_residues = [&](const Group& group, uint64_t first, uint64_t end) {
    for (auto position = group.entries.lower_bound(Key{.residue = first});
         position != group.entries.end() && position->first.residue < end; ++position) {
      const auto& [key, entry] = *position;
      ++cost;
      if (key.layout_id == layout_id || entry.expiry <= now) continue;
      if (!pattern.window.overlaps(entry.pattern.window)) continue;
      cost += kOverlapTestCost;
      if (const std::optional<uint64_t> offset = find_first_overlap(pattern, entry.pattern)) {
        conflict = {*offset, key.layout_id, entry.pattern.window.offset};
        pattern.window.end = *offset;
      }
    }
  };
  for (const auto& [group_key, group] : groups_) {
    const uint64_t modulus = group_key.modulus;
    if (pattern.window.is_empty()) break;
    const Residues residues = compute_residues(pattern, modulus);
    const uint64_t first = (residues.first + modulus - (group.max_width - 1)) % modulus;
    const uint64_t end = first + std::min(group.max_width - 1 + residues.width, modulus);
    search_residues(group, first, end);
    if (end > modulus) search_residues(group, 0, end - modulus);
  }
  return conflict;
}

}  // namespace leasefs::metadata
