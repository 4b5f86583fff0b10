// Requests for attributes, extended attributes and file system statistics.
#include <absl/cleanup/cleanup.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "fuse/intercept/regions.h"
#include "fuse/operations/operations.h"
#include "fuse/process/process_state.h"
#include "fuse/size/size_update.h"
#include "fuse/size/write_flags.h"
#include "protocol/acl.h"
#include "protocol/system_attributes.h"

namespace leasefs::fuse {
namespace {

// The number of inodes has no fixed limit, but statfs must report one.
constexpr uint64_t kReportedFreeInodeCount = uint64_t{1} << 31;
constexpr Duration kReleaseTimeout = 2s;
constexpr Duration kReleasePollInterval = 1ms;

enum class AttributeUse {
  kStat,
  kOpen,     // Its permission check.
  kUnknown,  // Possibly the permission check of a call that holds the inode lock, as setxattr().
};

AttributeUse read_attribute_use(const Request& request) {
  const std::optional<SystemCall> call = read_system_call(request.get_thread_id());
  switch (call ? call->number : kNoSystemCall) {
    case SYS_openat:
      return AttributeUse::kOpen;
#ifdef SYS_stat  // Newer architectures lack these two.
    case SYS_lstat:
    case SYS_stat:
#endif
    case SYS_fstat:
    case SYS_newfstatat:
    case SYS_statx:
      return AttributeUse::kStat;
    default:
      return AttributeUse::kUnknown;
  }
}

// Leaves out the writes that begin during the request.
Result<pb::Attributes> fetch_committed_attributes(const Request& request, fuse_ino_t inode) {
  pb::Stat::Request message;
  *message.mutable_location() = make_location(inode);
  request.authorize_message(message);
  ASSIGN_OR_RETURN(
      auto reply,
      request.run_task(request.get_file_system().session.stat_committed(std::move(message))));
  return std::move(*reply.mutable_attributes());
}

// A size or time that a program has seen must not change without a write or truncate, so this
// commits the mount's writes first. `seeking_handle` is null except for SEEK_END.
Result<pb::Attributes> fetch_durable_attributes(const Request& request, FileId file_id,
                                                const FuseHandle* seeking_handle) {
  auto handles = request.get_file_system().open_files.list_handles(file_id);
  // A descriptor learns of the loss of its own writes from their error.
  std::erase_if(handles, [&](const auto& handle) { return handle.get() == seeking_handle; });
  flush_handles(request, handles);
  // SEEK_END holds the inode lock, so no write has begun since.
  return seeking_handle != nullptr ? fetch_attributes(request, make_location(file_id))
                                   : fetch_committed_attributes(request, file_id);
}

// The GETATTR of a directory may be the first step of a path.
Result<pb::Attributes> prefetch_or_fetch_attributes(const Request& request, fuse_ino_t inode) {
  FileSystem& file_system = request.get_file_system();
  const std::optional<pb::Attributes> last_attributes =
      file_system.nodes.get_last_attributes(inode);
  if (inode == FUSE_ROOT_ID || (last_attributes && S_ISDIR(last_attributes->mode()))) {
    auto attributes = file_system.path_prefetcher.get_directory(request, get_file_id(inode));
    if (attributes) return std::move(*attributes);
  }
  auto attributes = fetch_committed_attributes(request, inode);
  if (attributes && S_ISREG(attributes->mode()))
    file_system.path_prefetcher.keep_path_during_call(request);
  return attributes;
}

std::optional<pb::Attributes> find_leased_attributes(const Request& request, fuse_ino_t inode) {
  auto answer = request.get_file_system().leased_inodes.find_inode(request, get_file_id(inode), {});
  return answer ? std::move(answer->attributes) : std::nullopt;
}

Result<pb::Attributes> get_inode_attributes(const Request& request, fuse_ino_t inode,
                                            const FuseHandle* seeking_handle = nullptr) {
  if (const pb::Attributes* cached = request.find_preceding_lookup(get_file_id(inode))) {
    request.get_file_system().path_prefetcher.keep_path(request);
    return *cached;
  }
  const auto open_inode = request.get_file_system().open_files.find_inode(inode);
  if (open_inode && open_inode->may_be_modified) {
    if (seeking_handle != nullptr || read_attribute_use(request) != AttributeUse::kOpen) {
      return mark_missing_as_stale(fetch_durable_attributes(request, inode, seeking_handle));
    }
    auto attributes = fetch_attributes(request, make_location(inode));
    request.get_file_system().path_prefetcher.keep_path_during_call(request);
    return mark_missing_as_stale(std::move(attributes));
  }
  NodeTable& nodes = request.get_file_system().nodes;
  Result<pb::Attributes> attributes = prefetch_or_fetch_attributes(request, inode);
  if (attributes) nodes.update_attributes(inode, *attributes);
  attributes = mark_missing_as_stale(std::move(attributes));
  if (!has_error(attributes, ErrorCode::kStaleFile)) return attributes;
  // The server keeps a removed inode only for the handles of a regular file.
  std::optional<pb::Attributes> last_attributes = nodes.get_last_attributes(inode);
  if (!last_attributes) return attributes;
  last_attributes->set_link_count(0);
  return std::move(*last_attributes);
}

Status reply_attributes(const Request& request, const fuse_entry_param& entry) {
  fuse_reply_attr(request.get_raw(), &entry.attr, entry.attr_timeout);
  return {};
}

// For a file that is not open, whose cached size matters only during a resize; see
// resize_tracker.h.
void update_size_of_resized_file(const Request& request, FileId file_id) {
  FileSystem& file_system = request.get_file_system();
  announce_blocking();
  // Without a running resize, the caller itself may hold the inode lock.
  const auto barrier = file_system.inode_barrier.start_barrier(file_id);
  while (barrier.wait_for(kBarrierTimeout) == std::future_status::timeout &&
         file_system.resize_tracker.is_resizing(file_id)) {
  }
}

Status update_size_for_stat(const Request& request, FileId file_id, uint64_t size) {
  FileSystem& file_system = request.get_file_system();
  const auto inode = file_system.open_files.find_inode(file_id);
  if (inode ? inode->kernel_size.get_exact_size() == size
            : !file_system.resize_tracker.may_be_resizing(file_id)) {
    return {};
  }
  if (is_thread_of_process(request.get_thread_id(), getpid())) return {};  // Such as a probe.
  const AttributeUse use = read_attribute_use(request);
  // The OPEN request follows. But if the kernel discards this reply, a probe must bring the mode.
  if (use == AttributeUse::kOpen && !(inode && inode->may_allow_stores())) return {};
  RETURN_IF_ERROR(
      update_kernel_size(request, file_id, size,
                         use == AttributeUse::kUnknown ? InodeLock::kUnknown : InodeLock::kFree));
  if ((!inode || inode->handle_count == 0) && file_system.resize_tracker.may_be_resizing(file_id)) {
    update_size_of_resized_file(request, file_id);
  }
  return {};
}

// Returns false, and sends no reply, unless the inode is leased.
bool reply_leased_attributes(const Request& request, fuse_ino_t inode) {
  FileSystem& file_system = request.get_file_system();
  const std::optional<pb::Attributes> leased = find_leased_attributes(request, inode);
  if (!leased) return false;
  const pb::Attributes& attributes = *leased;
  if (S_ISREG(attributes.mode())) file_system.stale_retries.end_resolution(request.get_thread_id());
  file_system.nodes.update_attributes(inode, attributes);
  file_system.open_files.record_reported_size(attributes, request.get_fetch_time());
  std::ignore = reply_attributes(request, make_entry(attributes));
  return true;
}

Status get_attributes(const Request& request, fuse_ino_t inode, fuse_file_info* info) {
  if (inode == kPrivateDirectoryId)
    return reply_attributes(request, make_private_directory_entry());
  FileSystem& file_system = request.get_file_system();
  FuseHandle* seeking_handle = info == nullptr ? nullptr : &get_handle(info);
  if (seeking_handle != nullptr) {
    seeking_handle->confirm_open();
    suspend_extensions(file_system, *seeking_handle->inode);
  }
  if (reply_leased_attributes(request, inode)) return {};
  ASSIGN_OR_RETURN(const auto attributes, get_inode_attributes(request, inode, seeking_handle));
  if (S_ISREG(attributes.mode())) {
    // This request follows the last lookup of a system call, for the permission check.
    file_system.stale_retries.end_resolution(request.get_thread_id());
    file_system.open_files.record_reported_size(attributes, request.get_fetch_time());
    RETURN_IF_ERROR(seeking_handle == nullptr
                        ? update_size_for_stat(request, inode, attributes.size())
                        : update_kernel_size(request, inode, attributes.size(), InodeLock::kHeld));
    // If no probe can reach the mount, only this reply can update the size.
    if (is_thread_of_process(request.get_thread_id(), getpid()) ||
        !file_system.inode_barrier.is_available()) {
      record_size_reply(request, attributes);
    } else {
      keep_kernel_size(request, attributes);
    }
  }
  file_system.acl_cache.store_attributes(request.get_thread_id(), attributes,
                                         request.get_fetch_time());
  return reply_attributes(request, make_entry(attributes));
}

Status read_symlink(const Request& request, fuse_ino_t inode) {
  std::optional<pb::Attributes> attributes = find_leased_attributes(request, inode);
  if (!attributes) {
    ASSIGN_OR_RETURN(attributes, get_inode_attributes(request, inode));
  }
  fuse_reply_readlink(request.get_raw(), attributes->symlink_target().c_str());
  return {};
}

// Saturates outside the years 1678 to 2262.
int64_t convert_to_nanoseconds(timespec time) {
  constexpr int64_t kLimit = std::chrono::floor<std::chrono::seconds>(Duration::max()).count() - 1;
  return Duration(std::chrono::seconds(std::clamp(time.tv_sec, -kLimit, kLimit))).count() +
         time.tv_nsec;
}

pb::SetAttributes::Request encode_changes(fuse_ino_t inode, const struct stat& values, int fields) {
  const auto has_field = [fields](int field) { return (fields & field) != 0; };
  pb::SetAttributes::Request message;
  *message.mutable_location() = make_location(inode);
  if (has_field(FUSE_SET_ATTR_MODE)) message.set_mode(values.st_mode & ALLPERMS);
  if (has_field(FUSE_SET_ATTR_UID)) message.set_user_id(values.st_uid);
  if (has_field(FUSE_SET_ATTR_GID)) message.set_group_id(values.st_gid);
  if (has_field(FUSE_SET_ATTR_SIZE)) message.set_size(values.st_size);
  if (has_field(FUSE_SET_ATTR_ATIME_NOW)) {
    message.set_set_access_time_to_now(true);
  } else if (has_field(FUSE_SET_ATTR_ATIME)) {
    message.set_access_time_ns(convert_to_nanoseconds(values.st_atim));
  }
  if (has_field(FUSE_SET_ATTR_MTIME_NOW)) {
    message.set_set_modify_time_to_now(true);
  } else if (has_field(FUSE_SET_ATTR_MTIME)) {
    message.set_modify_time_ns(convert_to_nanoseconds(values.st_mtim));
  }
  return message;
}

// Both meanings agree if the file has that size. Otherwise the request fails with kInterrupted,
// until the kernel's cached size is current.
Status check_ambiguous_truncate(const Request& request, FuseHandle& handle, uint64_t size) {
  // An empty append finds the end of the writes of all clients.
  ASSIGN_OR_RETURN(const uint64_t end, request.run_task(handle.file->append({})));
  if (end == size) return {};
  const InodeBarrier& barrier = request.get_file_system().inode_barrier;
  start_size_barrier(request, handle.file_id);
  return make_error(barrier.is_available() ? ErrorCode::kInterrupted : ErrorCode::kIo,
                    "the truncate of file {} from {} to {} bytes may be the kernel's rollback of a "
                    "failed asynchronous write",
                    handle.file_id, end, size);
}

Result<pb::Attributes> truncate_handle(const Request& request, FuseHandle& handle, uint64_t size) {
  handle.confirm_open();
  RETURN_IF_ERROR(check_stores(handle));
  const TruncateKind kind = classify_truncate(request, handle, size);
  if (kind == TruncateKind::kAmbiguous) {
    RETURN_IF_ERROR(check_ambiguous_truncate(request, handle, size));
  } else if (kind == TruncateKind::kExplicit) {
    const auto truncate = [&] {
      return request.run_task(handle.file->truncate(size, /*grow_only=*/false));
    };
    RETURN_IF_ERROR(
        resize_pages(request, handle.file_id, {.size = size, .handle = &handle, .run = truncate}));
  }
  return fetch_attributes(request, make_location(handle.file_id));
}

Result<pb::Attributes> change_attributes(const Request& request, fuse_ino_t inode,
                                         const struct stat& values, int fields,
                                         fuse_file_info* info) {
  const bool is_resize = (fields & FUSE_SET_ATTR_SIZE) != 0;
  begin_size_overwrite(request, get_file_id(inode));
  if (ActiveRequest::get_current().is_barrier) {
    return fetch_attributes(request, make_location(inode));
  }
  ResizeTracker& resize_tracker = request.get_file_system().resize_tracker;
  if (is_resize) resize_tracker.begin_resize(inode);
  const absl::Cleanup finish_resize = [&] {
    if (is_resize) resize_tracker.finish_resize(inode);
  };
  commit_local_writes(request, inode);
  if (is_resize && info != nullptr)
    return truncate_handle(request, get_handle(info), values.st_size);
  std::optional<pb::Attributes> attributes;
  const auto send_changes = [&]() -> Status {
    ASSIGN_OR_RETURN(auto reply, request.call(encode_changes(inode, values, fields)));
    attributes = complete_attributes(request, std::move(*reply.mutable_attributes()), inode);
    return {};
  };
  if (is_resize) {
    const auto size = static_cast<uint64_t>(values.st_size);
    RETURN_IF_ERROR(resize_pages(request, inode, {.size = size, .run = send_changes}));
    fields &= ~FUSE_SET_ATTR_SIZE;
  }
  if (!attributes) RETURN_IF_ERROR(send_changes());
  return std::move(*attributes);
}

Status set_attributes(const Request& request, fuse_ino_t inode, struct stat* values, int fields,
                      fuse_file_info* info) {
  const auto open_inode = request.get_file_system().open_files.find_inode(inode);
  if (open_inode) open_inode->append_tracker.end_call();
  ASSIGN_OR_RETURN(auto attributes,
                   mark_missing_as_stale(change_attributes(request, inode, *values, fields, info)));
  request.get_file_system().nodes.update_attributes(inode, attributes);
  if ((fields & FUSE_SET_ATTR_MODE) != 0) request.get_file_system().acl_cache.record_change();
  if (!finish_size_overwrite(request, attributes, (fields & FUSE_SET_ATTR_SIZE) != 0)) return {};
  if (open_inode) open_inode->record_reported_change_count(attributes.change_count());
  return reply_attributes(request, make_entry(attributes));
}

// The kernel and `ls` ask for security labels all the time; refusing them needs no request.
Status check_attribute_name(std::string_view name) {
  if (name.starts_with("user.") || name.starts_with("trusted.") ||
      name.starts_with(kSystemAttributePrefix) || is_acl_attribute(name)) {
    return {};
  }
  return make_error(ErrorCode::kNotSupported, "unsupported extended attribute namespace");
}

// A `capacity` of 0 asks for the size of `bytes`.
Status reply_sized_bytes(const Request& request, std::string_view bytes, size_t capacity) {
  if (capacity == 0) {
    fuse_reply_xattr(request.get_raw(), bytes.size());
  } else if (bytes.size() > capacity) {
    fuse_reply_err(request.get_raw(), ERANGE);
  } else {
    fuse_reply_buf(request.get_raw(), bytes.data(), bytes.size());
  }
  return {};
}

Result<pb::Attributes> get_attributes_for_acl(const Request& request, fuse_ino_t inode) {
  FileSystem& file_system = request.get_file_system();
  const FileId file_id = get_file_id(inode);
  file_system.path_prefetcher.keep_path(request);
  auto cached = file_system.acl_cache.take_attributes(request.get_thread_id(), file_id);
  if (auto leased = find_leased_attributes(request, inode)) return std::move(*leased);
  if (const pb::Attributes* looked_up = request.find_preceding_lookup(file_id)) return *looked_up;
  if (cached) return std::move(*cached);
  auto attributes = mark_missing_as_stale(fetch_attributes(request, make_location(inode)));
  if (!has_error(attributes, ErrorCode::kStaleFile)) return attributes;
  cached = file_system.nodes.get_last_attributes(inode);
  return cached ? std::move(*cached) : attributes;
}

Status get_acl(const Request& request, fuse_ino_t inode, const char* name, size_t capacity) {
  if (inode != kPrivateDirectoryId) {
    ASSIGN_OR_RETURN(const auto attributes, get_attributes_for_acl(request, inode));
    const std::optional<std::string> value = encode_acl_attribute(attributes, name);
    if (value) return reply_sized_bytes(request, *value, capacity);
  }
  fuse_reply_err(request.get_raw(), ENODATA);
  return {};
}

Status get_extended_attribute(const Request& request, fuse_ino_t inode, const char* name,
                              size_t capacity) {
  RETURN_IF_ERROR(check_attribute_name(name));
  if (is_acl_attribute(name)) return get_acl(request, inode, name, capacity);
  if (std::string_view(name) == kConfigPathAttribute) {
    const client::ClientConfig& config = request.get_file_system().context.get_config();
    return reply_sized_bytes(request, config.path.native(), capacity);
  }
  pb::GetExtendedAttributes::Request message;
  *message.mutable_location() = make_location(inode);
  message.set_name(name);
  ASSIGN_OR_RETURN(const auto reply, request.call(std::move(message)));
  return reply_sized_bytes(request, reply.value(), capacity);
}

Status list_extended_attributes(const Request& request, fuse_ino_t inode, size_t capacity) {
  pb::GetExtendedAttributes::Request message;
  *message.mutable_location() = make_location(inode);
  ASSIGN_OR_RETURN(const auto reply, request.call(std::move(message)));
  std::string names;
  for (const std::string& name : reply.names()) names.append(name).push_back('\0');
  return reply_sized_bytes(request, names, capacity);
}

Status change_extended_attribute(const Request& request, fuse_ino_t inode, const char* name,
                                 pb::SetExtendedAttribute::Request message) {
  RETURN_IF_ERROR(check_attribute_name(name));
  *message.mutable_location() = make_location(inode);
  message.set_name(name);
  const auto reply = request.call(std::move(message));
  if (is_acl_attribute(name)) request.get_file_system().acl_cache.record_change();
  return request.reply_status(reply);
}

Status set_extended_attribute(const Request& request, fuse_ino_t inode, const char* name,
                              const char* value, size_t size, int flags) {
  pb::SetExtendedAttribute::Request message;
  message.set_value(value, size);
  message.set_must_create((flags & XATTR_CREATE) != 0);
  message.set_must_replace((flags & XATTR_REPLACE) != 0);
  return change_extended_attribute(request, inode, name, std::move(message));
}

Status remove_extended_attribute(const Request& request, fuse_ino_t inode, const char* name) {
  return change_extended_attribute(request, inode, name, {});
}

// The kernel releases a file after close() has returned. Until then its replacement reserve counts
// as used, so the request is repeated after the releases that overlap it.
Result<pb::StatFileSystem::Reply> fetch_statistics(const Request& request, fuse_ino_t inode) {
  FileSystem& file_system = request.get_file_system();
  pb::StatFileSystem::Request message;
  *message.mutable_location() = make_location(inode);
  std::vector<std::weak_ptr<FuseHandle>> handles;
  for (const auto& handle : file_system.open_files.list_all_handles()) {
    if (handle->is_writable) handles.push_back(handle);
  }
  ASSIGN_OR_RETURN(auto reply, request.call(message));
  std::erase_if(handles, [](const auto& weak_handle) {
    const auto handle = weak_handle.lock();
    return handle && !handle->is_released;
  });
  if (handles.empty()) return reply;
  announce_blocking();
  const auto deadline = std::chrono::steady_clock::now() + kReleaseTimeout;
  for (const auto& handle : handles) {
    while (!handle.expired() && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kReleasePollInterval);
    }
  }
  return request.call(message);
}

Status get_statistics(const Request& request, fuse_ino_t inode) {
  ASSIGN_OR_RETURN(const auto reply, fetch_statistics(request, inode));
  const uint64_t free_inode_count =
      reply.has_free_inode_count() ? reply.free_inode_count() : kReportedFreeInodeCount;
  const struct statvfs statistics = {
      .f_bsize = kBlockSize,
      .f_frsize = kBlockSize,
      .f_blocks = reply.capacity_bytes() / kBlockSize,
      .f_bfree = reply.free_bytes() / kBlockSize,
      .f_bavail = (reply.free_bytes() - reply.reserved_bytes()) / kBlockSize,
      .f_files = reply.inode_count() + free_inode_count,
      .f_ffree = free_inode_count,
      .f_favail = free_inode_count,
      .f_namemax = kMaxNameLength};
  fuse_reply_statfs(request.get_raw(), &statistics);
  return {};
}

}  // namespace

Result<pb::Attributes> fetch_attributes(const Request& request, const pb::Location& location) {
  pb::Stat::Request message;
  *message.mutable_location() = location;
  ASSIGN_OR_RETURN(auto reply, request.call(std::move(message)));
  return std::move(*reply.mutable_attributes());
}

uint64_t get_known_size(const Request& request, const FuseHandle& handle) {
  uint64_t size = 0;
  request.get_file_system().context.get_runtime().run_locked(
      [&] { size = handle.file->get_attributes().size(); });
  return size;
}

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = dispatch_request<get_attributes>;
  operations.readlink = dispatch_request<read_symlink>;
  operations.setattr = dispatch_request<set_attributes>;
  operations.getxattr = dispatch_request<get_extended_attribute>;
  operations.listxattr = dispatch_request<list_extended_attributes>;
  operations.setxattr = dispatch_request<set_extended_attribute>;
  operations.removexattr = dispatch_request<remove_extended_attribute>;
  operations.statfs = dispatch_request<get_statistics>;
}

}  // namespace leasefs::fuse
