// The signals, environment, ancestors and descriptors of other processes, from /proc.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "system/files.h"

namespace leasefs::fuse {

enum class SignalState : uint8_t {
  kNone,                // No signal, or only such as timers and child processes send.
  kTerminationRequest,  // SIGINT, SIGTERM, SIGHUP or SIGQUIT waits for its handler.
  // The thread exits by itself, with status 0 or another. The kernel discards further signals.
  kSucceeding,
  kFailing,
  kKilled,  // A signal terminates the thread.
};

// Returns nothing if /proc does not show the thread.
std::optional<SignalState> get_signal_state(pid_t thread_id);

// Returns the value with which the thread's program was started, if /proc shows it. May block.
std::optional<std::string> read_environment_variable(pid_t thread_id, std::string_view name);

// True if /proc shows the thread's environment. May block.
bool can_inspect_process(pid_t thread_id);

// True if the thread's environment comes from an MPI launcher, such as mpirun or srun.
bool is_mpi_rank(pid_t thread_id);

// True if /proc shows a lease (F_SETLEASE) on the descriptor that is the first argument of the
// thread's system call.
bool is_call_on_leased_file(pid_t thread_id);

// Returns 0 if /proc does not show the thread.
pid_t get_process_id(pid_t thread_id);

// Also true for a zombie.
bool has_process_exited(pid_t process_id);

// False if the descriptors of the process are hidden. Sends no request to a mount.
bool has_descriptor_on_device(pid_t process_id, dev_t device);

// Returns the thread's process and then its ancestors, as far as /proc shows them.
std::vector<pid_t> list_ancestry(pid_t thread_id);

struct FileIdentity {
  dev_t device = 0;
  uint64_t inode_number = 0;

  bool operator==(const FileIdentity&) const = default;
};

// Like stat(), but asks no server or FUSE daemon about the last component of `path`.
Result<FileIdentity> get_cached_identity(const char* path);

// Refers to one process, also after its id has been reused.
class ProcessReference {
 public:
  explicit ProcessReference(pid_t process_id);

  // True if the process has a descriptor of the file, or exists and hides its descriptors.
  [[nodiscard]] bool may_have_open(dev_t device, uint64_t inode_number) const;

 private:
  system::FileDescriptor directory_;
};

// Leaves out the processes whose descriptors the caller may not list.
std::vector<pid_t> list_processes_with_open_file(dev_t device, uint64_t inode_number);

}  // namespace leasefs::fuse
