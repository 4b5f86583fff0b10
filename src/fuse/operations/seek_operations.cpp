// SEEK_DATA and SEEK_HOLE. The kernel answers the other kinds of lseek() itself.
#include <unistd.h>

#include "fuse/operations/operations.h"

namespace leasefs::fuse {
namespace {

// Overwrites reduce hole_bytes, and the data servers find only whole blocks.
Status record_copy_of_holes(const Request& request, FuseHandle& handle,
                            const pb::Attributes& attributes) {
  if (attributes.hole_bytes() == 0) {
    ASSIGN_OR_RETURN(const auto offset,
                     request.run_task(handle.file->seek(0, client::SeekTarget::kHole)));
    if (offset.value_or(kMaxFileSize) >= attributes.size()) return {};
  }
  request.get_file_system().refused_renames.record_sparse_copy(request, handle.file_id);
  return {};
}

// A read() writes back the stores into a mapping first, but an lseek() does not. So all bytes below
// the size count as data. Beyond it, only a seek finds the uncommitted writes of other machines.
Result<std::optional<uint64_t>> find_offset_beside_stores(const Request& request,
                                                          FuseHandle& handle, uint64_t offset,
                                                          client::SeekTarget target) {
  ASSIGN_OR_RETURN(const auto attributes, fetch_attributes(request, make_location(handle.file_id)));
  if (offset >= attributes.size()) return request.run_task(handle.file->seek(offset, target));
  if (attributes.may_be_incomplete() && !handle.is_writable) {
    RETURN_IF_ERROR(record_copy_of_holes(request, handle, attributes));
  }
  if (target == client::SeekTarget::kData) return offset;
  ASSIGN_OR_RETURN(const auto hole_offset,
                   request.run_task(handle.file->seek(attributes.size(), target)));
  return hole_offset.value_or(attributes.size());
}

Result<std::optional<uint64_t>> find_offset(const Request& request, FuseHandle& handle,
                                            uint64_t offset, client::SeekTarget target) {
  if (handle.inode->may_have_stores())
    return find_offset_beside_stores(request, handle, offset, target);
  // grep asks for the first hole of every large file, so a dense one needs no data server.
  if (offset == 0 && !handle.is_writable) {
    ASSIGN_OR_RETURN(const auto attributes,
                     fetch_attributes(request, make_location(handle.file_id)));
    if (offset >= attributes.size()) return std::nullopt;
    if (attributes.may_be_incomplete()) {
      RETURN_IF_ERROR(record_copy_of_holes(request, handle, attributes));
    }
    if (attributes.hole_bytes() == 0) {
      return target == client::SeekTarget::kData ? offset : attributes.size();
    }
  }
  return request.run_task(handle.file->seek(offset, target));
}

Status seek_file(const Request& request, fuse_ino_t /*inode*/, off_t offset, int whence,
                 fuse_file_info* info) {
  if (whence != SEEK_DATA && whence != SEEK_HOLE) {
    return make_error(ErrorCode::kInvalidArgument, "unsupported whence {}", whence);
  }
  const auto target = whence == SEEK_DATA ? client::SeekTarget::kData : client::SeekTarget::kHole;
  ASSIGN_OR_RETURN(const std::optional<uint64_t> found,
                   find_offset(request, get_handle(info), offset, target));
  if (found) {
    fuse_reply_lseek(request.get_raw(), static_cast<off_t>(*found));
  } else {
    fuse_reply_err(request.get_raw(), ENXIO);
  }
  return {};
}

}  // namespace

void add_seek_operations(fuse_lowlevel_ops& operations) {
  operations.lseek = dispatch_request<seek_file>;
}

}  // namespace leasefs::fuse
