#include "fuse/requests/kernel_limits.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "system/files.h"

namespace leasefs::fuse {
namespace {

// Returns 0 if the kernel does not have the setting.
Result<uint32_t> read_kernel_setting(const std::filesystem::path& path) {
  const Result<std::string> text = system::read_file(path);
  if (has_error(text, ErrorCode::kNotFound)) return 0;
  RETURN_IF_ERROR(text);
  uint32_t value = 0;
  if (absl::SimpleAtoi(*text, &value)) return value;
  return make_error(ErrorCode::kInvalidArgument, "{} does not hold a number", path.native());
}

}  // namespace

Result<KernelLimits> read_kernel_limits(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const uint32_t page_count, read_kernel_setting(directory / "max_pages_limit"));
  ASSIGN_OR_RETURN(const uint32_t default_timeout,
                   read_kernel_setting(directory / "default_request_timeout"));
  ASSIGN_OR_RETURN(const uint32_t max_timeout,
                   read_kernel_setting(directory / "max_request_timeout"));
  if (max_timeout != 0 && max_timeout < kMaxRequestTimeoutSeconds) {
    return make_error(ErrorCode::kNotSupported,
                      "fs.fuse.max_request_timeout is {}: the kernel would abort the mount when a "
                      "call waits that many seconds for a lock or a server; set it to 0 or {}",
                      max_timeout, kMaxRequestTimeoutSeconds);
  }
  KernelLimits limits{.has_request_timeout = default_timeout != 0 || max_timeout != 0};
  if (page_count != 0)
    limits.request_page_count = std::min<uint32_t>(page_count, kMaxRequestPageCount);
  return limits;
}

}  // namespace leasefs::fuse
