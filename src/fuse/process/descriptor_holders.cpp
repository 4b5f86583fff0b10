#include "fuse/process/descriptor_holders.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <sstream>

#include "fuse/process/mapping_inspection.h"
#include "fuse/process/process_state.h"

namespace leasefs::fuse {
namespace {

// A detached mount is not listed.
bool may_be_on_device(const std::string& thread_directory, const std::string& mount_id,
                      dev_t device) {
  std::ifstream table(thread_directory + "/mountinfo");
  for (std::string line; std::getline(table, line);) {
    if (!line.starts_with(mount_id + ' ')) continue;
    std::string field;
    std::istringstream(line) >> field >> field >> field;
    return field == fmt::format("{}:{}", major(device), minor(device));
  }
  return true;
}

// Prefers fdinfo, because a link in fd can wait for an exec(), which may be the sender of the
// FLUSH.
bool is_writable_descriptor(const std::string& thread_directory, const std::string& number,
                            FileIdentity file) {
  std::ifstream info(thread_directory + "/fdinfo/" + number);
  std::string name;
  std::string position;
  std::string mount_id;
  unsigned flags = O_RDONLY;
  uint64_t inode_number = 0;
  info >> name >> position >> name >> std::oct >> flags >> std::dec >> name >> mount_id;
  if ((flags & O_ACCMODE) == O_RDONLY) return false;
  if (info >> name >> inode_number && name == "ino:") {  // Since Linux 5.14.
    return inode_number == file.inode_number &&
           may_be_on_device(thread_directory, mount_id, file.device);
  }
  const auto identity = get_cached_identity((thread_directory + "/fd/" + number).c_str());
  return identity && *identity == file;
}

bool may_have_writable_descriptor(pid_t thread_id, FileIdentity file, size_t& remaining_count) {
  if (remaining_count == 0) return true;
  --remaining_count;
  const std::optional<SignalState> state = get_signal_state(thread_id);
  if (state != SignalState::kNone && state != SignalState::kTerminationRequest) return false;
  const std::string thread_directory = fmt::format("/proc/{0}/task/{0}", thread_id);
  std::vector<std::string> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(thread_directory + "/fd", error), end;
       entry != end; entry.increment(error)) {
    if (remaining_count == 0) return true;
    --remaining_count;
    numbers.push_back(entry->path().filename());
  }
  return error == std::errc::permission_denied ||
         std::ranges::any_of(numbers, [&](const std::string& number) {
           return is_writable_descriptor(thread_directory, number, file);
         });
}

void append_children(pid_t process_id, std::vector<pid_t>& process_ids) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process_id), error),
       end;
       thread != end; thread.increment(error)) {
    std::ifstream children(thread->path() / "children");
    for (pid_t child_id = 0; children >> child_id;) process_ids.push_back(child_id);
  }
}

}  // namespace

void DescriptorHolders::add_process(pid_t process_id) {
  const MutexLock lock(mutex_);
  process_ids_.insert(process_id);
}

// Returns true if the thread's process may have a shared mapping of `file`.
bool DescriptorHolders::inspect_mappings(pid_t thread_id, FileIdentity file) {
  const std::optional<bool> has_mapping = has_shared_mapping(thread_id, file);
  if (has_mapping.value_or(false)) has_mapping_holder_ = true;
  return has_mapping.value_or(true);
}

void DescriptorHolders::record_close(pid_t thread_id, FileIdentity file, bool allows_stores,
                                     size_t max_entry_count) {
  const pid_t closer_id = get_process_id(thread_id);
  size_t remaining_count = max_entry_count;
  // The mutex orders the inspection of a process before the FLUSH that outdates its result.
  const MutexLock lock(mutex_);
  if (has_mapping_holder_) return;
  std::erase_if(process_ids_, [](pid_t id) { return kill(id, 0) != 0 && errno == ESRCH; });
  if (may_have_writable_descriptor(thread_id, file, remaining_count) ||
      (allows_stores && inspect_mappings(thread_id, file))) {
    process_ids_.insert(closer_id);
    return;
  }
  process_ids_.erase(closer_id);
  // The other holders are inspected again, because some may only have been presumed.
  std::vector<pid_t> pending_ids(process_ids_.begin(), process_ids_.end());
  process_ids_.clear();
  append_children(closer_id, pending_ids);
  while (!pending_ids.empty()) {
    const pid_t process_id = pending_ids.back();
    pending_ids.pop_back();
    if (may_have_writable_descriptor(process_id, file, remaining_count) ||
        (allows_stores && inspect_mappings(process_id, file))) {
      process_ids_.insert(process_id);
    } else {
      append_children(process_id, pending_ids);
    }
  }
}

void DescriptorHolders::add_closer(pid_t thread_id, bool is_killed) {
  const std::vector<pid_t> ancestry = is_killed ? list_ancestry(thread_id) : std::vector<pid_t>();
  const MutexLock lock(mutex_);
  closing_thread_id_ = thread_id;
  killed_closer_ids_.insert(ancestry.begin(), ancestry.end());
}

bool DescriptorHolders::has_closer(pid_t process_id) const {
  const MutexLock lock(mutex_);
  return killed_closer_ids_.contains(process_id) ||
         is_thread_of_process(closing_thread_id_, process_id);
}

bool DescriptorHolders::is_empty() const {
  const MutexLock lock(mutex_);
  return process_ids_.empty() && !has_mapping_holder_;
}

}  // namespace leasefs::fuse
