// A manifest that decodes refers only to bytes inside its segments, and survives a round trip.
#include "common/checksum.h"
#include "data/replica/state_codec.h"

namespace leasefs::data {
namespace {

constexpr uint64_t kLogSize = kGiB;

// The segments cover the first half and the last quarter of the log.
Result<DecodedImage> decode_manifest(std::string_view bytes) {
  constexpr uint64_t kLastStart = kLogSize / 4 * 3;
  const SegmentMap segments = {
      {0, std::make_shared<LogSegment>(SegmentId(), kLogSize / 2)},
      {kLastStart, std::make_shared<LogSegment>(SegmentId{.start = kLastStart}, kLogSize / 4)}};
  std::vector<pb::Manifest> messages(1);
  if (!messages[0].ParseFromArray(bytes.data(), bytes.size())) {
    return make_error(ErrorCode::kCorrupt, "malformed manifest");
  }
  return decode_image(messages, segments, kLogSize);
}

void check_manifest(std::string_view bytes) {
  const Result<DecodedImage> decoded = decode_manifest(bytes);
  if (!decoded) return;
  ManifestEncoder encoder;
  for (const StoredExtent& extent : *decoded->image.index) {
    const StoredPayload& payload = *extent.payload;
    LEASEFS_CHECK(uint64_t{extent.payload_offset} + extent.length <= payload.get_described_size());
    LEASEFS_CHECK(payload.size <= payload.chunk_checksums.size() * kChecksumChunkSize);
    LEASEFS_CHECK(extent.is_lost() ||
                  (payload.position >= payload.segment->id.start &&
                   payload.position + payload.size <= payload.segment->get_end()));
    LEASEFS_CHECK(extent.get_range().end <= kMaxFileSize);
    encoder.add_extent(extent);
  }
  // Payloads that share a position are encoded once, so the copy may be refused.
  const auto copy = decode_manifest(encoder.take_payload().value().bytes.get_view());
  LEASEFS_CHECK(!copy ||
                copy->image.index->compute_digest() == decoded->image.index->compute_digest());
}

}  // namespace
}  // namespace leasefs::data

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  leasefs::data::check_manifest({reinterpret_cast<const char*>(data), size});
  return 0;
}
