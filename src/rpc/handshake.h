// Mutual authentication in one round trip: Hello, Challenge, then Proof followed by frames.
//
// The client proves that it has the key of the role it claims. The server proves with a signature
// that it has the server key, which the holder of another key cannot do.
//
// With TLS, its handshake follows the Challenge. The Proof is then the first plaintext, and is
// valid only in that TLS session.
#pragma once

#include "common/encryption.h"
#include "rpc/keys.h"

namespace leasefs::rpc {

// Raise it in each release that changes the meaning of a message: programs with different versions
// refuse each other. The sizes of Hello and Challenge, and the position of each magic, never
// change.
constexpr int kProtocolVersion = 4;

// "leasefs", and the character '0' + the protocol version.
using Magic = std::array<char, 8>;

struct Hello {
  Magic magic{};
  uint8_t role = 0;
  Encryption encryption = Encryption::kNone;
  uint16_t key_variant = 0;  // Twice the serial number, plus 1 if user_id is set.
  uint32_t user_id = 0;
  Secret nonce{};
  Secret mac{};  // Lets the server name a wrong key before it spends time on a signature.
};

struct Challenge {
  uint8_t is_accepted = 0;
  // In a refusal, it starts with the server's Magic; version 1 leaves it zero. The next byte is 1
  // if the cause is Hello::encryption.
  Secret nonce{};
  std::array<unsigned char, 64> signature{};
};

using Proof = Secret;

Hello create_hello(const Key& key, Encryption encryption = Encryption::kNone);
// Fails with kUnauthenticated if the server refused `hello` or lacks the server key. The message
// names both protocol versions, or both values of `encryption`, if they differ.
Result<Proof> answer_challenge(const Key& key, const Hello& hello, const Challenge& challenge);
// Returns what the client sends instead of `proof` in the TLS session with `channel_binding`.
Proof bind_proof(const Proof& proof, const Secret& channel_binding);

// The server's side. Thread-safe.
class Authenticator {
 public:
  explicit Authenticator(const Key& server_key, Encryption encryption = Encryption::kNone);

  [[nodiscard]] Challenge create_challenge(const Hello& hello) const;
  // Returns the peer's role, user id and serial number, or kUnauthenticated.
  [[nodiscard]] Result<Peer> verify_proof(const Hello& hello, const Challenge& challenge,
                                          const Proof& proof,
                                          const Secret& channel_binding = {}) const;

 private:
  [[nodiscard]] Key derive_claimed_key(const Hello& hello) const;
  [[nodiscard]] bool has_valid_mac(const Hello& hello) const;

  Key server_key_;
  Encryption encryption_;
  SigningKeys signing_keys_;
};

}  // namespace leasefs::rpc
