#include "protocol/lost_write_list.h"

namespace leasefs {

// Deltas use unsigned arithmetic, which wraps instead of overflowing.
pb::LostWrites encode_lost_writes(uint64_t loss_id, std::span<const LostWrite> writes) {
  pb::LostWrites message;
  message.set_loss_id(loss_id);
  LostWrite previous;
  for (const LostWrite& write : writes) {
    message.add_offset_deltas(write.range.offset - previous.range.end);
    message.add_lengths(write.range.end - write.range.offset);
    message.add_stamp_deltas(static_cast<uint64_t>(write.stamp) - previous.stamp);
    previous = write;
  }
  return message;
}

Result<std::vector<LostWrite>> decode_lost_writes(const pb::LostWrites& message) {
  const int write_count = message.lengths_size();
  if (message.offset_deltas_size() != write_count || message.stamp_deltas_size() != write_count) {
    return make_error(ErrorCode::kInvalidArgument, "the arrays of lost_writes differ in length");
  }
  std::vector<LostWrite> writes;
  writes.reserve(write_count);
  LostWrite write;
  for (int index = 0; index < write_count; ++index) {
    const uint64_t offset = write.range.end + static_cast<uint64_t>(message.offset_deltas(index));
    const uint64_t length = message.lengths(index);
    if (length == 0 || length > kMaxFileSize || offset > kMaxFileSize - length) {
      return make_error(ErrorCode::kInvalidArgument, "malformed lost write: offset={}, length={}",
                        offset, length);
    }
    write.range = {offset, offset + length};
    write.stamp = static_cast<uint64_t>(write.stamp) + message.stamp_deltas(index);
    writes.push_back(write);
  }
  return writes;
}

}  // namespace leasefs
