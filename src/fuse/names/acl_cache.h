// The kernel follows the GETATTR of a permission check with a GETXATTR for the ACL, unless the
// caller owns the inode. The attributes include the ACLs, so that request needs no round trip.
#pragma once

#include <atomic>

#include "fuse/requests/next_request_cache.h"
#include "protocol/limits.h"
#include "protocol/namespace.pb.h"

namespace leasefs::fuse {

// Thread-safe.
class AclCache {
 public:
  // For the reply to a GETATTR. `fetch_time` precedes the request that returned `attributes`.
  void store_attributes(pid_t thread_id, const pb::Attributes& attributes, LocalTime fetch_time) {
    entries_.store_value(thread_id, {attributes, fetch_time});
  }
  // Returns the result of the thread's last GETATTR, once, if that was for `file_id`.
  std::optional<pb::Attributes> take_attributes(pid_t thread_id, FileId file_id) {
    std::optional<Entry> entry = entries_.take_value(thread_id);
    if (!entry || entry->attributes.file_id() != file_id ||
        entry->fetch_time <= last_change_time_.load()) {
      return std::nullopt;
    }
    return std::move(entry->attributes);
  }
  // Call it after this mount has changed a mode or an ACL, and before the reply.
  void record_change() { last_change_time_ = std::chrono::steady_clock::now(); }

 private:
  struct Entry {
    pb::Attributes attributes;
    LocalTime fetch_time;
  };

  // The lifetime only bounds the wait between two requests of one system call.
  NextRequestCache<Entry> entries_{50ms};
  std::atomic<LocalTime> last_change_time_{LocalTime()};
};

}  // namespace leasefs::fuse
