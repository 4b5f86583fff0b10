// The process's own handle of a delegated file. See fuse/delegation_protocol.h.
#pragma once

#include <sys/uio.h>

#include <shared_mutex>

#include "client/context.h"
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

// Thread-safe. Without a handle, because its open failed or it was closed, calls go to the mount.
class DelegatedFile {
 public:
  struct Handle {
    client::Context* context = nullptr;
    std::shared_ptr<client::File> file;
    uid_t mount_user_id = 0;
  };

  explicit DelegatedFile(uint64_t sequence) : sequence_(sequence) { mutex_.lock(); }
  // Call it once, on the constructing thread; the other methods block until then.
  void set_handle(Handle handle);

  [[nodiscard]] uint64_t get_sequence() const { return sequence_; }
  bool is_mounted_by(uid_t user_id);

  // Returns nothing without a handle.
  std::optional<Result<size_t>> run_transfer(const Transfer& transfer);
  uint64_t get_uncommitted_end();
  // These methods fail if writes were lost, also after the handle is closed.
  Status flush();
  Status sync();
  Status close();

 private:
  Result<size_t> transfer_at(const Transfer& transfer, uint64_t offset);

  uint64_t sequence_;
  std::shared_mutex mutex_;  // Exclusive to change the following members.
  Handle handle_;
  Status close_status_;
};

}  // namespace leasefs::preload
