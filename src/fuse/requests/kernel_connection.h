// The parts of the FUSE protocol that the mount speaks itself, because libfuse lacks them or varies
// by version: it reads /dev/fuse, answers INIT and SYNCFS, and encodes the replies that open a
// file. libfuse decodes and answers everything else. See journal/fuse-kernel-connection.md.
#pragma once

#include <fuse_lowlevel.h>

#include <span>

#include "fuse/requests/request_buffer.h"

namespace leasefs::fuse {

struct FileSystem;

// Returns the request, an empty one once the session has ended, or an error number.
tl::expected<std::span<char>, int> receive_request(FileSystem& file_system, RequestBuffer& buffer,
                                                   LocalTime now);
// Runs the handler of `message`, which it may modify.
void process_request(FileSystem& file_system, std::span<char> message);

// As fuse_reply_open() and fuse_reply_create(), for a handle that bypasses the page cache and whose
// writes below the end of the file share the inode lock. The kernel caches neither name nor
// attributes.
int reply_to_open(fuse_req_t request, uint64_t handle);
int reply_to_create(fuse_req_t request, const fuse_entry_param& entry, uint64_t handle);

}  // namespace leasefs::fuse
