// Integer arithmetic that the standard library lacks.
#pragma once

#include <cstdint>

namespace leasefs {

constexpr uint64_t subtract_saturating(uint64_t value, uint64_t amount) {
  return value > amount ? value - amount : 0;
}

}  // namespace leasefs
