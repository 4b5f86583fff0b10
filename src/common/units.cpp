#include "common/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>

#include <cmath>

namespace leasefs {
namespace {

constexpr std::string_view kUnitPrefixes = "kmgtp";

std::string normalize_quantity(std::string_view text) {
  return absl::AsciiStrToLower(
      absl::StrReplaceAll(std::string(text), {{" ", ""}, {"\t", ""}, {"\r", ""}, {"\n", ""}}));
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  const std::string normalized = normalize_quantity(text);
  absl::string_view number = normalized;
  const bool needs_prefix = absl::ConsumeSuffix(&number, "ib");
  if (!needs_prefix) absl::ConsumeSuffix(&number, "b");
  const size_t prefix_index =
      number.empty() ? std::string::npos : kUnitPrefixes.find(number.back());
  long double multiplier = 1;
  if (prefix_index != std::string::npos) {
    multiplier = std::pow(1024.0L, prefix_index + 1);
    number.remove_suffix(1);
  }
  uint64_t integer = 0;
  double fraction = 0;
  long double size = -1;
  if (absl::SimpleAtoi(number, &integer)) {
    size = integer * multiplier;
  } else if (multiplier > 1 && absl::SimpleAtod(number, &fraction)) {
    size = fraction * multiplier;
  }
  if (!(size >= 0 && size < 0x1p63L) || (needs_prefix && multiplier == 1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid size '{}': expected a value such as 4096, 64M or 1.5GiB", text);
  }
  return static_cast<uint64_t>(size);
}

Result<Duration> parse_duration(std::string_view text) {
  absl::Duration duration;
  std::string normalized = normalize_quantity(text);
  const bool is_in_days = normalized.ends_with('d') &&
                          normalized.find_first_not_of("0123456789.") + 1 == normalized.size();
  if (is_in_days) normalized.back() = 'h';
  const bool is_parsed = absl::ParseDuration(normalized, &duration);
  if (is_in_days) duration *= 24;
  if (!is_parsed || duration < absl::ZeroDuration() || duration > absl::Hours(24 * 365)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "invalid duration '{}': expected a value such as 500ms, 10s, 2m or 7d, up to a year", text);
  }
  return absl::ToChronoNanoseconds(duration);
}

std::string format_size(uint64_t byte_count) {
  if (byte_count < kKiB) return fmt::format("{} B", byte_count);
  double value = static_cast<double>(byte_count) / kKiB;
  size_t prefix_index = 0;
  for (; value >= kKiB && prefix_index + 1 < kUnitPrefixes.size(); ++prefix_index) value /= kKiB;
  return fmt::format("{:.1f} {}iB", value, absl::ascii_toupper(kUnitPrefixes[prefix_index]));
}

}  // namespace leasefs
