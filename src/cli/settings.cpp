#include "cli/settings.h"

#include <algorithm>

namespace leasefs::cli {

Settings::Settings(CLI::App& command) : command_(command) {
  command
      .add_option("--config", config_path_,
                  "TOML file with any of the following options, such as key_file = \"server.key\"")
      ->type_name("FILE");
}

void Settings::add_size_setting(const std::string& key, uint64_t& target,
                                const std::string& description) {
  register_setting(key, target, add_size_option(command_, get_flag_name(key), target, description),
                   Presence::kOptional);
}

void Settings::restrict_to(const std::set<std::string>& keys) {
  for (Setting& setting : settings_) {
    if (keys.contains(setting.key)) continue;
    command_.get_option(get_flag_name(setting.key))->group("");
    setting.is_missing = [] { return false; };
  }
}

Status Settings::load_values() const {
  if (!config_path_.empty()) {
    ASSIGN_OR_RETURN(ConfigFile file, ConfigFile::load(config_path_));
    for (const Setting& setting : settings_) setting.read_value(file);
    RETURN_IF_ERROR(file.check_errors());
  }
  for (const Setting& setting : settings_) {
    if (!setting.is_missing()) continue;
    return make_error(ErrorCode::kInvalidArgument, "{}, or {} in the --config file, is required",
                      get_flag_name(setting.key), setting.key);
  }
  return {};
}

std::string Settings::get_flag_name(std::string key) {
  std::ranges::replace(key, '_', '-');
  return "--" + key;
}

CLI::Option* Settings::add_flag(const std::string& name, std::string& target,
                                const std::string& text) {
  return command_.add_option(name, target, text)->capture_default_str();
}

// CLI11 would extract a path from a stream, and so stop at the first space.
CLI::Option* Settings::add_flag(const std::string& name, std::filesystem::path& target,
                                const std::string& text) {
  auto store_path = [&target](const std::string& value) { target = value; };
  return command_.add_option_function<std::string>(name, store_path, text)->type_name("PATH");
}

CLI::Option* Settings::add_flag(const std::string& name, std::vector<std::string>& target,
                                const std::string& text) {
  return command_.add_option(name, target, text)->delimiter(',');
}

// A path may contain a comma, so the flag is repeated instead.
CLI::Option* Settings::add_flag(const std::string& name, std::vector<std::filesystem::path>& target,
                                const std::string& text) {
  auto store_paths = [&target](const std::vector<std::string>& values) {
    target.assign(values.begin(), values.end());
  };
  return command_.add_option_function<std::vector<std::string>>(name, store_paths, text)
      ->type_name("PATH");
}

CLI::Option* Settings::add_flag(const std::string& name, bool& target, const std::string& text) {
  return command_.add_option(name, target, text)->default_str(target ? "true" : "false");
}

CLI::Option* Settings::add_flag(const std::string& name, uint64_t& target,
                                const std::string& text) {
  return command_.add_option(name, target, text)
      ->capture_default_str()
      ->check(CLI::Validator(CLI::NonNegativeNumber).description(""));
}

CLI::Option* Settings::add_flag(const std::string& name, Duration& target,
                                const std::string& text) {
  return add_duration_option(command_, name, target, text);
}

CLI::Option* Settings::add_flag(const std::string& name, ClockTrust& target,
                                const std::string& text) {
  return add_clock_trust_option(
      command_, name, [&target](ClockTrust trust) { target = trust; }, text);
}

CLI::Option* Settings::add_flag(const std::string& name, Encryption& target,
                                const std::string& text) {
  return add_encryption_option(
      command_, name, [&target](Encryption encryption) { target = encryption; }, text);
}

CLI::Option* add_encryption_option(CLI::App& command, const std::string& name,
                                   const std::function<void(Encryption)>& store_value,
                                   const std::string& description) {
  auto parse_text = [name, store_value](const std::string& text) {
    const Result<Encryption> encryption = parse_encryption(text);
    if (!encryption) throw CLI::ValidationError(name, encryption.error().message);
    store_value(*encryption);
  };
  return command.add_option_function<std::string>(name, parse_text, description)
      ->type_name("none|tls");
}

CLI::Option* add_clock_trust_option(CLI::App& command, const std::string& name,
                                    const std::function<void(ClockTrust)>& store_value,
                                    const std::string& description) {
  auto parse_text = [name, store_value](const std::string& text) {
    const Result<ClockTrust> trust = parse_clock_trust(text.empty() ? "true" : text);
    if (!trust) throw CLI::ValidationError(name, trust.error().message);
    store_value(*trust);
  };
  return command.add_option_function<std::string>(name, parse_text, description)
      ->expected(0, 1)
      ->type_name("auto|true|false");
}

Status check_range(std::string_view key, uint64_t value, uint64_t minimum, uint64_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is {}; it must be between {} and {}", key,
                    value, minimum, maximum);
}

}  // namespace leasefs::cli
