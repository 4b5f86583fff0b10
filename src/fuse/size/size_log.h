// The sizes of regular files that the mount has recently given to the kernel, whether or not the
// files are open. See kernel_size.h.
#pragma once

#include <vector>

#include "fuse/size/kernel_size.h"
#include "protocol/limits.h"

namespace leasefs::fuse {

struct SizeEvent {
  enum class Kind : uint8_t {
    kCandidate,
    kOverwrite,
    kLastClose,  // With the size that the kernel has then.
  };

  Kind kind = Kind::kCandidate;
  FileId file_id = 0;
  std::optional<uint64_t> size;  // Empty if it is unknown.
  pid_t thread_id = 0;           // Of a LOOKUP, a GETATTR or an overwrite.
  LocalTime fetch_time;          // The size is not older.
};

class SizeLog {
 public:
  void add_event(const SizeEvent& event);
  // True if the kernel has got no other size since `fetch_time`. Only then may a reply have a size
  // that was fetched before its request, because the kernel takes it for the newest.
  [[nodiscard]] bool is_newest_size(FileId file_id, uint64_t size, LocalTime fetch_time) const;
  // For the first handle of a file, which `thread_id` is opening.
  void restore_kernel_size(FileId file_id, pid_t thread_id, KernelSize& kernel_size) const;

 private:
  struct Entry {
    SizeEvent event;
    LocalTime time;
  };
  static constexpr size_t kCapacity = 2048;

  // The newest entry has an `age` of 1.
  [[nodiscard]] const Entry& get_entry(size_t age) const {
    return entries_[(event_count_ - age) % kCapacity];
  }
  // Returns null if the log has no overwrite that the file's last close has not followed.
  [[nodiscard]] const SizeEvent* find_last_overwrite(FileId file_id) const;

  std::vector<Entry> entries_ = std::vector<Entry>(kCapacity);  // A ring buffer.
  size_t event_count_ = 0;
};

}  // namespace leasefs::fuse
