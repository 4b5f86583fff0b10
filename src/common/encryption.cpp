#include "common/encryption.h"

#include <absl/strings/ascii.h>

namespace leasefs {

std::string_view get_encryption_name(Encryption encryption) {
  return encryption == Encryption::kNone ? "none" : "tls";
}

Result<Encryption> parse_encryption(std::string_view text) {
  std::string name(text);
  absl::StripAsciiWhitespace(&name);
  absl::AsciiStrToLower(&name);
  for (const Encryption encryption : {Encryption::kNone, Encryption::kTls}) {
    if (name == get_encryption_name(encryption)) return encryption;
  }
  return make_error(ErrorCode::kInvalidArgument, R"(expected "none" or "tls", not "{}")", text);
}

}  // namespace leasefs
