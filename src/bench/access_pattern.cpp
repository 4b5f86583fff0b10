#include "bench/access_pattern.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <random>

#include "bench/file_content.h"
#include "common/checksum.h"

namespace leasefs::bench {
namespace {

constexpr uint64_t kMaxLength = FileContent::kMaxRangeLength;

// Returns the weights.size() + 1 boundaries that divide [0, total) in proportion to `weights`.
std::vector<uint64_t> split_by_weights(uint64_t total, const std::vector<double>& weights) {
  // Integer weights, so that the last bit of pow() cannot move a boundary on one machine only.
  std::vector<uint64_t> boundaries{0};
  for (const double weight : weights) {
    boundaries.push_back(boundaries.back() + std::llround(weight * (1 << 24)));
  }
  const uint64_t weight_sum = boundaries.back();
  for (uint64_t& boundary : boundaries) {
    boundary = static_cast<__uint128_t>(total) * boundary / weight_sum;
  }
  return boundaries;
}

uint64_t get_record_size(const PatternOptions& options, uint64_t default_size) {
  return options.record_size == 0 ? default_size : options.record_size;
}

class SegmentedPattern final : public AccessPattern {
 public:
  explicit SegmentedPattern(const PatternOptions& options) : options_(options) {
    auto weights = compute_zipf_weights(options.rank_count, options.skew, options.seed);
    std::mt19937_64 random(options.seed);
    std::uniform_real_distribution<double> variation(0.75, 1.25);
    for (double& weight : weights) weight *= variation(random);
    boundaries_ = split_by_weights(options.extent.end - options.extent.offset, weights);
  }

  Status visit_ranges(uint32_t rank, RangeVisitor visit) const override {
    std::mt19937_64 random(options_.seed + rank);
    std::uniform_int_distribution<uint64_t> call_length(kMiB, kMaxLength);
    const uint64_t end = options_.extent.offset + boundaries_[rank + 1];
    for (uint64_t offset = options_.extent.offset + boundaries_[rank]; offset < end;) {
      const uint64_t call_end =
          std::min(end, offset + get_record_size(options_, call_length(random)));
      RETURN_IF_ERROR(visit({offset, call_end}));
      offset = call_end;
    }
    return {};
  }

 private:
  PatternOptions options_;
  std::vector<uint64_t> boundaries_;
};

class ContiguousPattern final : public AccessPattern {
 public:
  explicit ContiguousPattern(const PatternOptions& options)
      : options_(options),
        boundaries_(split_by_weights(options.extent.end - options.extent.offset,
                                     std::vector<double>(options.rank_count, 1))) {}

  Status visit_ranges(uint32_t rank, RangeVisitor visit) const override {
    const uint64_t base = options_.extent.offset;
    return visit_parts({base + boundaries_[rank], base + boundaries_[rank + 1]},
                       get_record_size(options_, 4 * kMiB), visit);
  }

 private:
  PatternOptions options_;
  std::vector<uint64_t> boundaries_;
};

class StridedPattern final : public AccessPattern {
 public:
  static constexpr uint64_t kDefaultRecordSize = 47'008;

  explicit StridedPattern(const PatternOptions& options)
      : extent_(options.extent),
        boundaries_(split_by_weights(
            get_record_size(options, kDefaultRecordSize) * options.rank_count,
            compute_zipf_weights(options.rank_count, options.skew, options.seed))) {}

  Status visit_ranges(uint32_t rank, RangeVisitor visit) const override {
    for (uint64_t base = extent_.offset; base < extent_.end; base += boundaries_.back()) {
      const ByteRange record{base + boundaries_[rank], base + boundaries_[rank + 1]};
      RETURN_IF_ERROR(visit_parts(record.intersect(extent_), kMaxLength, visit));
    }
    return {};
  }

 private:
  ByteRange extent_;
  std::vector<uint64_t> boundaries_;  // Of the records within one stride.
};

// The ranks tile the x-y plane, and each owns its tile in every z plane. The padding after each x
// line and at the end of the extent is never written.
class GridPattern final : public AccessPattern {
 public:
  static constexpr uint64_t kDefaultRowSize = 3'992;
  static constexpr uint64_t kPaddingSize = 200;
  static constexpr uint64_t kMeanRowsPerTile = 16;

  explicit GridPattern(const PatternOptions& options)
      : extent_(options.extent),
        data_end_(extent_.end - std::min(kPaddingSize, extent_.end - extent_.offset)),
        row_size_(get_record_size(options, kDefaultRowSize)),
        x_tile_count_(select_x_tile_count(options.rank_count)),
        line_size_(x_tile_count_ * row_size_ + kPaddingSize) {
    const uint64_t y_tile_count = options.rank_count / x_tile_count_;
    const uint64_t line_count = (extent_.end - extent_.offset) / line_size_ + 1;
    y_boundaries_ =
        split_by_weights(std::min(line_count, y_tile_count * kMeanRowsPerTile),
                         compute_zipf_weights(y_tile_count, options.skew, options.seed));
  }

  Status visit_ranges(uint32_t rank, RangeVisitor visit) const override {
    const uint64_t y_tile = rank / x_tile_count_;
    const uint64_t plane_size = y_boundaries_.back() * line_size_;
    for (uint64_t plane = extent_.offset; plane < data_end_; plane += plane_size) {
      for (uint64_t y = y_boundaries_[y_tile]; y < y_boundaries_[y_tile + 1]; ++y) {
        const uint64_t offset = plane + y * line_size_ + rank % x_tile_count_ * row_size_;
        if (offset >= data_end_) return {};
        RETURN_IF_ERROR(visit({offset, std::min(offset + row_size_, data_end_)}));
      }
    }
    return {};
  }

  Status visit_holes(ByteRange range, RangeVisitor visit) const override {
    const ByteRange lines = range.intersect({extent_.offset, data_end_});
    const uint64_t first_line = lines.offset - (lines.offset - extent_.offset) % line_size_;
    for (uint64_t line = first_line; line < lines.end; line += line_size_) {
      const ByteRange padding{line + line_size_ - kPaddingSize, line + line_size_};
      RETURN_IF_ERROR(visit_parts(padding.intersect(lines), kMaxLength, visit));
    }
    return visit_parts(range.intersect({data_end_, extent_.end}), kMaxLength, visit);
  }

 private:
  // Returns the largest divisor of `rank_count` that does not exceed its square root.
  static uint64_t select_x_tile_count(uint32_t rank_count) {
    auto count = static_cast<uint64_t>(std::sqrt(rank_count));
    while (rank_count % count != 0) --count;
    return count;
  }

  ByteRange extent_;
  uint64_t data_end_;
  uint64_t row_size_;
  uint64_t x_tile_count_;
  uint64_t line_size_;
  std::vector<uint64_t> y_boundaries_;
};

// The cells of an unstructured mesh. Each run of `rank_count` pieces has one of every rank, in an
// order of its own, so a rank finds its pieces without visiting the others.
class MeshPattern final : public AccessPattern {
 public:
  explicit MeshPattern(const PatternOptions& options)
      : options_(options), mean_size_(get_record_size(options, GridPattern::kDefaultRowSize)) {}

  Status visit_ranges(uint32_t rank, RangeVisitor visit) const override {
    const uint64_t count = options_.rank_count;
    for (uint64_t first = 0; get_piece_offset(first) < options_.extent.end; first += count) {
      uint64_t factor = draw_number(first, 1) % count;
      while (std::gcd(factor, count) != 1) ++factor;
      const uint64_t index = first + (factor * rank + draw_number(first, 2) % count) % count;
      const ByteRange piece{get_piece_offset(index), get_piece_offset(index + 1)};
      RETURN_IF_ERROR(visit_parts(piece.intersect(options_.extent), kMaxLength, visit));
    }
    return {};
  }

 private:
  // Equal on all machines.
  [[nodiscard]] uint64_t draw_number(uint64_t index, uint64_t purpose) const {
    const std::array words{options_.seed, index, purpose};
    const uint64_t checksum =
        compute_crc32c({reinterpret_cast<const char*>(words.data()), sizeof(words)});
    return checksum * checksum >> 16;  // A checksum by itself is linear in `index`.
  }
  [[nodiscard]] uint64_t get_piece_offset(uint64_t index) const {
    return options_.extent.offset + index * mean_size_ +
           (index == 0 ? 0 : draw_number(index, 0) % mean_size_);
  }

  PatternOptions options_;
  uint64_t mean_size_;
};

}  // namespace

std::unique_ptr<AccessPattern> create_access_pattern(const PatternOptions& options) {
  switch (options.kind) {
    case PatternKind::kSegmented:
      return std::make_unique<SegmentedPattern>(options);
    case PatternKind::kStrided:
      return std::make_unique<StridedPattern>(options);
    case PatternKind::kGrid:
      return std::make_unique<GridPattern>(options);
    case PatternKind::kMesh:
      return std::make_unique<MeshPattern>(options);
    case PatternKind::kContiguous:
      return std::make_unique<ContiguousPattern>(options);
  }
  report_failed_check("options.kind is a PatternKind");
}

Status visit_parts(ByteRange range, uint64_t max_length, RangeVisitor visit) {
  for (uint64_t offset = range.offset; offset < range.end; offset += max_length) {
    RETURN_IF_ERROR(visit({offset, std::min(range.end, offset + max_length)}));
  }
  return {};
}

std::vector<double> compute_zipf_weights(size_t count, double exponent, uint64_t seed) {
  std::vector<double> weights(count);
  for (size_t index = 0; index < count; ++index) weights[index] = std::pow(index + 1, -exponent);
  std::ranges::shuffle(weights, std::mt19937_64(seed));
  return weights;
}

}  // namespace leasefs::bench
