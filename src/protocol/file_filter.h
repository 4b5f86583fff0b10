// The limits of protocol/find.proto, which the command and the metadata server both check.
#pragma once

#include "common/result.h"
#include "protocol/find.pb.h"

namespace leasefs {

inline constexpr int kMaxPurgeItemCount = 256;

// Fails with kInvalidArgument. The messages name the options of the commands.
inline Status check_file_filter(const pb::FileFilter& filter) {
  constexpr size_t kMaxPatternLength = 255;
  const std::string& pattern = filter.name_pattern();
  if (filter.has_name_pattern() && (pattern.empty() || pattern.size() > kMaxPatternLength)) {
    return make_error(ErrorCode::kInvalidArgument, "--name has {} bytes; it needs 1 to {}",
                      pattern.size(), kMaxPatternLength);
  }
  if (pattern.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--name matches one path component, so it cannot contain \"/\" or NUL");
  }
  if (filter.min_age_ns() < 0 || filter.max_age_ns() < 0) {
    return make_error(ErrorCode::kInvalidArgument, "--older-than or --newer-than is negative");
  }
  if (filter.has_max_age_ns() && filter.max_age_ns() <= filter.min_age_ns()) {
    return make_error(ErrorCode::kInvalidArgument, "--newer-than must exceed --older-than and 0");
  }
  if (filter.has_smaller_than() && filter.smaller_than() <= filter.larger_than()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--smaller-than must exceed --larger-than and 0");
  }
  return {};
}

// Also refuses a filter that selects every file.
inline Status check_purge_filter(const pb::FileFilter& filter) {
  RETURN_IF_ERROR(check_file_filter(filter));
  if (filter.min_age_ns() > 0 || filter.larger_than() > 0 || filter.has_smaller_than() ||
      filter.has_user_id() || filter.has_group_id() ||
      filter.name_pattern().find_first_not_of('*') != std::string::npos) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "--older-than 0 without another filter selects every file; use `rm -r` for that");
}

}  // namespace leasefs
