// Terminates the MPI ranks that write through this mount when its daemon ends. Their calls would
// fail with ENOTCONN, which Open MPI ignores, and the job would report a file with holes as saved.
// See journal/incomplete-mark.md.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "common/result.h"

namespace leasefs::fuse {

// The watchdog is a child process. It keeps /dev/fuse open until it has sent the signals, so no
// call of a rank returns before that.
class CrashWatchdog {
 public:
  CrashWatchdog() = default;
  CrashWatchdog(const CrashWatchdog&) = delete;
  CrashWatchdog& operator=(const CrashWatchdog&) = delete;
  ~CrashWatchdog();

  // Call it before the first request. `device` is the descriptor of /dev/fuse.
  Status start_process(int device);
  // Signals the registered writers as after a crash of the daemon, and waits for the watchdog's
  // exit. May be repeated.
  void stop_process();

  // Call them for each writable handle. `process_id` is 0 if it is unknown. Thread-safe.
  void add_writer(pid_t process_id) { change_handle_count(process_id, 1); }
  void remove_writer(pid_t process_id) { change_handle_count(process_id, -1); }

 private:
  struct SharedCounts;

  void change_handle_count(pid_t process_id, int32_t difference);
  [[noreturn]] void run_watchdog(int device, int input) const;

  SharedCounts* counts_ = nullptr;
  pid_t watchdog_id_ = 0;
  int output_ = -1;  // The write end of a pipe; closing it wakes the watchdog.
};

}  // namespace leasefs::fuse
