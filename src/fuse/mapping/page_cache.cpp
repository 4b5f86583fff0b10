// Fills the kernel's page cache and writes it back, for mappings. See page_digests.h.
#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "fuse/guards/unchecked_readers.h"
#include "fuse/operations/operations.h"
#include "fuse/process/process_inspection.h"
#include "fuse/size/size_update.h"

namespace leasefs::fuse {
namespace {

constexpr Duration kInvalidationPollInterval = 100ms;

using HandleList = std::vector<std::shared_ptr<FuseHandle>>;

HandleList list_mappable_handles(const Request& request, FileId file_id) {
  HandleList handles = request.get_file_system().open_files.list_handles(file_id);
  std::erase_if(handles, [](const auto& handle) { return !handle->allows_stores; });
  return handles;
}

// Returns the count of bytes below the end of the file, and fills the rest of `pages` with zeros.
Task<Result<uint64_t>> read_padded(FuseHandle& handle, uint64_t offset, std::span<char> pages) {
  const std::shared_ptr<client::File> file = handle.file;
  if (!file) co_return make_error(ErrorCode::kBadHandle, "the handle is closed");
  const client::ReadPiece piece{.offset = offset, .destination = pages, .must_be_committed = true};
  CO_ASSIGN_OR_RETURN(const uint64_t byte_count, co_await file->read({&piece, 1}));
  std::memset(pages.data() + byte_count, 0, pages.size() - byte_count);
  co_return byte_count;
}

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
    if (attributes.modify_time_ns() != handle->executed_modify_time_ns) {
      return make_error(ErrorCode::kIo, "another machine has overwritten the running executable {}",
                        reader.file_id);
    }
    handle->executed_change_count = change_count;
  }
  return {};
}

// A write-back names an arbitrary handle. Its stores may come from one that has lost writes or
// whose process has lost a lock, and must then not be saved.
Status check_possible_origins(const Request& request, const HandleList& mappable_handles) {
  for (const auto& handle : mappable_handles) {
    RETURN_IF_ERROR(check_stores(*handle));
    RETURN_IF_ERROR(request.get_file_system().lost_locks.check_mapping(*handle));
    RETURN_IF_ERROR(request.run_task(flush_if_open(*handle)));
  }
  return {};
}

// Keeps stores from taking effect after a truncate that has followed their comparison with the
// file. The write then needs a new layout, which brings a new view.
class StoreCheck final : public Precondition {
 public:
  StoreCheck(const Request& request, FuseHandle& handle)
      : caller_check_(request.get_caller_check()), handle_(handle) {}

  // As read_padded().
  Task<Result<uint64_t>> read_content(uint64_t offset, std::span<char> content) {
    if (handle_.file) epoch_ = handle_.file->get_epoch();
    CO_ASSIGN_OR_RETURN(const uint64_t byte_count, co_await read_padded(handle_, offset, content));
    change_count_ = handle_.file->get_attributes().change_count();
    end_ = offset + byte_count;
    content_ = content;
    ++read_count_;
    co_return byte_count;
  }
  Status check_attempt(bool is_resend) override {
    const pb::Attributes attributes = handle_.file->get_attributes();
    // Continuous commits to other ranges must not starve the write-back.
    if (attributes.size() < end_ || handle_.file->get_epoch() != epoch_ ||
        (attributes.change_count() != change_count_ && read_count_ < kMaxReadCount)) {
      if (is_resend) content_before_split_.assign(content_.data(), content_.size());
      return make_error(ErrorCode::kWouldBlock, "the file must be read again");
    }
    return caller_check_.check_attempt(is_resend);
  }
  // Call it after read_content(). If a commit has split the previous attempt, updates the digest of
  // each page that has changed only by a prefix of the stores in `pages`.
  void record_partial_write(client::WritePiece pages) {
    const std::string previous_content = std::exchange(content_before_split_, {});
    if (previous_content.empty()) return;
    for (size_t start = 0; start < pages.bytes.size(); start += get_page_size()) {
      const std::string_view page(content_.data() + start, get_page_size());
      const std::string_view suffix(std::ranges::mismatch(page, pages.bytes.substr(start)).in1,
                                    page.end());
      if (std::string_view(previous_content).substr(start, page.size()).ends_with(suffix)) {
        handle_.inode->page_digests.store_digests(pages.offset + start, page);
      }
    }
  }

 private:
  static constexpr int kMaxReadCount = 8;

  Precondition& caller_check_;
  FuseHandle& handle_;
  uint64_t change_count_ = 0;
  uint64_t epoch_ = 0;
  uint64_t end_ = 0;
  int read_count_ = 0;
  std::span<const char> content_;
  std::string content_before_split_;
};

// True if the file has `tail`, which starts at the kernel's size, only by a running call of this
// machine. No store is valid there yet.
bool is_local_extension(const LocalEnd& local_end, client::WritePiece tail) {
  return !local_end.is_below(tail.offset + tail.bytes.size()) &&
         local_end.get_remote_size() <= tail.offset &&
         !has_nonzero_byte(local_end.get_unwritten_prefix(tail.offset, tail.bytes));
}

// Returns the unit in which a write-back may save unchanged bytes with its stores. Fetch
// `attributes` after reserving the stamps and before reading the file, while the mount has no
// direct write. Unchanged bytes would overwrite a write that has an earlier stamp and that the read
// does not see, so there must be no such write.
size_t choose_store_unit(const pb::Attributes& attributes) {
  // is_only_writer() would miss a call that a recall has split, whose layout has no segment.
  if (attributes.open_transaction_count() != 1 || attributes.is_incomplete()) return 1;
  // A store into a part of a page must not count as a rewrite of the lost bytes in the rest.
  return attributes.may_be_incomplete() ? 1 : get_page_size();
}

// Narrows `changes` to the bytes whose stores may be unsaved, once it knows them. `content` has
// room for the whole pages of `pages`. `changes` may point into it and into `restored_pages`.
Status commit_stores(const Request& request, FuseHandle& handle, const HandleList& mappable_handles,
                     client::WritePiece pages, std::span<char> content, StoreCheck& check,
                     std::optional<std::string>& restored_pages,
                     std::vector<client::WritePiece>& changes) {
  // A write that the comparison does not see must outrank the stores. At most every second byte
  // starts a run of them.
  ASSIGN_OR_RETURN(const client::ReservedStamps stamps,
                   request.run_task(handle.file->reserve_stamps(
                       {pages.offset, pages.offset + content.size()}, content.size() / 2)));
  size_t unit_size = 1;
  pb::Attributes attributes;
  if (handle.inode->direct_write_count == 0) {
    ASSIGN_OR_RETURN(attributes, fetch_attributes(request, make_location(handle.file_id)));
    unit_size = choose_store_unit(attributes);
  }
  ASSIGN_OR_RETURN(const uint64_t byte_count,
                   request.run_task(check.read_content(pages.offset, content)));
  PageDigests& digests = handle.inode->page_digests;
  restored_pages = digests.restore_zeroed_bytes(pages, content);
  if (restored_pages) pages.bytes = *restored_pages;
  check.record_partial_write(pages);
  const auto erased_offset = digests.find_erased_tail(pages);
  if (erased_offset) pages.bytes = pages.bytes.substr(0, *erased_offset - pages.offset);
  // Another machine's truncate has discarded the stores past the end of the file.
  const client::WritePiece remaining{pages.offset, pages.bytes.substr(0, byte_count)};
  const Status page_status = digests.check_unchanged(remaining, content);
  if (!page_status || digests.has_direct_write({pages.offset, pages.offset + content.size()})) {
    unit_size = 1;
  }
  // The metadata server presumes that each written byte fills a hole. Holes of less than a page
  // may be zeros that were stored into the last one.
  changes = unit_size > 1 && attributes.hole_bytes() >= unit_size
                ? digests.find_sparse_file_changes(remaining, content)
                : find_differences(remaining, content, unit_size);
  // The kernel ends a write-back at its cached size, and discards the stores past it.
  const ByteRange cropped{pages.offset + remaining.bytes.size(), pages.offset + byte_count};
  const client::WritePiece tail{
      cropped.offset, {content.data() + remaining.bytes.size(), cropped.end - cropped.offset}};
  const bool may_lack_stores =
      !cropped.is_empty() && (erased_offset || !is_local_extension(handle.inode->local_end, tail));
  const size_t store_count = changes.size();
  if (may_lack_stores) changes.push_back(tail);
  RETURN_IF_ERROR(page_status);
  if (store_count > 0) {
    // A failure loses only the changed bytes.
    absl::Cleanup narrow_changes = [&] {
      changes = find_differences(remaining, content, /*unit_size=*/1);
      if (may_lack_stores) changes.push_back(tail);
    };
    RETURN_IF_ERROR(check_possible_origins(request, mappable_handles));
    RETURN_IF_ERROR(request.get_file_system().context.run_task(
        handle.file->write_with_stamps(std::span(changes).first(store_count), stamps), &check));
    RETURN_IF_ERROR(request.run_task(handle.file->flush()));  // No close() follows a munmap().
    std::move(narrow_changes).Cancel();
  }
  std::ranges::copy(pages.bytes, content.begin());
  digests.store_digests(pages.offset, {content.data(), content.size()});
  if (digests.record_cropped_tail(tail)) {
    std::ignore = request.get_file_system().inode_barrier.start_invalidation(handle.file_id);
  }
  if (!may_lack_stores) return {};
  changes = {tail};
  return make_error(ErrorCode::kDataLost,
                    "another machine has extended file {} within a mapped page that has stores, "
                    "and the kernel has discarded any between offsets {} and {}",
                    handle.file_id, cropped.offset, cropped.end);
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

Task<Status> report_lost_stores(FuseHandle& handle, std::span<const client::WritePiece> stores) {
  const std::shared_ptr<client::File> file = handle.file;
  if (!file) co_return make_error(ErrorCode::kBadHandle, "the handle is closed");
  co_return co_await file->report_lost_writes(stores);
}

// Returns the rest of the page that `size` divides, if that is one of `pages`.
std::string_view get_page_tail(client::WritePiece pages, uint64_t size) {
  if (size < pages.offset || size >= pages.offset + pages.bytes.size()) return {};
  return pages.bytes.substr(size - pages.offset, round_up(size, get_page_size()) - size);
}

// The kernel zeroes a cached page past its size, at a write-back and at a growth. Where `pages` has
// another machine's bytes, those zeros must not be saved as stores.
void record_erasable_bytes(const Request& request, const FuseHandle& handle,
                           client::WritePiece pages) {
  OpenInode& inode = *handle.inode;
  if (const auto size = inode.kernel_size.get_exact_size()) {
    inode.page_digests.record_erasable_tail(
        {*size, inode.local_end.get_unwritten_prefix(*size, get_page_tail(pages, *size))});
  }
  const KernelSize::Growth growth = inode.kernel_size.get_growth();
  const auto [offset, end] = growth.range;
  const std::string_view tail = get_page_tail(pages, offset).substr(0, end - offset);
  // A store into another machine's zeros leaves no trace once the kernel has erased it.
  const bool may_erase_stores =
      !tail.empty() && growth.call && inode.local_end.get_remote_size() > offset;
  if (!may_erase_stores && !has_nonzero_byte(tail)) return;
  if (!may_be_unfinished(request, handle.file_id, growth)) return;
  if (may_erase_stores) inode.page_digests.record_erased_tail(offset);
  inode.page_digests.record_erasable_tail({offset, tail});
  // After fallocate() the kernel would keep the zeroed page.
  std::ignore = request.get_file_system().inode_barrier.start_invalidation(handle.file_id);
}

}  // namespace

Result<uint64_t> read_pages(const Request& request, FuseHandle& handle, uint64_t offset,
                            std::span<char> pages) {
  OpenInode& inode = *handle.inode;
  request.get_file_system().unreleased_handles.record_page_read(handle, request.get_thread_id());
  if (!inode.has_cached_pages.exchange(true)) {
    request.get_file_system().context.get_runtime().run_locked(
        [&] { handle.file->record_mapping(); });
  }
  const auto lock = lock_page_reads<std::shared_lock<std::shared_mutex>>(inode.page_read_mutex);
  const bool needs_digests = inode.needs_page_digests;
  if (needs_digests) inode.page_digests.begin_read({offset, offset + pages.size()});
  ASSIGN_OR_RETURN(const uint64_t byte_count, request.run_task(read_padded(handle, offset, pages)));
  RETURN_IF_ERROR(check_executable(request, handle));
  RETURN_IF_ERROR(check_copy_end(request, handle, offset + pages.size()));
  if (needs_digests) {
    inode.page_digests.store_digests(offset, {pages.data(), pages.size()});
    record_erasable_bytes(request, handle, {offset, {pages.data(), byte_count}});
  }
  if (byte_count < pages.size()) {
    request.get_file_system().open_files.record_candidate(handle.file_id, offset + byte_count);
    inode.local_end.limit_to(offset + byte_count, request.get_fetch_time());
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
    invalidation = file_system.inode_barrier.start_invalidation(handle.file_id);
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

Status write_back_pages(const Request& request, FuseHandle& handle, client::WritePiece pages) {
  const HandleList handles = list_mappable_handles(request, handle.file_id);
  handle.inode->kernel_size.end_growth_below(pages.offset + pages.bytes.size());
  std::vector<client::WritePiece> changes = {pages};
  const Buffer buffer = Buffer::allocate(round_up(pages.bytes.size(), get_page_size()));
  StoreCheck check(request, handle);
  std::optional<std::string> restored_pages;
  Status status;
  do {
    status = commit_stores(request, handle, handles, pages, {buffer.data(), buffer.size()}, check,
                           restored_pages, changes);
  } while (has_error(status, ErrorCode::kWouldBlock));
  if (status || request.must_restart()) return status;
  for (const auto& other_handle : handles) other_handle->has_lost_stores = true;
  for (const auto& other_handle : handles) {
    if (request.get_file_system().context.run_task(report_lost_stores(*other_handle, changes)))
      break;
  }
  // The kernel would give the error to the next close() of any descriptor, which would then neither
  // commit nor unlock, and once more to the fsync() of a later one.
  if (!request.get_file_system().open_files.record_write_back_error(handle.file_id,
                                                                    status.error().code)) {
    return status;
  }
  spdlog::warn("write-back of file {} failed: {}", handle.file_id, status.error().message);
  return {};
}

Status check_stores(const FuseHandle& handle) {
  if (!handle.has_lost_stores) return {};
  return make_error(ErrorCode::kDataLost, "stores into a mapping of file {} were not saved",
                    handle.file_id);
}

Status report_stores(const Request& request, FuseHandle& handle) {
  const auto code = request.get_file_system().open_files.take_write_back_error(handle);
  if (!code) return check_stores(handle);
  return make_error(*code, "a write-back of file {} has failed", handle.file_id);
}

Status resize_pages(const Request& request, FileId file_id, OpenInode& inode, uint64_t size,
                    absl::FunctionRef<Status()> resize) {
  const auto lock = lock_page_reads<std::unique_lock<std::shared_mutex>>(inode.page_read_mutex);
  if (inode.may_allow_stores()) {
    ASSIGN_OR_RETURN(const auto cached_size, find_cached_size(request, file_id, inode.kernel_size));
    if (cached_size) record_growth(request, inode, {*cached_size, size});
  }
  if (!inode.has_cached_pages && inode.kernel_size.get_growth().range.is_empty()) return resize();
  // The kernel zeroes the cached bytes from its size to the new one. Those that another machine has
  // written would then look like stores.
  ASSIGN_OR_RETURN(const auto outdated_size,
                   find_outdated_size(request, file_id, inode.kernel_size));
  if (outdated_size) inode.local_end.record_remote_size(*outdated_size + 1);
  RETURN_IF_ERROR(resize());
  if (outdated_size && *outdated_size < size) inode.page_digests.record_erased_tail(*outdated_size);
  return {};
}

Status truncate_pages(const Request& request, FileId file_id, uint64_t size,
                      absl::FunctionRef<Status()> truncate) {
  const auto inode = request.get_file_system().open_files.find_inode(file_id);
  if (!inode) return truncate();
  return resize_pages(request, file_id, *inode, size, [&]() -> Status {
    const uint64_t page_offset = size - size % get_page_size();
    std::optional<std::string> content;
    if (page_offset < size) content = read_mapped_page(request, file_id, page_offset);
    RETURN_IF_ERROR(truncate());
    inode->local_end.extend_to(size);
    if (content) inode->page_digests.record_truncate(size, std::move(*content));
    return {};
  });
}

}  // namespace leasefs::fuse
