#include "data/disk/replica_key.h"

#include <charconv>

#include "protocol/redundancy_scheme.h"

namespace leasefs::data {

std::string ReplicaKey::get_name_prefix() const {
  return shard_index == 0 ? fmt::format("{}-{}", file_id, stripe)
                          : fmt::format("{}-{}s{}", file_id, stripe, shard_index);
}

std::optional<ReplicaKey> ReplicaKey::take_name_prefix(std::string_view& name) {
  ReplicaKey key;
  const char* next = std::from_chars(name.begin(), name.end(), key.file_id).ptr;
  if (next != name.end()) next = std::from_chars(next + 1, name.end(), key.stripe).ptr;
  if (next != name.end() && *next == 's') {
    next = std::from_chars(next + 1, name.end(), key.shard_index).ptr;
  }
  name = {next, name.end()};
  if (key.stripe >= kMaxStripeCount || key.shard_index >= kMaxShardCount) return std::nullopt;
  return key;
}

std::optional<ReplicaKey> ReplicaKey::parse_log_name(std::string_view name) {
  std::string_view suffix = name;
  const auto key = take_name_prefix(suffix);
  return key && key->get_log_name() == name ? key : std::nullopt;
}

}  // namespace leasefs::data
