#include "rpc/handshake.h"

#include <sodium.h>

#include <algorithm>
#include <cstring>

namespace leasefs::rpc {
namespace {

constexpr Magic kMagic = {'l', 'e', 'a', 's', 'e', 'f', 's', '0' + kProtocolVersion};

constexpr size_t kEncryptionMismatchIndex = sizeof(Magic);  // In the nonce of a refusal.

struct Transcript {
  Hello hello;
  Secret server_nonce;

  [[nodiscard]] const unsigned char* get_bytes() const {
    return reinterpret_cast<const unsigned char*>(this);
  }
};
static_assert(std::has_unique_object_representations_v<Transcript>);

Secret compute_mac(const Key& key, const Transcript& transcript, size_t size) {
  Secret mac;
  crypto_auth(mac.data(), transcript.get_bytes(), size, key.secret.data());
  return mac;
}

Secret compute_hello_mac(const Key& key, const Hello& hello) {
  return compute_mac(key, {hello, {}}, offsetof(Hello, mac));
}

bool compare_secrets(const Secret& left, const Secret& right) {
  return crypto_verify_32(left.data(), right.data()) == 0;
}

Status check_protocol_version(const Magic& peer_magic) {
  if (peer_magic == kMagic) return {};
  if (!std::equal(kMagic.begin(), kMagic.end() - 1, peer_magic.begin())) {
    return make_error(ErrorCode::kUnauthenticated, "the peer does not use the leasefs protocol");
  }
  return make_error(ErrorCode::kUnauthenticated,
                    "the peer has protocol version {}, and this program has version {}; all "
                    "servers and clients must run the same release",
                    peer_magic.back() - '0', kProtocolVersion);
}

Magic get_server_magic(const Challenge& refusal) {
  Magic magic{};
  std::memcpy(magic.data(), refusal.nonce.data(), magic.size());
  return magic == Magic{} ? Magic{'l', 'e', 'a', 's', 'e', 'f', 's', '1'} : magic;
}

tl::unexpected<Error> make_encryption_mismatch_error(Encryption own_encryption) {
  const Encryption peer_encryption =
      own_encryption == Encryption::kNone ? Encryption::kTls : Encryption::kNone;
  return make_error(ErrorCode::kUnauthenticated,
                    "the peer has encryption = \"{}\", and this program has encryption = \"{}\"; "
                    "all servers and clients must have the same value",
                    get_encryption_name(peer_encryption), get_encryption_name(own_encryption));
}

}  // namespace

Hello create_hello(const Key& key, Encryption encryption) {
  Hello hello{kMagic, static_cast<uint8_t>(key.role), encryption,
              static_cast<uint16_t>(key.serial * 2 + (key.user_id ? 1 : 0)),
              key.user_id.value_or(0)};
  randombytes_buf(hello.nonce.data(), hello.nonce.size());
  hello.mac = compute_hello_mac(key, hello);
  return hello;
}

Result<Proof> answer_challenge(const Key& key, const Hello& hello, const Challenge& challenge) {
  if (challenge.is_accepted != 1) {
    RETURN_IF_ERROR(check_protocol_version(get_server_magic(challenge)));
    if (challenge.nonce[kEncryptionMismatchIndex] == 1) {
      return make_encryption_mismatch_error(hello.encryption);
    }
    return make_error(ErrorCode::kUnauthenticated,
                      "authentication failed: the server refused the key");
  }
  const Transcript transcript{hello, challenge.nonce};
  if (crypto_sign_verify_detached(challenge.signature.data(), transcript.get_bytes(),
                                  sizeof(transcript), key.server_public_key.data()) != 0) {
    return make_error(ErrorCode::kUnauthenticated,
                      "authentication failed: the peer does not have this cluster's server key");
  }
  return compute_mac(key, transcript, sizeof(transcript));
}

Proof bind_proof(const Proof& proof, const Secret& channel_binding) {
  Proof bound_proof;
  crypto_auth(bound_proof.data(), channel_binding.data(), channel_binding.size(), proof.data());
  return bound_proof;
}

Authenticator::Authenticator(const Key& server_key, Encryption encryption)
    : server_key_(server_key),
      encryption_(encryption),
      signing_keys_(derive_signing_keys(server_key)) {}

Key Authenticator::derive_claimed_key(const Hello& hello) const {
  return derive_key(server_key_, static_cast<Role>(hello.role),
                    hello.key_variant % 2 != 0 ? std::optional(hello.user_id) : std::nullopt,
                    hello.key_variant / 2);
}

bool Authenticator::has_valid_mac(const Hello& hello) const {
  return hello.magic == kMagic && hello.role >= static_cast<uint8_t>(Role::kClient) &&
         hello.role <= static_cast<uint8_t>(Role::kServer) &&
         compare_secrets(hello.mac, compute_hello_mac(derive_claimed_key(hello), hello));
}

Challenge Authenticator::create_challenge(const Hello& hello) const {
  if (const bool is_authentic = has_valid_mac(hello);
      !is_authentic || hello.encryption != encryption_) {
    Challenge refusal;
    std::memcpy(refusal.nonce.data(), kMagic.data(), kMagic.size());
    refusal.nonce[kEncryptionMismatchIndex] = is_authentic ? 1 : 0;
    return refusal;
  }
  Challenge challenge{.is_accepted = 1};
  randombytes_buf(challenge.nonce.data(), challenge.nonce.size());
  const Transcript transcript{hello, challenge.nonce};
  crypto_sign_detached(challenge.signature.data(), nullptr, transcript.get_bytes(),
                       sizeof(transcript), signing_keys_.private_key.data());
  return challenge;
}

Result<Peer> Authenticator::verify_proof(const Hello& hello, const Challenge& challenge,
                                         const Proof& proof, const Secret& channel_binding) const {
  RETURN_IF_ERROR(check_protocol_version(hello.magic));
  if (challenge.is_accepted == 1) {
    const Key key = derive_claimed_key(hello);
    Proof expected_proof = compute_mac(key, {hello, challenge.nonce}, sizeof(Transcript));
    if (encryption_ == Encryption::kTls)
      expected_proof = bind_proof(expected_proof, channel_binding);
    if (compare_secrets(proof, expected_proof)) {
      return Peer{.role = key.role, .user_id = key.user_id, .key_serial = key.serial};
    }
  } else if (challenge.nonce[kEncryptionMismatchIndex] == 1) {
    return make_encryption_mismatch_error(encryption_);
  }
  return make_error(ErrorCode::kUnauthenticated, "authentication failed: wrong key");
}

}  // namespace leasefs::rpc
