// Decodes arbitrary bytes as a metadata record and as a snapshot. A state that they build must
// survive its own snapshot.
#include "metadata/state/snapshot.h"
#include "metadata/state/state.h"

namespace leasefs::metadata {
namespace {

void check_round_trip(const State& state) {
  const std::string snapshot = serialize_snapshot(state);
  State restored;
  LEASEFS_CHECK(restore_snapshot(snapshot, restored));
  LEASEFS_CHECK(serialize_snapshot(restored) == snapshot);
}

}  // namespace
}  // namespace leasefs::metadata

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace leasefs::metadata;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  State state;
  if (apply_serialized_record(state, bytes)) check_round_trip(state);
  if (restore_snapshot(bytes, state)) check_round_trip(state);
  return 0;
}
