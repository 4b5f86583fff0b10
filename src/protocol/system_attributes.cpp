#include "protocol/system_attributes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cstdint>

#include "common/units.h"
#include "protocol/striping_options.h"

namespace leasefs {
namespace {

constexpr const char* kDefaultValue = "default";
constexpr std::string_view kCompressionPrefix = "COMPRESSION_";

std::string format_number(uint32_t number) {
  return number == 0 ? kDefaultValue : std::to_string(number);
}

Result<uint32_t> parse_number(const std::string& key, const std::string& value) {
  if (value == kDefaultValue) return 0;
  uint64_t number = 0;
  const bool is_size = key == "stripe_unit";
  if (is_size) number = parse_size(value).value_or(0);
  if ((is_size || absl::SimpleAtoi(value, &number)) && number > 0 && number <= UINT32_MAX) {
    return number;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    R"({} is "{}", not "default" or a positive {} below 2^32)", key,
                    absl::CHexEscape(value), is_size ? "size" : "integer");
}

Result<pb::Compression> parse_compression(const std::string& value) {
  for (const auto compression : {pb::COMPRESSION_UNSPECIFIED, pb::COMPRESSION_AUTO,
                                 pb::COMPRESSION_ALWAYS, pb::COMPRESSION_NEVER}) {
    if (value == format_compression(compression)) return compression;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    R"(compression is "{}", not auto, always, never or default)",
                    absl::CHexEscape(value));
}

}  // namespace

std::string format_compression(pb::Compression compression) {
  if (compression == pb::COMPRESSION_UNSPECIFIED || !pb::Compression_IsValid(compression)) {
    return kDefaultValue;
  }
  return absl::AsciiStrToLower(pb::Compression_Name(compression).substr(kCompressionPrefix.size()));
}

std::string format_striping(const pb::StripingOptions& striping) {
  const std::string redundancy =
      striping.has_erasure_coding()
          ? "erasure_coding=" + format_erasure_coding(get_scheme(striping))
          : "mirrors=" + format_number(striping.mirror_count());
  return fmt::format("stripe_unit={} stripe_count={} {} compression={}",
                     format_number(striping.stripe_unit()), format_number(striping.stripe_count()),
                     redundancy, format_compression(striping.compression()));
}

Result<pb::StripingOptions> apply_striping_text(pb::StripingOptions striping,
                                                std::string_view text) {
  const std::string lower_text = absl::AsciiStrToLower(std::string(text));
  pb::StripingOptions redundancy;
  for (const auto item :
       absl::StrSplit(lower_text, absl::ByAnyChar(", \t\r\n"), absl::SkipEmpty())) {
    const auto [key, value] =
        std::pair<std::string, std::string>(absl::StrSplit(item, absl::MaxSplits('=', 1)));
    if (key == "compression") {
      ASSIGN_OR_RETURN(const pb::Compression compression, parse_compression(value));
      striping.set_compression(compression);
      continue;
    }
    if (key == "erasure_coding") {
      striping.clear_erasure_coding();
      if (value == kDefaultValue) continue;
      ASSIGN_OR_RETURN(const RedundancyScheme scheme, parse_erasure_coding(value));
      *redundancy.mutable_erasure_coding() = encode_scheme(scheme);
      continue;
    }
    if (key != "stripe_unit" && key != "stripe_count" && key != "mirrors") {
      return make_error(
          ErrorCode::kInvalidArgument,
          R"("{}" is not stripe_unit, stripe_count, mirrors, erasure_coding or compression)",
          absl::CHexEscape(key));
    }
    ASSIGN_OR_RETURN(const uint32_t number, parse_number(key, value));
    if (key == "stripe_unit") striping.set_stripe_unit(number);
    if (key == "stripe_count") striping.set_stripe_count(number);
    if (key == "mirrors") {
      striping.clear_mirror_count();
      redundancy.set_mirror_count(number);
    }
  }
  RETURN_IF_ERROR(check_redundancy_options(redundancy));
  return merge_striping(std::move(striping), redundancy);
}

}  // namespace leasefs
