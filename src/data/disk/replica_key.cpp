#include "data/disk/replica_key.h"

#include <charconv>

namespace leasefs::data {

std::string ReplicaKey::get_log_name() const {
  return fmt::format("{}-{}.log", file_id, stripe);
}

std::optional<ReplicaKey> ReplicaKey::parse_log_name(std::string_view name) {
  ReplicaKey key;
  const char* separator = std::from_chars(name.begin(), name.end(), key.file_id).ptr;
  if (separator != name.end()) std::from_chars(separator + 1, name.end(), key.stripe);
  if (key.stripe >= kMaxStripeCount || key.get_log_name() != name) return std::nullopt;
  return key;
}

}  // namespace leasefs::data
