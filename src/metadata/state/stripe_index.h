// The stripes of one placement, by server.
#pragma once

#include <span>

#include "protocol/placement.h"

namespace leasefs::metadata {

class StripeIndex {
 public:
  StripeIndex(const Placement& placement, size_t server_count);

  // Returns the stripes that have a replica on `server_id`, in ascending order.
  [[nodiscard]] std::span<const uint32_t> get_stripes(ServerId server_id) const;

 private:
  std::vector<uint32_t> offsets_;  // By server id: where its part of `stripes_` starts.
  std::vector<uint32_t> stripes_;
};

}  // namespace leasefs::metadata
