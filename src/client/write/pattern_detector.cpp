#include "client/write/pattern_detector.h"

#include <bit>

namespace leasefs::client {
namespace {

// Any two ranges of one length have a stride, so only a third is evidence of a pattern.
constexpr uint64_t kMinEvidenceCount = 3;
constexpr uint64_t kMinCachedMatchCount = 8;

}  // namespace

bool PatternDetector::Block::is_continued_at(uint64_t row_offset) const {
  return row_count > 1 && row_offset == offset + row_count * row_stride;
}

void PatternDetector::record_range(ByteRange range) {
  if (!row_.is_empty() && range.offset == row_.end) {
    row_.end = range.end;
    ++row_range_count_;
  } else {
    finish_row();
    row_ = range;
    row_range_count_ = 1;
  }
  if (advance_prediction(range)) {
    ++match_count_;
    if (match_count_ >= kMinCachedMatchCount && std::has_single_bit(match_count_)) {
      const WritePattern& first = prediction_.front();
      cache_.add_entry({prediction_, first.window.offset - first.origin, range.end - range.offset});
    }
  } else if (use_cached_prediction(range)) {
    match_count_ = 1;
  } else {
    match_count_ = expected_length_ = 0;
    prediction_ = make_prediction();
  }
}

bool PatternDetector::use_cached_prediction(ByteRange range) {
  std::optional<PatternCache::Entry> entry = cache_.take_entry(range.offset);
  if (!entry || !entry->matches_length(range)) return false;
  prediction_ = std::move(entry->patterns);
  expected_length_ = entry->length;
  for (WritePattern& pattern : prediction_) pattern.window.offset = pattern.origin;
  return advance_prediction(range);
}

void PatternDetector::finish_row() {
  if (row_.is_empty()) return;
  const uint64_t length = row_.end - row_.offset;
  if (!blocks_.empty() && blocks_.back().row_length == length) {
    Block& block = blocks_.back();
    const bool is_second_row = block.row_count == 1 && row_.offset > block.offset + length;
    if (is_second_row) block.row_stride = row_.offset - block.offset;
    if (is_second_row || block.is_continued_at(row_.offset)) {
      ++block.row_count;
      return;
    }
  }
  if (blocks_.size() == 2 * kMaxPatternCount) blocks_.erase(blocks_.begin());
  blocks_.push_back({.offset = row_.offset, .row_length = length});
}

bool PatternDetector::advance_prediction(ByteRange range) {
  for (WritePattern& pattern : prediction_) {
    const ByteRange next = pattern.find_next_range(0);
    if (next.offset != range.offset || next.end < range.end) continue;
    pattern.window.offset = range.end;
    return true;
  }
  return false;
}

WritePatterns PatternDetector::make_prediction() const {
  for (size_t block_count = 1; 2 * block_count <= blocks_.size(); ++block_count) {
    if (!have_blocks_repeated(block_count)) continue;
    WritePatterns patterns = repeat_blocks(block_count);
    for (WritePattern& pattern : patterns) pattern.origin -= pattern.period;
    if (!patterns.empty()) return patterns;
  }
  const ByteRange window{row_.end, kMaxFileSize};
  if (!blocks_.empty() && row_.end - row_.offset <= blocks_.back().row_length) {
    const Block& block = blocks_.back();
    if (block.is_continued_at(row_.offset)) {
      return {{block.offset, block.row_length, block.row_stride, 1, block.row_stride, window}};
    }
    // The first row of a tile's second plane. Waiting for a third plane would cost a whole tile.
    if (block.row_count >= kMinEvidenceCount) {
      if (WritePatterns patterns = repeat_blocks(1); !patterns.empty()) return patterns;
    }
  }
  if (row_range_count_ < kMinEvidenceCount) return {};
  return {{.origin = row_.offset, .window = window}};
}

// True if the last `block_count` blocks repeat those before them, and `row_` starts them again.
bool PatternDetector::have_blocks_repeated(size_t block_count) const {
  const size_t first_index = blocks_.size() - block_count;
  const uint64_t period = row_.offset - blocks_[first_index].offset;
  for (size_t index = first_index; index < blocks_.size(); ++index) {
    const Block& block = blocks_[index];
    const Block& earlier = blocks_[index - block_count];
    if (block.offset - earlier.offset != period || block.row_length != earlier.row_length ||
        block.row_stride != earlier.row_stride || block.row_count != earlier.row_count) {
      return false;
    }
  }
  return true;
}

// Returns the patterns in which `row_` starts a repetition of the last `block_count` blocks; none
// if the repetitions would overlap or descend.
WritePatterns PatternDetector::repeat_blocks(size_t block_count) const {
  const size_t first_index = blocks_.size() - block_count;
  const Block& first = blocks_[first_index];
  if (row_.offset <= first.offset || row_.end - row_.offset > first.row_length) return {};
  const uint64_t period = row_.offset - first.offset;
  WritePatterns patterns;
  for (size_t index = first_index; index < blocks_.size(); ++index) {
    const Block& block = blocks_[index];
    const ByteRange window{index == first_index ? row_.end : block.offset + period, kMaxFileSize};
    patterns.push_back({block.offset, block.row_length,
                        block.row_count > 1 ? block.row_stride : period, block.row_count, period,
                        window});
    if (patterns.back().get_block_length() > period) return {};
  }
  return patterns;
}

}  // namespace leasefs::client
