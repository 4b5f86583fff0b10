// Answers LOOKUP and GETATTR from the session's directory leases, without reading the caller's path
// or credentials. The kernel has checked the caller's permissions.
#pragma once

#include "client/session/name_leases.h"
#include "fuse/names/timed_replies.h"

namespace leasefs::fuse {

class Request;

// Thread-safe.
class LeasedInodes {
 public:
  struct Answer {
    std::optional<pb::Attributes> attributes;      // Empty for an absent name.
    std::unique_ptr<TimedReplies::Permit> permit;  // Null if the reply gets no timeout.
  };
  enum class Use { kReply, kAttributes };  // Only the first may get a permit.

  LeasedInodes(Runtime& runtime, client::NameLeases& leases);
  LeasedInodes(const LeasedInodes&) = delete;

  // True while the mount may answer so, and the kernel may skip the first steps of a path.
  [[nodiscard]] bool is_active() const { return leases_.may_find_inodes(); }
  // Returns the inode with `name` in a directory, or with an empty `name` that of `file_id`.
  std::optional<Answer> find_inode(const Request& request, FileId file_id, std::string_view name,
                                   Use use);
  // Call it before the kernel receives an ACL of `file_id`.
  void record_acl(FileId file_id) { get_acl_flag(file_id) = true; }
  TimedReplies& get_timed_replies() { return *timed_replies_; }

 private:
  std::atomic<bool>& get_acl_flag(FileId file_id) {
    return acl_flags_[file_id % acl_flags_.size()];
  }

  client::NameLeases& leases_;
  // The session's handler of revocations may outlive this object.
  std::shared_ptr<TimedReplies> timed_replies_ = std::make_shared<TimedReplies>();
  std::array<std::atomic<bool>, 16'384> acl_flags_{};  // By file id modulo the size.
};

}  // namespace leasefs::fuse
