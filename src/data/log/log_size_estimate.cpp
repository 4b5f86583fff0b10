#include "data/log/log_size_estimate.h"

#include "protocol/segments.h"

namespace leasefs::data {
namespace {

// Shorter extents are ignored: a header and a segment in one batch would resemble strided records.
constexpr uint32_t kMaxExtentLengthRatio = 4;

// Returns how many bytes before `file_offset` belong to its stripe.
uint64_t get_stripe_offset(uint64_t file_offset, Striping striping) {
  const uint64_t row = file_offset / striping.stripe_unit / striping.stripe_count;
  return row * striping.stripe_unit + file_offset % striping.stripe_unit;
}

}  // namespace

void LogSizeEstimate::record_batch(std::span<const Extent> extents, Striping striping) {
  if (extents.empty()) return;
  const uint32_t max_length = std::ranges::max(extents, {}, &Extent::length).length;
  ByteRange hull;
  for (const Extent& extent : extents) {
    if (extent.length < max_length / kMaxExtentLengthRatio) continue;
    hull = hull.get_hull({extent.offset, extent.offset + extent.length});
  }
  const uint64_t start = get_stripe_offset(hull.offset, striping);
  const uint64_t end = get_stripe_offset(hull.end - 1, striping) + 1;
  if (start > min_size + (end - start)) is_ascending = false;
  min_size = std::max(min_size, end);
}

}  // namespace leasefs::data
