// Requests that open, commit and close regular files.
#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "common/machine_clock.h"
#include "fuse/guards/unchecked_readers.h"
#include "fuse/guards/unchecked_writers.h"
#include "fuse/intercept/regions.h"
#include "fuse/operations/exit_commits.h"
#include "fuse/operations/operations.h"
#include "fuse/process/process_inspection.h"
#include "fuse/process/process_state.h"
#include "fuse/requests/kernel_connection.h"
#include "fuse/size/size_update.h"

namespace leasefs::fuse {
namespace {

// How long the RELEASE of a program that has exited may take to arrive.
constexpr Duration kExitTimeout = 2s;
constexpr Duration kExitPollInterval = 10ms;

pb::Open::Request encode_open(const Request& request, pb::Location location, int flags) {
  pb::Open::Request message;
  *message.mutable_location() = std::move(location);
  request.authorize_message(message);
  message.set_read((flags & O_ACCMODE) != O_WRONLY);
  message.set_write((flags & O_ACCMODE) != O_RDONLY);
  message.set_append(message.write() && (flags & O_APPEND) != 0);
  message.set_truncate((flags & O_TRUNC) != 0);
  message.set_keeps_access_time((flags & O_NOATIME) != 0);
  message.set_execute((flags & kOpenForExecution) != 0);
  return message;
}

Task<Result<std::shared_ptr<client::File>>> open_with_attributes(client::Session& session,
                                                                 pb::Open::Request message,
                                                                 client::OpenOptions options,
                                                                 pb::Attributes& attributes) {
  auto file = co_await session.open(std::move(message), options);
  if (file) attributes = (*file)->get_attributes();
  co_return file;
}

bool has_connection_ended(const FileSystem& file_system) {
  pollfd connection{.fd = fuse_session_fd(file_system.kernel_session)};
  return poll(&connection, 1, 0) == 1;
}

// For a handle that the kernel does not receive. After an abort of the connection it stays open, as
// that of any interrupted writer does, because its open may have created or truncated the file.
void discard_handle(FileSystem& file_system, FuseHandle& handle) {
  if (handle.is_writable && has_connection_ended(file_system)) {
    handle.confirm_open();
  } else {
    close_handle(file_system, handle);
  }
}

// Opens the file and stores its new handle in `info`.
Result<pb::Attributes> open_handle(const Request& request, const pb::Open::Request& message,
                                   fuse_file_info& info) {
  FileSystem& file_system = request.get_file_system();
  pb::Attributes attributes;
  client::OpenOptions options;
  if (const auto& path = request.get_prefetched_path()) {
    options.prefetched_layout_id = path->reply.layout().layout_id();
  }
  ASSIGN_OR_RETURN(auto file, request.run_task(open_with_attributes(file_system.session, message,
                                                                    options, attributes)));
  // With O_TRUNC, OPEN gives the kernel a size of 0, and CREATE the one in its reply.
  std::optional<uint64_t> size;
  if (message.truncate()) size = 0;
  if (message.create()) size = attributes.size();
  FuseHandle& handle = file_system.open_files.add_handle(std::move(file), attributes.file_id(),
                                                         message.write(), size);
  file_system.inode_barrier.cache_private_directory();
  handle.change_count = attributes.change_count();
  handle.is_synchronous = (info.flags & O_DSYNC) != 0;
  handle.is_append = message.append();
  handle.has_set_id_bits = (attributes.mode() & (S_ISUID | S_ISGID)) != 0;
  handle.allows_stores = message.read() && message.write();
  if (handle.allows_stores) handle.inode->needs_page_digests = true;
  if (message.truncate() && !message.create()) {
    handle.inode->kernel_size.begin_truncating_open();
    handle.truncating_thread_id = request.get_thread_id();
    handle.truncating_call = read_system_call(request.get_thread_id());
    handle.is_truncating = true;
  }
  handle.executed_change_count = attributes.change_count();
  handle.executed_content_change_count = attributes.content_change_count();
  handle.is_executing = message.execute();
  if (handle.is_writable) handle.opening_process_id = get_process_id(request.get_thread_id());
  handle.write_progress.opening_thread_id = request.get_thread_id();
  if (handle.opening_process_id != 0) {
    announce_blocking();
    if (is_mpi_rank(request.get_thread_id())) handle.rank_process_id = handle.opening_process_id;
  }
  file_system.crash_watchdog.add_writer(handle.rank_process_id);
  if (!handle.is_writable) handle.reading_process_id = get_process_id(request.get_thread_id());
  file_system.crash_watchdog.add_reader(handle.reading_process_id);
  file_system.unreleased_handles.add_handle(handle, request.get_thread_id());
  Status status = check_reading_open(request, message, attributes);
  if (status) status = end_regions_for_open(request, handle);
  if (status && !size) status = update_kernel_size(request, handle, InodeLock::kFree);
  if (!status) {
    discard_handle(file_system, handle);
    return tl::unexpected(status.error());
  }
  if (handle.is_writable) handle.inode->kernel_size.allow_writes();
  info.fh = reinterpret_cast<uintptr_t>(&handle);
  return attributes;
}

// For O_RDONLY with O_TRUNC, the kernel makes this check only after the OPEN has truncated.
Status check_not_executing(const Request& request, FileId file_id) {
  const auto deadline = std::chrono::steady_clock::now() + kExitTimeout;
  while (std::ranges::any_of(request.get_file_system().open_files.list_handles(file_id),
                             [](const auto& handle) { return handle->is_executing.load(); })) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kTextBusy, "file {} is a running program", file_id);
    }
    announce_blocking();
    std::this_thread::sleep_for(kExitPollInterval);
  }
  return {};
}

Status reply_to_invalidation(const Request& request, int flags) {
  fuse_file_info info{.fh = kInvalidationHandle};
  info.keep_cache = (flags & InodeBarrier::kKeepCacheFlag) != 0 ? 1 : 0;
  info.direct_io = 1;
  info.noflush = 1;  // A FLUSH takes the inode lock, which the waiting caller may hold.
  fuse_reply_open(request.get_raw(), &info);
  return {};
}

Status open_file(const Request& request, fuse_ino_t inode, fuse_file_info* info) {
  if (is_thread_of_process(request.get_thread_id(), getpid())) {
    return reply_to_invalidation(request, info->flags);
  }
  FileSystem& file_system = request.get_file_system();
  const pb::Open::Request message = encode_open(request, make_location(inode), info->flags);
  if (message.truncate() && !message.write()) RETURN_IF_ERROR(check_not_executing(request, inode));
  RETURN_IF_ERROR(file_system.refused_renames.check_open(request, message));
  if (message.truncate()) commit_local_writes(request, inode);
  RETURN_IF_ERROR(mark_missing_as_stale(open_handle(request, message, *info)));
  const OpenInode& open_inode = *get_handle(info).inode;
  // The kernel allows this open only after the last program has exited, but sends its RELEASE
  // asynchronously.
  if (message.write() && open_inode.handle_count > open_inode.writer_count) {
    for (const auto& handle : file_system.open_files.list_handles(inode)) {
      handle->is_executing = false;
    }
  }
  if (reply_to_open(request.get_raw(), info->fh) != 0)
    discard_handle(file_system, get_handle(info));
  return {};
}

Status create_file(const Request& request, fuse_ino_t parent, const char* name, mode_t mode,
                   fuse_file_info* info) {
  pb::Open::Request message = encode_open(request, make_location(parent, name), info->flags);
  message.set_create(true);
  message.set_must_create((info->flags & O_EXCL) != 0);
  message.set_mode(mode & ALLPERMS);
  message.set_umask(fuse_req_ctx(request.get_raw())->umask);
  const Result<pb::Attributes> opened = open_handle(request, message, *info);
  // The name is a symbolic link or a special file, which only the kernel can open.
  if (has_error(opened, ErrorCode::kSymlinkLoop) ||
      (has_error(opened, ErrorCode::kInvalidArgument) && !message.must_create())) {
    return request.reply_stale_name();
  }
  RETURN_IF_ERROR(opened);
  const pb::Attributes attributes = complete_attributes(request, *opened, /*inode=*/0, mode);
  // The kernel would cache this size even after a newer one, which the other handles may need.
  if (get_handle(info).inode->handle_count > 1 && !message.must_create() &&
      !request.get_file_system().stale_retries.is_resolving(request.get_thread_id())) {
    discard_handle(request.get_file_system(), get_handle(info));
    return request.reply_stale_name();
  }
  request.get_file_system().path_prefetcher.record_change(get_file_id(parent), name);
  // A permission check of the file follows, as after a lookup.
  request.store_lookup(attributes);
  const fuse_entry_param entry = make_entry(attributes);
  request.get_file_system().access_proofs.add_reference(attributes);
  if (reply_to_create(request.get_raw(), entry, info->fh) != 0) {
    discard_handle(request.get_file_system(), get_handle(info));
  }
  return {};
}

// No signal ends the closes of an exiting process. If they committed one at a time, their timeouts
// would add up.
void flush_process_handles(const Request& request, const FuseHandle& handle) {
  FileSystem& file_system = request.get_file_system();
  bool has_writes = false;
  file_system.context.get_runtime().run_locked(
      [&] { has_writes = handle.file->get_uncommitted_end() > 0; });
  if (!has_writes || handle.opening_process_id == 0) return;
  auto handles = file_system.open_files.list_all_handles();
  std::erase_if(handles, [&](const auto& other) {
    return other->opening_process_id != handle.opening_process_id;
  });
  flush_handles(request, handles, client::CommitTiming::kWithOtherDescriptors);
}

// The kernel sends this request for each close(), and waits for the reply.
Status flush_file(const Request& request, fuse_ino_t /*inode*/, fuse_file_info* info) {
  if (info->fh == kInvalidationHandle) return request.reply_status();
  FuseHandle& handle = get_handle(info);
  handle.confirm_open();
  end_handle_regions(request.get_file_system(), handle);
  if (handle.is_writable) {
    const std::optional<SignalState> state = get_signal_state(request.get_thread_id());
    handle.is_flushed = true;
    handle.is_closed_by_exit =
        (state == SignalState::kSucceeding || state == SignalState::kFailing) &&
        handle.opening_process_id != 0 &&
        is_thread_of_process(request.get_thread_id(), handle.opening_process_id);
    handle.is_unfinished = state == SignalState::kKilled;
    if (state == SignalState::kSucceeding) flush_process_handles(request, handle);
  }
  request.get_file_system().lost_locks.record_close(request.get_thread_id(), handle);
  commit_writes_of_lock_holder(request, handle);
  // Every step runs, so that a failed commit still releases the locks.
  const std::array statuses = {
      request.run_task(handle.file->flush(client::CommitTiming::kWithOtherDescriptors)),
      handle.has_lost_stores ? report_stores(request, handle) : Status(),
      release_descriptor_locks(request, handle, info->lock_owner)};
  if (statuses[0]) update_size_after_commit(request, handle, InodeLock::kFree);
  request.get_file_system().inode_barrier.wait_for_private_directory();
  request.get_file_system().unreleased_handles.record_flush(handle, request.get_thread_id());
  // An abort has ended the close() early, so the processes may have died before their inspection.
  if (has_connection_ended(request.get_file_system())) handle.is_flushed = false;
  for (const Status& status : statuses) RETURN_IF_ERROR(status);
  return request.reply_status();
}

// fsync() covers the writes of every descriptor of the file.
Task<Status> sync_handle(FuseHandle& handle) {
  Task<Status> commit = handle.is_writable ? handle.file->flush() : handle.file->sync();
  const Status status = co_await commit;
  const Status loss = handle.file->take_write_loss();
  co_return status ? loss : status;
}

// Commits every handle, which leaves nothing to do for the fsync() calls that the kernel has queued
// behind this one.
void commit_all_handles(const Request& request, FuseHandle& handle) {
  const HandleList handles = request.get_file_system().open_files.list_handles(handle.file_id);
  SyncGroup& group = handle.inode->sync_group;
  const LocalTime start_time = read_machine_clock();
  group.sync_end_time = LocalTime::max();
  flush_handles(request, handles, client::CommitTiming::kBlockingWrites);
  const LocalTime end_time = group.sync_end_time = read_machine_clock();
  const uint64_t write_count = handle.write_progress.write_count.exchange(0);
  const auto was_blocked = [&](const auto& other) {
    const WriteProgress& progress = other->write_progress;
    return progress.write_count > 0 && progress.write_count != write_count &&
           progress.reply_time.load() > start_time - (end_time - start_time);
  };
  if (std::ranges::any_of(handles, was_blocked)) {
    group.record_sync(handle.write_progress, write_count, start_time, end_time);
  }
}

Status sync_file(const Request& request, fuse_ino_t /*inode*/, int /*is_data_only*/,
                 fuse_file_info* info) {
  FuseHandle& handle = get_handle(info);
  return request.reply_status(sync_descriptor(request, handle, InodeLock::kHeld, [&] {
    commit_all_handles(request, handle);
    return Status();
  }));
}

// The kernel sends this request after the last close(), and does not wait for the reply.
Status release_file(const Request& request, fuse_ino_t /*inode*/, fuse_file_info* info) {
  if (info->fh == kInvalidationHandle) return request.reply_status();
  request.get_file_system().unreleased_handles.release_mount(get_handle(info));
  release_last_page(request, get_handle(info));
  close_handle(request.get_file_system(), get_handle(info));
  return request.reply_status();
}

}  // namespace

Task<Status> flush_if_open(FuseHandle& handle, client::CommitTiming timing) {
  const std::shared_ptr<client::File> file = handle.file;
  const Status status = file ? co_await file->flush(timing) : Status();
  co_return has_error(status, ErrorCode::kBadHandle) ? Status() : status;
}

Status sync_descriptor(const Request& request, FuseHandle& handle, InodeLock lock,
                       absl::FunctionRef<Status()> commit_handles) {
  handle.inode->append_tracker.end_call();
  end_handle_regions(request.get_file_system(), handle);
  RETURN_IF_ERROR(report_stores(request, handle));
  RETURN_IF_ERROR(commit_handles());
  RETURN_IF_ERROR(request.run_task(sync_handle(handle)));
  update_size_after_commit(request, handle, lock);
  return report_refused_writes(request, handle);
}

void flush_handles(const Request& request, const std::vector<std::shared_ptr<FuseHandle>>& handles,
                   client::CommitTiming timing) {
  std::vector<Task<Status>> commits;
  for (const auto& handle : handles) {
    if (handle->is_writable) commits.push_back(flush_if_open(*handle, timing));
  }
  std::ignore = request.run_task(
      wait_for_all(request.get_file_system().context.get_runtime(), std::move(commits)));
}

void commit_local_writes(const Request& request, FileId file_id) {
  const auto handles = request.get_file_system().open_files.list_handles(file_id);
  if (handles.empty()) return;
  handles.front()->inode->may_be_modified = true;
  flush_handles(request, handles);
}

void close_handle(FileSystem& file_system, FuseHandle& handle) {
  handle.is_executing = false;
  end_handle_regions(file_system, handle);
  const std::array statuses = {
      release_handle_locks(file_system, handle),
      file_system.context.run_task(handle.is_unfinished ? handle.file->close_unfinished()
                                                        : handle.file->close())};
  for (const Status& status : statuses) {
    if (!status) spdlog::warn("close of file {}: {}", handle.file_id, status.error().message);
  }
  file_system.context.release(handle.file);
  file_system.crash_watchdog.remove_writer(handle.rank_process_id);
  file_system.crash_watchdog.remove_reader(handle.reading_process_id);
  file_system.unreleased_handles.remove_handle(handle);
  file_system.open_files.remove_handle(handle);
}

void add_handle_operations(fuse_lowlevel_ops& operations) {
  operations.open = dispatch_request<open_file>;
  operations.create = dispatch_request<create_file>;
  operations.flush = dispatch_request<flush_file>;
  operations.fsync = dispatch_request<sync_file>;
  operations.release = dispatch_request<release_file>;
}

}  // namespace leasefs::fuse
