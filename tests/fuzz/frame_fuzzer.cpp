// Valid frames decode unchanged however the stream is split, and whatever bytes follow them.
#include <fuzzer/FuzzedDataProvider.h>

#include "rpc/frame_codec.h"

namespace leasefs::rpc {
namespace {

Frame append_valid_frame(FuzzedDataProvider& input, std::string& stream) {
  constexpr size_t kMaxPartSize = 40 * kKiB;  // Above the decoder's staging buffer.
  Frame frame{.kind = static_cast<FrameKind>(input.ConsumeIntegralInRange(1, 3)),
              .method = input.ConsumeIntegral<uint16_t>(),
              .call_id = input.ConsumeIntegral<uint64_t>(),
              .body = std::string(input.ConsumeIntegralInRange<size_t>(0, kMaxPartSize), 'b')};
  std::string payload(input.ConsumeIntegralInRange<size_t>(0, kMaxPartSize), 'p');
  if (!payload.empty()) frame.payload.push_back(Buffer::copy_from(payload));
  FrameHeader header = encode_frame_header(frame);
  stream.append(reinterpret_cast<const char*>(&header), sizeof(header));
  stream.append(frame.body).append(payload);
  return frame;
}

std::vector<Frame> decode_stream(std::string_view stream, size_t segment_size, bool is_pausing) {
  bool was_refused = false;
  FrameDecoder decoder([&](FrameKind /*kind*/, size_t size) -> std::optional<Buffer> {
    LEASEFS_CHECK(size <= kMaxPayloadSize + (kMaxPayloadPartCount * kBlockSize));
    was_refused = is_pausing && !was_refused;
    if (was_refused) return std::nullopt;
    return Buffer::allocate(size);
  });
  std::vector<Frame> frames;
  while (!stream.empty() || decoder.is_paused()) {
    size_t received_size = 0;
    if (!decoder.is_paused()) {
      for (std::span<char> buffer : decoder.get_receive_buffers()) {
        size_t length = std::min(buffer.size(), segment_size - received_size);
        received_size += stream.copy(buffer.data(), length, received_size);
      }
    }
    stream.remove_prefix(received_size);
    if (!decoder.decode_frames(received_size, frames)) break;
  }
  return frames;
}

void check_stream(FuzzedDataProvider input) {
  std::string stream;
  std::vector<Frame> expected(input.ConsumeIntegralInRange(0, 3));
  for (Frame& frame : expected) frame = append_valid_frame(input, stream);
  size_t segment_size = input.ConsumeIntegralInRange<size_t>(1, 64 * kKiB);
  bool is_pausing = input.ConsumeBool();
  stream += input.ConsumeRemainingBytesAsString();

  std::vector<Frame> frames = decode_stream(stream, segment_size, is_pausing);
  LEASEFS_CHECK(frames.size() >= expected.size());
  for (size_t index = 0; index < expected.size(); ++index) {
    const Frame& frame = frames[index];
    LEASEFS_CHECK(frame.call_id == expected[index].call_id && frame.body == expected[index].body);
    LEASEFS_CHECK(concatenate_buffers(frame.payload).get_view() ==
                  concatenate_buffers(expected[index].payload).get_view());
  }
}

}  // namespace
}  // namespace leasefs::rpc

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  leasefs::rpc::check_stream(FuzzedDataProvider(data, size));
  return 0;
}
