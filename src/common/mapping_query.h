// PROCMAP_QUERY, an ioctl on /proc/PID/maps. The headers of Linux have it since 6.11.
#pragma once

#include <sys/ioctl.h>

#include <array>
#include <cstdint>

namespace leasefs {

struct MappingQuery {
  static constexpr uint64_t kShared = 0x08;
  static constexpr uint64_t kCoveringOrNext = 0x10;
  static constexpr uint64_t kFileBacked = 0x20;

  uint64_t size = sizeof(MappingQuery);
  uint64_t flags = 0;
  uint64_t address = 0;
  uint64_t start_address = 0;
  uint64_t end_address = 0;
  uint64_t mapping_flags = 0;
  std::array<uint64_t, 2> unused_results{};
  uint64_t inode_number = 0;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  std::array<uint32_t, 6> unused_fields{};
};
static_assert(sizeof(MappingQuery) == 104);
inline constexpr auto kQueryMapping = _IOWR('f', 17, MappingQuery);

}  // namespace leasefs
