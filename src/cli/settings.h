// Options of a server command that come from flags or from the TOML file that --config names.
#pragma once

#include <set>

#include "cli/commands.h"
#include "common/config_file.h"

namespace leasefs::cli {

// The key `data_dir` corresponds to the flag --data-dir. A flag overrides the file.
class Settings {
 public:
  enum class Presence { kOptional, kRequired };

  explicit Settings(CLI::App& command);
  Settings(const Settings&) = delete;

  // `target` keeps its value by default. A required one must differ from T{} in the end.
  template <typename T>
  void add_setting(const std::string& key, T& target, const std::string& description,
                   Presence presence = Presence::kOptional) {
    register_setting(key, target, add_flag(get_flag_name(key), target, description), presence);
  }
  void add_size_setting(const std::string& key, uint64_t& target, const std::string& description);

  // Hides and does not require the other settings. The file may still contain them.
  void restrict_to(const std::set<std::string>& keys);

  // Call it after the flags have been parsed.
  [[nodiscard]] Status load_values() const;

 private:
  struct Setting {
    std::string key;
    std::function<void(ConfigFile&)> read_value;
    std::function<bool()> is_missing;
  };

  static std::string get_flag_name(std::string key);

  CLI::Option* add_flag(const std::string& name, std::string& target, const std::string& text);
  CLI::Option* add_flag(const std::string& name, std::filesystem::path& target,
                        const std::string& text);
  CLI::Option* add_flag(const std::string& name, std::vector<std::string>& target,
                        const std::string& text);
  CLI::Option* add_flag(const std::string& name, std::vector<std::filesystem::path>& target,
                        const std::string& text);
  CLI::Option* add_flag(const std::string& name, bool& target, const std::string& text);
  CLI::Option* add_flag(const std::string& name, uint64_t& target, const std::string& text);
  CLI::Option* add_flag(const std::string& name, Duration& target, const std::string& text);
  CLI::Option* add_flag(const std::string& name, ClockTrust& target, const std::string& text);
  CLI::Option* add_flag(const std::string& name, Encryption& target, const std::string& text);

  template <typename T>
  void register_setting(const std::string& key, T& target, CLI::Option* flag, Presence presence) {
    auto read_value = [key, &target, flag](ConfigFile& file) {
      T overridden_value{};
      file.read_value(key, flag->empty() ? target : overridden_value);
    };
    auto is_missing = [&target, presence] {
      return presence == Presence::kRequired && target == T{};
    };
    settings_.push_back({key, read_value, is_missing});
  }

  CLI::App& command_;
  std::string config_path_;
  std::vector<Setting> settings_;
};

// Adds an option with the values of `trust_clock`. Without a value, it means true.
CLI::Option* add_clock_trust_option(CLI::App& command, const std::string& name,
                                    const std::function<void(ClockTrust)>& store_value,
                                    const std::string& description);

CLI::Option* add_encryption_option(CLI::App& command, const std::string& name,
                                   const std::function<void(Encryption)>& store_value,
                                   const std::string& description);

// Fails with a message that names `key` unless `value` is within the inclusive limits.
Status check_range(std::string_view key, uint64_t value, uint64_t minimum, uint64_t maximum);

}  // namespace leasefs::cli
