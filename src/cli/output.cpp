#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <google/protobuf/stubs/common.h>
#include <sys/stat.h>
#include <unistd.h>

namespace leasefs::cli {
namespace {

constexpr std::string_view kBytesSuffix = "_bytes";
constexpr std::string_view kOutputOperation = "write standard output";
constexpr size_t kBarWidth = 24;

// DEL and U+0080 to U+009F, which JSON need not escape, with their JSON escapes.
const auto& get_high_control_escapes() {
  static const auto kEscapes = [] {
    std::vector<std::pair<std::string, std::string>> escapes{{"\x7f", "\\u007f"}};
    for (int code = 0x80; code <= 0x9f; ++code) {
      escapes.emplace_back(std::string{'\xc2', static_cast<char>(code)},
                           fmt::format("\\u{:04x}", code));
    }
    return escapes;
  }();
  return kEscapes;
}

bool is_table(const Json& value) {
  return value.is_array() && !value.empty() && value.front().is_object();
}

std::string format_key(const std::string& key) {
  return key.ends_with(kBytesSuffix) ? key.substr(0, key.size() - kBytesSuffix.size()) : key;
}

std::string format_value(const std::string& key, const Json& value) {
  if (value.is_string()) return escape_text(value.get<std::string>());
  if (value.is_number() && key.ends_with(kBytesSuffix)) return format_size(value.get<uint64_t>());
  if (value.is_number_float()) {
    const auto number = value.get<double>();
    return number >= 1000 ? fmt::format("{:.0f}", number) : fmt::format("{:.4g}", number);
  }
  if (!value.is_array()) return value.dump();
  return absl::StrJoin(value, ", ", [&](std::string* text, const Json& element) {
    *text += format_value(key, element);
  });
}

std::string format_table(const Json& rows) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const auto& column : rows.front().items()) {
    const std::string& key = column.key();
    std::vector<std::string> cells{absl::AsciiStrToUpper(format_key(key))};
    for (const Json& row : rows) cells.push_back(format_value(key, row.value(key, Json(""))));
    const size_t width = std::ranges::max(cells, {}, &std::string::size).size();
    for (size_t index = 0; index < cells.size(); ++index) {
      lines[index] += fmt::format("{:<{}}  ", cells[index], width);
    }
  }
  for (std::string& line : lines) absl::StripTrailingAsciiWhitespace(&line);
  return absl::StrJoin(lines, "\n") + "\n";
}

}  // namespace

std::string escape_text(const std::string& text) {
  const auto contains_control = [&](const auto& escape) {
    return absl::StrContains(text, escape.first);
  };
  if (std::ranges::all_of(text, absl::ascii_isprint)) return text;
  if (!google::protobuf::internal::IsStructurallyValidUTF8(text) ||
      std::ranges::any_of(get_high_control_escapes(), contains_control)) {
    return absl::CEscape(text);
  }
  return std::ranges::any_of(text, absl::ascii_iscntrl) ? absl::Utf8SafeCEscape(text) : text;
}

std::string format_as_text(const Json& result) {
  if (result.is_array()) return result.empty() ? "" : format_table(result);
  std::vector<std::string> sections(1);
  for (const auto& [key, value] : result.items()) {
    if (is_table(value)) {
      sections.push_back(format_table(value));
    } else if (!value.is_array() || !value.empty()) {
      sections[0] += fmt::format("{:<25} {}\n", format_key(key) + ":", format_value(key, value));
    }
  }
  std::erase(sections, "");
  return absl::StrJoin(sections, "\n");
}

std::string_view get_type_name(uint32_t mode) {
  if (S_ISREG(mode)) return "file";
  if (S_ISDIR(mode)) return "directory";
  return S_ISLNK(mode) ? "symlink" : "special";
}

std::string format_time(int64_t unix_time_ns) {
  return absl::FormatTime(absl::RFC3339_sec, absl::FromUnixNanos(unix_time_ns),
                          absl::LocalTimeZone());
}

std::string format_as_json(const Json& result) {
  return absl::StrReplaceAll(result.dump(-1, ' ', false, Json::error_handler_t::replace),
                             get_high_control_escapes());
}

void print_result(const Json& result, bool is_json) {
  print_text(is_json ? format_as_json(result) + "\n" : format_as_text(result));
}

void print_text(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), std::string(kOutputOperation));
  }
}

Status check_standard_output() {
  if (std::fflush(stdout) != 0 || ::close(::dup(STDOUT_FILENO)) != 0) {
    return make_system_error(errno, kOutputOperation);
  }
  return std::ferror(stdout) == 0 ? Status() : make_system_error(EIO, kOutputOperation);
}

ProgressBar::ProgressBar(Fallback fallback, Unit unit)
    : is_terminal_(::isatty(STDERR_FILENO) != 0), fallback_(fallback), unit_(unit) {}

std::string ProgressBar::format_amount(uint64_t amount) const {
  return unit_ == Unit::kBytes ? format_size(amount) : fmt::format("{} files", amount);
}

void ProgressBar::show_progress(const std::string& label, uint64_t done_amount,
                                uint64_t total_amount) {
  const auto now = Clock::now();
  if (label != label_ || done_amount < last_amount_) {
    label_ = label;
    start_amount_ = done_amount;
    start_time_ = now;
  }
  last_amount_ = done_amount;
  if (now < next_output_time_ || (!is_terminal_ && fallback_ == Fallback::kSilent)) return;
  next_output_time_ = now + (is_terminal_ ? 90ms : 2s);

  std::string line = label;
  if (total_amount > 0) {
    const double fraction = std::min(1.0, static_cast<double>(done_amount) / total_amount);
    line += fmt::format(" [{:<{}}] {:3.0f}%", std::string(fraction * kBarWidth, '#'), kBarWidth,
                        100 * fraction);
  }
  line += "  " + format_amount(done_amount);
  if (done_amount > start_amount_) {
    const double rate = (done_amount - start_amount_) / convert_to_seconds(now - start_time_);
    line += fmt::format("  {}/s", format_amount(rate));
    if (total_amount > done_amount) {
      line += fmt::format("  {:.0f} s remaining", std::ceil((total_amount - done_amount) / rate));
    }
  }
  fmt::print(stderr, "{}", is_terminal_ ? "\r" + line + "\033[K" : line + "\n");
  is_line_shown_ = is_terminal_;
}

void ProgressBar::clear_line() {
  if (std::exchange(is_line_shown_, false)) fmt::print(stderr, "\r\033[K");
}

}  // namespace leasefs::cli
