// The flags that `striping set` and `migrate` share.
#pragma once

#include <map>

#include "cli/commands.h"

namespace leasefs::cli {

class StripingFlags {
 public:
  // This object must outlive `command`.
  void add_options(CLI::App& command);
  // Returns the text for apply_striping_text(). Fails if a value is invalid, or if no flag is set.
  [[nodiscard]] Result<std::string> format_settings(std::string_view command_name) const;

 private:
  std::map<std::string, std::string> settings_;  // By their keys in the text.
};

}  // namespace leasefs::cli
