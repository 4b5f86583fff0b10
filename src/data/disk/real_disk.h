// The Disk of a real process.
#pragma once

#include <filesystem>

#include "common/disk.h"
#include "common/real_runtime.h"

namespace leasefs::data {

struct RealDiskOptions {
  std::filesystem::path directory;  // Created if missing, and locked against a second server.
  bool use_direct_writes = true;
};

// Destroy the Disk outside the runtime's callbacks: it waits for running operations.
Result<std::unique_ptr<Disk>> open_real_disk(RealRuntime& runtime, const RealDiskOptions& options);

}  // namespace leasefs::data
