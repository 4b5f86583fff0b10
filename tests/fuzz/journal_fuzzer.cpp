// Replays arbitrary entries and snapshots, with and without a valid checksum.
#include <fuzzer/FuzzedDataProvider.h>

#include "common/checksum.h"
#include "journal/replayer.h"
#include "simulation/store.h"

namespace leasefs::journal {
namespace {

class DiscardingStateMachine final : public StateMachine {
 public:
  Status apply_record(std::string_view /*record*/) override { return {}; }
  std::string serialize_state() override { return {}; }
  Status restore_state(std::string_view /*bytes*/) override { return {}; }
  void start_term(uint64_t /*term*/) override {}
  void end_term() override {}
};

std::string consume_stored_bytes(FuzzedDataProvider& input) {
  std::string bytes = input.ConsumeRandomLengthString(Store::kMaxEntrySize / 2);
  if (input.ConsumeBool()) return bytes;
  bytes.append(reinterpret_cast<const char*>(&kFormatVersion), sizeof(kFormatVersion));
  uint32_t checksum = compute_crc32c(bytes);
  return bytes.append(reinterpret_cast<const char*>(&checksum), sizeof(checksum));
}

void replay_input(FuzzedDataProvider& input) {
  std::ignore = decode_snapshot({1, consume_stored_bytes(input)});

  simulation::Simulator simulator(1);
  simulation::SimulatedStore log(simulator);
  Store& store = log.attach_node(simulator.add_node("mds0"));
  DiscardingStateMachine state_machine;
  Replayer replayer(store, state_machine);
  for (uint64_t index = 1; input.remaining_bytes() > 0; ++index) {
    LEASEFS_CHECK(simulator.run_task(store.append_entry(index, consume_stored_bytes(input))));
    if (!simulator.run_task(replayer.replay_entries(0s))) return;
    LEASEFS_CHECK(replayer.get_position().index == index);
  }
}

}  // namespace
}  // namespace leasefs::journal

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  leasefs::journal::replay_input(input);
  return 0;
}
