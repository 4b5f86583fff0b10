#include "fuse/lifecycle/mount_options.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

namespace leasefs::fuse {
namespace {

constexpr std::array kKernelFlags = {"ro",    "rw",   "exec",   "noexec", "dev",
                                     "nodev", "suid", "nosuid", "noatime"};
// Options that mount(8) or systemd interprets, and those that every mount satisfies.
constexpr std::array kIgnoredOptions = {"defaults", "auto",    "noauto",   "_netdev",   "nofail",
                                        "user",     "users",   "nouser",   "owner",     "group",
                                        "async",    "comment", "relatime", "nodiratime"};

Status apply_option(const std::string& option, MountOptions& options) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(option, absl::MaxSplits('=', 1));
  const auto& [name, value] = parts;
  if (std::ranges::count(kIgnoredOptions, name) > 0 || name.starts_with("x-") ||
      name.starts_with("X-")) {
    return {};
  }
  if (std::ranges::count(kKernelFlags, option) > 0) {
    options.kernel_flags.push_back(option);
  } else if (option == "allow_other") {
    options.allow_other_users = true;
  } else if (name != "subdirectory" && name != "log_file" && name != "wait") {
    return make_error(ErrorCode::kInvalidArgument, "unknown mount option \"{}\"", option);
  } else if (value.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "mount option \"{}\" needs a value", name);
  } else if (name == "subdirectory") {
    options.subdirectory = value;
  } else if (name == "log_file") {
    options.log_path = value;
  } else {
    const Result<Duration> duration = parse_duration(value);
    if (!duration) {
      return make_error(ErrorCode::kInvalidArgument, "mount option \"wait\": {}",
                        duration.error().message);
    }
    options.wait_duration = *duration;
  }
  return {};
}

}  // namespace

Status apply_option_list(std::string_view text, MountOptions& options) {
  const std::vector<std::string> items = absl::StrSplit(std::string(text), ',', absl::SkipEmpty());
  for (const std::string& item : items) RETURN_IF_ERROR(apply_option(item, options));
  return {};
}

}  // namespace leasefs::fuse
