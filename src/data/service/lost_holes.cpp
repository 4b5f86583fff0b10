#include "data/service/lost_holes.h"

#include <algorithm>

namespace leasefs::data {

uint64_t find_first_lost_offset(const ExtentIndex& index, const LostExtents* lost,
                                const pb::Read::Request& request) {
  const pb::FileLoss& loss = request.loss();
  // The writes of an earlier loss have been accepted or repeated.
  if (lost != nullptr && lost->get_loss_id() < loss.loss_id()) lost = nullptr;
  const LostWrite unrecorded{decode_range(loss.unrecorded_range()), loss.unrecorded_stamp()};
  uint64_t first_offset = kMaxFileSize;
  for (int range_index = 0; range_index < request.offsets_size(); ++range_index) {
    const uint64_t offset = request.offsets(range_index);
    const ByteRange range{offset, offset + request.lengths(range_index)};
    first_offset = std::min(first_offset, find_first_lost_byte(index, range, unrecorded, lost));
  }
  return first_offset;
}

}  // namespace leasefs::data
