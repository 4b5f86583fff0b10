// Fills and invalidates the kernel's page cache, for mappings. See page_digests.h and last_page.h.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstring>

#include "fuse/guards/unchecked_readers.h"
#include "fuse/intercept/regions.h"
#include "fuse/operations/operations.h"
#include "fuse/process/mapping_inspection.h"
#include "fuse/process/process_inspection.h"
#include "fuse/size/size_update.h"

namespace leasefs::fuse {
namespace {

constexpr Duration kInvalidationPollInterval = 100ms;

// The metadata server protects a running executable only while this machine has a lease.
Status check_executable(const Request& request, FuseHandle& reader) {
  FileSystem& file_system = request.get_file_system();
  for (const auto& handle : file_system.open_files.list_handles(reader.file_id)) {
    if (!handle->is_executing) continue;
    uint64_t change_count = 0;
    file_system.context.get_runtime().run_locked(
        [&] { change_count = reader.file->get_attributes().change_count(); });
    if (change_count <= handle->executed_change_count) continue;
    // The change count also increases for reasons other than writes.
    ASSIGN_OR_RETURN(const auto attributes,
                     fetch_attributes(request, make_location(reader.file_id)));
    if (attributes.content_change_count() != handle->executed_content_change_count) {
      return make_error(ErrorCode::kIo, "another machine has overwritten the running executable {}",
                        reader.file_id);
    }
    handle->executed_change_count = change_count;
  }
  return {};
}

// Locks `mutex`, whose holder may be waiting for a server.
template <typename Lock>
Lock lock_page_reads(std::shared_mutex& mutex) {
  Lock lock(mutex, std::try_to_lock);
  if (!lock) {
    announce_blocking();
    lock.lock();
  }
  return lock;
}

// Returns nothing unless the kernel may have stores in the page at `offset`.
std::optional<std::string> read_mapped_page(const Request& request, FileId file_id,
                                            uint64_t offset) {
  for (const auto& handle : list_mappable_handles(request, file_id)) {
    if (!handle->inode->page_digests.has_page(offset)) break;
    std::string content(get_page_size(), '\0');
    if (request.run_task(read_padded(*handle, offset, content))) return content;
  }
  return std::nullopt;
}

Task<Status> truncate_if_open(std::shared_ptr<FuseHandle> handle, uint64_t size, bool grow_only,
                              const pb::RequestContext& context) {
  const std::shared_ptr<client::File> file = handle->file;
  if (!file) co_return make_error(ErrorCode::kBadHandle, "the handle is closed");
  co_return co_await file->truncate(size, grow_only, &context);
}

// Any other handle would recall the pin, and the kernel writes no page back during a truncate.
Status resize_with_pin(const Request& request, OpenInode& inode, const Resize& resize) {
  auto holder = find_pinned_size(request, inode).holder.lock();
  if (!holder || holder.get() == resize.handle) return resize.run();
  if (resize.handle != nullptr) RETURN_IF_ERROR(request.run_task(resize.handle->file->flush()));
  if (resize.grow_only && resize.handle != nullptr) {
    RETURN_IF_ERROR(request.run_task(resize.handle->file->allocate_range(
        {resize.allocation_offset, resize.size}, /*keeps_size=*/true)));
  }
  pb::SetAttributes::Request message;
  request.authorize_message(message);
  const Status status = request.run_task(
      truncate_if_open(std::move(holder), resize.size, resize.grow_only, message.context()));
  const bool has_holder_failed =
      has_error(status, ErrorCode::kBadHandle) || has_error(status, ErrorCode::kDataLost);
  return has_holder_failed ? resize.run() : status;
}

}  // namespace

HandleList list_mappable_handles(const Request& request, FileId file_id) {
  HandleList handles = request.get_file_system().open_files.list_handles(file_id);
  std::erase_if(handles, [](const auto& handle) { return !handle->allows_stores; });
  return handles;
}

Task<Result<uint64_t>> read_padded(FuseHandle& handle, uint64_t offset, std::span<char> pages) {
  const std::shared_ptr<client::File> file = handle.file;
  if (!file) co_return make_error(ErrorCode::kBadHandle, "the handle is closed");
  const client::ReadPiece piece{.offset = offset, .destination = pages, .must_be_committed = true};
  CO_ASSIGN_OR_RETURN(const uint64_t byte_count, co_await file->read({&piece, 1}));
  std::memset(pages.data() + byte_count, 0, pages.size() - byte_count);
  co_return byte_count;
}

Result<uint64_t> read_pages(const Request& request, FuseHandle& handle, uint64_t offset,
                            std::span<char> pages) {
  OpenInode& inode = *handle.inode;
  request.get_file_system().unreleased_handles.record_page_read(handle, request.get_thread_id());
  if (!inode.has_cached_pages.exchange(true)) {
    request.get_file_system().context.get_runtime().run_locked(
        [&] { handle.file->record_mapping(); });
  }
  end_file_regions(request.get_file_system(), inode);
  const ByteRange range{offset, offset + pages.size()};
  std::optional<LastPageRead> last_page_read;
  if (inode.may_allow_stores()) last_page_read.emplace(request, handle, range);
  auto lock = lock_page_reads<std::shared_lock<std::shared_mutex>>(inode.page_read_mutex);
  const bool needs_digests = inode.needs_page_digests;
  if (needs_digests) inode.page_digests.begin_read(range);
  ASSIGN_OR_RETURN(uint64_t byte_count, request.run_task(read_padded(handle, offset, pages)));
  if (last_page_read && last_page_read->pin_size(byte_count)) {
    ASSIGN_OR_RETURN(byte_count, request.run_task(read_padded(handle, offset, pages)));
  }
  RETURN_IF_ERROR(check_executable(request, handle));
  RETURN_IF_ERROR(check_copy_end(request, handle, offset + pages.size()));
  if (needs_digests) inode.page_digests.store_digests(offset, {pages.data(), pages.size()});
  lock.unlock();  // The kernel accepts no size until a resize has ended.
  if (last_page_read) last_page_read->finish_read(byte_count);
  if (byte_count < pages.size()) {
    request.get_file_system().open_files.record_candidate(handle.file_id, offset + byte_count);
  }
  return byte_count;
}

Status invalidate_pages(const Request& request, const FuseHandle& handle) {
  if (!handle.inode->has_cached_pages) return {};
  announce_blocking();
  FileSystem& file_system = request.get_file_system();
  const LocalTime start_time = std::chrono::steady_clock::now();
  // An invalidation opens the file, which would break a write lease. Only the sole open file
  // description can have one, which is then the caller's.
  std::future<PrivateCallResult> invalidation;
  if (!is_call_on_leased_file(request.get_thread_id())) {
    invalidation = file_system.inode_barrier.start_invalidation(handle.file_id,
                                                                handle.inode->may_allow_stores());
  }
  while (invalidation.valid() && !file_system.inode_barrier.is_call_blocked(start_time)) {
    if (invalidation.wait_for(kInvalidationPollInterval) == std::future_status::ready) {
      if (invalidation.get().error_number == 0) return {};
      break;
    }
    if (fuse_session_exited(file_system.kernel_session) != 0) {
      return make_error(ErrorCode::kIo, "the mount has stopped during a write-back of file {}",
                        handle.file_id);
    }
  }
  // A notification needs no path and no permission. But it keeps /dev/fuse open while it waits, so
  // only the watchdog can end it after the daemon's death.
  fuse_lowlevel_notify_inval_inode(file_system.kernel_session, handle.file_id, 0, 0);
  return {};
}

Status invalidate_pages_for_lock(const Request& request, const FuseHandle& handle) {
  RETURN_IF_ERROR(invalidate_pages(request, handle));
  FileSystem& file_system = request.get_file_system();
  announce_blocking();
  const auto mappings =
      list_shared_mappings(request.get_thread_id(), file_system.unreleased_handles.get_device());
  HandleList handles;
  if (mappings) {
    for (const SharedMapping& mapping : *mappings) {
      const HandleList file_handles = file_system.open_files.list_handles(mapping.inode_number);
      if (!file_handles.empty()) handles.push_back(file_handles.front());
    }
  } else if (has_file_with_stores()) {
    handles = file_system.open_files.list_all_handles();
  }
  std::erase_if(handles, [](const auto& other) { return !other->inode->may_have_stores(); });
  std::set<FileId> file_ids{handle.file_id};
  for (const auto& other : handles) {
    if (file_ids.insert(other->file_id).second) RETURN_IF_ERROR(invalidate_pages(request, *other));
  }
  return {};
}

// An invalidation by open() would drop all pages, and break a write lease of the file.
void invalidate_page(const FileSystem& file_system, FileId file_id, uint64_t offset) {
  fuse_lowlevel_notify_inval_inode(file_system.kernel_session, file_id, static_cast<off_t>(offset),
                                   /*len=*/1);
}

Status resize_pages(const Request& request, FileId file_id, const Resize& resize) {
  const auto inode = request.get_file_system().open_files.find_inode(file_id);
  if (!inode) return resize.run();
  inode->size_replies.end_earlier_locked_call();
  if (inode->has_cached_pages) inode->size_replies.wait_for_probes();  // As a write does.
  ++inode->resize_count;
  const absl::Cleanup on_exit = [&] { --inode->resize_count; };
  std::optional<uint64_t> cached_size;
  if (inode->may_allow_stores()) {
    ASSIGN_OR_RETURN(cached_size, find_cached_size(request, file_id, inode->kernel_size));
  }
  const bool zeroes_tail =
      cached_size && *cached_size < resize.size && *cached_size % get_page_size() != 0;
  // A readahead cannot raise the size any more, and fallocate() would keep its page after zeroing.
  if (zeroes_tail && resize.grow_only && inode->has_cached_pages &&
      !find_pinned_size(request, *inode, *cached_size).pin) {
    announce_blocking();
    invalidate_page(request.get_file_system(), file_id, *cached_size);
  }
  const auto lock = lock_page_reads<std::unique_lock<std::shared_mutex>>(inode->page_read_mutex);
  if (zeroes_tail) pin_size_for_growth(request, file_id, *inode);
  // After a truncate the kernel may write back a part of the page that holds the new size.
  const uint64_t page_offset = resize.size - resize.size % get_page_size();
  std::optional<std::string> content;
  if (!resize.grow_only && page_offset < resize.size) {
    content = read_mapped_page(request, file_id, page_offset);
  }
  RETURN_IF_ERROR(resize_with_pin(request, *inode, resize));
  if (content) inode->page_digests.record_truncate(resize.size, std::move(*content));
  const ByteRange old_sizes = cached_size ? ByteRange{*cached_size, *cached_size + 1}
                                          : inode->kernel_size.get_size_bounds();
  if (!resize.grow_only || old_sizes.offset < resize.size) {
    record_size_change(request, file_id, *inode, old_sizes, resize.size);
  }
  return {};
}

}  // namespace leasefs::fuse
