#include "preload/delegation_table.h"

#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

namespace leasefs::preload {
namespace {

// Each delegation costs a layout at the metadata server. Further files stay on the mount.
constexpr size_t kMaxFileCount = 1024;

}  // namespace

std::shared_ptr<DelegatedFile> DelegationTable::find_file(const FileKey& key) {
  const std::scoped_lock lock(mutex_);
  const auto position = files_.find(key);
  return position == files_.end() ? nullptr : position->second;
}

std::shared_ptr<DelegatedFile> DelegationTable::acquire_file(int descriptor, const FileKey& key) {
  fuse::DelegationRequest request{.process_id = getpid()};
  std::shared_ptr<DelegatedFile> file;
  {
    const std::scoped_lock lock(mutex_);
    if (const auto position = files_.find(key); position != files_.end()) return position->second;
    const Result<fuse::DelegationId> id = allocate_id();
    if (!id) return nullptr;
    request.id = *id;
    file = files_[key] = std::make_shared<DelegatedFile>(id->sequence);
  }
  if (ioctl(descriptor, fuse::kDelegateIoctl, &request) != 0) {
    file->set_handle({});
    remove_file(file);
    return nullptr;
  }
  // After a failure the entry stays, without a handle, until the mount recalls it.
  auto result = connections_.open_file(request.mount, key.inode.inode, key.access_mode);
  if (!result) spdlog::info("file {} stays on FUSE: {}", key.inode.inode, result.error().message);
  DelegatedFile::Handle handle = std::move(result).value_or(DelegatedFile::Handle());
  handle.mount_user_id = request.mount.user_id;
  file->set_handle(std::move(handle));
  return file;
}

void DelegationTable::close_inode(InodeKey inode) {
  for (const auto& [key, file] : copy_files()) {
    if (key.inode == inode) std::ignore = file->close();
  }
}

Status DelegationTable::stop() {
  const std::scoped_lock stop_lock(stop_mutex_);
  {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
  }
  Status result;
  for (const auto& [key, file] : copy_files()) {
    const Status status = file->close();
    if (status) continue;
    spdlog::error("writes to file {} are lost: {}", key.inode.inode, status.error().message);
    result = status;
  }
  connections_.disconnect_all();
  if (result) command_server_.reset();
  return result;
}

Result<fuse::DelegationId> DelegationTable::allocate_id() {
  if (is_stopped_ || files_.size() >= kMaxFileCount) {
    return make_error(ErrorCode::kLimitExceeded, "no further delegation is possible");
  }
  if (!command_server_) {
    ASSIGN_OR_RETURN(command_server_, CommandServer::start(std::bind_front(
                                          &DelegationTable::execute_command, this)));
  }
  return command_server_->make_id(++last_sequence_);
}

fuse::DelegationReply DelegationTable::execute_command(fuse::DelegationCommand command,
                                                       uid_t sender) {
  const std::shared_ptr<DelegatedFile> file = find_by_sequence(command.sequence);
  if (!file || !file->is_mounted_by(sender)) return {};
  if (command.action == fuse::DelegationAction::kGetUncommittedEnd) {
    return {.uncommitted_end = file->get_uncommitted_end()};
  }
  const bool is_recall = command.action == fuse::DelegationAction::kRecall;
  const Status status = is_recall ? file->close() : file->sync();
  if (is_recall) remove_file(file);
  if (!status) spdlog::error("commit failed: {}", status.error().message);
  return {.has_lost_writes = !status};
}

std::shared_ptr<DelegatedFile> DelegationTable::find_by_sequence(uint64_t sequence) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, file] : files_) {
    if (file->get_sequence() == sequence) return file;
  }
  return nullptr;
}

void DelegationTable::remove_file(const std::shared_ptr<DelegatedFile>& file) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(files_, [&](const auto& entry) { return entry.second == file; });
}

DelegationTable::Files DelegationTable::copy_files() {
  const std::scoped_lock lock(mutex_);
  return files_;
}

}  // namespace leasefs::preload
