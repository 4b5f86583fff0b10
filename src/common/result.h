// The result type of every fallible call, and the macros that propagate its errors.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <source_location>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace leasefs {

// The values are part of the wire protocol: append, never renumber.
enum class ErrorCode : uint32_t {
  // Errors that reach applications.
  kIo = 1,
  kInvalidArgument = 2,
  kNotFound = 3,
  kExists = 4,
  kNotDirectory = 5,
  kIsDirectory = 6,
  kNotEmpty = 7,
  kNameTooLong = 8,
  kSymlinkLoop = 9,
  kAccessDenied = 10,
  kNotPermitted = 11,
  kNoSpace = 12,
  kFileTooLarge = 13,
  kNoAttribute = 14,
  kWouldBlock = 15,
  kInterrupted = 16,
  kBadHandle = 17,
  kLimitExceeded = 18,
  kNotSupported = 19,
  kStaleFile = 20,
  kDeadlock = 21,
  kDataLost = 22,
  kCorrupt = 23,
  kTextBusy = 30,
  kQuotaExceeded = 33,
  kCrossDevice = 34,
  kTooManyLinks = 35,
  kTooManyLocks = 36,
  // Transport errors. The peer may or may not have executed the request.
  kDisconnected = 40,
  kTimeout = 41,
  kUnauthenticated = 42,
  // Protocol errors. The request had no effect.
  kRetryLater = 60,  // NFS4ERR_DELAY, LAYOUTTRYLATER, RECALLCONFLICT and GRACE.
  kNotActive = 61,   // The metadata server is a standby.
  kExpired = 62,     // The client's lease has expired, or the client was evicted.
  kBadStateid = 63,  // The layout is unknown, closed or revoked.
  kNoMatchingLayout = 64,
  kBadTicket = 65,  // The MAC, range or iomode does not match.
  kFenced = 66,     // The ticket has expired, or a fence covers it.
  kNotReady = 67,   // The data server or replica has not caught up.
  kTrimmed = 68,    // The journal entry was replaced by a snapshot.
};

struct Error {
  ErrorCode code;
  std::string message;
  // The work that the refused request waits for has advanced, so a retry starts its timeout anew.
  bool is_progressing = false;
};

template <typename T>
using Result = tl::expected<T, Error>;
using Status = Result<void>;

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(ErrorCode code,
                                               fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Returns the error "<operation>: <strerror(error_number)>" with the closest ErrorCode.
[[nodiscard]] tl::unexpected<Error> make_system_error(int error_number, std::string_view operation);

// Returns the positive errno value that applications see for `code`.
int convert_to_errno(ErrorCode code);

template <typename T>
bool has_error(const Result<T>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

[[noreturn]] void report_failed_check(
    const char* condition, std::source_location location = std::source_location::current());

}  // namespace leasefs

// Aborts the process if an internal invariant is broken, in every build. Not for peer input.
#define LEASEFS_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::leasefs::report_failed_check(#condition))

#define LEASEFS_CONCATENATE_TOKENS(left, right) left##right
#define LEASEFS_CONCATENATE(left, right) LEASEFS_CONCATENATE_TOKENS(left, right)
#define LEASEFS_PROPAGATE(keyword, name, ...) \
  auto name = (__VA_ARGS__);                  \
  if (!name) keyword tl::unexpected(std::move(name.error()))
#define LEASEFS_ASSIGN(keyword, name, target, ...) \
  LEASEFS_PROPAGATE(keyword, name, __VA_ARGS__);   \
  target = std::move(*name)

#define RETURN_IF_ERROR(...)                                \
  do {                                                      \
    LEASEFS_PROPAGATE(return, checked_result, __VA_ARGS__); \
  } while (false)
#define CO_RETURN_IF_ERROR(...)                                \
  do {                                                         \
    LEASEFS_PROPAGATE(co_return, checked_result, __VA_ARGS__); \
  } while (false)
#define ASSIGN_OR_RETURN(target, ...) \
  LEASEFS_ASSIGN(return, LEASEFS_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  LEASEFS_ASSIGN(co_return, LEASEFS_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
