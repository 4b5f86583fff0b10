// Handles the end of a mount's daemon from a child process, the *watchdog*.
//
// It terminates the MPI ranks that write through the mount. Their calls would fail with ENOTCONN,
// which Open MPI ignores, and the job would report a file with holes as saved. It keeps /dev/fuse
// open until it has sent the signals, so no call of a rank returns before that. See
// journal/incomplete-mark.md. The same applies to a rank that still has a read-only descriptor,
// because its MPI_File_read would succeed without data. After `umount -f` the kernel fails the
// calls at once, and the signals follow within 0.1 s, also if the daemon is stopped.
//
// It then fails the kernel's requests until the daemon has exited. A thread that invalidates pages
// waits uninterruptibly for their write-back, and would keep the daemon and the connection alive.
// See journal/fuse-mappings.md. Finally it logs a crash or SIGKILL, which the daemon cannot log.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <span>

#include "common/result.h"
#include "common/units.h"

namespace leasefs::fuse {

inline constexpr size_t kRequestBufferSize = 32 * kMiB;  // Above 256 pages of any size.

class CrashWatchdog {
 public:
  CrashWatchdog() = default;
  CrashWatchdog(const CrashWatchdog&) = delete;
  CrashWatchdog& operator=(const CrashWatchdog&) = delete;
  ~CrashWatchdog();

  // Call it before the first request. `device` is the descriptor of /dev/fuse.
  Status start_process(int device, int log_descriptor);
  // Makes the watchdog act as after a crash of the daemon.
  void fail_requests() const;
  // The same, and waits for the watchdog's exit. May be repeated.
  void stop_process();

  // Call them for each writable handle of an MPI rank. They ignore an id of 0. Thread-safe.
  void add_writer(pid_t process_id) { change_handle_count(process_id, true, 1); }
  void remove_writer(pid_t process_id) { change_handle_count(process_id, true, -1); }
  // The same for each read-only handle of any process. Only the watchdog inspects that process.
  void add_reader(pid_t process_id) { change_handle_count(process_id, false, 1); }
  void remove_reader(pid_t process_id) { change_handle_count(process_id, false, -1); }
  // Call it with the st_dev of the mount, after start_process() and before the first request.
  void set_mount_device(dev_t mount_device);

  // Like readv(), but the kernel also stores the request's id where the watchdog finds it, so that
  // no kill can separate the two steps. Thread-safe.
  ssize_t read_request(int device, std::span<char> buffer, std::span<char> overflow);

 private:
  struct SharedState;
  class SlotReference;

  void change_handle_count(pid_t process_id, bool is_writable, int32_t difference);
  [[noreturn]] void run_watchdog(int device, int input, int daemon_status,
                                 int log_descriptor) const;
  void kill_writing_ranks() const;
  void kill_reading_ranks() const;
  void fail_requests_until_exit(int device, int input) const;

  SharedState* state_ = nullptr;  // Never unmapped: exiting threads release their slots in it.
  pid_t watchdog_id_ = 0;
  int output_ = -1;  // The write end of a pipe; a byte or its close wakes the watchdog.
};

}  // namespace leasefs::fuse
