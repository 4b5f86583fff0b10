// Fills the kernel's page cache and writes it back, for mappings. See page_digests.h.
#include <algorithm>
#include <cstring>

#include "fuse/operations.h"

namespace leasefs::fuse {
namespace {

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

// Narrows `changes` to the bytes of `pages` that differ from the file, once it knows them.
Status commit_stores(const Request& request, FuseHandle& handle, const HandleList& mappable_handles,
                     client::WritePiece pages, std::vector<client::WritePiece>& changes) {
  const Buffer buffer = Buffer::allocate(round_up(pages.bytes.size(), get_page_size()));
  const std::span<char> content(buffer.data(), buffer.size());
  ASSIGN_OR_RETURN(const uint64_t byte_count,
                   request.run_task(read_padded(handle, pages.offset, content)));
  // Another machine's truncate has discarded the stores past the end of the file.
  const client::WritePiece remaining{pages.offset, pages.bytes.substr(0, byte_count)};
  PageDigests& digests = handle.inode->page_digests;
  const Status page_status = digests.check_unchanged(remaining, content);
  changes = find_differences(remaining, content);
  RETURN_IF_ERROR(page_status);
  if (!changes.empty()) {
    RETURN_IF_ERROR(check_possible_origins(request, mappable_handles));
    RETURN_IF_ERROR(request.run_task(handle.file->write(changes)));
    RETURN_IF_ERROR(request.run_task(handle.file->flush()));  // No close() follows a munmap().
  }
  std::ranges::copy(pages.bytes, content.begin());
  digests.store_digests(pages.offset, buffer.get_view());
  return {};
}

Task<Status> report_lost_stores(FuseHandle& handle, std::span<const client::WritePiece> stores) {
  const std::shared_ptr<client::File> file = handle.file;
  if (!file) co_return make_error(ErrorCode::kBadHandle, "the handle is closed");
  co_return co_await file->report_lost_writes(stores);
}

}  // namespace

Result<uint64_t> read_pages(const Request& request, FuseHandle& handle, uint64_t offset,
                            std::span<char> pages) {
  OpenInode& inode = *handle.inode;
  inode.has_cached_pages = true;
  const bool needs_digests = inode.needs_page_digests;
  if (needs_digests) inode.page_digests.begin_read({offset, offset + pages.size()});
  ASSIGN_OR_RETURN(const uint64_t byte_count, request.run_task(read_padded(handle, offset, pages)));
  RETURN_IF_ERROR(check_executable(request, handle));
  if (needs_digests) inode.page_digests.store_digests(offset, {pages.data(), pages.size()});
  if (byte_count < pages.size()) inode.kernel_size.add_candidate(offset + byte_count);
  return byte_count;
}

Status write_back_pages(const Request& request, FuseHandle& handle, client::WritePiece pages) {
  const HandleList handles = list_mappable_handles(request, handle.file_id);
  std::vector<client::WritePiece> changes = {pages};
  Status status = commit_stores(request, handle, handles, pages, changes);
  if (status || request.must_restart()) return status;
  // The kernel reports the error to only one close(), and munmap() reports none.
  for (const auto& other_handle : handles) other_handle->has_lost_stores = true;
  for (const auto& other_handle : handles) {
    if (request.get_file_system().context.run_task(report_lost_stores(*other_handle, changes)))
      break;
  }
  return status;
}

Status check_stores(const FuseHandle& handle) {
  if (!handle.has_lost_stores) return {};
  return make_error(ErrorCode::kDataLost, "stores into a mapping of file {} were not saved",
                    handle.file_id);
}

void prepare_page_truncate(const Request& request, FileId file_id, uint64_t size) {
  const uint64_t page_offset = size - size % get_page_size();
  if (page_offset == size) return;
  for (const auto& handle : list_mappable_handles(request, file_id)) {
    PageDigests& digests = handle->inode->page_digests;
    if (!digests.has_page(page_offset)) return;
    std::string content(get_page_size(), '\0');
    if (!request.run_task(read_padded(*handle, page_offset, content))) continue;
    digests.record_truncate(size, std::move(content));
    return;
  }
}

}  // namespace leasefs::fuse
