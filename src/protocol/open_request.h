// Properties of an OPEN request on which the client and the metadata server must agree.
#pragma once

#include "protocol/open_path.pb.h"

namespace leasefs {

// Set in the id of a layout that was granted without a journal record.
inline constexpr uint64_t kSoftLayoutBit = uint64_t{1} << 63;

inline bool is_soft_layout_id(uint64_t layout_id) {
  return (layout_id & kSoftLayoutBit) != 0;
}

// True if `request` needs only the permission to read, and changes no existing file.
inline bool is_read_only(const pb::Open::Request& request) {
  return request.read() && !request.write() && !request.truncate() && !request.execute() &&
         !request.must_create() && request.iomode() == pb::IOMODE_READ;
}

// False if a second execution would discard what others have written since the first, or would
// fail on the file that the first has created.
inline bool is_repeatable(const pb::Open::Request& request) {
  return !request.truncate() && !request.must_create();
}

// Returns the OPEN that `request` includes.
inline pb::Open::Request extract_open_request(const pb::OpenPath::Request& request) {
  pb::Open::Request open;
  *open.mutable_context() = request.context();
  *open.mutable_location() = request.location();
  open.set_read(request.read());
  open.set_write(true);
  open.set_iomode(pb::IOMODE_WRITE);
  open.set_append(request.append());
  open.set_shared_layout_id(request.shared_layout_id());
  return open;
}

// True if `reply` has the shared layout of `request`, and no new one.
inline bool has_joined_layout(const pb::Open::Request& request, const pb::Open::Reply& reply) {
  return request.shared_layout_id() != 0 &&
         reply.layout().layout_id() == request.shared_layout_id();
}

}  // namespace leasefs
