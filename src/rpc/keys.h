// Keys and key files. Every key of a cluster derives from its server key.
#pragma once

#include <array>
#include <filesystem>

#include "rpc/network.h"

namespace leasefs::rpc {

using Secret = std::array<unsigned char, 32>;

struct Key {
  Role role = Role::kClient;
  std::optional<uint32_t> user_id;  // If set, the holder may act only as this user.
  Secret secret{};
  Secret server_public_key{};  // Ed25519; proves to the holder that its peer has the server key.
  // Distinguishes keys with the same rights, so that one of them can be revoked.
  uint16_t serial = 0;
};

Key generate_server_key();
// Returns the key for `role`, restricted to `user_id` if that is set.
Key derive_key(const Key& server_key, Role role, std::optional<uint32_t> user_id = std::nullopt,
               uint16_t serial = 0);
// Returns a secret for one `purpose`, such as "ticket" or "etcd", that only servers can compute.
Secret derive_secret(const Key& server_key, std::string_view purpose);

struct SigningKeys {
  Secret public_key{};
  std::array<unsigned char, 64> private_key{};
};
Secret derive_signing_seed(const Key& server_key);
SigningKeys derive_signing_keys(const Key& server_key);

// Creates `path` with mode 0600. Fails with kExists rather than replace a key.
Status save_key(const Key& key, const std::filesystem::path& path);
Result<Key> load_key(const std::filesystem::path& path);

}  // namespace leasefs::rpc
