// A batch descriptor that decodes describes exactly its payload, within the file size limit.
#include <fuzzer/FuzzedDataProvider.h>

#include "protocol/batch.h"

namespace leasefs {
namespace {

// Returns the extents, if `batch` decodes.
std::optional<std::vector<Extent>> check_decoding(const pb::Batch& batch, size_t payload_size) {
  Result<std::vector<Extent>> extents = decode_batch(batch, payload_size);
  if (!extents) return std::nullopt;
  uint64_t total_length = 0;
  for (const Extent& extent : *extents) {
    LEASEFS_CHECK(extent.length > 0 && extent.offset <= kMaxFileSize - extent.length);
    total_length += extent.length;
  }
  LEASEFS_CHECK(total_length == payload_size);
  return *extents;
}

// Raw bytes almost never have a valid checksum, so the input also drives the encoder.
void check_round_trip(FuzzedDataProvider input) {
  size_t payload_size = input.ConsumeIntegralInRange<size_t>(0, 2 * kMaxTransferSize);
  std::vector<uint32_t> checksums(input.ConsumeIntegralInRange<size_t>(0, 4096));
  std::vector<Extent> extents;
  while (input.remaining_bytes() > 0) {
    extents.push_back({input.ConsumeIntegral<uint64_t>(), input.ConsumeIntegral<uint32_t>(),
                       input.ConsumeIntegral<int64_t>()});
  }
  auto decoded = check_decoding(encode_batch({1, 2, 3}, extents, checksums), payload_size);
  LEASEFS_CHECK(!decoded || *decoded == extents);
}

}  // namespace
}  // namespace leasefs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  leasefs::pb::Batch batch;
  if (batch.ParseFromArray(data, static_cast<int>(size))) leasefs::check_decoding(batch, size);
  leasefs::check_round_trip(FuzzedDataProvider(data, size));
  return 0;
}
