#include "system/users.h"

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

}  // namespace leasefs::system
