#include "rpc/handshake.h"

#include <sodium.h>

namespace leasefs::rpc {
namespace {

constexpr std::array<char, 8> kMagic = {'l', 'e', 'a', 's', 'e', 'f', 's', '1'};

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

}  // namespace

Hello create_hello(const Key& key) {
  Hello hello{kMagic, static_cast<uint16_t>(key.role),
              static_cast<uint16_t>(key.serial * 2 + (key.user_id ? 1 : 0)),
              key.user_id.value_or(0)};
  randombytes_buf(hello.nonce.data(), hello.nonce.size());
  hello.mac = compute_hello_mac(key, hello);
  return hello;
}

Result<Proof> answer_challenge(const Key& key, const Hello& hello, const Challenge& challenge) {
  if (challenge.is_accepted != 1) {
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

Authenticator::Authenticator(const Key& server_key)
    : server_key_(server_key), signing_keys_(derive_signing_keys(server_key)) {}

Key Authenticator::derive_claimed_key(const Hello& hello) const {
  return derive_key(server_key_, static_cast<Role>(hello.role),
                    hello.key_variant % 2 != 0 ? std::optional(hello.user_id) : std::nullopt,
                    hello.key_variant / 2);
}

Challenge Authenticator::create_challenge(const Hello& hello) const {
  if (hello.magic != kMagic || hello.role < static_cast<uint16_t>(Role::kClient) ||
      hello.role > static_cast<uint16_t>(Role::kServer) ||
      !compare_secrets(hello.mac, compute_hello_mac(derive_claimed_key(hello), hello))) {
    return {};
  }
  Challenge challenge{.is_accepted = 1};
  randombytes_buf(challenge.nonce.data(), challenge.nonce.size());
  const Transcript transcript{hello, challenge.nonce};
  crypto_sign_detached(challenge.signature.data(), nullptr, transcript.get_bytes(),
                       sizeof(transcript), signing_keys_.private_key.data());
  return challenge;
}

Result<Peer> Authenticator::verify_proof(const Hello& hello, const Challenge& challenge,
                                         const Proof& proof) const {
  if (challenge.is_accepted == 1) {
    const Key key = derive_claimed_key(hello);
    if (compare_secrets(proof, compute_mac(key, {hello, challenge.nonce}, sizeof(Transcript)))) {
      return Peer{.role = key.role, .user_id = key.user_id, .key_serial = key.serial};
    }
  }
  return make_error(ErrorCode::kUnauthenticated, "authentication failed: wrong key");
}

}  // namespace leasefs::rpc
