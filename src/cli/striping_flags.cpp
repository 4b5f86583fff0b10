#include "cli/striping_flags.h"

#include "metadata/placement/placement_selection.h"
#include "protocol/system_attributes.h"

namespace leasefs::cli {

void StripingFlags::add_options(CLI::App& command) {
  const auto add_option = [&](const std::string& flag, const std::string& key,
                              const std::string& description) {
    const auto store_value = [this, key](std::string value) {
      std::erase(value, ' ');  // As in "4 MiB".
      settings_[key] = value;
    };
    return command.add_option_function<std::string>(flag, store_value,
                                                    description + ", or default");
  };
  add_option("--stripe-unit", "stripe_unit", "Bytes per stripe unit");
  add_option("--stripe-count", "stripe_count", "Number of stripes");
  add_option("--mirrors", "mirrors", "Replicas of each stripe");
  // The empty group hides the option from --help, because only test clusters accept it.
  add_option("--erasure-coding", "erasure_coding",
             "K+M data and parity shards, as in 8+2, in place of mirrors")
      ->group("");
  add_option("--compression", "compression", "auto, always, never");
}

Result<std::string> StripingFlags::format_settings(std::string_view command_name) const {
  std::string text;
  for (const auto& [key, value] : settings_) text += fmt::format("{}={} ", key, value);
  if (text.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} requires --stripe-unit, --stripe-count, --mirrors or --compression",
                      command_name);
  }
  // A mount would report only EINVAL.
  ASSIGN_OR_RETURN(const pb::StripingOptions striping, apply_striping_text({}, text));
  RETURN_IF_ERROR(metadata::check_striping(striping));
  return text;
}

}  // namespace leasefs::cli
