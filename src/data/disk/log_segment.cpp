#include "data/disk/log_segment.h"

#include <array>
#include <charconv>

namespace leasefs::data {

std::string SegmentId::get_file_name() const {
  if (is_first()) return identity.key.get_log_name();
  return fmt::format("{}-{}-{}-{}.seg", identity.key.file_id, identity.key.stripe, identity.salt,
                     start);
}

std::optional<SegmentId> SegmentId::parse_file_name(std::string_view name) {
  std::array<uint64_t, 4> fields{};
  const char* next = name.begin();
  for (uint64_t& field : fields) {
    next = std::from_chars(next, name.end(), field).ptr;
    if (next == name.end()) return std::nullopt;
    ++next;
  }
  const SegmentId id{{{fields[0], static_cast<uint32_t>(fields[1])}, fields[2]}, fields[3]};
  if (fields[1] >= kMaxStripeCount || id.is_first() || id.start % kBlockSize != 0 ||
      id.get_file_name() != name) {
    return std::nullopt;
  }
  return id;
}

const SegmentPointer& find_segment(const SegmentMap& segments, uint64_t position) {
  return std::prev(segments.upper_bound(position))->second;
}

uint64_t find_next_start(const SegmentMap& segments, uint64_t position) {
  const auto next = segments.upper_bound(position);
  return next == segments.end() ? UINT64_MAX : next->first;
}

}  // namespace leasefs::data
