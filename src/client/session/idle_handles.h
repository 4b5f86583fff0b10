// Handles without a File: those that STATPATH or OPENPATH has opened for the system call in
// progress, and the read-only ones of leased files that were just closed.
#pragma once

#include "client/session/shared_handle.h"

namespace leasefs::client {

class IdleHandles {
 public:
  // A handle is closed after this time.
  static constexpr Duration kTimeout = 1s;
  // The same for a writable one, with which a crash would leave its file may_be_incomplete.
  static constexpr Duration kWritableTimeout = 250ms;
  // For closed files. Each renewal of the lease signs a ticket for each.
  static constexpr size_t kMaxCount = 64;

  explicit IdleHandles(Runtime& runtime) : runtime_(runtime) {}

  // `credentials` are those for which the server has permitted the open.
  void add_handle(OpenResult opened, const pb::Credentials& credentials);
  // Returns a handle for `request`, which opens a file by id. It has `prefetched_layout_id`, or,
  // if that is 0, a directory lease shows that a new OPEN would have the same result.
  std::optional<OpenResult> take_handle(const pb::Open::Request& request,
                                        LayoutId prefetched_layout_id);
  // Those of `file_id`, or else of all files.
  void close_writable_handles(std::optional<FileId> file_id = std::nullopt);
  [[nodiscard]] bool has_handle(FileId file_id) const;
  [[nodiscard]] bool is_full() const { return entries_.size() >= kMaxCount; }

 private:
  struct Entry {
    OpenResult opened;
    std::string credentials;  // Serialized.
    Timer expiry;
  };

  Runtime& runtime_;
  // The last part tells apart the entries of calls that have shared a request.
  std::map<std::tuple<FileId, LayoutId, uint64_t>, Entry> entries_;
  uint64_t added_count_ = 0;
};

}  // namespace leasefs::client
