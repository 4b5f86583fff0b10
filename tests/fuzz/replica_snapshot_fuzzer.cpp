// An index snapshot that decodes refers only to bytes inside the log, and survives a round trip.
#include "common/checksum.h"
#include "data/log/snapshot.h"

namespace leasefs::data {
namespace {

constexpr uint64_t kLogSize = kGiB;

void check_snapshot(std::string_view bytes) {
  const Result<ReplicaImage> image = decode_snapshot(bytes, kLogSize);
  if (!image) return;
  for (const StoredExtent& extent : *image->index) {
    const StoredPayload& payload = *extent.payload;
    const uint64_t end_offset = uint64_t{extent.payload_offset} + extent.length;
    LEASEFS_CHECK(end_offset <= payload.size && payload.position + payload.size <= kLogSize);
    LEASEFS_CHECK(end_offset <= payload.chunk_checksums.size() * kChecksumChunkSize);
    LEASEFS_CHECK(extent.get_range().end <= kMaxFileSize);
  }
  const auto copy = decode_snapshot(encode_snapshot(*image).value().get_view(), kLogSize);
  LEASEFS_CHECK(copy && copy->index->compute_digest() == image->index->compute_digest());
}

}  // namespace
}  // namespace leasefs::data

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  leasefs::data::check_snapshot({reinterpret_cast<const char*>(data), size});
  return 0;
}
