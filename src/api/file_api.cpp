// The functions of leasefs.h that open and use a file.
#include <absl/container/inlined_vector.h>

#include "api/caller_buffers.h"
#include "api/handles.h"
#include "protocol/lock_range.h"

using namespace leasefs;
using namespace leasefs::api;

static_assert(+LEASEFS_IOMODE_READ == pb::IOMODE_READ &&
              +LEASEFS_IOMODE_WRITE == pb::IOMODE_WRITE &&
              +LEASEFS_IOMODE_EXCLUSIVE == pb::IOMODE_EXCLUSIVE);
static_assert(+LEASEFS_LOCK_SHARED == pb::LOCK_TYPE_SHARED &&
              +LEASEFS_LOCK_EXCLUSIVE == pb::LOCK_TYPE_EXCLUSIVE);

namespace {

constexpr int kSupportedFlags = O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC | O_NOFOLLOW | O_CLOEXEC;

template <typename T>
T run_task(leasefs_file* file, Task<T> task) {
  return file->client->context.run_task(std::move(task));
}

// For tasks that change the file.
template <typename T>
T run_modification(leasefs_file* file, Task<T> task) {
  return file->client->context.run_task(std::move(task), file->client);
}

int check_flags(int flags) {
  if ((flags & ~kSupportedFlags) != 0) {
    return report_error(EINVAL, fmt::format("unsupported flags {:#o}", flags & ~kSupportedFlags));
  }
  if ((flags & O_ACCMODE) == O_ACCMODE || (flags & (O_ACCMODE | O_TRUNC)) == (O_RDONLY | O_TRUNC)) {
    return report_error(EINVAL, fmt::format("invalid access mode in flags {:#o}", flags));
  }
  return 0;
}

pb::Open::Request make_open_request(const char* path, int flags, uint32_t mode,
                                    const leasefs_open_options& options) {
  pb::Open::Request request;
  request.set_read((flags & O_ACCMODE) != O_WRONLY);
  request.set_write((flags & O_ACCMODE) != O_RDONLY);
  request.set_create((flags & O_CREAT) != 0);
  request.set_must_create(request.create() && (flags & O_EXCL) != 0);
  request.set_truncate((flags & O_TRUNC) != 0);
  request.set_mode(mode & 07777);
  *request.mutable_location() =
      make_location(path, (flags & O_NOFOLLOW) == 0 && !request.must_create());
  pb::StripingOptions& striping = *request.mutable_striping();
  striping.set_size_hint(options.size_hint);
  striping.set_stripe_unit(options.stripe_unit);
  striping.set_stripe_count(options.stripe_count);
  striping.set_mirror_count(options.mirror_count);
  return request;
}

// Returns the total size of `pieces`, or reports why they are invalid.
template <typename Piece>
int64_t check_pieces(const leasefs_file* file, const Piece* pieces, size_t piece_count) {
  RETURN_IF_NEGATIVE(piece_count == 0 ? check_call(file) : check_call(file, {{pieces, "pieces"}}));
  uint64_t total_size = 0;
  for (const Piece& piece : std::span(pieces, piece_count)) {
    if (piece.size > 0) RETURN_IF_NEGATIVE(check_arguments({{piece.data, "data"}}));
    if (piece.size > kMaxFileSize - total_size) {
      return report_error(EINVAL, fmt::format("the total size exceeds {}", kMaxFileSize));
    }
    total_size += piece.size;
  }
  return static_cast<int64_t>(total_size);
}

std::string_view prepare_source(leasefs_file* file, const leasefs_write_piece& piece,
                                BounceBuffers& bounce_buffers) {
  if (!file->client->has_written) file->client->has_written = true;
  prefault_buffer(piece.data, piece.size);
  return bounce_buffers.replace_source({static_cast<const char*>(piece.data), piece.size});
}

// Writes buffer at most `write_buffer` bytes, and reads a half of that. Size classes add up to a
// half, and decompression a second buffer.
std::optional<MemoryReservation> reserve_memory(const leasefs_file* file, uint64_t byte_count,
                                                size_t piece_count) {
  constexpr size_t kMaxBytesPerPiece = 128;
  const uint64_t max_bytes = file->client->context.get_config().session.write_buffer_bytes;
  return MemoryReservation::try_create(std::min(3 * byte_count, max_bytes / 2 * 3) +
                                       piece_count * kMaxBytesPerPiece);
}

int check_allocations(const BounceBuffers& bounce_buffers) {
  const size_t size = bounce_buffers.get_failed_allocation_size();
  if (size == 0) return 0;
  return report_error(ENOMEM,
                      fmt::format("cannot allocate {} bytes for a copy of a mapped buffer", size));
}

uint64_t get_known_size(leasefs_file* file) {
  uint64_t size = 0;
  file->client->context.get_runtime().run_locked(
      [&] { size = file->file->get_attributes().size(); });
  return size;
}

// Prefaults the part of each buffer that lies below the file size. The rest may be inaccessible.
Status prepare_destinations(leasefs_file* file, std::span<client::ReadPiece> pieces,
                            BounceBuffers& bounce_buffers) {
  uint64_t size = get_known_size(file);
  if (std::ranges::any_of(pieces, [&](const client::ReadPiece& piece) {
        return get_filled_size(piece, size) < piece.destination.size();
      })) {
    // Another client may have extended the file. A read at the known size updates that size.
    char byte = 0;
    const client::ReadPiece probe{size, {&byte, 1}};
    const auto result = run_task(file, file->file->read({&probe, 1}));
    // Any other error either concerns only that byte or recurs in the caller's read.
    if (has_error(result, ErrorCode::kTimeout)) return tl::unexpected(result.error());
    size = get_known_size(file);
  }
  for (client::ReadPiece& piece : pieces) {
    prefault_buffer(piece.destination.data(), get_filled_size(piece, size));
    piece.destination = bounce_buffers.replace_destination(piece);
  }
  return {};
}

Result<ByteRange> make_range(uint64_t offset, uint64_t length, uint64_t max_end = kMaxFileSize) {
  if (offset >= max_end) {
    return make_error(ErrorCode::kInvalidArgument, "offset {} is not below {}", offset, max_end);
  }
  const bool is_unbounded = length == 0 || length > max_end - offset;
  return ByteRange{offset, is_unbounded ? max_end : offset + length};
}

Task<Status> set_lock(leasefs_file* file, uint64_t offset, uint64_t length, pb::LockType type,
                      bool wait) {
  CO_ASSIGN_OR_RETURN(const ByteRange range, make_range(offset, length, kWholeLockRange.end));
  pb::FileLock lock;
  lock.set_type(type);
  *lock.mutable_range() = encode_range(range);
  lock.set_owner(file->lock_owner);
  if (type != pb::LOCK_TYPE_UNLOCKED) lock.set_process_id(getpid());
  co_return co_await file->file->set_lock(std::move(lock), wait, {});
}

int lock_range(leasefs_file* file, uint64_t offset, uint64_t length, int type, bool wait) {
  RETURN_IF_NEGATIVE(check_call(file));
  if (type != LEASEFS_LOCK_SHARED && type != LEASEFS_LOCK_EXCLUSIVE) {
    return report_error(EINVAL, fmt::format("invalid lock type {}", type));
  }
  return report_outcome(
      run_task(file, set_lock(file, offset, length, static_cast<pb::LockType>(type), wait)));
}

Task<Status> close_file(leasefs_file* file) {
  // In this order, one request commits and closes.
  const Status closed = co_await file->file->close();
  const Status unlocked = co_await set_lock(file, 0, 0, pb::LOCK_TYPE_UNLOCKED, false);
  file->file.reset();
  co_return closed ? unlocked : closed;
}

}  // namespace

int leasefs_open(leasefs_client* client, const char* path, int flags, uint32_t mode,
                 const leasefs_open_options* options, leasefs_file** file) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_call(client, {{path, "path"}, {static_cast<void*>(file), "file"}}));
  *file = nullptr;
  RETURN_IF_NEGATIVE(check_flags(flags));
  const leasefs_open_options chosen = options == nullptr ? leasefs_open_options{} : *options;
  const uint64_t lock_owner = client->next_lock_owner++;
  auto opened = client->context.run_task(
      client->session->open(
          make_open_request(path, flags, mode, chosen),
          {.relaxed_ordering = chosen.relaxed_ordering != 0, .lock_owner = lock_owner}),
      (flags & (O_CREAT | O_TRUNC)) != 0 ? client : nullptr);
  if (!opened) return report_error(opened.error());
  const bool is_writable = (flags & O_ACCMODE) != O_RDONLY;
  if (is_writable) client->writable_files.add_file((*opened)->get_file_id());
  *file = new leasefs_file{client, std::move(*opened), lock_owner, is_writable};
  ++client->open_file_count;
  return 0;
}

int leasefs_close(leasefs_file* file) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_call(file));
  const std::unique_ptr<leasefs_file> owner(file);
  const FileId file_id = file->file->get_file_id();
  const Status status = run_task(file, close_file(file));
  if (file->is_writable) file->client->writable_files.remove_file(file_id);
  --file->client->open_file_count;
  return report_outcome(status);
}

int leasefs_fsync(leasefs_file* file) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_call(file));
  return report_outcome(run_task(file, file->file->sync()));
}

int64_t leasefs_pwrite(leasefs_file* file, const void* data, size_t size, uint64_t offset) {
  const leasefs_write_piece piece{offset, data, size};
  return leasefs_pwritev(file, &piece, 1);
}

int64_t leasefs_pwritev(leasefs_file* file, const leasefs_write_piece* pieces, size_t piece_count) {
  const ErrnoGuard errno_guard;
  const int64_t total_size = check_pieces(file, pieces, piece_count);
  if (total_size < 0) return total_size;
  if (piece_count == 1 &&
      file->client->context.try_write_piece(
          *file->file, {pieces->offset, {static_cast<const char*>(pieces->data), pieces->size}})) {
    return total_size;
  }
  const auto reservation = reserve_memory(file, total_size, piece_count);
  if (!reservation) return report_lack_of_memory();
  absl::InlinedVector<client::WritePiece, 1> converted;
  converted.reserve(piece_count);
  BounceBuffers bounce_buffers(file->client->writable_files);
  for (const leasefs_write_piece& piece : std::span(pieces, piece_count)) {
    converted.push_back({piece.offset, prepare_source(file, piece, bounce_buffers)});
  }
  RETURN_IF_NEGATIVE(check_allocations(bounce_buffers));
  RETURN_IF_NEGATIVE(
      report_outcome(file->client->context.write_pieces(*file->file, converted, file->client)));
  return total_size;
}

int64_t leasefs_append(leasefs_file* file, const void* data, size_t size, uint64_t* offset) {
  const ErrnoGuard errno_guard;
  const leasefs_write_piece piece{0, data, size};
  const int64_t total_size = check_pieces(file, &piece, 1);
  if (total_size < 0) return total_size;
  const auto reservation = reserve_memory(file, total_size, 1);
  if (!reservation) return report_lack_of_memory();
  BounceBuffers bounce_buffers(file->client->writable_files);
  const std::string_view source = prepare_source(file, piece, bounce_buffers);
  RETURN_IF_NEGATIVE(check_allocations(bounce_buffers));
  const auto appended = run_modification(file, file->file->append(source));
  if (!appended) return report_error(appended.error());
  if (offset != nullptr) *offset = *appended;
  return total_size;
}

int64_t leasefs_pread(leasefs_file* file, void* data, size_t size, uint64_t offset) {
  const leasefs_read_piece piece{offset, data, size};
  return leasefs_preadv(file, &piece, 1);
}

int64_t leasefs_preadv(leasefs_file* file, const leasefs_read_piece* pieces, size_t piece_count) {
  const ErrnoGuard errno_guard;
  const int64_t total_size = check_pieces(file, pieces, piece_count);
  if (total_size < 0) return total_size;
  const auto reservation = reserve_memory(file, total_size, piece_count);
  if (!reservation) return report_lack_of_memory();
  if (piece_count == 1) {
    if (const auto buffers = file->file->try_read(pieces->offset, pieces->size)) {
      copy_buffers(*buffers, static_cast<char*>(pieces->data));
      return total_size;
    }
  }
  absl::InlinedVector<client::ReadPiece, 1> converted;
  converted.reserve(piece_count);
  for (const leasefs_read_piece& piece : std::span(pieces, piece_count)) {
    converted.push_back({piece.offset, {static_cast<char*>(piece.data), piece.size}});
  }
  BounceBuffers bounce_buffers(file->client->writable_files);
  if (file->client->has_written) {
    RETURN_IF_NEGATIVE(report_outcome(prepare_destinations(file, converted, bounce_buffers)));
    RETURN_IF_NEGATIVE(check_allocations(bounce_buffers));
  }
  const auto byte_count = run_task(file, file->file->read(converted));
  if (byte_count) bounce_buffers.copy_to_destinations(converted, *byte_count);
  return byte_count ? static_cast<int64_t>(*byte_count) : report_error(byte_count.error());
}

int leasefs_ftruncate(leasefs_file* file, uint64_t size) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_call(file));
  return report_outcome(run_modification(file, file->file->truncate(size, false)));
}

int leasefs_extend_file(leasefs_file* file, uint64_t size) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_call(file));
  return report_outcome(run_modification(file, file->file->truncate(size, true)));
}

int leasefs_fstat(leasefs_file* file, leasefs_attributes* attributes) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_call(file, {{attributes, "attributes"}}));
  *attributes = convert_attributes(run_task(file, file->file->commit_and_get_attributes()));
  return 0;
}

int leasefs_acquire_layout(leasefs_file* file, uint64_t offset, uint64_t length, int iomode) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_call(file));
  const Result<ByteRange> range = make_range(offset, length);
  if (!range) return report_error(range.error());
  return report_outcome(
      run_task(file, file->file->acquire_layout(*range, static_cast<pb::Iomode>(iomode))));
}

int leasefs_return_layout(leasefs_file* file, uint64_t offset, uint64_t length) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_call(file));
  const Result<ByteRange> range = make_range(offset, length);
  if (!range) return report_error(range.error());
  return report_outcome(run_task(file, file->file->return_layout(*range)));
}

int leasefs_lock_range(leasefs_file* file, uint64_t offset, uint64_t length, int type) {
  const ErrnoGuard errno_guard;
  return lock_range(file, offset, length, type, true);
}

int leasefs_try_lock_range(leasefs_file* file, uint64_t offset, uint64_t length, int type) {
  const ErrnoGuard errno_guard;
  return lock_range(file, offset, length, type, false);
}

int leasefs_unlock_range(leasefs_file* file, uint64_t offset, uint64_t length) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_call(file));
  return report_outcome(
      run_task(file, set_lock(file, offset, length, pb::LOCK_TYPE_UNLOCKED, false)));
}
