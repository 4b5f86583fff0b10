// A placement that decodes is usable for striping arithmetic and survives a round trip.
#include "protocol/placement.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace leasefs;
  pb::Placement message;
  if (!message.ParseFromArray(data, static_cast<int>(size))) return 0;
  Result<Placement> placement = decode_placement(message);
  if (!placement) return 0;
  LEASEFS_CHECK(placement->get_striping().get_stripe(kMaxFileSize - 1) < placement->stripes.size());
  LEASEFS_CHECK(decode_placement(encode_placement(*placement)).value() == *placement);
  LEASEFS_CHECK(decode_placement(encode_placement(*placement, PlacementForm::kCompact)).value() ==
                *placement);
  return 0;
}
