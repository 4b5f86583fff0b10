#include "rpc/key_name.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace leasefs::rpc {

std::string format_key_name(Role role, std::optional<uint32_t> user_id, uint16_t serial) {
  std::string name = user_id && role == Role::kClient ? fmt::format("user-{}", *user_id)
                                                      : std::string(get_role_name(role));
  return serial == 0 ? name : fmt::format("{}-{}", name, serial);
}

Status check_key_name(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, '-');
  const auto parse_part = [&](size_t index) {
    uint32_t number = 0;
    return index < parts.size() && absl::SimpleAtoi(parts[index], &number) ? number : 0;
  };
  const bool has_user_id = parts[0] == "user";
  const uint32_t serial = parse_part(has_user_id ? 2 : 1);
  if (serial <= kMaxKeySerial &&
      name == format_key_name(parts[0] == "operator" ? Role::kOperator : Role::kClient,
                              has_user_id ? std::optional(parse_part(1)) : std::nullopt, serial)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid key name \"{}\": expected client, operator or user-UID, optionally "
                    "followed by -SERIAL from 1 to {}",
                    name, kMaxKeySerial);
}

}  // namespace leasefs::rpc
