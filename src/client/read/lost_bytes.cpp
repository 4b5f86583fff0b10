#include "client/read/lost_bytes.h"

namespace leasefs::client {
namespace {

auto make_loss_error(const Layout& layout, uint64_t offset) {
  return make_error(
      ErrorCode::kDataLost,
      "file {} is incomplete: a write at offset {} may have been lost; `leasefs accept-loss` "
      "makes it read as the older bytes, or zeros",
      layout.get_file_id(), offset);
}

}  // namespace

uint64_t find_first_lost_offset(const StripeRead& read, const pb::Read::Reply* reply) {
  if (!read.request.has_loss()) return kMaxFileSize;
  return reply != nullptr ? reply->first_lost_offset() : read.range.offset;
}

Result<uint64_t> count_readable_bytes(const Layout& layout, std::span<const ReadPiece> pieces,
                                      const ReadPlan& plan, uint64_t file_size) {
  if (const uint64_t offset = plan.find_first_lost_offset(); offset != kMaxFileSize) {
    if (pieces.size() > 1 || !pieces.front().may_stop_at_lost_byte ||
        offset <= pieces.front().offset)
      return make_loss_error(layout, offset);
    return std::min(offset - pieces.front().offset, plan.get_byte_count());
  }
  const uint64_t lost_end = layout.get_view().get_loss().lost_end();
  for (const ReadPiece& piece : pieces) {
    if (lost_end <= std::max(piece.offset, file_size) || piece.destination.empty() ||
        piece.offset + piece.destination.size() <= file_size) {
      continue;
    }
    // The caller reads again after a short count, and must not take the result for the end.
    if (pieces.size() == 1 && piece.may_stop_at_lost_byte && piece.offset < file_size) continue;
    return make_loss_error(layout, std::max(piece.offset, file_size));
  }
  return plan.get_byte_count();
}

}  // namespace leasefs::client
