#include "rpc/frame_codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "common/checksum.h"

namespace leasefs::rpc {
namespace {

std::string encode_frame(const Frame& frame, const FrameHeader& header) {
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + frame.body +
         std::string(concatenate_buffers(frame.payload).get_view());
}

// Feeds `stream` to a decoder in reads of at most `read_size` bytes.
Result<std::vector<Frame>> decode_stream(std::string_view stream, size_t read_size) {
  FrameDecoder decoder(
      [](const FrameHeader& header) { return Buffer::allocate(header.payload_size); });
  std::vector<Frame> frames;
  while (!stream.empty()) {
    size_t size = 0;
    for (const std::span<char> buffer : decoder.get_receive_buffers()) {
      size += stream.copy(buffer.data(), std::min(buffer.size(), read_size - size), size);
    }
    stream.remove_prefix(size);
    RETURN_IF_ERROR(decoder.decode_frames(size, frames));
  }
  return frames;
}

RC_GTEST_PROP(FrameCodecTest, DecodesAnySegmentationOfTheStream,
              (const std::vector<std::string>& bodies)) {
  std::string stream;
  for (const std::string& body : bodies) {
    const std::string payload(*rc::gen::element<size_t>(0, 1, 5000, 40'000, 300'000),
                              static_cast<char>(body.size()));
    const Frame frame{FrameKind::kRequest, 7, stream.size(), body, {Buffer::copy_from(payload)}};
    stream += encode_frame(frame, encode_frame_header(frame));
  }
  const std::vector<Frame> frames =
      decode_stream(stream, *rc::gen::element<size_t>(7, 24, 1000, 100'000, 1'000'000)).value();
  std::string decoded_stream;
  for (const Frame& frame : frames) {
    decoded_stream += encode_frame(frame, encode_frame_header(frame));
    RC_ASSERT(frame.payload_checksums == compute_chunk_checksums(frame.payload));
  }
  RC_ASSERT(decoded_stream == stream);
}

TEST(FrameCodecTest, RefusesOversizedAndDamagedFrames) {
  const Frame frame{FrameKind::kRequest, 7, 1, "body"};
  FrameHeader header = encode_frame_header(frame);
  header.call_id = 2;
  EXPECT_TRUE(has_error(decode_stream(encode_frame(frame, header), 100), ErrorCode::kCorrupt));
  header.payload_size = kMaxPayloadSize + 1;
  EXPECT_TRUE(
      has_error(decode_stream(encode_frame(frame, header), 100), ErrorCode::kLimitExceeded));
}

}  // namespace
}  // namespace leasefs::rpc
