// Environment switches of performance prototypes.
#pragma once

#include <cstdint>
#include <cstdlib>

namespace leasefs {

inline int64_t get_experiment_value(const char* name, int64_t default_value = 0) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atoll(text) : default_value;
}

}  // namespace leasefs
