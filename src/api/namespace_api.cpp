// The functions of leasefs.h that act on paths.
#include <sys/stat.h>

#include "api/handles.h"
#include "protocol/listing.h"
#include "protocol/system_attributes.h"

using namespace leasefs;
using namespace leasefs::api;

static_assert(LEASEFS_MAX_PATH_LENGTH == kMaxPathLength);

namespace {

template <typename Request>
auto send_request(leasefs_client* client, Request request) {
  return client->context.run_task(client->session->call(std::move(request)), client);
}

// Sends `request` for `path`. Returns 0 and fills `reply` if that is not null, or reports the
// error.
template <typename M>
int call_on_path(leasefs_client* client, const char* path, bool follow_symlink,
                 typename M::Request request, typename M::Reply* reply = nullptr) {
  RETURN_IF_NEGATIVE(check_call(client, {{path, "path"}}));
  *request.mutable_location() = make_location(path, follow_symlink);
  auto result = send_request(client, std::move(request));
  if (result && reply != nullptr) *reply = std::move(*result);
  return report_outcome(result);
}

template <typename M>
int call_on_two_paths(leasefs_client* client, const char* source_path, const char* target_path) {
  RETURN_IF_NEGATIVE(
      check_call(client, {{source_path, "source_path"}, {target_path, "target_path"}}));
  typename M::Request request;
  *request.mutable_source() = make_location(source_path, false);
  *request.mutable_target() = make_location(target_path, false);
  return report_outcome(send_request(client, std::move(request)));
}

int get_attributes(leasefs_client* client, const char* path, bool follow_symlink,
                   leasefs_attributes* attributes) {
  RETURN_IF_NEGATIVE(check_arguments({{attributes, "attributes"}}));
  pb::Stat::Reply reply;
  RETURN_IF_NEGATIVE(call_on_path<pb::Stat>(client, path, follow_symlink, {}, &reply));
  *attributes = convert_attributes(reply.attributes());
  return 0;
}

}  // namespace

int leasefs_stat(leasefs_client* client, const char* path, leasefs_attributes* attributes) {
  const ErrnoGuard errno_guard;
  return get_attributes(client, path, true, attributes);
}

int leasefs_lstat(leasefs_client* client, const char* path, leasefs_attributes* attributes) {
  const ErrnoGuard errno_guard;
  return get_attributes(client, path, false, attributes);
}

// Callers allocate leasefs_attributes, so a new field would overrun the buffers of older programs.
int leasefs_is_incomplete(leasefs_client* client, const char* path) {
  const ErrnoGuard errno_guard;
  pb::Stat::Reply reply;
  pb::Stat::Request request;
  request.set_checks_rewrite(true);
  RETURN_IF_NEGATIVE(call_on_path<pb::Stat>(client, path, true, std::move(request), &reply));
  return reply.attributes().is_incomplete() ? 1 : 0;
}

int leasefs_accept_loss(leasefs_client* client, const char* path) {
  const ErrnoGuard errno_guard;
  pb::SetExtendedAttribute::Request request;
  request.set_name(kAcceptLossAttribute);
  request.set_value("1");
  return call_on_path<pb::SetExtendedAttribute>(client, path, true, std::move(request));
}

int leasefs_mkdir(leasefs_client* client, const char* path, uint32_t mode) {
  const ErrnoGuard errno_guard;
  pb::MakeNode::Request request;
  request.set_mode(S_IFDIR | (mode & 07777));
  return call_on_path<pb::MakeNode>(client, path, false, std::move(request));
}

int leasefs_rmdir(leasefs_client* client, const char* path) {
  const ErrnoGuard errno_guard;
  pb::Remove::Request request;
  request.set_is_directory(true);
  return call_on_path<pb::Remove>(client, path, false, std::move(request));
}

int leasefs_unlink(leasefs_client* client, const char* path) {
  const ErrnoGuard errno_guard;
  return call_on_path<pb::Remove>(client, path, false, {});
}

int leasefs_rename(leasefs_client* client, const char* source_path, const char* target_path) {
  const ErrnoGuard errno_guard;
  return call_on_two_paths<pb::Rename>(client, source_path, target_path);
}

int leasefs_link(leasefs_client* client, const char* source_path, const char* target_path) {
  const ErrnoGuard errno_guard;
  return call_on_two_paths<pb::Link>(client, source_path, target_path);
}

int leasefs_symlink(leasefs_client* client, const char* contents, const char* path) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_arguments({{contents, "contents"}}));
  pb::MakeNode::Request request;
  request.set_mode(S_IFLNK | 0777);
  request.set_symlink_target(contents);
  return call_on_path<pb::MakeNode>(client, path, false, std::move(request));
}

int64_t leasefs_readlink(leasefs_client* client, const char* path, char* contents,
                         size_t capacity) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_arguments({{contents, "contents"}}));
  pb::Stat::Reply reply;
  RETURN_IF_NEGATIVE(call_on_path<pb::Stat>(client, path, false, {}, &reply));
  if (!S_ISLNK(reply.attributes().mode())) {
    return report_error(EINVAL, fmt::format("{} is not a symbolic link", path));
  }
  const std::string& target = reply.attributes().symlink_target();
  if (target.size() >= capacity) {
    return report_error(ERANGE, fmt::format("capacity {} is too small for {} bytes and a null byte",
                                            capacity, target.size()));
  }
  std::copy_n(target.c_str(), target.size() + 1, contents);
  return static_cast<int64_t>(target.size());
}

int leasefs_chmod(leasefs_client* client, const char* path, uint32_t mode) {
  const ErrnoGuard errno_guard;
  pb::SetAttributes::Request request;
  request.set_mode(mode & 07777);
  return call_on_path<pb::SetAttributes>(client, path, true, std::move(request));
}

int leasefs_truncate(leasefs_client* client, const char* path, uint64_t size) {
  const ErrnoGuard errno_guard;
  pb::SetAttributes::Request request;
  request.set_size(size);
  return call_on_path<pb::SetAttributes>(client, path, true, std::move(request));
}

int leasefs_list_directory(leasefs_client* client, const char* path,
                           leasefs_entry_callback callback, void* user_data) {
  const ErrnoGuard errno_guard;
  if (callback == nullptr) return report_error(EINVAL, "callback is null");
  // Pages are read by id, so that a concurrent rename cannot switch to another directory.
  leasefs_attributes directory;
  RETURN_IF_NEGATIVE(leasefs_stat(client, path, &directory));
  pb::ReadDirectory::Request request;
  request.mutable_location()->set_base_id(directory.file_id);
  while (true) {
    const auto page = send_request(client, request);
    if (!page) return report_error(page.error());
    RETURN_IF_NEGATIVE(report_outcome(check_entry_attributes(*page)));
    for (const pb::DirectoryEntry& entry : page->entries()) {
      const leasefs_attributes attributes = convert_attributes(entry.attributes());
      if (callback(user_data, entry.name().c_str(), &attributes) != 0) return 0;
    }
    if (!page->has_more() || page->entries().empty()) return 0;
    request.set_start_after(page->entries().rbegin()->name());
  }
}

int leasefs_get_usage(leasefs_client* client, leasefs_usage* usage) {
  const ErrnoGuard errno_guard;
  RETURN_IF_NEGATIVE(check_call(client, {{usage, "usage"}}));
  const auto reply = send_request(client, pb::StatFileSystem::Request());
  if (reply) *usage = {reply->capacity_bytes(), reply->free_bytes(), reply->inode_count()};
  return report_outcome(reply);
}
