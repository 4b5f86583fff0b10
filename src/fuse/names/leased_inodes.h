// Answers LOOKUP and GETATTR from the session's directory leases, without reading the caller's path
// or credentials. The kernel has checked the caller's permissions. It gets no timeout, because it
// would start one only when the caller runs again, which no lease can bound.
#pragma once

#include <array>
#include <atomic>

#include "client/session/name_leases.h"

namespace leasefs::fuse {

class Request;

// Thread-safe.
class LeasedInodes {
 public:
  using Answer = client::NameLeases::LeasedInode;

  explicit LeasedInodes(client::NameLeases& leases) : leases_(leases) {}

  // True while the mount may answer so, and so may fetch a path from any of its steps.
  [[nodiscard]] bool is_active() const { return leases_.may_find_inodes(); }
  // Returns the inode with `name` in a directory, or with an empty `name` that of `file_id`.
  std::optional<Answer> find_inode(const Request& request, FileId file_id, std::string_view name);

  // A thread that changes names tends to change what it lists, as `rm -r` does, and would have to
  // revoke its own lease.
  void record_change(pid_t thread_id) { get_change_time(thread_id) = Clock::now(); }
  bool is_changing_names(pid_t thread_id) {
    return get_change_time(thread_id).load() > Clock::now() - 1s;
  }

 private:
  using Clock = std::chrono::steady_clock;

  std::atomic<LocalTime>& get_change_time(pid_t thread_id) {
    return change_times_[static_cast<size_t>(thread_id) % change_times_.size()];
  }

  client::NameLeases& leases_;
  std::array<std::atomic<LocalTime>, 4096> change_times_{};  // By thread id modulo the size.
};

}  // namespace leasefs::fuse
