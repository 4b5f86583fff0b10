// Results as JSON or as text, and progress on a terminal.
#pragma once

#include <nlohmann/json.hpp>

#include "common/units.h"

namespace leasefs::cli {

using Json = nlohmann::ordered_json;

// Returns `text` with C escapes if it has a control character or is not UTF-8, so that a name
// cannot control a terminal or start a line.
std::string escape_text(const std::string& text);

// Renders an object as "key: value" lines, and arrays of objects as tables. Fields that end in
// "_bytes" get a unit; control characters are escaped.
std::string format_as_text(const Json& result);
// Returns one line without its end, in which U+FFFD replaces bytes that are not UTF-8.
std::string format_as_json(const Json& result);
void print_result(const Json& result, bool is_json);
// Writes `text` to standard output at once. Like print_result(), throws std::system_error if it
// fails.
void print_text(std::string_view text);
// Fails if any earlier output was not written, even if the file system reports that only in
// close().
Status check_standard_output();

// "file", "directory", "symlink" or "special".
std::string_view get_type_name(uint32_t mode);
std::string format_time(int64_t unix_time_ns);

// Shows the progress and the remaining time of a transfer on standard error.
class ProgressBar {
 public:
  // What happens if standard error is not a terminal.
  enum class Fallback { kSilent, kPeriodicLines };

  enum class Unit { kBytes, kFiles };

  explicit ProgressBar(Fallback fallback = Fallback::kSilent, Unit unit = Unit::kBytes);
  ~ProgressBar() { clear_line(); }

  // A new `label`, or a lower `done_amount`, starts a new rate estimate. A `total_amount` of 0
  // means that it is unknown.
  void show_progress(const std::string& label, uint64_t done_amount, uint64_t total_amount);
  void clear_line();

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] std::string format_amount(uint64_t amount) const;

  bool is_terminal_;
  Fallback fallback_;
  Unit unit_;
  bool is_line_shown_ = false;
  std::string label_;
  uint64_t start_amount_ = 0;
  uint64_t last_amount_ = 0;
  Clock::time_point start_time_;
  Clock::time_point next_output_time_;
};

}  // namespace leasefs::cli
