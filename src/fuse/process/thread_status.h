// The fields of /proc/ID/status.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace leasefs::fuse {

class ThreadStatus {
 public:
  // The result is empty if /proc does not show the thread.
  static ThreadStatus read_thread(pid_t thread_id);
  // `descriptor` is an open status file, which may be read repeatedly.
  static ThreadStatus read_descriptor(int descriptor);

  [[nodiscard]] bool is_empty() const { return text_.empty(); }
  // Returns an empty string if the field is missing. The first field, "Name", is not found.
  [[nodiscard]] std::string_view get_text(std::string_view name) const;
  // Returns 0 if the field is missing.
  [[nodiscard]] uint64_t get_number(std::string_view name, int base = 10) const;
  [[nodiscard]] std::vector<gid_t> list_groups() const;
  [[nodiscard]] bool is_zombie() const { return get_text("State").starts_with('Z'); }

 private:
  std::string text_;
};

// True if /proc shows that the thread sleeps until a page of a page cache is unlocked or written.
bool is_waiting_for_page(pid_t thread_id);

}  // namespace leasefs::fuse
