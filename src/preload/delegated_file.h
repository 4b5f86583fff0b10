// The process's own handle of a delegated file. See fuse/delegation_protocol.h.
#pragma once

#include <sys/uio.h>

#include <mutex>
#include <shared_mutex>

#include "client/session/context.h"
#include "fuse/delegation_protocol.h"

namespace leasefs::preload {

// One read or write call of the program.
struct Transfer {
  int descriptor = -1;
  bool is_write = false;
  std::span<const iovec> buffers;
  std::optional<off_t> offset;  // Absent: uses and advances the descriptor's offset.
  size_t byte_count = 0;
};

// Thread-safe.
class DelegatedFile {
 public:
  struct Handle {
    client::Context* context = nullptr;
    std::shared_ptr<client::File> file;
    bool is_writable = false;
    uid_t mount_user_id = 0;
  };

  explicit DelegatedFile(uint64_t sequence) : sequence_(sequence) {}
  // Call it once. The methods that need the handle block until then.
  void set_handle(Handle handle);

  [[nodiscard]] uint64_t get_sequence() const { return sequence_; }
  bool is_mounted_by(uid_t user_id);

  // False if the open has failed, and from the start of retire() or close(). Calls then go to the
  // mount, which learns of lost writes through its recall.
  bool is_usable();
  // Returns nothing unless is_usable().
  std::optional<Result<size_t>> transfer_at(const Transfer& transfer, uint64_t offset);
  // Tells the mount of a write that ended at `end`, if the kernel's cached size could hide it.
  void announce_write(int descriptor, uint64_t end, uint64_t kernel_size);
  uint64_t get_uncommitted_end();
  // These methods fail if writes were lost, also after the handle is closed. See DelegationAction.
  Status sync();
  Status close();
  // Commits and sends further calls to the mount. Leaves the round trip of closing a handle that
  // has nothing to commit to a later close().
  Status retire();

 private:
  uint64_t sequence_;
  std::atomic<bool> has_handle_been_set_ = false;
  std::atomic<bool> is_usable_ = false;
  // Starts at 1, for the queries that the mount began before it granted the delegation.
  std::atomic<uint64_t> query_count_ = 1;
  std::atomic<uint64_t> announced_query_count_ = 0;
  // Either mutex allows reading `handle_`. With the second, a query does not wait for a commit.
  std::shared_mutex transfer_mutex_;
  std::mutex query_mutex_;
  Handle handle_;
  Status close_status_;  // Guarded by `transfer_mutex_`.
};

}  // namespace leasefs::preload
