#include "rpc/frame_codec.h"

#include <algorithm>
#include <cstring>
#include <numeric>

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
                     .kind = static_cast<uint8_t>(frame.kind),
                     .part_count = static_cast<uint8_t>(frame.part_sizes.size())};
  header.checksum =
      compute_crc32c(encode_part_sizes(frame), compute_frame_checksum(header, frame.body));
  return header;
}

std::string_view encode_part_sizes(const Frame& frame) {
  return {reinterpret_cast<const char*>(frame.part_sizes.data()),
          std::span(frame.part_sizes).size_bytes()};
}

size_t get_encoded_size(const Frame& frame) {
  return sizeof(FrameHeader) + frame.body.size() + encode_part_sizes(frame).size() +
         get_total_size(frame.payload);
}

FrameDecoder::FrameDecoder(PayloadAllocator allocate_payload)
    : allocate_payload_(std::move(allocate_payload)) {
  expect_header();
}

FrameDecoder::ReceiveBuffers FrameDecoder::get_receive_buffers() {
  LEASEFS_CHECK(staged_.empty());
  ReceiveBuffers buffers;
  in_place_capacity_ = 0;
  std::span<char> buffer = missing_;
  for (size_t index = next_part_index_;; ++index) {
    buffers.push_back(buffer.first(std::min(buffer.size(), kMaxReceiveSize - in_place_capacity_)));
    in_place_capacity_ += buffers.back().size();
    if (buffers.back().size() < buffer.size() || buffers.size() == kMaxReceiveBufferCount)
      return buffers;
    if (index == frame_.payload.size()) break;
    buffer = {frame_.payload[index].data(), frame_.payload[index].size()};
  }
  buffers.emplace_back(staging_.get(), kStagingSize);
  return buffers;
}

Status FrameDecoder::decode_frames(size_t received_size, std::vector<Frame>& frames) {
  size_t in_place_size = std::min(received_size, in_place_capacity_);
  if (received_size > in_place_size) staged_ = {staging_.get(), received_size - in_place_size};
  while (true) {
    const size_t filled_size = std::min(in_place_size, missing_.size());
    in_place_size -= filled_size;
    missing_ = missing_.subspan(filled_size);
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
        RETURN_IF_ERROR(finish_body());
        break;
      case Stage::kAllocation:
        if (!allocate_parts()) return {};
        break;
      case Stage::kPayload:
        if (next_part_index_ < frame_.payload.size()) {
          start_next_part();
        } else {
          frames.push_back(std::exchange(frame_, {}));
          expect_header();
        }
        break;
    }
  }
}

Status FrameDecoder::finish_body() {
  if (header_.checksum != compute_frame_checksum(header_, frame_.body)) {
    return make_error(ErrorCode::kCorrupt, "malformed frame: checksum mismatch");
  }
  if (std::vector<uint32_t>& sizes = frame_.part_sizes; header_.part_count > 0) {
    sizes.resize(header_.part_count);
    std::memcpy(sizes.data(), &frame_.body[header_.body_size], std::span(sizes).size_bytes());
    frame_.body.resize(header_.body_size);
    if (const uint64_t total_size = std::accumulate(sizes.begin(), sizes.end(), uint64_t{0});
        total_size != header_.payload_size) {
      return make_error(ErrorCode::kCorrupt,
                        "malformed frame: parts total {} bytes, payload_size={}", total_size,
                        header_.payload_size);
    }
  }
  stage_ = header_.payload_size > 0 ? Stage::kAllocation : Stage::kPayload;
  return {};
}

// Each part starts at a block boundary of one allocation, so that it can go to a disk without a
// copy.
bool FrameDecoder::allocate_parts() {
  const std::span<const uint32_t> sizes =
      frame_.part_sizes.empty() ? std::span(&header_.payload_size, 1) : frame_.part_sizes;
  size_t capacity = 0;
  for (const size_t size : sizes) capacity += round_up(size, kBlockSize);
  const std::optional<Buffer> memory = allocate_payload_(frame_.kind, capacity);
  if (!memory) return false;
  frame_.payload.reserve(sizes.size());
  size_t offset = 0;
  for (const size_t size : sizes) {
    frame_.payload.emplace_back(memory->get_slice(offset, round_up(size, kBlockSize))).resize(size);
    offset += round_up(size, kBlockSize);
  }
  if (frame_.kind == FrameKind::kRequest)
    frame_.payload_checksums.reserve(capacity / kChecksumChunkSize);
  later_parts_size_ = header_.payload_size;
  stage_ = Stage::kPayload;
  start_next_part();
  return true;
}

void FrameDecoder::start_next_part() {
  const Buffer& part = frame_.payload[next_part_index_++];
  missing_ = {part.data(), part.size()};
  later_parts_size_ -= part.size();
  checksummed_size_ = 0;
}

// The bytes are still in this core's cache. See journal/memory-speed.md.
void FrameDecoder::checksum_received_chunks() {
  if (frame_.kind != FrameKind::kRequest || frame_.payload.empty()) return;
  std::string_view bytes = frame_.payload[next_part_index_ - 1].get_view();
  bytes.remove_suffix(missing_.size());
  const size_t min_chunk_size = missing_.empty() ? 1 : kChecksumChunkSize;
  for (; checksummed_size_ + min_chunk_size <= bytes.size();
       checksummed_size_ += kChecksumChunkSize) {
    frame_.payload_checksums.push_back(
        compute_crc32c(bytes.substr(checksummed_size_, kChecksumChunkSize)));
  }
}

void FrameDecoder::expect_header() {
  stage_ = Stage::kHeader;
  next_part_index_ = 0;
  missing_ = {reinterpret_cast<char*>(&header_), sizeof(header_)};
}

Status FrameDecoder::start_body() {
  if (header_.kind < static_cast<uint8_t>(FrameKind::kRequest) ||
      header_.kind > static_cast<uint8_t>(FrameKind::kError) || header_.body_size > kMaxBodySize ||
      header_.payload_size > kMaxPayloadSize) {
    return make_error(
        ErrorCode::kLimitExceeded,
        "malformed frame: kind={}, body_size={} (limit {}), payload_size={} (limit {})",
        header_.kind, header_.body_size, kMaxBodySize, header_.payload_size, kMaxPayloadSize);
  }
  frame_.kind = static_cast<FrameKind>(header_.kind);
  frame_.method = header_.method;
  frame_.call_id = header_.call_id;
  frame_.body.resize(header_.body_size + (header_.part_count * sizeof(uint32_t)));
  missing_ = frame_.body;
  stage_ = Stage::kBody;
  return {};
}

}  // namespace leasefs::rpc
