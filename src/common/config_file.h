// Typed access to a flat TOML file. Errors name the file and the line.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "common/encryption.h"
#include "common/machine_clock.h"
#include "common/units.h"

namespace leasefs {

// Each read_value() leaves its target unchanged if the key is absent, and records the first error.
class ConfigFile {
 public:
  static Result<ConfigFile> load(const std::filesystem::path& path);

  void read_value(std::string_view key, std::string& target);
  void read_value(std::string_view key, std::vector<std::string>& target);
  void read_value(std::string_view key, bool& target);
  void read_value(std::string_view key, Duration& target);
  // Accepts a boolean, or a string for parse_clock_trust().
  void read_value(std::string_view key, ClockTrust& target);
  void read_value(std::string_view key, Encryption& target);
  // A relative path is resolved against the directory of the file.
  void read_value(std::string_view key, std::filesystem::path& target);
  // Accepts one path or an array of them.
  void read_value(std::string_view key, std::vector<std::filesystem::path>& target);
  // Accepts an integer, or a string with a size unit.
  void read_value(std::string_view key, uint64_t& target);

  // Returns the first recorded error, or an error for a key that no read_value() asked for.
  [[nodiscard]] Status check_errors() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace leasefs
