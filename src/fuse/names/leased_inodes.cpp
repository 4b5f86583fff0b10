#include "fuse/names/leased_inodes.h"

#include "fuse/requests/request.h"

namespace leasefs::fuse {
namespace {

// True if a reply with `attributes` needs no update of the kernel's size; see kernel_size.h.
bool is_size_settled(FileSystem& file_system, const pb::Attributes& attributes) {
  if (!S_ISREG(attributes.mode())) return true;
  const auto inode = file_system.open_files.find_inode(attributes.file_id());
  return !file_system.resize_tracker.may_be_resizing(attributes.file_id()) &&
         (!inode || (inode->writer_count == 0 && !inode->may_be_modified &&
                     inode->kernel_size.get_exact_size() == attributes.size()));
}

}  // namespace

LeasedInodes::LeasedInodes(Runtime& runtime, client::NameLeases& leases) : leases_(leases) {
  leases.set_revocation_handler(
      [&runtime, replies = timed_replies_] { return replies->wait_for_timeouts(runtime); });
}

std::optional<LeasedInodes::Answer> LeasedInodes::find_inode(const Request& request, FileId file_id,
                                                             std::string_view name, Use use) {
  if (!is_active()) return std::nullopt;
  FileSystem& file_system = request.get_file_system();
  RealRuntime& runtime = file_system.context.get_runtime();
  std::optional<Answer> answer;
  runtime.run_locked([&] {
    auto inode = leases_.find_inode(file_id, name);
    if (!inode) return;
    answer = {std::move(inode->attributes)};
    // Unlike a GETATTR, the lookup of a new name keeps the ACL that the kernel has for its inode.
    const std::optional<pb::Attributes>& attributes = answer->attributes;
    const bool may_keep_acl = !name.empty() && attributes &&
                              (attributes->has_access_acl() || attributes->has_default_acl() ||
                               get_acl_flag(attributes->file_id()));
    if (use == Use::kReply && !may_keep_acl) {
      answer->permit =
          timed_replies_->acquire_permit(runtime, request.get_thread_id(), inode->expiry);
    }
  });
  if (!answer || !answer->attributes) return answer;
  if (!is_size_settled(file_system, *answer->attributes)) return std::nullopt;
  if (answer->permit) timed_replies_->record_inode(answer->attributes->file_id());
  return answer;
}

}  // namespace leasefs::fuse
