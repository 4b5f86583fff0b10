// The parts of the FUSE protocol that the mount speaks itself, because libfuse lacks them or varies
// by version: it reads /dev/fuse, answers INIT and SYNCFS, and encodes the replies that open a
// file. libfuse decodes and answers everything else. See journal/fuse-kernel-connection.md.
#pragma once

#include <fuse_lowlevel.h>

#include <span>

namespace leasefs::fuse {

struct FileSystem;

// The size of a buffer that holds any request.
size_t get_max_request_size();
// Returns the size of the request, 0 once the session has ended, or a negative error number.
int receive_request(FileSystem& file_system, std::span<char> buffer);
// Runs the handler of `message`, which it may modify.
void process_request(FileSystem& file_system, std::span<char> message);

// As fuse_reply_open() and fuse_reply_create(), for a handle that bypasses the page cache and whose
// writes below the end of the file share the inode lock. The kernel caches neither name nor
// attributes.
int reply_to_open(fuse_req_t request, uint64_t handle);
int reply_to_create(fuse_req_t request, const fuse_entry_param& entry, uint64_t handle);

}  // namespace leasefs::fuse
