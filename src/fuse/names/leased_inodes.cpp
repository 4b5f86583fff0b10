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

std::optional<LeasedInodes::Answer> LeasedInodes::find_inode(const Request& request, FileId file_id,
                                                             std::string_view name) {
  if (!is_active()) return std::nullopt;
  FileSystem& file_system = request.get_file_system();
  std::optional<Answer> answer;
  file_system.context.get_runtime().run_locked([&] { answer = leases_.find_inode(file_id, name); });
  if (!answer || !answer->attributes) return answer;
  if (!is_size_settled(file_system, *answer->attributes)) return std::nullopt;
  return answer;
}

}  // namespace leasefs::fuse
