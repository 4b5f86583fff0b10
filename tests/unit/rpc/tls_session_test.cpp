#include "rpc/tls_session.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <random>

#include "rpc/frame_writer.h"

namespace leasefs::rpc {
namespace {

class TlsSessionTest : public testing::Test {
 protected:
  // Replaces both sessions.
  Status run_handshake(TlsContext& context_of_server) {
    ASSIGN_OR_RETURN(client, TlsSession::create(client_context, TlsSession::Side::kClient));
    ASSIGN_OR_RETURN(server, TlsSession::create(context_of_server, TlsSession::Side::kServer));
    std::string output;
    for (TlsSession* session : {client.get(), server.get(), client.get(), server.get()}) {
      session->set_input(output);
      session->retain_input();
      output.clear();
      RETURN_IF_ERROR(session->advance_handshake(output));
    }
    return {};
  }

  std::string encrypt_bytes(std::string plaintext) {
    const iovec vector{plaintext.data(), plaintext.size()};
    std::string ciphertext;
    EXPECT_EQ(client->encrypt_vectors({&vector, 1}, SIZE_MAX, ciphertext), plaintext.size());
    return ciphertext;
  }

  // Appends to `decrypted`.
  Status decrypt_bytes(std::string_view ciphertext) {
    server->set_input(ciphertext);
    std::array<char, 5000> memory{};
    const std::span<char> buffer = memory;
    while (true) {
      ASSIGN_OR_RETURN(const size_t size, server->decrypt_input({&buffer, 1}));
      if (size == 0) return {};
      decrypted.append(memory.data(), size);
    }
  }

  Key server_key = generate_server_key();
  TlsContext server_context{server_key};
  TlsContext client_context{derive_key(server_key, Role::kClient)};
  std::unique_ptr<TlsSession> client;
  std::unique_ptr<TlsSession> server;
  std::string decrypted;
};

TEST_F(TlsSessionTest, ChannelBindingIsSharedOnlyWithinASession) {
  ASSERT_TRUE(run_handshake(server_context));
  const Secret binding = client->export_channel_binding().value();
  EXPECT_EQ(server->export_channel_binding().value(), binding);
  ASSERT_TRUE(run_handshake(server_context));
  EXPECT_NE(client->export_channel_binding().value(), binding);
}

TEST_F(TlsSessionTest, ClientRefusesAServerWithoutTheServerKey) {
  TlsContext other_context(generate_server_key());
  EXPECT_TRUE(has_error(run_handshake(other_context), ErrorCode::kUnauthenticated));
  EXPECT_FALSE(run_handshake(client_context));
}

TEST_F(TlsSessionTest, RecordWithAFlippedBitGivesNoPlaintext) {
  constexpr size_t kRecordSize = 22 + 4;
  for (size_t index = 0; index < kRecordSize; ++index) {
    ASSERT_TRUE(run_handshake(server_context));
    std::string ciphertext = encrypt_bytes("data");
    ASSERT_EQ(ciphertext.size(), kRecordSize);
    ciphertext[index] ^= 1;
    ciphertext += encrypt_bytes(std::string(1000, 'x'));  // Completes a record that got longer.
    EXPECT_FALSE(decrypt_bytes(ciphertext)) << index;
    EXPECT_EQ(decrypted, "") << index;
  }
}

TEST_F(TlsSessionTest, StreamContinuesByteByByteAcrossKeyUpdates) {
  ASSERT_TRUE(run_handshake(server_context));
  const size_t record_size = encrypt_bytes("x").size();
  ASSERT_TRUE(run_handshake(server_context));
  size_t key_update_count = 0;
  for (size_t index = 0; index < 2 * TlsSession::kRecordsPerKey; ++index) {
    const std::string ciphertext = encrypt_bytes("x");
    const bool has_key_update = ciphertext.size() > record_size;
    key_update_count += has_key_update ? 1 : 0;
    const size_t step_size = has_key_update ? 1 : record_size;
    for (size_t offset = 0; offset < ciphertext.size(); offset += step_size) {
      ASSERT_TRUE(decrypt_bytes(std::string_view(ciphertext).substr(offset, step_size)));
    }
  }
  EXPECT_EQ(key_update_count, 2);
  EXPECT_TRUE(decrypted == std::string(2 * TlsSession::kRecordsPerKey, 'x'));
}

TEST_F(TlsSessionTest, FrameWriterResumesAfterPartialWrites) {
  ASSERT_TRUE(run_handshake(server_context));
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  std::mt19937 random(1);
  std::vector<Frame> frames;
  std::string expected;
  for (const size_t size : {1, 16356, 16384, 47008, 1 << 22, 5, 700001}) {
    std::string payload(size, 0);
    for (char& byte : payload) byte = static_cast<char>(random());
    frames.push_back({.kind = FrameKind::kRequest, .body = "body"});
    frames.back().payload.push_back(Buffer::copy_from(payload));
    const FrameHeader header = encode_frame_header(frames.back());
    expected.append(reinterpret_cast<const char*>(&header), sizeof(header)).append("body");
    expected += payload;
  }
  FrameWriter writer;
  writer.enable_tls(*client);
  writer.set_frames(std::move(frames));
  size_t full_socket_count = 0;
  std::array<char, 30011> ciphertext{};
  while (decrypted.size() < expected.size()) {
    full_socket_count += writer.write_frames(sockets[0]).value() ? 0 : 1;
    EXPECT_LT(writer.get_unsent_ciphertext_size(), 160 * kKiB);
    const ssize_t size = read(sockets[1], ciphertext.data(), ciphertext.size());
    ASSERT_GT(size, 0);
    ASSERT_TRUE(decrypt_bytes({ciphertext.data(), static_cast<size_t>(size)}));
  }
  EXPECT_GT(full_socket_count, 0);
  EXPECT_EQ(writer.get_written_bytes(), expected.size());
  EXPECT_TRUE(decrypted == expected);
  std::ranges::for_each(sockets, close);
}

}  // namespace
}  // namespace leasefs::rpc
