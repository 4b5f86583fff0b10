// Mutual authentication in one round trip: Hello, Challenge, then Proof followed by frames.
//
// The client proves that it has the key of the role it claims. The server proves with a signature
// that it has the server key, which the holder of another key cannot do.
#pragma once

#include "rpc/keys.h"

namespace leasefs::rpc {

// Raise it in each release that changes the meaning of a message: programs with different versions
// refuse each other. The sizes of Hello and Challenge, and the position of each magic, never
// change.
constexpr int kProtocolVersion = 3;

// "leasefs", and the character '0' + the protocol version.
using Magic = std::array<char, 8>;

struct Hello {
  Magic magic{};
  uint16_t role = 0;
  uint16_t key_variant = 0;  // Twice the serial number, plus 1 if user_id is set.
  uint32_t user_id = 0;
  Secret nonce{};
  Secret mac{};  // Lets the server name a wrong key before it spends time on a signature.
};

struct Challenge {
  uint8_t is_accepted = 0;
  Secret nonce{};  // In a refusal, it starts with the server's Magic; version 1 leaves it zero.
  std::array<unsigned char, 64> signature{};
};

using Proof = Secret;

Hello create_hello(const Key& key);
// Fails with kUnauthenticated if the server refused `hello` or lacks the server key. The message
// names both protocol versions if they differ.
Result<Proof> answer_challenge(const Key& key, const Hello& hello, const Challenge& challenge);

// The server's side. Thread-safe.
class Authenticator {
 public:
  explicit Authenticator(const Key& server_key);

  [[nodiscard]] Challenge create_challenge(const Hello& hello) const;
  // Returns the peer's role, user id and serial number, or kUnauthenticated.
  [[nodiscard]] Result<Peer> verify_proof(const Hello& hello, const Challenge& challenge,
                                          const Proof& proof) const;

 private:
  [[nodiscard]] Key derive_claimed_key(const Hello& hello) const;

  Key server_key_;
  SigningKeys signing_keys_;
};

}  // namespace leasefs::rpc
