#include "common/config_file.h"

#define TOML_EXCEPTIONS 0
#include <toml++/toml.h>

#include <set>

namespace leasefs {
namespace {

template <typename T>
Result<T> get_exact_value(const toml::node& node, std::string_view type_name) {
  if (std::optional<T> value = node.value_exact<T>()) return std::move(*value);
  return make_error(ErrorCode::kInvalidArgument, "expected {}", type_name);
}

Result<std::string> get_string(const toml::node& node) {
  return get_exact_value<std::string>(node, "a quoted string");
}

}  // namespace

struct ConfigFile::State {
  std::filesystem::path path;
  toml::table table;
  std::set<std::string, std::less<>> known_keys;
  Status first_error;

  [[nodiscard]] Result<std::filesystem::path> get_path(const toml::node& node) const {
    ASSIGN_OR_RETURN(const std::string text, get_string(node));
    if (text.empty()) return make_error(ErrorCode::kInvalidArgument, "the path is empty");
    return std::filesystem::absolute(path).parent_path() / text;
  }

  template <typename T, typename Convert>
  void read_key(std::string_view key, T& target, Convert convert) {
    known_keys.emplace(key);
    const toml::node* node = table.get(key);
    if (node == nullptr) return;
    if (Result<T> value = convert(*node)) {
      target = std::move(*value);
    } else if (first_error) {
      first_error = make_error(ErrorCode::kInvalidArgument, "{}: line {}: {}: {}", path.string(),
                               node->source().begin.line, key, value.error().message);
    }
  }
};

Result<ConfigFile> ConfigFile::load(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return make_system_error(EISDIR, path.string());
  if (error) return make_system_error(error.value(), path.string());
  toml::parse_result parsed = toml::parse_file(path.string());
  if (!parsed) {
    return make_error(ErrorCode::kInvalidArgument, "{}: line {}: {}", path.string(),
                      parsed.error().source().begin.line, parsed.error().description());
  }
  ConfigFile file;
  file.state_ = std::make_shared<State>(State{.path = path, .table = std::move(parsed).table()});
  return file;
}

void ConfigFile::read_value(std::string_view key, std::string& target) {
  state_->read_key(key, target, get_string);
}

void ConfigFile::read_value(std::string_view key, std::vector<std::string>& target) {
  state_->read_key(key, target, [](const toml::node& node) -> Result<std::vector<std::string>> {
    if (!node.is_array())
      return make_error(ErrorCode::kInvalidArgument, "expected an array of strings");
    std::vector<std::string> values;
    for (const toml::node& element : *node.as_array()) {
      ASSIGN_OR_RETURN(values.emplace_back(), get_string(element));
    }
    return values;
  });
}

void ConfigFile::read_value(std::string_view key, bool& target) {
  state_->read_key(key, target, [](const toml::node& node) {
    return get_exact_value<bool>(node, "true or false");
  });
}

void ConfigFile::read_value(std::string_view key, Duration& target) {
  state_->read_key(key, target, [](const toml::node& node) {
    return get_exact_value<std::string>(node, "a quoted duration such as \"10s\"")
        .and_then(parse_duration);
  });
}

void ConfigFile::read_value(std::string_view key, ClockTrust& target) {
  state_->read_key(key, target, [](const toml::node& node) -> Result<ClockTrust> {
    if (const auto is_trusted = node.value_exact<bool>()) {
      return *is_trusted ? ClockTrust::kTrue : ClockTrust::kFalse;
    }
    return get_exact_value<std::string>(node, "\"auto\", true or false")
        .and_then(parse_clock_trust);
  });
}

void ConfigFile::read_value(std::string_view key, Encryption& target) {
  state_->read_key(key, target, [](const toml::node& node) {
    return get_exact_value<std::string>(node, R"("none" or "tls")").and_then(parse_encryption);
  });
}

void ConfigFile::read_value(std::string_view key, std::filesystem::path& target) {
  state_->read_key(key, target, [&](const toml::node& node) { return state_->get_path(node); });
}

void ConfigFile::read_value(std::string_view key, std::vector<std::filesystem::path>& target) {
  using Paths = std::vector<std::filesystem::path>;
  state_->read_key(key, target, [&](const toml::node& node) -> Result<Paths> {
    if (!node.is_array()) return state_->get_path(node).map([](auto path) { return Paths{path}; });
    Paths paths;
    for (const toml::node& element : *node.as_array()) {
      ASSIGN_OR_RETURN(paths.emplace_back(), state_->get_path(element));
    }
    return paths;
  });
}

void ConfigFile::read_value(std::string_view key, uint64_t& target) {
  state_->read_key(key, target, [](const toml::node& node) -> Result<uint64_t> {
    if (const auto integer = node.value_exact<int64_t>(); integer && *integer >= 0) return *integer;
    return get_exact_value<std::string>(node, "a non-negative integer or a quoted size")
        .and_then(parse_size);
  });
}

Status ConfigFile::check_errors() const {
  RETURN_IF_ERROR(state_->first_error);
  for (const auto& [key, node] : state_->table) {
    if (!state_->known_keys.contains(key.str())) {
      return make_error(ErrorCode::kInvalidArgument, "{}: line {}: unknown key '{}'",
                        state_->path.string(), node.source().begin.line, key.str());
    }
  }
  return {};
}

}  // namespace leasefs
