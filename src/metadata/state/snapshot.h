// The serialized form of the whole state.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace leasefs::metadata {

struct State;

std::string serialize_snapshot(const State& state);
// Replaces `state`. Empty `bytes` stand for the initial state. Fails with kCorrupt.
Status restore_snapshot(std::string_view bytes, State& state);

}  // namespace leasefs::metadata
