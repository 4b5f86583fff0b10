#include "fuse/process/mapping_inspection.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <functional>
#include <future>

#include "common/combining_lock.h"
#include "common/mapping_query.h"
#include "common/units.h"
#include "fuse/process/thread_status.h"

namespace leasefs::fuse {
namespace {

constexpr size_t kMaxInspectedMappingCount = 4096;
constexpr Duration kInspectionTimeout = 250ms;

// Gets a mapping's permissions and the rest of its line.
using MappingPredicate = std::function<bool(std::string_view, std::string_view)>;

std::optional<bool> search_mappings(pid_t thread_id, const MappingPredicate& predicate) {
  std::ifstream table(fmt::format("/proc/{0}/task/{0}/maps", thread_id));
  if (!table) return has_process_exited(thread_id) ? std::optional(false) : std::nullopt;
  size_t mapping_count = 0;
  for (std::string range, permissions, rest; std::getline(table >> range >> permissions, rest);) {
    if (predicate(permissions, rest)) return true;
    if (++mapping_count == kMaxInspectedMappingCount) return std::nullopt;
  }
  return false;
}

std::optional<bool> has_mapping(pid_t thread_id, const MappingPredicate& predicate) {
  // An exit and an exec() drop the mappings before they close descriptors.
  if (ThreadStatus::read_thread(thread_id).get_number("VmExe") == 0) return false;
  // The table waits for an exec() that starts now, whose FLUSH may wait for the caller.
  const auto search = std::make_shared<std::packaged_task<std::optional<bool>()>>(
      [thread_id, predicate] { return search_mappings(thread_id, predicate); });
  auto result = search->get_future();
  try {
    start_background_thread("leasefs-maps", [search] { (*search)(); }).detach();
  } catch (const std::system_error&) {
    return std::nullopt;
  }
  if (result.wait_for(kInspectionTimeout) == std::future_status::timeout) return std::nullopt;
  return result.get();
}

}  // namespace

std::optional<bool> has_shared_mapping(pid_t thread_id, FileIdentity file) {
  const std::string identity =
      fmt::format(" {:02x}:{:02x} {} ", major(file.device), minor(file.device), file.inode_number);
  return has_mapping(thread_id, [identity](std::string_view permissions, std::string_view rest) {
    // mprotect() can make a read-only mapping writable.
    return permissions.ends_with('s') && rest.find(identity) != std::string_view::npos;
  });
}

std::optional<bool> has_loaded_library(pid_t thread_id, std::string_view library_name) {
  return has_mapping(
      thread_id, [suffix = fmt::format("/{}", library_name)](
                     std::string_view, std::string_view rest) { return rest.ends_with(suffix); });
}

std::optional<std::vector<SharedMapping>> list_shared_mappings(pid_t thread_id, dev_t device,
                                                               ByteRange addresses) {
  const system::FileDescriptor table(
      open(fmt::format("/proc/{0}/task/{0}/maps", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
  std::vector<SharedMapping> mappings;
  for (uint64_t address = addresses.offset; address < addresses.end;) {
    // Without kShared, which would scan all higher mappings for one that is outside `addresses`.
    MappingQuery query{.flags = MappingQuery::kCoveringOrNext, .address = address};
    if (addresses.end == UINT64_MAX)
      query.flags |= MappingQuery::kShared | MappingQuery::kFileBacked;
    if (ioctl(table.get_number(), kQueryMapping, &query) != 0) {
      return errno == ENOENT ? std::optional(std::move(mappings)) : std::nullopt;
    }
    if (query.start_address < addresses.end && (query.mapping_flags & MappingQuery::kShared) != 0 &&
        makedev(query.device_major, query.device_minor) == device) {
      mappings.push_back({{query.start_address, query.end_address}, query.inode_number});
    }
    address = query.end_address;
  }
  return mappings;
}

}  // namespace leasefs::fuse
