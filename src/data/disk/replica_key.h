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

  // Returns "<file_id>-<stripe>.log".
  [[nodiscard]] std::string get_log_name() const;
  static std::optional<ReplicaKey> parse_log_name(std::string_view name);

  auto operator<=>(const ReplicaKey&) const = default;
};

}  // namespace leasefs::data
