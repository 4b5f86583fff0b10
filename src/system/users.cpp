#include "system/users.h"

#include <absl/strings/numbers.h>
#include <grp.h>
#include <pwd.h>

#include "common/units.h"

namespace leasefs::system {

Result<std::vector<uint32_t>> look_up_groups(uint32_t user_id) {
  std::vector<char> buffer(64 * kKiB);
  passwd entry{};
  passwd* found = nullptr;
  const int error_number = getpwuid_r(user_id, &entry, buffer.data(), buffer.size(), &found);
  // Some name services report an unknown user with ENOENT.
  if (error_number != 0 && error_number != ENOENT) {
    return make_system_error(error_number, "getpwuid_r");
  }
  std::vector<gid_t> group_ids;
  if (found == nullptr) return group_ids;
  int group_count = 64;
  do {
    group_ids.resize(group_count);
  } while (getgrouplist(entry.pw_name, entry.pw_gid, group_ids.data(), &group_count) < 0 &&
           group_count > std::ssize(group_ids));
  group_ids.resize(group_count);
  return group_ids;
}

Result<uint32_t> resolve_user(const std::string& name) {
  if (uint32_t user_id = 0; absl::SimpleAtoi(name, &user_id)) return user_id;
  if (const passwd* entry = getpwnam(name.c_str())) return entry->pw_uid;
  return make_error(ErrorCode::kNotFound, "user \"{}\" does not exist", name);
}

Result<uint32_t> resolve_group(const std::string& name) {
  if (uint32_t group_id = 0; absl::SimpleAtoi(name, &group_id)) return group_id;
  if (const group* entry = getgrnam(name.c_str())) return entry->gr_gid;
  return make_error(ErrorCode::kNotFound, "group \"{}\" does not exist", name);
}

std::optional<std::string> look_up_user_name(uint32_t user_id) {
  const passwd* entry = getpwuid(user_id);
  return entry != nullptr ? std::optional<std::string>(entry->pw_name) : std::nullopt;
}

std::optional<std::string> look_up_group_name(uint32_t group_id) {
  const group* entry = getgrgid(group_id);
  return entry != nullptr ? std::optional<std::string>(entry->gr_name) : std::nullopt;
}

}  // namespace leasefs::system
