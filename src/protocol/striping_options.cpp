#include "protocol/striping_options.h"

#include <algorithm>

#include "protocol/limits.h"

namespace leasefs {

Status check_redundancy_options(const pb::StripingOptions& striping) {
  if (!striping.has_erasure_coding()) return {};
  if (striping.mirror_count() != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "mirrors and erasure coding exclude each other; set only one of them");
  }
  RETURN_IF_ERROR(check_erasure_coding(get_scheme(striping)));
  return {};
}

RedundancyScheme get_scheme(const pb::StripingOptions& striping) {
  const pb::RedundancyScheme& coding = striping.erasure_coding();
  return striping.has_erasure_coding()
             ? RedundancyScheme{coding.data_shard_count(), coding.parity_shard_count()}
             : RedundancyScheme::create_mirrored(striping.mirror_count());
}

void set_scheme(pb::StripingOptions& striping, RedundancyScheme scheme) {
  striping.set_mirror_count(scheme.is_erasure_coded() ? 0 : scheme.get_replica_count());
  striping.clear_erasure_coding();
  if (scheme.is_erasure_coded()) *striping.mutable_erasure_coding() = encode_scheme(scheme);
}

pb::StripingOptions merge_striping(pb::StripingOptions striping,
                                   const pb::StripingOptions& changes) {
  striping.MergeFrom(changes);
  if (has_scheme(changes)) set_scheme(striping, get_scheme(changes));
  return striping;
}

pb::StripingOptions apply_default_striping(pb::StripingOptions striping, uint32_t mirror_count,
                                           uint32_t stripe_unit) {
  if (!has_scheme(striping)) striping.set_mirror_count(mirror_count);
  if (striping.stripe_unit() == 0) {
    const uint64_t scaled_unit = uint64_t{stripe_unit} * get_scheme(striping).data_shard_count;
    striping.set_stripe_unit(
        std::max<uint64_t>(stripe_unit, std::min(scaled_unit, kMaxTransferSize)));
  }
  return striping;
}

}  // namespace leasefs
