// The seeded random number generator behind every choice of a simulation.
#pragma once

#include <cstring>
#include <iterator>
#include <random>

#include "common/units.h"

namespace leasefs::simulation {

struct DurationRange {
  Duration min{};
  Duration max{};
};

// Avoids the standard distributions, whose results differ between library versions.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }
  // Both bounds are inclusive.
  uint64_t draw_integer(uint64_t min, uint64_t max) { return min + engine_() % (max - min + 1); }
  bool draw_boolean(double probability = 0.5) {
    return probability > 0 && static_cast<double>(engine_() >> 11) * 0x1p-53 < probability;
  }
  Duration draw_duration(DurationRange range) {
    return Duration(draw_integer(range.min.count(), range.max.count()));
  }
  // `container` must not be empty.
  template <typename Container>
  auto& draw_element(Container& container) {
    return *std::next(std::begin(container), draw_integer(0, std::size(container) - 1));
  }
  template <typename T>
  T draw_value(std::initializer_list<T> values) {
    return draw_element(values);
  }
  std::string draw_bytes(size_t size) {
    std::string bytes(round_up(size, sizeof(uint64_t)), '\0');
    for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
      const uint64_t bits = engine_();
      std::memcpy(&bytes[offset], &bits, sizeof(bits));
    }
    bytes.resize(size);
    return bytes;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace leasefs::simulation
