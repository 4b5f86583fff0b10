#include "rpc/frame_codec.h"

#include <algorithm>

#include "common/checksum.h"

namespace leasefs::rpc {
namespace {

uint32_t compute_frame_checksum(const FrameHeader& header, std::string_view body) {
  return compute_crc32c(body, compute_crc32c({reinterpret_cast<const char*>(&header),
                                              offsetof(FrameHeader, checksum)}));
}

}  // namespace

FrameHeader encode_frame_header(const Frame& frame) {
  FrameHeader header{.call_id = frame.call_id,
                     .body_size = static_cast<uint32_t>(frame.body.size()),
                     .payload_size = static_cast<uint32_t>(get_total_size(frame.payload)),
                     .method = frame.method,
                     .kind = static_cast<uint16_t>(frame.kind)};
  header.checksum = compute_frame_checksum(header, frame.body);
  return header;
}

FrameDecoder::FrameDecoder(PayloadAllocator allocate_payload)
    : allocate_payload_(std::move(allocate_payload)) {
  expect_header();
}

std::array<std::span<char>, 2> FrameDecoder::get_receive_buffers() {
  LEASEFS_CHECK(staged_.empty());
  if (missing_.size() > kMaxReceiveSize) return {missing_.first(kMaxReceiveSize), {}};
  return {missing_, std::span(staging_.get(), kStagingSize)};
}

Status FrameDecoder::decode_frames(size_t received_size, std::vector<Frame>& frames) {
  if (received_size > missing_.size()) staged_ = {staging_.get(), received_size - missing_.size()};
  missing_ = missing_.subspan(std::min(received_size, missing_.size()));
  while (true) {
    const size_t copy_size = std::min(staged_.size(), missing_.size());
    std::copy_n(staged_.data(), copy_size, missing_.data());
    staged_ = staged_.subspan(copy_size);
    missing_ = missing_.subspan(copy_size);
    if (stage_ == Stage::kPayload) checksum_received_chunks();
    if (!missing_.empty()) return {};

    switch (stage_) {
      case Stage::kHeader:
        RETURN_IF_ERROR(start_body());
        break;
      case Stage::kBody:
        if (header_.checksum != compute_frame_checksum(header_, frame_.body)) {
          return make_error(ErrorCode::kCorrupt, "malformed frame: checksum mismatch");
        }
        stage_ = header_.payload_size > 0 ? Stage::kAllocation : Stage::kPayload;
        break;
      case Stage::kAllocation: {
        std::optional<Buffer> payload = allocate_payload_(header_);
        if (!payload) return {};
        missing_ = {payload->data(), payload->size()};
        frame_.payload.push_back(std::move(*payload));
        stage_ = Stage::kPayload;
        break;
      }
      case Stage::kPayload:
        frames.push_back(std::exchange(frame_, {}));
        expect_header();
        break;
    }
  }
}

// The bytes are still in this core's cache. See journal/memory-speed.md.
void FrameDecoder::checksum_received_chunks() {
  if (frame_.kind != FrameKind::kRequest || frame_.payload.empty()) return;
  std::string_view bytes = frame_.payload.front().get_view();
  bytes.remove_suffix(missing_.size());
  const size_t min_chunk_size = missing_.empty() ? 1 : kChecksumChunkSize;
  std::vector<uint32_t>& checksums = frame_.payload_checksums;
  for (size_t offset = checksums.size() * kChecksumChunkSize;
       offset + min_chunk_size <= bytes.size(); offset += kChecksumChunkSize) {
    checksums.push_back(compute_crc32c(bytes.substr(offset, kChecksumChunkSize)));
  }
}

void FrameDecoder::expect_header() {
  stage_ = Stage::kHeader;
  missing_ = {reinterpret_cast<char*>(&header_), sizeof(header_)};
}

Status FrameDecoder::start_body() {
  if (header_.kind < static_cast<uint16_t>(FrameKind::kRequest) ||
      header_.kind > static_cast<uint16_t>(FrameKind::kError) || header_.body_size > kMaxBodySize ||
      header_.payload_size > kMaxPayloadSize) {
    return make_error(
        ErrorCode::kLimitExceeded,
        "malformed frame: kind={}, body_size={} (limit {}), payload_size={} (limit {})",
        header_.kind, header_.body_size, kMaxBodySize, header_.payload_size, kMaxPayloadSize);
  }
  frame_.kind = static_cast<FrameKind>(header_.kind);
  frame_.method = header_.method;
  frame_.call_id = header_.call_id;
  frame_.body.resize(header_.body_size);
  missing_ = frame_.body;
  stage_ = Stage::kBody;
  return {};
}

}  // namespace leasefs::rpc
