#include "cli/commands.h"

#include "cli/output.h"

namespace leasefs::cli {
namespace {

template <typename T>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, T& target,
                               const std::string& description,
                               Result<T> (*parse_text)(std::string_view)) {
  auto store_value = [&target, name, parse_text](const std::string& text) {
    Result<T> value = parse_text(text);
    if (!value) throw CLI::ValidationError(name, value.error().message);
    target = *value;
  };
  return command.add_option_function<std::string>(name, store_value, description);
}

}  // namespace

void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    Status status;
    try {
      status = action();
    } catch (const std::system_error& error) {  // From std::filesystem or std::thread.
      status = make_error(ErrorCode::kIo, "{}", error.what());
    }
    if (status) return;
    fmt::print(stderr, "leasefs: {}\n", escape_text(status.error().message));
    throw CLI::RuntimeError(EXIT_FAILURE);
  });
}

void add_config_option(CLI::App& command, std::string& path) {
  command.add_option("--config", path, "Client configuration file")
      ->envname("LEASEFS_CONFIG")
      ->type_name("FILE");
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& target,
                             const std::string& description) {
  return add_parsed_option(command, name, target, description, parse_size)
      ->type_name("SIZE")
      ->default_str(target == 0 ? "" : format_size(target));
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& target,
                                 const std::string& description) {
  return add_parsed_option(command, name, target, description, parse_duration)
      ->type_name("DURATION")
      ->default_str(target == 0s ? "" : fmt::format("{}s", convert_to_seconds(target)));
}

std::string check_nonempty(const std::string& path) {
  return path.empty() ? "the path is empty" : "";
}

std::string check_not_months(const std::string& text) {
  return text.ends_with('M') ? text + " is ambiguous; use m for minutes, or d for days" : "";
}

}  // namespace leasefs::cli
