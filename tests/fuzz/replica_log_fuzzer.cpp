// Recovery accepts any log. Whatever it recovers can be read, and a second recovery agrees with it.
#include <fuzzer/FuzzedDataProvider.h>

#include "common/checksum.h"
#include "data/replica/replica_store.h"
#include "simulation/disk.h"

namespace leasefs::data {
namespace {

constexpr LogIdentity kIdentity{{1, 0}, 42};
constexpr size_t kMaxGroupCount = 12;

// Small numbers make entries refer to each other.
uint32_t consume_small_number(FuzzedDataProvider& input) {
  return input.ConsumeIntegralInRange<uint32_t>(0, 3);
}

void set_checksums(pb::LogEntry& entry, const Buffer& payload) {
  for (const uint32_t checksum : compute_chunk_checksums({payload})) {
    entry.add_chunk_checksums(checksum);
  }
}

// Raw bytes almost never have valid checksums, so the input drives the encoder. Returns the
// payload.
Buffer consume_entry(FuzzedDataProvider& input, pb::LogEntry& entry) {
  Buffer payload = Buffer::copy_from(input.ConsumeRandomLengthString(300));
  switch (consume_small_number(input)) {
    case 0: {
      const BatchId id{consume_small_number(input), consume_small_number(input),
                       consume_small_number(input)};
      const Extent extent{input.ConsumeIntegral<uint8_t>(), static_cast<uint32_t>(payload.size()),
                          consume_small_number(input)};
      *entry.mutable_batch() = encode_batch(id, {&extent, 1}, compute_chunk_checksums({payload}));
      break;
    }
    case 1:
      append_stripe_record(
          {static_cast<pb::RecordKind>(consume_small_number(input)), consume_small_number(input),
           consume_small_number(input), consume_small_number(input)},
          *entry.mutable_records());
      entry.mutable_records()->set_first_version(consume_small_number(input));
      set_checksums(entry, payload);
      break;
    case 2:
      entry.mutable_manifest()->set_replay_position(consume_small_number(input) * kBlockSize);
      set_checksums(entry, payload);
      break;
    default:
      if (!entry.ParseFromString(input.ConsumeRandomLengthString(100))) entry.Clear();
  }
  return payload;
}

Buffer consume_log(FuzzedDataProvider& input) {
  const uint64_t sealed_size = consume_small_number(input) * kBlockSize;
  BufferList blocks = {
      encode_log_header({.identity = kIdentity,
                         .sealed_size = sealed_size,
                         .replay_position = consume_small_number(input) * kBlockSize})};
  while (blocks.size() <= kMaxGroupCount && input.ConsumeBool()) {
    const uint64_t position = get_total_size(blocks);
    const GroupHeader header{kIdentity, position, input.ConsumeBool() ? position : 0};
    pb::LogEntry entry;
    const Buffer payload = consume_entry(input, entry);
    std::array entries = {EncodedEntry(entry, payload)};
    blocks.push_back(concatenate_buffers(encode_group(header, entries).buffers));
  }
  Buffer log = concatenate_buffers(blocks);
  while (input.remaining_bytes() > 0) {
    const size_t position = input.ConsumeIntegralInRange<size_t>(0, log.size() - 1);
    log.data()[position] = input.ConsumeIntegral<char>();
  }
  return log;
}

// Returns the version and the digest of the recovered replica.
Task<Result<std::pair<uint64_t, uint32_t>>> recover_and_read(Storage& storage) {
  CO_ASSIGN_OR_RETURN(RecoveredReplica recovered, co_await recover_replica(storage, kIdentity.key));
  ReplicaStore store(storage, std::move(recovered));
  const ReplicaStore::View view = co_await store.get_view();
  DiskReadPlan plan;
  plan.add_range(*view.index, {0, kBlockSize});
  const auto data = co_await store.read(std::move(plan));
  LEASEFS_CHECK(data ? get_total_size(data->buffers) == kBlockSize
                     : has_error(data, ErrorCode::kCorrupt));
  co_return std::pair(view.version, view.index->compute_digest());
}

void check_recovery(const Buffer& log) {
  simulation::Simulator simulator(1);
  simulation::Node& node = simulator.add_node("ds0");
  simulation::SimulatedDisk disk(node);
  Storage storage(node, disk, 0);
  const auto opened = simulator.run_task(
      disk.open_file(kIdentity.key.get_log_name(), Disk::OpenMode::kCreateIfMissing));
  LEASEFS_CHECK(simulator.run_task(opened->file->write(0, {log})).has_value());
  const auto first = simulator.run_task(recover_and_read(storage));
  const auto second = simulator.run_task(recover_and_read(storage));
  LEASEFS_CHECK(first ? second && *second == *first : has_error(first, ErrorCode::kNotSupported));
}

}  // namespace
}  // namespace leasefs::data

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  leasefs::data::check_recovery(leasefs::data::consume_log(input));
  return 0;
}
