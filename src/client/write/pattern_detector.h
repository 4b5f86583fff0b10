// Predicts the ranges that a handle will write from those that it has written.
#pragma once

#include <vector>

#include "client/write/pattern_cache.h"

namespace leasefs::client {

// Adjacent ranges form a row, and equally spaced rows of one length form a block. It recognizes one
// growing row, one growing block, and up to kMaxPatternCount blocks that repeat with one period.
class PatternDetector {
 public:
  explicit PatternDetector(PatternCache& cache) : cache_(cache) {}

  // `range` is not empty.
  void record_range(ByteRange range);

  // Empty if no pattern is recognized. Each window starts after the last range of its pattern.
  [[nodiscard]] const WritePatterns& get_prediction() const { return prediction_; }
  // The number of consecutive ranges that get_prediction() has predicted.
  [[nodiscard]] uint64_t get_match_count() const { return match_count_; }
  // How far beyond its origin the prediction has held for an earlier handle; 0 if it is new.
  [[nodiscard]] uint64_t get_expected_length() const { return expected_length_; }

 private:
  struct Block {
    uint64_t offset = 0;
    uint64_t row_length = 0;
    uint64_t row_stride = 0;  // 0 while row_count is 1.
    uint64_t row_count = 1;

    [[nodiscard]] bool is_continued_at(uint64_t row_offset) const;
  };

  void finish_row();
  bool advance_prediction(ByteRange range);
  bool use_cached_prediction(ByteRange range);
  [[nodiscard]] WritePatterns make_prediction() const;
  [[nodiscard]] bool have_blocks_repeated(size_t block_count) const;
  [[nodiscard]] WritePatterns repeat_blocks(size_t block_count) const;

  PatternCache& cache_;
  std::vector<Block> blocks_;  // The latest ones, without `row_`.
  ByteRange row_;
  uint64_t row_range_count_ = 0;
  WritePatterns prediction_;
  uint64_t match_count_ = 0;
  uint64_t expected_length_ = 0;
};

}  // namespace leasefs::client
