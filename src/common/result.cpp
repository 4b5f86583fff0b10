#include "common/result.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

namespace leasefs {
namespace {

// Where several rows share a code or an errno value, the first one applies.
constexpr std::pair<ErrorCode, int> kErrnoValues[] = {
    {ErrorCode::kIo, EIO},
    {ErrorCode::kInvalidArgument, EINVAL},
    {ErrorCode::kNotFound, ENOENT},
    {ErrorCode::kExists, EEXIST},
    {ErrorCode::kNotDirectory, ENOTDIR},
    {ErrorCode::kIsDirectory, EISDIR},
    {ErrorCode::kNotEmpty, ENOTEMPTY},
    {ErrorCode::kNameTooLong, ENAMETOOLONG},
    {ErrorCode::kSymlinkLoop, ELOOP},
    {ErrorCode::kAccessDenied, EACCES},
    {ErrorCode::kNotPermitted, EPERM},
    {ErrorCode::kNoSpace, ENOSPC},
    {ErrorCode::kNoSpace, EDQUOT},  // That of a local disk.
    {ErrorCode::kQuotaExceeded, EDQUOT},
    {ErrorCode::kCrossDevice, EXDEV},
    {ErrorCode::kTooManyLinks, EMLINK},
    {ErrorCode::kTooManyLocks, ENOLCK},
    {ErrorCode::kFileTooLarge, EFBIG},
    {ErrorCode::kNoAttribute, ENODATA},
    {ErrorCode::kWouldBlock, EAGAIN},
    {ErrorCode::kInterrupted, EINTR},
    {ErrorCode::kBadHandle, EBADF},
    {ErrorCode::kLimitExceeded, ENOBUFS},
    {ErrorCode::kNotSupported, EOPNOTSUPP},
    {ErrorCode::kStaleFile, ESTALE},
    {ErrorCode::kDeadlock, EDEADLK},
    {ErrorCode::kTextBusy, ETXTBSY},
    {ErrorCode::kTimeout, ETIMEDOUT},
    {ErrorCode::kUnauthenticated, EACCES},
};

}  // namespace

tl::unexpected<Error> make_system_error(int error_number, std::string_view operation) {
  const auto* row =
      std::ranges::find(kErrnoValues, error_number, &std::pair<ErrorCode, int>::second);
  return make_error(row == std::end(kErrnoValues) ? ErrorCode::kIo : row->first, "{}: {}",
                    operation, std::generic_category().message(error_number));
}

int convert_to_errno(ErrorCode code) {
  const auto* row = std::ranges::find(kErrnoValues, code, &std::pair<ErrorCode, int>::first);
  return row == std::end(kErrnoValues) ? EIO : row->second;
}

void report_failed_check(const char* condition, std::source_location location) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", location.file_name(), location.line(), condition);
  std::abort();
}

}  // namespace leasefs
