#include "fuse/open_files.h"

#include <sys/stat.h>

namespace leasefs::fuse {

FuseHandle& OpenFiles::add_handle(std::shared_ptr<client::File> file, FileId file_id,
                                  bool is_writable) {
  const auto handle = std::make_shared<FuseHandle>();
  handle->file_id = file_id;
  handle->file = std::move(file);
  handle->is_writable = is_writable;
  const MutexLock lock(mutex_);
  Entry& entry = entries_[file_id];
  if (entry.handles.empty()) {
    bool is_reported = false;
    for (const auto& [reported_id, size] : reported_sizes_) {
      if (reported_id != file_id) continue;
      entry.inode->kernel_size.add_candidate(size);
      is_reported = true;
    }
    if (!is_reported) entry.inode->kernel_size.mark_size_unknown();
  }
  entry.handles.insert(handle);
  ++entry.inode->handle_count;
  handle->inode = entry.inode;
  if (is_writable) ++entry.inode->writer_count;
  return *handle;
}

void OpenFiles::remove_handle(FuseHandle& handle) {
  --handle.inode->handle_count;
  if (handle.is_writable) --handle.inode->writer_count;
  const MutexLock lock(mutex_);
  const auto position = entries_.find(handle.file_id);
  position->second.handles.erase(handle.shared_from_this());
  if (position->second.handles.empty()) entries_.erase(position);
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
  reported_sizes_[report_count_++ % reported_sizes_.size()] = {attributes.file_id(),
                                                               attributes.size()};
  const auto position = entries_.find(attributes.file_id());
  if (position == entries_.end()) return;
  position->second.inode->kernel_size.add_candidate(attributes.size());
  // The caller may go on to read up to the size that it is told.
  position->second.inode->reported_change_count = attributes.change_count();
}

}  // namespace leasefs::fuse
