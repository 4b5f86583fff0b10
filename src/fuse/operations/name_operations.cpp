// Requests that resolve, create and remove names.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>

#include "fuse/operations/operations.h"
#include "fuse/size/size_update.h"

namespace leasefs::fuse {
namespace {

// A private name never changes its meaning, and each lookup costs a round trip.
constexpr double kPrivateNameTimeoutSeconds = 1e9;

// A lookup leaves the size of a file that may get stores unchanged; see size_update.h.
Status reply_entry(const Request& request, fuse_ino_t parent, const char* name,
                   const pb::Attributes& attributes, double name_timeout_seconds = 0,
                   bool may_change_size = false) {
  const std::optional<uint64_t> unchanged_size =
      may_change_size ? std::nullopt : find_unchanged_size(request, attributes.file_id());
  if (!unchanged_size && (may_change_size || !keep_kernel_size(request, attributes))) {
    request.get_file_system().open_files.record_reported_size(attributes, request.get_fetch_time());
  }
  NodeTable& nodes = request.get_file_system().nodes;
  fuse_entry_param entry = make_entry(attributes);
  entry.entry_timeout = name_timeout_seconds;
  if (unchanged_size) entry.attr.st_size = static_cast<off_t>(*unchanged_size);
  entry.ino = nodes.add_reference(request.get_thread_id(), {parent, name}, attributes);
  request.get_file_system().access_proofs.add_reference(attributes);
  if (fuse_reply_entry(request.get_raw(), &entry) != 0) nodes.remove_references(entry.ino, 1);
  return {};
}

void record_entry_change(const Request& request, fuse_ino_t parent, const char* name) {
  request.get_file_system().path_prefetcher.record_change(get_file_id(parent), name);
}

void forget_node(fuse_req_t raw, fuse_ino_t inode, uint64_t reference_count) {
  FileSystem& file_system = *static_cast<FileSystem*>(fuse_req_userdata(raw));
  file_system.nodes.remove_references(inode, reference_count);
  file_system.access_proofs.remove_references(get_file_id(inode), reference_count);
  if (inode == kPrivateDirectoryId) {
    file_system.inode_barrier.forget_private_directory(reference_count);
    if (!file_system.open_files.list_all_handles().empty()) {
      file_system.inode_barrier.cache_private_directory();
    }
  }
  fuse_reply_none(raw);
}

// If `location` names a regular file, keeps it open and returns the location of its inode.
pb::Location hold_regular_file(const Request& request, const pb::Location& location) {
  FileSystem& file_system = request.get_file_system();
  pb::Open::Request message;  // Without read or write access, so it needs no permission.
  *message.mutable_location() = location;
  request.authorize_message(message);
  auto file = request.run_task(file_system.session.open(std::move(message)));
  if (!file) return location;
  const FileId file_id = (*file)->get_file_id();
  file_system.stale_retries.hold_file(request.get_thread_id(), std::move(*file));
  return make_location(file_id);
}

Result<pb::Attributes> resolve_name(const Request& request, fuse_ino_t parent, const char* name) {
  FileSystem& file_system = request.get_file_system();
  const pb::Location location = make_location(parent, name);
  if (file_system.stale_retries.is_resolving(request.get_thread_id())) {
    return fetch_attributes(request, hold_regular_file(request, location));
  }
  auto prefetched = file_system.path_prefetcher.look_up_name(request, get_file_id(parent), name);
  return prefetched ? std::move(*prefetched)
                    : file_system.locked_lookups.look_up_name(request, get_file_id(parent), name);
}

// See inode_barrier.h.
Status look_up_private_name(const Request& request, const char* name) {
  const auto parsed = InodeBarrier::parse_private_name(name);
  if (!parsed) return make_error(ErrorCode::kNotFound, "\"{}\" is not a private name", name);
  const auto attributes = parsed->is_probe
                              ? fetch_probe_attributes(request, parsed->file_id)
                              : fetch_attributes(request, make_location(parsed->file_id));
  // ENOENT would mean that the mount point cannot be reached.
  if (has_error(attributes, ErrorCode::kNotFound) || has_error(attributes, ErrorCode::kStaleFile)) {
    return make_error(ErrorCode::kIo, "{}", attributes.error().message);
  }
  RETURN_IF_ERROR(attributes);
  return reply_entry(request, kPrivateDirectoryId, name, *attributes,
                     parsed->is_probe ? 0 : kPrivateNameTimeoutSeconds, parsed->is_probe);
}

void record_lookup(const Request& request, fuse_ino_t parent, const char* name,
                   const pb::Attributes* attributes) {
  request.get_file_system().directory_lookups.record_lookup(
      request.get_thread_id(), {parent, name},
      attributes != nullptr && S_ISDIR(attributes->mode()) ? attributes->file_id() : 0);
}

bool may_be_renaming(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  switch (call ? call->number : kNoSystemCall) {
#ifdef SYS_rename  // Newer architectures lack it.
    case SYS_rename:
#endif
    case SYS_renameat:
    case SYS_renameat2:
    case SYS_io_uring_enter:
    case kNoSystemCall:
      return true;
    default:
      return false;
  }
}

// Returns true if the lookup may be that of a rename's target, and the inode has lost the name of
// the source; see rename_lookups.h.
Result<bool> has_rename_source_moved(const Request& request, fuse_ino_t parent, const char* name,
                                     const pb::Attributes& attributes) {
  RenameLookups& lookups = request.get_file_system().rename_lookups;
  const auto source =
      lookups.add_lookup(request.get_thread_id(), {parent, name}, attributes.file_id());
  if (!source || !may_be_renaming(request.get_thread_id())) return false;
  if (!S_ISDIR(attributes.mode()) && attributes.link_count() > 1) {
    const auto current = fetch_attributes(request, make_location(source->parent_id, source->text));
    if (current && current->file_id() == attributes.file_id()) return false;
    if (has_error(current, ErrorCode::kInterrupted)) return tl::unexpected(current.error());
  }
  lookups.record_refusal(request.get_thread_id(), attributes.file_id());
  return true;
}

// The kernel then resolves both paths again, once.
Status reply_moved_source(const Request& request) {
  fuse_reply_err(request.get_raw(), ESTALE);
  return {};
}

std::optional<Result<pb::Attributes>> find_leased_name(const Request& request, fuse_ino_t parent,
                                                       const char* name) {
  FileSystem& file_system = request.get_file_system();
  if (!file_system.leased_inodes.is_active() ||
      file_system.stale_retries.is_resolving(request.get_thread_id()))
    return std::nullopt;
  auto answer = file_system.leased_inodes.find_inode(request, get_file_id(parent), name);
  if (!answer) return std::nullopt;
  if (answer->attributes) return std::move(*answer->attributes);
  return make_error(ErrorCode::kNotFound, "no such file or directory: \"{}\"", name);
}

Status look_up_name(const Request& request, fuse_ino_t parent, const char* name) {
  if (parent == kPrivateDirectoryId) return look_up_private_name(request, name);
  if (parent == FUSE_ROOT_ID &&
      request.get_file_system().inode_barrier.is_private_directory(name)) {
    const fuse_entry_param entry = make_private_directory_entry();
    request.get_file_system().inode_barrier.record_directory_lookup();
    fuse_reply_entry(request.get_raw(), &entry);
    return {};
  }
  const auto leased = find_leased_name(request, parent, name);
  const Result<pb::Attributes> resolved = leased ? *leased : resolve_name(request, parent, name);
  record_lookup(request, parent, name, resolved ? &*resolved : nullptr);
  RETURN_IF_ERROR(resolved);
  const pb::Attributes& attributes = *resolved;
  ASSIGN_OR_RETURN(const bool has_moved,
                   has_rename_source_moved(request, parent, name, attributes));
  if (has_moved) return reply_moved_source(request);
  if (!leased) request.store_lookup(attributes);
  return reply_entry(request, parent, name, attributes);
}

Status create_inode(const Request& request, fuse_ino_t parent, const char* name, mode_t mode,
                    pb::MakeNode::Request message = {}) {
  *message.mutable_location() = make_location(parent, name);
  message.set_mode(mode);
  message.set_umask(fuse_req_ctx(request.get_raw())->umask);
  ASSIGN_OR_RETURN(const auto reply, request.call(std::move(message)));
  record_entry_change(request, parent, name);
  return reply_entry(request, parent, name,
                     complete_attributes(request, reply.attributes(), /*inode=*/0, mode));
}

Status make_node(const Request& request, fuse_ino_t parent, const char* name, mode_t mode,
                 dev_t device) {
  pb::MakeNode::Request message;
  message.set_device(device);
  return create_inode(request, parent, name, mode, std::move(message));
}

Status make_directory(const Request& request, fuse_ino_t parent, const char* name, mode_t mode) {
  return create_inode(request, parent, name, S_IFDIR | mode);
}

Status make_symlink(const Request& request, const char* target, fuse_ino_t parent,
                    const char* name) {
  pb::MakeNode::Request message;
  message.set_symlink_target(target);
  return create_inode(request, parent, name, S_IFLNK | ACCESSPERMS, std::move(message));
}

Status make_link(const Request& request, fuse_ino_t inode, fuse_ino_t parent, const char* name) {
  pb::Link::Request message;
  *message.mutable_source() = make_location(inode);
  *message.mutable_target() = make_location(parent, name);
  begin_size_overwrite(request, get_file_id(inode));
  ASSIGN_OR_RETURN(const auto reply, mark_missing_as_stale(request.call(std::move(message))));
  record_entry_change(request, parent, name);
  pb::Attributes attributes = complete_attributes(request, reply.attributes(), inode);
  if (!finish_size_overwrite(request, attributes, /*is_resize=*/false)) return {};
  return reply_entry(request, parent, name, attributes);
}

FileId find_looked_up_directory(const Request& request, fuse_ino_t parent, const char* name) {
  DirectoryLookups& lookups = request.get_file_system().directory_lookups;
  return lookups.find_directory(request.get_thread_id(), {parent, name}).value_or(0);
}

template <bool is_directory>
Status remove_name(const Request& request, fuse_ino_t parent, const char* name) {
  pb::Remove::Request message;
  *message.mutable_location() = make_location(parent, name);
  message.set_is_directory(is_directory);
  if (!is_directory) {
    RETURN_IF_ERROR(
        request.get_file_system().refused_renames.check_removal(request, message.location()));
  }
  message.set_expected_file_id(find_looked_up_directory(request, parent, name));
  const auto reply = request.call(std::move(message));
  if (has_error(reply, ErrorCode::kWouldBlock)) return request.reply_stale_name();
  RETURN_IF_ERROR(reply);
  record_entry_change(request, parent, name);
  return request.reply_status();
}

Status rename_entry(const Request& request, fuse_ino_t source_parent, const char* source_name,
                    fuse_ino_t target_parent, const char* target_name, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "unsupported rename flags {:#x}", flags);
  }
  pb::Rename::Request message;
  *message.mutable_source() = make_location(source_parent, source_name);
  *message.mutable_target() = make_location(target_parent, target_name);
  message.set_no_replace(flags == RENAME_NOREPLACE);
  message.set_expected_target_id(find_looked_up_directory(request, target_parent, target_name));
  const auto reply = request.call(message);
  if (has_error(reply, ErrorCode::kWouldBlock)) return request.reply_stale_name();
  if (has_error(reply, ErrorCode::kDataLost)) {
    request.get_file_system().refused_renames.record_refusal(request, message);
  }
  RETURN_IF_ERROR(reply);
  record_entry_change(request, source_parent, source_name);
  record_entry_change(request, target_parent, target_name);
  request.get_file_system().nodes.apply_rename({source_parent, source_name},
                                               {target_parent, target_name});
  return request.reply_status();
}

}  // namespace

fuse_entry_param make_private_directory_entry() {
  pb::Attributes attributes;
  attributes.set_file_id(kPrivateDirectoryId);
  attributes.set_mode(S_IFDIR | S_IXUSR);
  attributes.set_link_count(2);
  attributes.set_user_id(geteuid());
  attributes.set_group_id(getegid());
  fuse_entry_param entry = make_entry(attributes);
  entry.attr_timeout = entry.entry_timeout = kPrivateNameTimeoutSeconds;
  return entry;
}

void add_name_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = dispatch_request<look_up_name>;
  operations.forget = forget_node;
  operations.mknod = dispatch_request<make_node>;
  operations.mkdir = dispatch_request<make_directory>;
  operations.symlink = dispatch_request<make_symlink>;
  operations.link = dispatch_request<make_link>;
  operations.unlink = dispatch_request<remove_name<false>>;
  operations.rmdir = dispatch_request<remove_name<true>>;
  operations.rename = dispatch_request<rename_entry>;
}

}  // namespace leasefs::fuse
