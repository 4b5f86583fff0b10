// Identifies a replica on one server, and names its files.
#pragma once

#include <optional>
#include <string>

#include "protocol/limits.h"

namespace leasefs::data {

// The suffix of a file that is not complete yet. Such files are removed at startup.
inline constexpr std::string_view kTemporarySuffix = ".tmp";

struct ReplicaKey {
  FileId file_id = 0;
  uint32_t stripe = 0;
  // 0 for a mirror. So what a server has stored for one shard never passes for another one.
  uint32_t shard_index = 0;

  // Returns "<file_id>-<stripe>", followed by "s<shard_index>" unless that is 0.
  [[nodiscard]] std::string get_name_prefix() const;
  // Parses such a prefix and removes it from `name`. The caller must compare the whole name.
  static std::optional<ReplicaKey> take_name_prefix(std::string_view& name);
  [[nodiscard]] std::string get_log_name() const { return get_name_prefix() + ".log"; }
  static std::optional<ReplicaKey> parse_log_name(std::string_view name);
  // Returns the lowest key above this one.
  [[nodiscard]] ReplicaKey get_successor() const { return {file_id, stripe, shard_index + 1}; }

  auto operator<=>(const ReplicaKey&) const = default;
};

}  // namespace leasefs::data
