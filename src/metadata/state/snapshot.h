// The serialized form of the whole state.
#pragma once

#include <string>
#include <string_view>

#include "metadata/state/state.h"

namespace leasefs::metadata {

std::string serialize_snapshot(const State& state);
// The same without the inodes and their names, for a checkpoint.
std::string serialize_resident_records(const State& state);
void encode_file(const File& file, PlacementForm form, stored::File& message);
// Removes the first record from `bytes`. That of a snapshot has its settings.
Result<std::string_view> take_snapshot_record(std::string_view& bytes);
// Replaces `state`. Empty `bytes` stand for the initial state. Fails with kCorrupt.
Status restore_snapshot(std::string_view bytes, State& state);

}  // namespace leasefs::metadata
