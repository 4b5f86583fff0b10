// Joining arbitrary replies of shards yields exactly the bytes that their map announces, or fails.
#include <fuzzer/FuzzedDataProvider.h>

#include "protocol/erasure/fragment_map.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace leasefs;
  FuzzedDataProvider input(data, size);
  const RedundancyScheme scheme{input.ConsumeIntegralInRange<uint32_t>(kMinDataShardCount, 5),
                                kMinParityShardCount};
  const auto answering_shards =
      input.ConsumeIntegralInRange<ShardMask>(0, get_shard_bit(scheme.get_replica_count()) - 1);
  pb::FragmentMap map;
  if (!map.ParseFromString(input.ConsumeRandomLengthString())) return 0;
  std::vector<std::string> bytes(scheme.get_replica_count());
  RowCells payloads;
  for (size_t index = 0; index < bytes.size(); ++index) {
    if ((answering_shards & get_shard_bit(index)) == 0) continue;
    payloads[index] = bytes[index] = input.ConsumeRandomLengthString();
  }
  uint64_t byte_count = 0;
  const Status status =
      join_shard_payloads(map, scheme, answering_shards, payloads,
                          [&byte_count](std::string_view part) { byte_count += part.size(); });
  LEASEFS_CHECK(status ? byte_count == map.original_size() : byte_count <= map.original_size());
  return 0;
}
