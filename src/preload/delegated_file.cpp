#include "preload/delegated_file.h"

#include <absl/container/inlined_vector.h>
#include <fcntl.h>
#include <unistd.h>

namespace leasefs::preload {
namespace {

template <typename Piece>
absl::InlinedVector<Piece, 1> make_pieces(std::span<const iovec> buffers, uint64_t offset) {
  absl::InlinedVector<Piece, 1> pieces;
  for (const iovec& buffer : buffers) {
    pieces.push_back({offset, {static_cast<char*>(buffer.iov_base), buffer.iov_len}});
    offset += buffer.iov_len;
  }
  return pieces;
}

}  // namespace

void DelegatedFile::set_handle(Handle handle) {
  handle_ = std::move(handle);
  has_handle_been_set_ = true;
  has_handle_been_set_.notify_all();
}

bool DelegatedFile::is_mounted_by(uid_t user_id) {
  has_handle_been_set_.wait(false);
  return user_id == handle_.mount_user_id;
}

std::optional<Result<size_t>> DelegatedFile::run_transfer(Transfer& transfer) {
  if (!has_handle_been_set_ || is_retired_) return std::nullopt;
  const std::shared_lock lock(transfer_mutex_);
  if (!close_status_) return Result<size_t>(tl::unexpected(close_status_.error()));
  if (!handle_.file || is_retired_) return std::nullopt;
  if (transfer.offset) return transfer_at(transfer, *transfer.offset);
  // The offset stays in the kernel, where dup() and fork() share it. The seek reserves the range.
  const auto byte_count = static_cast<off_t>(transfer.byte_count);
  const off_t end = lseek(transfer.descriptor, byte_count, SEEK_CUR);
  if (end < 0) return std::nullopt;
  transfer.offset = end - byte_count;
  Result<size_t> result = transfer_at(transfer, *transfer.offset);
  const auto unused_count = byte_count - static_cast<off_t>(result.value_or(0));
  if (unused_count > 0) lseek(transfer.descriptor, -unused_count, SEEK_CUR);
  return result;
}

Result<size_t> DelegatedFile::transfer_at(const Transfer& transfer, uint64_t offset) {
  if (!transfer.is_write) {
    const auto pieces = make_pieces<client::ReadPiece>(transfer.buffers, offset);
    return handle_.context->run_task(handle_.file->read(pieces));
  }
  const auto pieces = make_pieces<client::WritePiece>(transfer.buffers, offset);
  RETURN_IF_ERROR(handle_.context->write_pieces(*handle_.file, pieces));
  return transfer.byte_count;
}

void DelegatedFile::announce_write(int descriptor, uint64_t end, uint64_t kernel_size) {
  const uint64_t query_count = query_count_;
  const bool is_size_raised = kernel_size > kMaxFileSize;
  if (is_size_raised ? query_count == announced_query_count_ : end <= kernel_size) return;
  fallocate(descriptor, FALLOC_FL_KEEP_SIZE, static_cast<off_t>(end - 1), 1);
  announced_query_count_ = query_count;
}

uint64_t DelegatedFile::get_uncommitted_end() {
  ++query_count_;
  has_handle_been_set_.wait(false);
  const std::scoped_lock lock(query_mutex_);
  uint64_t end = 0;
  if (handle_.file) {
    handle_.context->get_runtime().run_locked([&] { end = handle_.file->get_uncommitted_end(); });
  }
  return end;
}

Status DelegatedFile::sync() {
  has_handle_been_set_.wait(false);
  const std::shared_lock lock(transfer_mutex_);
  if (!handle_.file) return close_status_;
  return handle_.context->run_task(handle_.is_writable ? handle_.file->flush()
                                                       : handle_.file->sync());
}

Status DelegatedFile::retire() {
  has_handle_been_set_.wait(false);
  {
    const std::unique_lock lock(transfer_mutex_);
    if (handle_.file && get_uncommitted_end() == 0) {
      is_retired_ = true;
      return {};
    }
  }
  return close();
}

Status DelegatedFile::close() {
  has_handle_been_set_.wait(false);
  const std::unique_lock transfer_lock(transfer_mutex_);
  if (!handle_.file) return close_status_;
  close_status_ = handle_.context->run_task(handle_.file->close());
  const std::scoped_lock query_lock(query_mutex_);
  handle_.context->release(handle_.file);
  return close_status_;
}

}  // namespace leasefs::preload
