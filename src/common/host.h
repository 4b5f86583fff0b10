// Properties of the machine that the process runs on.
#pragma once

#include <cstdint>
#include <string>

namespace leasefs {

std::string get_host_name();
// The number of cores in the affinity mask of the calling thread; at least 1.
uint32_t get_usable_core_count();

}  // namespace leasefs
