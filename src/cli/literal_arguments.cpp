#include "cli/literal_arguments.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>

namespace leasefs::cli {
namespace {

constexpr const char* kValuePrefix = "\x01";

std::string remove_value_prefix(const std::string& text) {
  return std::string(absl::StripPrefix(text, kValuePrefix));
}

std::string normalize_number(const std::string& value) {
  std::string text = remove_value_prefix(value);
  if (text.empty() || !std::ranges::all_of(text, absl::ascii_isdigit)) {
    throw CLI::ValidationError("\"" + text + "\" is not a non-negative decimal number");
  }
  return text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
}

void add_value_transforms(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    const bool is_number = option->get_type_name().starts_with("UINT");
    option->transform(is_number ? normalize_number : remove_value_prefix);
  }
  for (CLI::App* command : app.get_subcommands(nullptr)) add_value_transforms(*command);
}

const CLI::App* find_subcommand(const CLI::App& app, const std::string& name) {
  for (const CLI::App* command : app.get_subcommands(nullptr)) {
    if (!name.empty() && command->get_name() == name) return command;
  }
  return nullptr;
}

std::vector<std::string> add_value_prefixes(const CLI::App* command,
                                            std::span<char* const> arguments) {
  std::vector<std::string> result;
  bool have_options_ended = false;
  bool expects_value = false;
  for (std::string argument : arguments) {
    const bool is_value = std::exchange(expects_value, false) || have_options_ended;
    if (!is_value && argument == "--") {
      have_options_ended = true;
      continue;
    }
    const CLI::App* subcommand = is_value ? nullptr : find_subcommand(*command, argument);
    if (!is_value && argument.size() > 1 && argument.starts_with('-')) {
      const size_t name_length = argument.starts_with("--") ? argument.find('=') : argument.npos;
      const CLI::Option* option = command->get_option_no_throw(argument.substr(0, name_length));
      if (option != nullptr && name_length == argument.npos) {
        expects_value = option->get_items_expected_min() > 0;
      } else if (option != nullptr && option->get_items_expected_max() > 0) {
        argument.insert(name_length + 1, kValuePrefix);
      }
    } else if (subcommand != nullptr) {
      command = subcommand;
    } else {
      argument.insert(0, kValuePrefix);
    }
    result.push_back(std::move(argument));
  }
  return result;
}

}  // namespace

void parse_literal_arguments(CLI::App& app, std::span<char* const> arguments) {
  add_value_transforms(app);
  std::vector<std::string> prefixed_arguments = add_value_prefixes(&app, arguments);
  std::ranges::reverse(prefixed_arguments);  // CLI11 takes them from the back.
  app.parse(prefixed_arguments);
}

std::vector<std::string> list_unknown_arguments(const CLI::App& app) {
  std::vector<std::string> arguments = app.remaining(/*recurse=*/true);
  std::ranges::transform(arguments, arguments.begin(), remove_value_prefix);
  return arguments;
}

}  // namespace leasefs::cli
