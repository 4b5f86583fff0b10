// Divides extents into transfers of bounded size, for copy, compaction and scrub.
#pragma once

#include "data/index/extent_index.h"

namespace leasefs::data {

inline constexpr uint64_t kTransferSize = 4 * kMiB;

// Yields the extents of a range in runs of at most kMaxExtentCount extents and `max_bytes` bytes.
// An extent that does not fit is split.
template <typename Extents>
class ExtentCursor {
 public:
  explicit ExtentCursor(const Extents& extents) : next_(extents.begin()), end_(extents.end()) {}
  // Starts at file offset `offset`.
  ExtentCursor(const Extents& index, uint64_t offset) : next_(index, offset), end_(index.end()) {
    if (has_extents() && offset > next_->offset) taken_length_ = offset - next_->offset;
  }

  [[nodiscard]] bool has_extents() const { return next_ != end_; }

  StoredExtents take_extents(uint64_t max_bytes) {
    StoredExtents taken;
    while (has_extents() && max_bytes > 0 && taken.size() < kMaxExtentCount) {
      const uint64_t offset = next_->offset + taken_length_;
      const uint32_t length =
          taken.emplace_back(next_->get_slice({offset, offset + max_bytes})).length;
      max_bytes -= length;
      taken_length_ += length;
      if (taken_length_ == next_->length) {
        ++next_;
        taken_length_ = 0;
      }
    }
    return taken;
  }

 private:
  decltype(std::declval<const Extents&>().begin()) next_;
  decltype(next_) end_;
  uint32_t taken_length_ = 0;  // Of the extent at next_.
};

}  // namespace leasefs::data
