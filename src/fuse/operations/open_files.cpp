#include "fuse/operations/open_files.h"

#include <sys/stat.h>

#include "fuse/requests/active_request.h"

namespace leasefs::fuse {
namespace {

constexpr size_t kMaxUnreportedErrorCount = 65536;

}  // namespace

void OpenInode::record_reported_change_count(uint64_t change_count) {
  reported_change_count = change_count;
  for (uint64_t previous = max_reported_change_count;
       previous < change_count &&
       !max_reported_change_count.compare_exchange_weak(previous, change_count);) {
  }
}

FuseHandle& OpenFiles::add_handle(std::shared_ptr<client::File> file, FileId file_id,
                                  bool is_writable, std::optional<uint64_t> size) {
  const auto handle = std::make_shared<FuseHandle>();
  handle->file_id = file_id;
  handle->file = std::move(file);
  handle->is_writable = is_writable;
  const MutexLock lock(mutex_);
  Entry& entry = entries_[file_id];
  if (entry.handles.empty()) entry.inode->open_time = std::chrono::steady_clock::now();
  if (size) {
    log_event({.file_id = file_id, .size = size});
    entry.inode->kernel_size.add_candidate(*size);
  } else if (entry.handles.empty()) {
    size_log_.restore_kernel_size(file_id, ActiveRequest::get_current().thread_id,
                                  entry.inode->kernel_size);
  }
  if (const auto error = unreported_errors_.find(file_id); error != unreported_errors_.end()) {
    handle->write_back_error = error->second;
  }
  entry.handles.insert(handle);
  ++entry.inode->handle_count;
  handle->inode = entry.inode;
  if (is_writable) ++entry.inode->writer_count;
  return *handle;
}

void OpenFiles::remove_handle(FuseHandle& handle) {
  const auto owner = handle.shared_from_this();  // The entry may hold the only other reference.
  handle.confirm_open();
  --handle.inode->handle_count;
  if (handle.is_writable) --handle.inode->writer_count;
  const MutexLock lock(mutex_);
  const auto position = entries_.find(handle.file_id);
  position->second.handles.erase(owner);
  if (!position->second.handles.empty()) return;
  KernelSize& kernel_size = handle.inode->kernel_size;
  kernel_size.end_any_call();
  log_event({.kind = SizeEvent::Kind::kLastClose,
             .file_id = handle.file_id,
             .size = kernel_size.get_exact_size()});
  entries_.erase(position);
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

bool OpenFiles::record_write_back_error(FileId file_id, ErrorCode code) {
  const MutexLock lock(mutex_);
  const auto position = entries_.find(file_id);
  if (position == entries_.end() || unreported_errors_.size() >= kMaxUnreportedErrorCount) {
    return false;
  }
  unreported_errors_.try_emplace(file_id, code);
  for (const auto& handle : position->second.handles) {
    if (!handle->write_back_error) handle->write_back_error = code;
  }
  return true;
}

std::optional<ErrorCode> OpenFiles::take_write_back_error(FuseHandle& handle) {
  const MutexLock lock(mutex_);
  if (handle.write_back_error) unreported_errors_.erase(handle.file_id);
  return std::exchange(handle.write_back_error, std::nullopt);
}

OpenInode* OpenFiles::log_event(const SizeEvent& event) {
  size_log_.add_event(event);
  const auto position = entries_.find(event.file_id);
  return position == entries_.end() ? nullptr : position->second.inode.get();
}

void OpenFiles::record_reported_size(const pb::Attributes& attributes, LocalTime fetch_time) {
  if (!S_ISREG(attributes.mode())) return;
  const MutexLock lock(mutex_);
  OpenInode* inode = log_event({.file_id = attributes.file_id(),
                                .size = attributes.size(),
                                .thread_id = ActiveRequest::get_current().thread_id,
                                .fetch_time = fetch_time});
  if (inode == nullptr) return;
  inode->kernel_size.add_candidate(attributes.size(), fetch_time);
  // The caller may go on to read up to the size that it is told.
  inode->record_reported_change_count(attributes.change_count());
}

void OpenFiles::record_candidate(FileId file_id, uint64_t size) {
  const MutexLock lock(mutex_);
  OpenInode* inode = log_event({.file_id = file_id, .size = size});
  if (inode != nullptr) inode->kernel_size.add_candidate(size);
}

void OpenFiles::record_overwrite(FileId file_id, std::optional<uint64_t> size) {
  const pid_t thread_id = ActiveRequest::get_current().thread_id;
  const MutexLock lock(mutex_);
  OpenInode* inode = log_event({SizeEvent::Kind::kOverwrite, file_id, size, thread_id});
  if (inode == nullptr) return;
  if (size) {
    inode->kernel_size.set_exact_size(*size, thread_id);
  } else {
    inode->kernel_size.begin_overwrite(thread_id);
  }
}

bool OpenFiles::may_reuse_attributes(const pb::Attributes& attributes, LocalTime fetch_time) {
  if (!S_ISREG(attributes.mode())) return true;
  const MutexLock lock(mutex_);
  // The log learns of writes only at the last close.
  const auto position = entries_.find(attributes.file_id());
  return (position == entries_.end() || !position->second.inode->may_be_modified) &&
         size_log_.is_newest_size(attributes.file_id(), attributes.size(), fetch_time);
}

}  // namespace leasefs::fuse
