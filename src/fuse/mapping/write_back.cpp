// Saves the stores in the pages that the kernel writes back. See page_digests.h and last_page.h.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "fuse/operations/operations.h"

namespace leasefs::fuse {
namespace {

using WritePieces = std::vector<client::WritePiece>;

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

Task<Result<bool>> is_range_idle(FuseHandle& handle, ByteRange range) {
  const std::shared_ptr<client::File> file = handle.file;
  if (!file) co_return make_error(ErrorCode::kBadHandle, "the handle is closed");
  co_return co_await file->is_range_idle(range);
}

Task<Status> report_lost_stores(FuseHandle& handle, std::span<const client::WritePiece> stores,
                                const Error& error) {
  const std::shared_ptr<client::File> file = handle.file;
  if (!file) co_return make_error(ErrorCode::kBadHandle, "the handle is closed");
  // After a conflict, `stores` includes the bytes that another machine has saved.
  co_return co_await file->report_lost_writes(stores, error.code == ErrorCode::kDataLost);
}

// Joins adjacent pieces, which must then be adjacent in memory too.
void append_pieces(WritePieces& pieces, const WritePieces& added_pieces) {
  for (const client::WritePiece& piece : added_pieces) {
    if (!pieces.empty() && pieces.back().offset + pieces.back().bytes.size() == piece.offset) {
      std::string_view& bytes = pieces.back().bytes;
      bytes = {bytes.data(), bytes.size() + piece.bytes.size()};
    } else {
      pieces.push_back(piece);
    }
  }
}

// One WRITE request for the page cache.
class WriteBack {
 public:
  WriteBack(const Request& request, FuseHandle& handle, client::WritePiece pages)
      : request_(request),
        handle_(handle),
        digests_(handle.inode->page_digests),
        pages_(pages),
        content_(Buffer::allocate(round_up(pages.bytes.size(), get_page_size()))),
        check_(request, handle),
        lost_pieces_{pages} {
    if (pages.bytes.size() < content_.size()) {
      pinned_size_ = find_pinned_size(request, *handle.inode, pages.offset + pages.bytes.size());
    }
  }

  // Saves every page that can be saved. After kWouldBlock, call it again.
  Status commit_stores(const HandleList& mappable_handles) {
    const std::span<char> content(content_.data(), content_.size());
    // A write that the comparison does not see must outrank the stores. At most every second byte
    // starts a run of them.
    const ByteRange range{pages_.offset, pages_.offset + content.size()};
    ASSIGN_OR_RETURN(const client::ReservedStamps stamps,
                     request_.run_task(handle_.file->reserve_stamps(range, content.size() / 2)));
    unit_size_ = 1;
    if (handle_.inode->direct_write_count == 0) {
      ASSIGN_OR_RETURN(const auto attributes,
                       fetch_attributes(request_, make_location(handle_.file_id)));
      ASSIGN_OR_RETURN(unit_size_, choose_store_unit(attributes, range));
      // Holes of less than a page may be zeros that were stored into the last one.
      is_sparse_ = attributes.hole_bytes() >= get_page_size();
    }
    ASSIGN_OR_RETURN(const uint64_t byte_count,
                     request_.run_task(check_.read_content(pages_.offset, content)));
    check_.record_partial_write(pages_);
    changes_.clear();
    lost_pieces_.clear();
    comparable_pages_.clear();
    loss_ = {};
    // Another machine's truncate has discarded the stores past the end of the file.
    for (size_t start = 0; start < byte_count; start += get_page_size()) {
      compare_page(start, std::min<size_t>(byte_count - start, get_page_size()));
    }
    if (const Status status = write_changes(mappable_handles, stamps); !status) {
      for (const client::WritePiece& page : comparable_pages_) {
        add_lost_pieces(find_differences(page, get_content(page), /*unit_size=*/1));
      }
      return status;
    }
    for (const client::WritePiece& page : comparable_pages_) {
      const std::span<char> saved_page = get_content(page);
      std::fill(std::ranges::copy(page.bytes, saved_page.begin()).out, saved_page.end(), '\0');
      digests_.store_digests(page.offset, {saved_page.data(), saved_page.size()});
    }
    return loss_;
  }

  // After a failure, the bytes that may have had stores and are not saved.
  [[nodiscard]] const WritePieces& get_lost_pieces() const { return lost_pieces_; }

 private:
  // Returns the unit in which a write-back may save unchanged bytes with its stores. Fetch
  // `attributes` and call it after reserving the stamps and before reading the file, while the
  // mount has no direct write. Unchanged bytes would overwrite a write that has an earlier stamp
  // and that the read does not see, so there must be no such write in `range`.
  Result<size_t> choose_store_unit(const pb::Attributes& attributes, ByteRange range) const {
    // A store into a part of a page must not count as a rewrite of the lost bytes in the rest.
    if (attributes.is_incomplete() || attributes.may_be_incomplete()) return 1;
    // is_only_writer() would miss a call that a recall has split, whose layout has no segment.
    if (attributes.open_transaction_count() == 1) return get_page_size();
    ASSIGN_OR_RETURN(const bool is_idle, request_.run_task(is_range_idle(handle_, range)));
    return is_idle ? get_page_size() : 1;
  }

  std::span<char> get_content(client::WritePiece page) const {
    return {content_.data() + (page.offset - pages_.offset), get_page_size()};
  }

  void add_lost_pieces(const WritePieces& pieces) {
    lost_pieces_.insert(lost_pieces_.end(), pieces.begin(), pieces.end());
  }

  // The file has `length` bytes in the page at `start` of `pages_`.
  void compare_page(size_t start, size_t length) {
    const uint64_t offset = pages_.offset + start;
    const size_t protected_length = digests_.get_protected_length(offset);
    const client::WritePiece page{offset,
                                  pages_.bytes.substr(start, std::min(length, protected_length))};
    const std::span<char> content = get_content(page);
    const client::WritePiece tail{offset + page.bytes.size(),
                                  {content.data() + page.bytes.size(), length - page.bytes.size()}};
    const bool has_tail_data = has_nonzero_byte(tail.bytes);
    // A write call that has not returned replaces any store in its range.
    const bool is_tail_lost =
        !tail.bytes.empty() &&
        (protected_length < length ||
         (handle_.inode->kernel_size.find_write_start(offset + length) > tail.offset &&
          !confirm_pinned_size(request_, pinned_size_)));
    if (digests_.check_unchanged(page, content)) {
      comparable_pages_.push_back(page);
      append_pieces(changes_, find_changes(page));
    } else {
      add_lost_pieces(find_differences(page, content, /*unit_size=*/1));
      loss_ = make_error(ErrorCode::kDataLost,
                         "the mapped page at offset {} has stores, but was changed by another "
                         "writer after it was read",
                         offset);
    }
    if (is_tail_lost) {
      lost_pieces_.push_back(tail);
      loss_ = make_error(ErrorCode::kDataLost,
                         "the kernel may have discarded stores between offsets {} and {}, while "
                         "another machine could extend the file there",
                         tail.offset, offset + length);
    } else if (has_tail_data) {
      // It is from a write call that has not returned, and the kernel has zeroed it in the page.
      digests_.record_direct_write({tail.offset, offset + length});
    }
  }

  WritePieces find_changes(client::WritePiece page) {
    if (unit_size_ == 1 || digests_.has_direct_write({page.offset, page.offset + 1})) {
      return find_differences(page, get_content(page), /*unit_size=*/1);
    }
    // The metadata server presumes that each written byte fills a hole.
    return is_sparse_ ? digests_.find_sparse_file_changes(page, get_content(page))
                      : find_differences(page, get_content(page), unit_size_);
  }

  Status write_changes(const HandleList& mappable_handles, const client::ReservedStamps& stamps) {
    if (changes_.empty()) return {};
    RETURN_IF_ERROR(check_possible_origins(request_, mappable_handles));
    RETURN_IF_ERROR(request_.get_file_system().context.run_task(
        handle_.file->write_with_stamps(changes_, stamps), &check_));
    return request_.run_task(handle_.file->flush());  // No close() follows a munmap().
  }

  const Request& request_;
  FuseHandle& handle_;
  PageDigests& digests_;
  const client::WritePiece pages_;  // The kernel ends them at its cached size.
  const Buffer content_;            // The same pages of the file.
  PinnedSize pinned_size_;          // When the request arrived.
  StoreCheck check_;
  size_t unit_size_ = 1;
  bool is_sparse_ = false;
  WritePieces comparable_pages_;  // Those that differ from the file only in their stores.
  WritePieces changes_;
  WritePieces lost_pieces_;
  Status loss_;
};

}  // namespace

Status write_back_pages(const Request& request, FuseHandle& handle, client::WritePiece pages) {
  const HandleList handles = list_mappable_handles(request, handle.file_id);
  WriteBack write_back(request, handle, pages);
  Status status;
  do {
    status = write_back.commit_stores(handles);
  } while (has_error(status, ErrorCode::kWouldBlock));
  if (status || request.must_restart()) return status;
  FileSystem& file_system = request.get_file_system();
  for (const auto& other_handle : handles) other_handle->has_lost_stores = true;
  abandon_last_page(request, *handle.inode);
  for (const auto& other_handle : handles) {
    const WritePieces& pieces = write_back.get_lost_pieces();
    if (file_system.context.run_task(report_lost_stores(*other_handle, pieces, status.error())))
      break;
  }
  // The kernel would give the error to the next close() of any descriptor, which would then neither
  // commit nor unlock, and once more to the fsync() of a later one.
  if (!file_system.open_files.record_write_back_error(handle.file_id, status.error().code)) {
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

}  // namespace leasefs::fuse
