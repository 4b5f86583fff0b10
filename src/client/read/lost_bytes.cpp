#include "client/read/lost_bytes.h"

namespace leasefs::client {
namespace {

auto make_loss_error(const Layout& layout, uint64_t offset) {
  return make_error(ErrorCode::kDataLost,
                    "file {} is incomplete: a write at offset {} was lost; `leasefs accept-loss` "
                    "makes it read as the older bytes, or zeros",
                    layout.get_file_id(), offset);
}

}  // namespace

uint64_t find_first_lost_offset(const StripeRead& read, const pb::Read::Reply* reply) {
  const pb::Read::Request& request = read.request;
  if (request.lost_ranges().empty()) return kMaxFileSize;
  if (reply != nullptr && reply->has_first_lost_offset()) return reply->first_lost_offset();
  // Without the server's report, every byte may be a hole.
  const RangeSet lost_ranges = RangeSet::decode_ranges(request.lost_ranges());
  uint64_t first_offset = kMaxFileSize;
  for (int index = 0; index < request.offsets_size(); ++index) {
    const uint64_t offset = request.offsets(index);
    const RangeSet overlap = lost_ranges.intersect({offset, offset + request.lengths(index)});
    if (overlap.is_empty()) continue;
    first_offset = std::min(first_offset, overlap.get_ranges().front().offset);
  }
  return first_offset;
}

Result<uint64_t> count_readable_bytes(const Layout& layout, std::span<const ReadPiece> pieces,
                                      const ReadPlan& plan, uint64_t file_size) {
  if (const uint64_t offset = plan.find_first_lost_offset(); offset != kMaxFileSize) {
    if (pieces.size() > 1 || !pieces.front().may_stop_at_lost_byte ||
        offset <= pieces.front().offset)
      return make_loss_error(layout, offset);
    return std::min(offset - pieces.front().offset, plan.get_byte_count());
  }
  const RangeSet& lost_ranges = layout.get_view().get_lost_ranges();
  for (const ReadPiece& piece : pieces) {
    if (lost_ranges.is_empty() || piece.offset >= kMaxFileSize || piece.destination.empty() ||
        piece.offset + piece.destination.size() <= file_size) {
      continue;
    }
    // The caller reads again after a short count, and must not take the result for the end.
    if (pieces.size() == 1 && piece.may_stop_at_lost_byte && piece.offset < file_size) continue;
    const RangeSet tail = lost_ranges.intersect({std::max(piece.offset, file_size), kMaxFileSize});
    if (!tail.is_empty()) return make_loss_error(layout, tail.get_ranges().front().offset);
  }
  return plan.get_byte_count();
}

}  // namespace leasefs::client
