// Requests that list directories.
#include "fuse/operations/operations.h"

namespace leasefs::fuse {
namespace {

// An open directory stream. The offset of an entry is its index, so the entries read so far are
// kept for seekdir(). The kernel sends one request at a time for a stream.
struct DirectoryStream {
  struct Entry {
    std::string name;
    FileId file_id;
    mode_t mode;
  };

  std::vector<Entry> entries;
  bool has_more = true;
};

Status fetch_next_page(const Request& request, fuse_ino_t inode, DirectoryStream& stream) {
  pb::ReadDirectory::Request message;
  *message.mutable_location() = make_location(inode);
  if (!stream.entries.empty()) message.set_start_after(stream.entries.back().name);
  message.set_needs_lease(
      !request.get_file_system().leased_inodes.is_changing_names(request.get_thread_id()));
  ASSIGN_OR_RETURN(const auto reply, request.call(std::move(message)));
  if (stream.entries.empty()) {
    stream.entries = {{".", get_file_id(inode), S_IFDIR}, {"..", reply.parent_id(), S_IFDIR}};
  }
  for (const pb::DirectoryEntry& entry : reply.entries()) {
    stream.entries.push_back(
        {entry.name(), entry.attributes().file_id(), entry.attributes().mode()});
  }
  stream.has_more = reply.has_more() && !reply.entries().empty();
  return {};
}

Status open_directory(const Request& request, fuse_ino_t /*inode*/, fuse_file_info* info) {
  info->fh = reinterpret_cast<uintptr_t>(new DirectoryStream);
  if (fuse_reply_open(request.get_raw(), info) != 0) delete &get_handle<DirectoryStream>(info);
  return {};
}

Status read_directory(const Request& request, fuse_ino_t inode, size_t capacity, off_t offset,
                      fuse_file_info* info) {
  auto& stream = get_handle<DirectoryStream>(info);
  if (offset == 0) stream = {};
  auto index = static_cast<size_t>(offset);
  while (index >= stream.entries.size() && stream.has_more) {
    RETURN_IF_ERROR(fetch_next_page(request, inode, stream));
  }
  const Buffer buffer = Buffer::allocate(capacity);
  size_t size = 0;
  for (; index < stream.entries.size(); ++index) {
    const DirectoryStream::Entry& entry = stream.entries[index];
    const struct stat status = {.st_ino = entry.file_id, .st_mode = entry.mode};
    const size_t entry_size =
        fuse_add_direntry(request.get_raw(), buffer.data() + size, capacity - size,
                          entry.name.c_str(), &status, static_cast<off_t>(index + 1));
    if (entry_size > capacity - size) break;
    size += entry_size;
  }
  fuse_reply_buf(request.get_raw(), buffer.data(), size);
  return {};
}

Status release_directory(const Request& request, fuse_ino_t /*inode*/, fuse_file_info* info) {
  delete &get_handle<DirectoryStream>(info);
  return request.reply_status();
}

}  // namespace

// Namespace changes are durable when they return, so the kernel's default for fsyncdir is right.
void add_directory_operations(fuse_lowlevel_ops& operations) {
  operations.opendir = dispatch_request<open_directory>;
  operations.readdir = dispatch_request<read_directory>;
  operations.releasedir = dispatch_request<release_directory>;
}

}  // namespace leasefs::fuse
