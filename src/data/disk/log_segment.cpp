#include "data/disk/log_segment.h"

#include <charconv>

namespace leasefs::data {

std::string SegmentId::get_file_name() const {
  if (is_first()) return identity.key.get_log_name();
  return fmt::format("{}-{}-{}.seg", identity.key.get_name_prefix(), identity.salt, start);
}

std::optional<SegmentId> SegmentId::parse_file_name(std::string_view name) {
  std::string_view suffix = name;
  const auto key = ReplicaKey::take_name_prefix(suffix);
  if (!key) return std::nullopt;
  SegmentId id{{*key}};
  const char* next = suffix.begin();
  for (uint64_t* field : {&id.identity.salt, &id.start}) {
    if (next == suffix.end()) return std::nullopt;
    next = std::from_chars(next + 1, suffix.end(), *field).ptr;
  }
  if (id.is_first() || id.start % kBlockSize != 0 || id.get_file_name() != name) {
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
