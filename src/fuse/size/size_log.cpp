#include "fuse/size/size_log.h"

namespace leasefs::fuse {

void SizeLog::add_event(const SizeEvent& event) {
  entries_[event_count_++ % kCapacity] = {event, std::chrono::steady_clock::now()};
}

bool SizeLog::is_newest_size(FileId file_id, uint64_t size, LocalTime fetch_time) const {
  for (size_t age = 1; age <= kCapacity; ++age) {
    const auto& [event, time] = get_entry(age);
    if (time < fetch_time) return true;
    if (event.file_id == file_id && event.size != size) return false;
  }
  return false;
}

// The kernel discards a reply only for a change since its request. So after two replies to the
// opening thread, it has a size that the mount gave it after it began to serve the first. A reply
// with a timeout stands for both, because its file has been unchanged for a second. An open for
// writing does not rely on that.
void SizeLog::restore_kernel_size(FileId file_id, pid_t thread_id, KernelSize& kernel_size) const {
  size_t own_reply_count = 0;
  std::optional<LocalTime> start_time;
  size_t age = 1;
  for (; age <= kCapacity && (!start_time || get_entry(age).time >= *start_time); ++age) {
    const SizeEvent& event = get_entry(age).event;
    if (event.file_id != file_id) continue;
    if (event.size) {
      kernel_size.add_candidate(*event.size);
    } else if (event.kind == SizeEvent::Kind::kLastClose) {
      kernel_size.mark_size_unknown();
    }
    if (event.kind == SizeEvent::Kind::kCandidate && thread_id != 0 &&
        event.thread_id == thread_id && ++own_reply_count == 2) {
      start_time = event.fetch_time;
    }
  }
  if (age > kCapacity) kernel_size.mark_size_unknown();
  const SizeEvent* overwrite = find_last_overwrite(file_id);
  if (overwrite == nullptr || (thread_id != 0 && overwrite->thread_id == thread_id)) return;
  if (!overwrite->size || overwrite->size != kernel_size.get_exact_size()) {
    kernel_size.mark_size_unknown();
    kernel_size.begin_overwrite(overwrite->thread_id);
  }
}

const SizeEvent* SizeLog::find_last_overwrite(FileId file_id) const {
  for (size_t age = 1; age <= kCapacity; ++age) {
    const SizeEvent& event = get_entry(age).event;
    if (event.file_id != file_id || event.kind == SizeEvent::Kind::kCandidate) continue;
    return event.kind == SizeEvent::Kind::kOverwrite ? &event : nullptr;
  }
  return nullptr;
}

}  // namespace leasefs::fuse
