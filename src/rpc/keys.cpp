#include "rpc/keys.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sodium.h>
#include <unistd.h>

#include "common/config_file.h"
#include "rpc/key_name.h"

namespace leasefs::rpc {
namespace {

constexpr uint64_t kKeyFormatVersion = 1;

std::string encode_secret(const Secret& secret) {
  return absl::BytesToHexString({reinterpret_cast<const char*>(secret.data()), secret.size()});
}

bool decode_secret(const std::string& text, Secret& secret) {
  size_t size = 0;
  return sodium_hex2bin(secret.data(), secret.size(), text.data(), text.size(), nullptr, &size,
                        nullptr) == 0 &&
         size == secret.size();
}

}  // namespace

Key generate_server_key() {
  LEASEFS_CHECK(sodium_init() >= 0);
  Key key{.role = Role::kServer};
  randombytes_buf(key.secret.data(), key.secret.size());
  key.server_public_key = derive_signing_keys(key).public_key;
  return key;
}

Key derive_key(const Key& server_key, Role role, std::optional<uint32_t> user_id, uint16_t serial) {
  if (role == Role::kServer) return server_key;
  std::string purpose =
      fmt::format("key {} {}", get_role_name(role), user_id ? std::to_string(*user_id) : "any");
  if (serial != 0) purpose += fmt::format(" {}", serial);
  return {role, user_id, derive_secret(server_key, purpose), server_key.server_public_key, serial};
}

Secret derive_secret(const Key& server_key, std::string_view purpose) {
  LEASEFS_CHECK(server_key.role == Role::kServer);
  Secret secret;
  crypto_generichash(secret.data(), secret.size(),
                     reinterpret_cast<const unsigned char*>(purpose.data()), purpose.size(),
                     server_key.secret.data(), server_key.secret.size());
  return secret;
}

Secret derive_signing_seed(const Key& server_key) {
  return derive_secret(server_key, "signing");
}

SigningKeys derive_signing_keys(const Key& server_key) {
  SigningKeys keys;
  crypto_sign_seed_keypair(keys.public_key.data(), keys.private_key.data(),
                           derive_signing_seed(server_key).data());
  return keys;
}

Status save_key(const Key& key, const std::filesystem::path& path) {
  std::string text = fmt::format(
      "format_version = {}\nrole = \"{}\"\nsecret = \"{}\"\nserver_public_key = \"{}\"\n",
      kKeyFormatVersion, get_role_name(key.role), encode_secret(key.secret),
      encode_secret(key.server_public_key));
  if (key.user_id) text += fmt::format("user_id = {}\n", *key.user_id);
  if (key.serial != 0) text += fmt::format("serial = {}\n", key.serial);
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (descriptor < 0) return make_system_error(errno, "cannot create " + path.string());
  errno = ENOSPC;  // The cause of a short write.
  const bool is_saved =
      write(descriptor, text.data(), text.size()) == std::ssize(text) && fsync(descriptor) == 0;
  const int error_number = errno;
  close(descriptor);
  if (!is_saved) return make_system_error(error_number, "cannot write " + path.string());
  return {};
}

Result<Key> load_key(const std::filesystem::path& path) {
  LEASEFS_CHECK(sodium_init() >= 0);
  ASSIGN_OR_RETURN(ConfigFile file, ConfigFile::load(path));
  uint64_t format_version = 0;
  uint64_t user_id = UINT64_MAX;
  uint64_t serial = 0;
  std::string role_name;
  std::string secret;
  std::string server_public_key;
  file.read_value("format_version", format_version);
  file.read_value("role", role_name);
  file.read_value("user_id", user_id);
  file.read_value("serial", serial);
  file.read_value("secret", secret);
  file.read_value("server_public_key", server_public_key);
  RETURN_IF_ERROR(file.check_errors());

  Key key;
  for (const Role role : {Role::kOperator, Role::kServer}) {
    if (role_name == get_role_name(role)) key.role = role;
  }
  if (user_id != UINT64_MAX) key.user_id = user_id;
  key.serial = serial;
  if (format_version != kKeyFormatVersion || serial > kMaxKeySerial ||
      role_name != get_role_name(key.role) || !decode_secret(secret, key.secret) ||
      !decode_secret(server_public_key, key.server_public_key)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a leasefs key file of format version {}", path.string(),
                      kKeyFormatVersion);
  }
  return key;
}

}  // namespace leasefs::rpc
