#include "fuse/open_files.h"

#include <sys/stat.h>

#include "fuse/active_request.h"

namespace leasefs::fuse {

FuseHandle& OpenFiles::add_handle(std::shared_ptr<client::File> file, FileId file_id,
                                  bool is_writable) {
  const auto handle = std::make_shared<FuseHandle>();
  handle->file_id = file_id;
  handle->file = std::move(file);
  handle->is_writable = is_writable;
  const MutexLock lock(mutex_);
  Entry& entry = entries_[file_id];
  if (entry.handles.empty()) recall_reported_sizes(file_id, entry.inode->kernel_size);
  entry.handles.insert(handle);
  ++entry.inode->handle_count;
  handle->inode = entry.inode;
  if (is_writable) ++entry.inode->writer_count;
  return *handle;
}

void OpenFiles::remove_handle(FuseHandle& handle) {
  const auto owner = handle.shared_from_this();  // The entry may hold the only other reference.
  --handle.inode->handle_count;
  if (handle.is_writable) --handle.inode->writer_count;
  const MutexLock lock(mutex_);
  const auto position = entries_.find(handle.file_id);
  position->second.handles.erase(owner);
  if (!position->second.handles.empty()) return;
  for (SizeReport& report : reported_sizes_) {
    if (report.file_id == handle.file_id && !handle.inode->kernel_size.may_equal(report.size))
      report = {};
  }
  entries_.erase(position);
}

// The kernel discards a reply only for another one that it has applied since the request. So after
// two replies to the opening thread, it caches no size that was reported before the first.
void OpenFiles::recall_reported_sizes(FileId file_id, KernelSize& kernel_size) {
  const pid_t thread_id = ActiveRequest::get_current().thread_id;
  bool is_reported = false;
  size_t own_report_count = 0;
  for (size_t age = 1; age <= reported_sizes_.size() && own_report_count < 2; ++age) {
    const SizeReport& report = reported_sizes_[(report_count_ - age) % reported_sizes_.size()];
    if (report.file_id != file_id) continue;
    kernel_size.add_candidate(report.size);
    is_reported = true;
    if (thread_id != 0 && report.thread_id == thread_id) ++own_report_count;
  }
  if (!is_reported) kernel_size.mark_size_unknown();
}

std::shared_ptr<OpenInode> OpenFiles::find_inode(FileId file_id) {
  const MutexLock lock(mutex_);
  const auto position = entries_.find(file_id);
  return position == entries_.end() ? nullptr : position->second.inode;
}

std::vector<std::shared_ptr<FuseHandle>> OpenFiles::list_handles(FileId file_id) {
  const MutexLock lock(mutex_);
  const auto position = entries_.find(file_id);
  if (position == entries_.end()) return {};
  return {position->second.handles.begin(), position->second.handles.end()};
}

std::vector<std::shared_ptr<FuseHandle>> OpenFiles::list_all_handles() {
  const MutexLock lock(mutex_);
  std::vector<std::shared_ptr<FuseHandle>> handles;
  for (const auto& [file_id, entry] : entries_) {
    handles.insert(handles.end(), entry.handles.begin(), entry.handles.end());
  }
  return handles;
}

void OpenFiles::record_reported_size(const pb::Attributes& attributes) {
  if (!S_ISREG(attributes.mode())) return;
  const MutexLock lock(mutex_);
  reported_sizes_[report_count_++ % reported_sizes_.size()] = {
      attributes.file_id(), attributes.size(), ActiveRequest::get_current().thread_id};
  const auto position = entries_.find(attributes.file_id());
  if (position == entries_.end()) return;
  position->second.inode->kernel_size.add_candidate(attributes.size());
  // The caller may go on to read up to the size that it is told.
  position->second.inode->reported_change_count = attributes.change_count();
}

}  // namespace leasefs::fuse
