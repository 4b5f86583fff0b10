// The settings in /proc/sys/fs/fuse, which the kernel applies to a connection when it is mounted.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace leasefs::fuse {

inline constexpr uint16_t kMaxRequestPageCount = 256;
inline constexpr uint16_t kMaxRequestTimeoutSeconds = UINT16_MAX;

struct KernelLimits {
  // The kernel splits longer calls into requests of this many pages.
  uint16_t request_page_count = kMaxRequestPageCount;
  // The kernel aborts the connection if one request has no reply for too long. The mount then asks
  // for kMaxRequestTimeoutSeconds, because it cannot ask for none.
  bool has_request_timeout = false;
};

// Fails if the kernel would enforce a shorter timeout. An older kernel lacks some or all files.
Result<KernelLimits> read_kernel_limits(
    const std::filesystem::path& directory = "/proc/sys/fs/fuse");

}  // namespace leasefs::fuse
