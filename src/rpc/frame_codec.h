// Frames as a byte stream: a fixed header, the body, then the payload.
#pragma once

#include <array>
#include <span>

#include "rpc/network.h"

namespace leasefs::rpc {

// Little-endian.
struct FrameHeader {
  uint64_t call_id = 0;
  uint32_t body_size = 0;
  uint32_t payload_size = 0;
  uint16_t method = 0;
  uint16_t kind = 0;
  uint32_t checksum = 0;  // CRC32C of the fields above and the body. File data has its own.
};
static_assert(sizeof(FrameHeader) == 24);

FrameHeader encode_frame_header(const Frame& frame);

// Decodes a stream incrementally. Large bodies and payloads are received in place; only the first
// bytes of each pass through a small staging buffer.
class FrameDecoder {
 public:
  // Returns the buffer for a frame's payload, or nullopt to pause until decode_frames() is called
  // again.
  using PayloadAllocator = std::function<std::optional<Buffer>(const FrameHeader&)>;

  explicit FrameDecoder(PayloadAllocator allocate_payload);

  // Returns where the next bytes of the stream belong, in order. Not valid while paused.
  std::array<std::span<char>, 2> get_receive_buffers();
  // Accounts for `received_size` new bytes in those buffers, and appends the frames that are
  // complete. After an error, the stream cannot be decoded further.
  Status decode_frames(size_t received_size, std::vector<Frame>& frames);

  [[nodiscard]] bool is_paused() const { return stage_ == Stage::kAllocation; }
  [[nodiscard]] bool is_receiving_payload() const { return stage_ == Stage::kPayload; }
  // The bytes of the present payload that the next read can take; 0 between payloads.
  [[nodiscard]] size_t get_expected_size() const {
    return is_receiving_payload() ? std::min(missing_.size(), kMaxReceiveSize) : 0;
  }

 private:
  enum class Stage { kHeader, kBody, kAllocation, kPayload };
  static constexpr size_t kStagingSize = 16 * kKiB;
  // A longer read would evict its own first bytes from the core's cache before their checksums.
  static constexpr size_t kMaxReceiveSize = 256 * kKiB;

  void expect_header();
  Status start_body();
  void checksum_received_chunks();

  PayloadAllocator allocate_payload_;
  Stage stage_ = Stage::kHeader;
  FrameHeader header_;
  Frame frame_;
  std::span<char> missing_;  // The part of the current stage that has not arrived.
  std::unique_ptr<char[]> staging_ = std::make_unique_for_overwrite<char[]>(kStagingSize);
  std::span<char> staged_;
};

}  // namespace leasefs::rpc
