// Frames as a byte stream: a fixed header, the body, the sizes of the payload's parts, then the
// payload.
#pragma once

#include <span>

#include "rpc/network.h"

namespace leasefs::rpc {

// Little-endian.
struct FrameHeader {
  uint64_t call_id = 0;
  uint32_t body_size = 0;
  uint32_t payload_size = 0;
  uint16_t method = 0;
  uint8_t kind = 0;
  uint8_t part_count = 0;
  // CRC32C of the fields above, the body and the part sizes. File data has its own.
  uint32_t checksum = 0;
};
static_assert(sizeof(FrameHeader) == 24);

FrameHeader encode_frame_header(const Frame& frame);
std::string_view encode_part_sizes(const Frame& frame);
size_t get_encoded_size(const Frame& frame);

// Decodes a stream incrementally. Large bodies and payloads are received in place; only the first
// bytes of each pass through a small staging buffer.
class FrameDecoder {
 public:
  // Returns the buffer for a frame's payload, or nullopt to pause until decode_frames() is called
  // again.
  using PayloadAllocator = std::function<std::optional<Buffer>(FrameKind, size_t size)>;
  using ReceiveBuffers = absl::InlinedVector<std::span<char>, 2>;

  explicit FrameDecoder(PayloadAllocator allocate_payload);

  // Returns where the next bytes of the stream belong, in order. Not valid while paused.
  ReceiveBuffers get_receive_buffers();
  // Accounts for `received_size` new bytes in those buffers, and appends the frames that are
  // complete. After an error, the stream cannot be decoded further.
  Status decode_frames(size_t received_size, std::vector<Frame>& frames);

  [[nodiscard]] bool is_paused() const { return stage_ == Stage::kAllocation; }
  [[nodiscard]] bool is_receiving_payload() const { return stage_ == Stage::kPayload; }
  // The bytes of the present payload that the next read can take; 0 between payloads.
  [[nodiscard]] size_t get_expected_size() const {
    return is_receiving_payload() ? std::min(missing_.size() + later_parts_size_, kMaxReceiveSize)
                                  : 0;
  }

 private:
  enum class Stage { kHeader, kBody, kAllocation, kPayload };
  static constexpr size_t kStagingSize = 16 * kKiB;
  // A longer read would evict its own first bytes from the core's cache before their checksums.
  static constexpr size_t kMaxReceiveSize = 256 * kKiB;
  static constexpr size_t kMaxReceiveBufferCount = 64;  // Asio ignores further ones.

  void expect_header();
  Status start_body();
  Status finish_body();
  // Returns false if the allocator has paused the decoder.
  bool allocate_parts();
  void start_next_part();
  void checksum_received_chunks();

  PayloadAllocator allocate_payload_;
  Stage stage_ = Stage::kHeader;
  FrameHeader header_;
  Frame frame_;
  std::span<char> missing_;  // What has not arrived of the current stage, or of the current part.
  size_t next_part_index_ = 0;
  size_t later_parts_size_ = 0;
  size_t checksummed_size_ = 0;   // Of the current part.
  size_t in_place_capacity_ = 0;  // Of the last receive buffers, without the staging buffer.
  std::unique_ptr<char[]> staging_ = std::make_unique_for_overwrite<char[]>(kStagingSize);
  std::span<char> staged_;
};

}  // namespace leasefs::rpc
