// What both sides of the methods in trash.proto use.
#pragma once

#include <string_view>

#include "common/result.h"
#include "protocol/trash.pb.h"

namespace leasefs {

// Of one Undelete or PurgeTrash request.
inline constexpr int kMaxTrashItemCount = 512;

// An Undelete item fails with kNotPermitted only for these two reasons. The first follows the name
// of a directory.
inline constexpr std::string_view kLessPrivateMessage =
    "has another owner or a wider mode or ACL than the deleted directory; use --to";
inline constexpr std::string_view kOldEntryMessage =
    "an earlier release has deleted it without recording who could reach it; use --to";

// True if `path` is `directory_path` or below it. Both are canonical.
inline bool is_within(std::string_view directory_path, std::string_view path) {
  return path.starts_with(directory_path) &&
         (path.size() == directory_path.size() || directory_path == "/" ||
          path[directory_path.size()] == '/');
}

inline pb::ErrorReply encode_status(const Status& status) {
  pb::ErrorReply result;
  if (!status) {
    result.set_code(static_cast<uint32_t>(status.error().code));
    result.set_message(status.error().message);
  }
  return result;
}

}  // namespace leasefs
