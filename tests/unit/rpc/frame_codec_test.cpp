#include "rpc/frame_codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "common/checksum.h"

namespace leasefs::rpc {
namespace {

std::string encode_frame(const Frame& frame, const FrameHeader& header) {
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + frame.body +
         std::string(encode_part_sizes(frame)) +
         std::string(concatenate_buffers(frame.payload).get_view());
}

// Feeds `stream` to a decoder in reads of at most `read_size` bytes.
Result<std::vector<Frame>> decode_stream(std::string_view stream, size_t read_size) {
  FrameDecoder decoder([](FrameKind /*kind*/, size_t size) { return Buffer::allocate(size); });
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

RC_GTEST_PROP(FrameCodecTest, AlignsAndChecksumsEachPartOfAPayload, ()) {
  Frame frame{FrameKind::kRequest, 7, 1, "body"};
  std::vector<uint32_t> expected_checksums;
  const size_t part_count = *rc::gen::element<size_t>(1, 2, 5, 63, 64, kMaxPayloadPartCount);
  for (size_t index = 0; index < part_count; ++index) {
    const size_t size = *rc::gen::element<size_t>(1, 300, 4096, 5000, part_count < 6 ? 300'000 : 9);
    frame.part_sizes.push_back(size);
    frame.payload.push_back(Buffer::copy_from(std::string(size, static_cast<char>(index))));
    std::ranges::copy(compute_chunk_checksums({frame.payload.back()}),
                      std::back_inserter(expected_checksums));
  }
  const std::string stream = encode_frame(frame, encode_frame_header(frame));
  const std::vector<Frame> frames =
      decode_stream(stream + stream, *rc::gen::element<size_t>(1000, 100'000, 1'000'000)).value();
  RC_ASSERT(frames.size() == 2U);
  for (const Frame& decoded : frames) {
    RC_ASSERT(decoded.body == frame.body);
    RC_ASSERT(decoded.payload_checksums == expected_checksums);
    RC_ASSERT(decoded.payload.size() == part_count);
    for (size_t index = 0; index < part_count; ++index) {
      RC_ASSERT(decoded.payload[index].get_view() == frame.payload[index].get_view());
      RC_ASSERT(reinterpret_cast<uintptr_t>(decoded.payload[index].data()) % kBlockSize == 0U);
    }
  }
}

TEST(FrameCodecTest, RefusesPartsThatDoNotAddUpToThePayload) {
  const Frame frame{FrameKind::kRequest, 7, 1, "body", {Buffer::copy_from("abc")}, {2, 2}};
  EXPECT_TRUE(has_error(decode_stream(encode_frame(frame, encode_frame_header(frame)), 100),
                        ErrorCode::kCorrupt));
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
