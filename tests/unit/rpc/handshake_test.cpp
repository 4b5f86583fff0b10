#include "rpc/handshake.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace leasefs::rpc {
namespace {

using testing::HasSubstr;

class HandshakeTest : public testing::Test {
 protected:
  Key key_ = generate_server_key();
  Authenticator authenticator_{key_};
  Hello hello_ = create_hello(key_);
};

std::string describe_mismatch(int peer_version) {
  return fmt::format("protocol version {}, and this program has version {}", peer_version,
                     kProtocolVersion);
}

TEST_F(HandshakeTest, ServerNamesBothProtocolVersions) {
  hello_.magic.back() = '1';
  const Challenge challenge = authenticator_.create_challenge(hello_);
  EXPECT_EQ(challenge.is_accepted, 0);
  EXPECT_THAT(authenticator_.verify_proof(hello_, challenge, {}).error().message,
              HasSubstr(describe_mismatch(1)));
}

TEST_F(HandshakeTest, ClientNamesBothProtocolVersions) {
  EXPECT_THAT(answer_challenge(key_, hello_, Challenge()).error().message,
              HasSubstr(describe_mismatch(1)));
  Challenge refusal = authenticator_.create_challenge(Hello());
  ++refusal.nonce[sizeof(Magic) - 1];
  EXPECT_THAT(answer_challenge(key_, hello_, refusal).error().message,
              HasSubstr(describe_mismatch(kProtocolVersion + 1)));
}

TEST_F(HandshakeTest, WrongKeyIsNotReportedAsAnotherVersion) {
  const Key wrong_key = generate_server_key();
  const Hello hello = create_hello(wrong_key);
  const Challenge refusal = authenticator_.create_challenge(hello);
  EXPECT_THAT(answer_challenge(wrong_key, hello, refusal).error().message,
              HasSubstr("refused the key"));
}

TEST_F(HandshakeTest, ChangedEncryptionInvalidatesTheHello) {
  Hello hello = create_hello(key_, Encryption::kTls);
  hello.encryption = Encryption::kNone;
  EXPECT_EQ(authenticator_.create_challenge(hello).is_accepted, 0);
}

TEST_F(HandshakeTest, ProofIsValidOnlyInItsTlsSession) {
  const Authenticator authenticator(key_, Encryption::kTls);
  const Hello hello = create_hello(key_, Encryption::kTls);
  const Challenge challenge = authenticator.create_challenge(hello);
  const Proof proof = answer_challenge(key_, hello, challenge).value();
  EXPECT_TRUE(authenticator.verify_proof(hello, challenge, bind_proof(proof, {1}), {1}));
  EXPECT_FALSE(authenticator.verify_proof(hello, challenge, bind_proof(proof, {2}), {1}));
  EXPECT_FALSE(authenticator.verify_proof(hello, challenge, proof, {1}));
}

}  // namespace
}  // namespace leasefs::rpc
