#include "admin/transfer.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <deque>
#include <future>

#include "admin/local_destination.h"
#include "admin/mounted_inspection.h"
#include "admin/permissions.h"
#include "admin/remote_destination.h"
#include "protocol/file_usage.h"

namespace leasefs::admin {
namespace {

constexpr uint64_t kChunkSize = 8 * kMiB;
constexpr size_t kPipelineDepth = 6;

Result<system::FileDescriptor> open_local_source(const std::string& path) {
  const int descriptor =
      path == kStandardStream ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return make_system_error(errno, "open " + path);
  return system::FileDescriptor(descriptor);
}

// The chunk is short only at the end of the input.
Result<Buffer> read_local_chunk(int descriptor, const std::string& path, size_t length) {
  Buffer chunk = Buffer::allocate(length);
  size_t size = 0;
  while (size < length) {
    const ssize_t count = ::read(descriptor, chunk.data() + size, length - size);
    if (count < 0) return make_system_error(errno, "read " + path);
    if (count == 0) break;
    size += count;
  }
  chunk.resize(size);
  return chunk;
}

// Returns nullopt, with errno set, if there is no such offset, or the file does not support
// `whence`. A mount fails with EIO if the holes may be lost writes.
Result<std::optional<uint64_t>> seek_local_file(int descriptor, const std::string& path,
                                                uint64_t offset, int whence) {
  const off_t result = ::lseek(descriptor, static_cast<off_t>(offset), whence);
  if (result >= 0) return result;
  if (errno == ENXIO || errno == EINVAL || errno == ENOTSUP || errno == ESPIPE) return std::nullopt;
  return make_system_error(errno, "seek in " + path);
}

// As a rename, a copy must not put lost writes in the place of a good file.
Status check_replacing_copy(const pb::Attributes& source, std::optional<uint64_t> hole_offset,
                            const std::string& source_path, const std::string& target_path) {
  // Overwrites reduce hole_bytes, and SEEK_HOLE finds only whole blocks.
  if (!source.may_be_incomplete() ||
      (source.hole_bytes() == 0 && hole_offset.value_or(kMaxFileSize) >= source.size())) {
    return {};
  }
  return make_error(ErrorCode::kDataLost,
                    "{} may be incomplete and has holes, so it does not replace {}; copy it to "
                    "another name, or run `leasefs accept-loss` first",
                    source_path, target_path);
}

// The same for a source that may be on a mount. Keeps the descriptor's offset.
Status check_replacing_upload(int descriptor, const std::string& path,
                              const std::string& target_path) {
  ASSIGN_OR_RETURN(const auto source, read_descriptor_attributes(descriptor, path));
  if (!source || !source->may_be_incomplete()) return {};
  ASSIGN_OR_RETURN(const auto offset, seek_local_file(descriptor, path, 0, SEEK_CUR));
  ASSIGN_OR_RETURN(const auto hole_offset, seek_local_file(descriptor, path, 0, SEEK_HOLE));
  RETURN_IF_ERROR(seek_local_file(descriptor, path, offset.value_or(0), SEEK_SET));
  return check_replacing_copy(*source, hole_offset, path, target_path);
}

// Returns the first hole after the byte at `offset`. At offset 0, a mount would answer from an
// estimate, which overwrites reduce.
Result<std::optional<uint64_t>> seek_next_hole(int descriptor, const std::string& path,
                                               uint64_t offset) {
  return seek_local_file(descriptor, path, offset + 1, SEEK_HOLE);
}

// For a descriptor at offset 0, which it keeps. st_blocks may hide holes.
Result<bool> has_local_holes(int descriptor, const std::string& path, uint64_t size) {
  ASSIGN_OR_RETURN(const auto hole_offset, seek_next_hole(descriptor, path, 0));
  if (!hole_offset) return false;
  RETURN_IF_ERROR(seek_local_file(descriptor, path, 0, SEEK_SET));
  return *hole_offset < size;
}

// Moves to the first data at or after `offset`, and returns its range. After the last hole, that is
// the rest of the input, which may be empty.
Result<ByteRange> seek_local_data(int descriptor, const std::string& path, uint64_t offset) {
  ASSIGN_OR_RETURN(auto data_offset, seek_local_file(descriptor, path, offset, SEEK_DATA));
  std::optional<uint64_t> hole_offset;
  if (data_offset) {
    ASSIGN_OR_RETURN(hole_offset, seek_next_hole(descriptor, path, *data_offset));
  } else if (errno == ENXIO) {
    ASSIGN_OR_RETURN(data_offset, seek_local_file(descriptor, path, 0, SEEK_END));
  }
  const uint64_t start = std::max(data_offset.value_or(0), offset);
  const uint64_t end = hole_offset.value_or(0);
  if (::lseek(descriptor, static_cast<off_t>(start), SEEK_SET) < 0) {
    return make_system_error(errno, "seek in " + path);
  }
  return ByteRange{start, end > start ? end : kMaxFileSize};
}

// Returns an empty range after the last data below `size`.
Result<ByteRange> find_remote_data(BlockingFile& file, uint64_t offset, uint64_t size) {
  ASSIGN_OR_RETURN(const auto start, file.seek(offset, client::SeekTarget::kData));
  if (!start || *start >= size) return ByteRange{size, size};
  ASSIGN_OR_RETURN(const auto end, file.seek(*start, client::SeekTarget::kHole));
  return ByteRange{*start, std::clamp(end.value_or(size), *start + 1, size)};
}

Result<Buffer> read_remote_chunk(BlockingFile& file, uint64_t offset, uint64_t length) {
  Buffer chunk = Buffer::allocate(length);
  const client::ReadPiece piece{offset, {chunk.data(), length}};
  ASSIGN_OR_RETURN(const uint64_t count, file.read({&piece, 1}));
  if (count == length) return chunk;
  return make_error(ErrorCode::kIo, "the file was truncated to {} bytes or less during the copy",
                    offset + count);
}

Result<uint64_t> send_chunks(int descriptor, const std::string& path, uint64_t size_hint,
                             bool skips_holes, BlockingFile& file,
                             const TransferObserver& observe) {
  std::deque<std::future<Status>> writes;
  uint64_t offset = 0;
  uint64_t data_end = skips_holes ? 0 : kMaxFileSize;
  uint64_t written_end = 0;
  for (bool is_at_end = false; !is_at_end || !writes.empty();) {
    if (is_at_end || writes.size() == kPipelineDepth) {
      RETURN_IF_ERROR(writes.front().get());
      writes.pop_front();
      RETURN_IF_ERROR(observe(offset, size_hint));
      continue;
    }
    if (offset == data_end) {
      ASSIGN_OR_RETURN(const ByteRange data, seek_local_data(descriptor, path, offset));
      offset = data.offset;
      data_end = data.end;
    }
    const uint64_t length = std::min(kChunkSize, data_end - offset);
    ASSIGN_OR_RETURN(const Buffer chunk, read_local_chunk(descriptor, path, length));
    is_at_end = chunk.empty() || chunk.size() < length;
    if (chunk.empty()) continue;
    writes.push_back(std::async(std::launch::async, [&file, chunk, offset] {
      const client::WritePiece piece{offset, chunk.get_view()};
      return file.write({&piece, 1});
    }));
    written_end = offset += chunk.size();
  }
  if (written_end < offset) RETURN_IF_ERROR(file.truncate(offset));
  return offset;
}

Status receive_chunks(BlockingFile& file, uint64_t size, bool skips_holes,
                      LocalDestination& destination, const std::string& path,
                      const TransferObserver& observe) {
  const int descriptor = destination.get_descriptor();
  std::deque<std::pair<uint64_t, std::future<Result<Buffer>>>> reads;
  ByteRange unrequested{0, skips_holes ? 0 : size};
  while (unrequested.offset < size || !reads.empty()) {
    if (unrequested.offset < size && unrequested.is_empty()) {
      ASSIGN_OR_RETURN(unrequested, find_remote_data(file, unrequested.offset, size));
    } else if (unrequested.offset < size && reads.size() < kPipelineDepth) {
      const uint64_t length = std::min(kChunkSize, unrequested.end - unrequested.offset);
      reads.emplace_back(unrequested.offset,
                         std::async(std::launch::async, read_remote_chunk, std::ref(file),
                                    unrequested.offset, length));
      unrequested.offset += length;
    } else {
      const uint64_t offset = reads.front().first;
      ASSIGN_OR_RETURN(const Buffer chunk, reads.front().second.get());
      reads.pop_front();
      if (skips_holes && ::lseek(descriptor, static_cast<off_t>(offset), SEEK_SET) < 0) {
        return make_system_error(errno, "seek in " + path);
      }
      RETURN_IF_ERROR(destination.write_bytes(chunk.get_view()));
      RETURN_IF_ERROR(observe(offset + chunk.size(), size));
    }
  }
  if (!skips_holes) return {};
  if (file.get_attributes().size() < size) {
    return make_error(ErrorCode::kIo, "the file was truncated during the copy");
  }
  if (::ftruncate(descriptor, static_cast<off_t>(size)) == 0) return {};
  return make_system_error(errno, "resize " + path);
}

// Others may rename their files to the temporary name, so `created` is addressed by its id.
Status inherit_permissions(BlockingSession& session, const pb::Attributes& created,
                           const ClusterPath& destination) {
  ASSIGN_OR_RETURN(const auto replaced, find_attributes(session, destination));
  if (!replaced || !S_ISREG(replaced->mode())) return {};
  const ClusterPath path{"keep the permissions of " + destination.text,
                         make_entry_path("", created, "").location};
  const auto set_owner = [&](std::optional<uid_t> user_id, gid_t group_id) {
    pb::SetAttributes::Request request;
    if (user_id) request.set_user_id(*user_id);
    request.set_group_id(group_id);
    return session.set_attributes(path, request);
  };
  const Permissions permissions{replaced->user_id(), replaced->group_id(),
                                get_access_acl(*replaced)};
  ASSIGN_OR_RETURN(const pb::Acl acl, inherit_owner(permissions, set_owner));
  return session.set_extended_attribute(path, kAccessAclAttribute, encode_acl(acl));
}

// A new file gets no ACL from its source, so the mask must not become the rights of its group.
Result<mode_t> select_new_mode(const system::FileDescriptor& source, mode_t source_mode) {
  if (!S_ISREG(source_mode)) return DEFFILEMODE;
  const auto read_attribute = [&](char* bytes, size_t capacity) {
    return ::fgetxattr(source.get_number(), kAccessAclAttribute, bytes, capacity);
  };
  return read_local_acl(read_attribute, source_mode).map(compute_mode_without_acl);
}

}  // namespace

Result<TransferResult> upload_file(BlockingSession& session, const std::string& local_path,
                                   const ClusterPath& remote_path, pb::StripingOptions striping,
                                   const TransferObserver& observe) {
  ASSIGN_OR_RETURN(const auto source, open_local_source(local_path));
  struct stat attributes{};
  if (::fstat(source.get_number(), &attributes) != 0) return make_system_error(errno, local_path);
  if (S_ISDIR(attributes.st_mode)) return make_system_error(EISDIR, local_path);
  const bool is_regular = S_ISREG(attributes.st_mode);
  striping.set_size_hint(is_regular ? attributes.st_size : 0);
  ASSIGN_OR_RETURN(const auto destination, resolve_file_destination(session, remote_path));
  if (is_regular && destination.exists) {
    RETURN_IF_ERROR(check_replacing_upload(source.get_number(), local_path, remote_path.text));
  }

  pb::Open::Request request;
  request.set_write(true);
  request.set_create(true);
  request.set_must_create(true);
  ASSIGN_OR_RETURN(const mode_t mode, select_new_mode(source, attributes.st_mode));
  request.set_mode(destination.exists ? S_IRUSR | S_IWUSR : mode);
  request.set_umask(destination.exists ? 0 : get_umask());
  *request.mutable_striping() = striping;
  const ClusterPath temporary_path = make_sibling_path(destination, make_temporary_name());
  ASSIGN_OR_RETURN(const auto file, add_error_subject("create " + remote_path.text,
                                                      session.open_file(temporary_path, request)));
  const pb::Attributes created = file->get_attributes();
  absl::Cleanup remove_temporary_file = [&] {
    std::ignore = session.remove_entry(temporary_path, /*is_directory=*/false, created.file_id());
  };
  bool skips_holes = false;
  if (is_regular && local_path != kStandardStream) {
    ASSIGN_OR_RETURN(skips_holes,
                     has_local_holes(source.get_number(), local_path, attributes.st_size));
  }
  ASSIGN_OR_RETURN(const uint64_t byte_count,
                   send_chunks(source.get_number(), local_path, striping.size_hint(), skips_holes,
                               *file, observe));
  RETURN_IF_ERROR(file->close());
  ASSIGN_OR_RETURN(const auto named, find_attributes(session, temporary_path));
  if (!named || named->file_id() != created.file_id()) {
    return make_error(ErrorCode::kNotFound, "another program has moved or replaced {}",
                      temporary_path.text);
  }
  RETURN_IF_ERROR(inherit_permissions(session, created, destination.path));
  // The signal that cancels the transfer may also have ended the input.
  RETURN_IF_ERROR(observe(byte_count, striping.size_hint()));
  RETURN_IF_ERROR(session.rename_entry(temporary_path, destination.path));
  std::move(remove_temporary_file).Cancel();
  return TransferResult{destination.path.text, byte_count};
}

Result<TransferResult> download_file(BlockingSession& session, const ClusterPath& remote_path,
                                     const std::string& local_path,
                                     const TransferObserver& observe) {
  pb::Open::Request request;
  request.set_read(true);
  ASSIGN_OR_RETURN(const auto file, session.open_file(remote_path, request));
  const pb::Attributes attributes = file->get_attributes();
  if (attributes.is_incomplete()) {
    return make_error(ErrorCode::kDataLost,
                      "{} is incomplete, because writes to it were lost; to copy what remains, run "
                      "`leasefs accept-loss` first",
                      remote_path.text);
  }
  std::error_code error;
  if (attributes.may_be_incomplete() && local_path != "-" &&
      std::filesystem::is_regular_file(local_path, error)) {
    ASSIGN_OR_RETURN(const auto current,
                     session.get_attributes(remote_path, /*checks_rewrite=*/true));
    ASSIGN_OR_RETURN(const auto hole_offset, file->seek(0, client::SeekTarget::kHole));
    RETURN_IF_ERROR(check_replacing_copy(current, hole_offset, remote_path.text, local_path));
  }
  const mode_t mode = compute_mode_without_acl(get_access_acl(attributes));
  ASSIGN_OR_RETURN(const auto destination, LocalDestination::open(local_path, mode));
  RETURN_IF_ERROR(receive_chunks(*file, attributes.size(), !destination->is_stream(), *destination,
                                 local_path, observe));
  RETURN_IF_ERROR(file->close());
  RETURN_IF_ERROR(destination->inherit_permissions());
  RETURN_IF_ERROR(destination->save_content());
  RETURN_IF_ERROR(observe(attributes.size(), attributes.size()));
  RETURN_IF_ERROR(destination->commit());
  return TransferResult{local_path, attributes.size()};
}

}  // namespace leasefs::admin
