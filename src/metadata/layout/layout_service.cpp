#include "metadata/layout/layout_service.h"

#include "metadata/find/access_times.h"
#include "metadata/layout/executable_guard.h"
#include "metadata/layout/soft_layout_service.h"
#include "metadata/migration/migration_target.h"
#include "metadata/namespace/inode_records.h"
#include "metadata/namespace/metadata_space.h"
#include "metadata/namespace/permissions.h"
#include "metadata/quota/usage_auditor.h"
#include "protocol/open_request.h"
#include "protocol/segment_limit.h"

namespace leasefs::metadata {
namespace {

void set_segment(pb::Segment& segment, ByteRange range, pb::Iomode iomode) {
  *segment.mutable_range() = encode_range(range);
  segment.set_iomode(iomode);
}

Status check_iomode(pb::Iomode iomode) {
  if (pb::Iomode_IsValid(iomode)) return {};
  return make_error(ErrorCode::kInvalidArgument, "invalid iomode {}", static_cast<int>(iomode));
}

Status check_segment_count(const Term& term, const Layout& layout, const SegmentSet& segments) {
  const uint64_t max_count = term.runtime.get_size_limit(kSegmentCountLimit);
  if (segments.get_segments().size() <= max_count) return {};
  return make_error(ErrorCode::kLimitExceeded, "layout {} would have more than {} segments",
                    layout.id, max_count);
}

// Returns the access to `file` that the handle with the previous_ticket of `request` had.
int get_previous_access(const Term& term, const File& file, const pb::Open::Request& request) {
  if (request.previous_ticket().empty() || request.truncate()) return 0;
  const auto ticket = verify_ticket(request.previous_ticket(), term.options.ticket_key);
  if (!ticket || get_ticket_file_id(*ticket) != file.id) return 0;
  return (ticket->may_read() ? R_OK | X_OK : 0) | (ticket->may_write() ? W_OK : 0);
}

bool has_foreign_change(const Term& term, const Caller& caller, const pb::Open::Request& request,
                        const Inode& inode) {
  if (!request.write() || request.previous_ticket().empty()) return false;
  const auto ticket = verify_ticket(request.previous_ticket(), term.options.ticket_key);
  if (!ticket) return false;
  // Without the time of its abort: the layout has outlasted the renewal that brought its ticket.
  const LossState::Abort* abort = find_value(
      get_losses(term.state.files.at(inode.get_id())).history.aborts, ticket->layout_id());
  const ClusterTime end_time =
      abort != nullptr ? abort->time : ticket->expiry() - term.options.lease.count();
  return inode.changes.get_foreign_time(caller.client_id, ticket->client_id()) >= end_time;
}

// True if the descriptor would be one from before an eviction, which may overwrite bytes.
bool is_writer_of_evicted_client(const Caller& caller, const pb::Open::Request& request) {
  return request.write() && !request.append() && request.previous_ticket().empty() &&
         caller.origin.client_id() != caller.client_id;
}

Result<const File*> check_existing_file(const Term& term, const Caller& caller,
                                        const pb::Open::Request& request,
                                        const ResolvedPath& path) {
  const State& state = term.state;
  if (request.must_create()) return make_error(ErrorCode::kExists, "\"{}\" exists", path.name);
  if (path.inode->is_symlink()) {
    return make_error(ErrorCode::kSymlinkLoop, "\"{}\" is a symbolic link", path.name);
  }
  ASSIGN_OR_RETURN(const File* file, get_regular_file(state, *path.inode));
  int access = request.write() || request.truncate() ? W_OK : 0;
  if (request.execute()) {
    // The ticket permits reading, and a confined caller could use it for more than executing.
    access |= caller.is_confined() ? X_OK | R_OK : X_OK;
  } else if (request.read()) {
    access |= R_OK;
  }
  access &= ~get_previous_access(term, *file, request);
  RETURN_IF_ERROR(check_access(caller.credentials, *path.inode, access));
  return file;
}

// True for an open that may be only for reading, as Fortran's default is. The ranks of a checkpoint
// that finds the file empty or in use need no further request.
bool may_start_idle(const pb::Open::Request& request, const File& file) {
  return request.read() && request.write() && !request.append() && !request.truncate() &&
         (request.previous_ticket().empty() || request.was_idle()) && file.size > 0 &&
         file.count_active_writers() == 0;
}

// The client never got the layout of its repeated OPEN, so it has neither lost writes nor a ticket
// with which to say so.
void report_unused_layout(Term& term, const Caller& caller, const pb::Open::Request& request) {
  FileId file_id = caller.outcome_file_id;
  if (file_id == 0) {
    const auto inode = resolve_inode(term.state, caller.credentials, request.location());
    if (inode) file_id = (*inode)->get_id();
  }
  const File* file = term.state.find_file(file_id);
  if (file == nullptr || !get_losses(*file).awaits_report(*caller.outcome)) return;
  stored::Record record;
  add_loss_report(record, file->id, *caller.outcome);
  term.write_record(std::move(record));
}

}  // namespace

Task<Result<pb::Open::Reply>> LayoutService::open_file(const Caller& caller,
                                                       const pb::Open::Request& request) {
  LayoutId layout_id = caller.outcome.value_or(0);
  if (!caller.outcome) {
    CO_ASSIGN_OR_RETURN(layout_id, co_await open_layout(caller, request));
  } else if (term_.state.find_layout(layout_id) == nullptr) {
    if (layout_id != request.shared_layout_id()) report_unused_layout(term_, caller, request);
    if (caller.outcome_file_id != 0) {
      pb::Open::Reply reply;
      reply.mutable_attributes()->set_file_id(caller.outcome_file_id);
      co_return reply;
    }
    // kExpired would tell the client that the request had no effect.
    co_return make_error(ErrorCode::kBadStateid, "layout {} ended before its OPEN was answered",
                         layout_id);
  }
  CO_ASSIGN_OR_RETURN(pb::Open::Reply reply,
                      encoder_.make_layout_reply<pb::Open::Reply>(caller, layout_id, 0));
  const Inode& inode = term_.state.inodes.at(reply.layout().file_id());
  *reply.mutable_attributes() = encode_attributes(term_.state, inode);
  reply.set_has_foreign_change(has_foreign_change(term_, caller, request, inode));
  co_return reply;
}

Status LayoutService::check_open(const Caller& caller, const pb::Open::Request& request) const {
  RETURN_IF_ERROR(sessions_.check_caller(caller));
  RETURN_IF_ERROR(check_iomode(request.iomode()));
  if (request.iomode() > (request.write() ? pb::IOMODE_WRITE : pb::IOMODE_READ)) {
    return make_error(ErrorCode::kInvalidArgument, "OPEN with write={} cannot grant {}",
                      request.write(), pb::Iomode_Name(request.iomode()));
  }
  // A reopen serves an existing descriptor, which may have to record its lost writes.
  const size_t max_count = kMaxLayoutCount * (request.previous_ticket().empty() ? 1 : 2);
  if (count_layouts(term_, term_.state.clients.at(caller.client_id)) >= max_count) {
    return make_error(ErrorCode::kLimitExceeded, "client {} has {} open files", caller.client_id,
                      max_count);
  }
  return {};
}

// The writes of a descriptor that is opened after a loss count as a rewrite, so it joins no layout
// from before a loss, or from before a disconnection that may yet turn out to be one.
bool LayoutService::may_join_layout(const Caller& caller, const pb::Open::Request& request,
                                    const File& file) const {
  const Layout* layout = term_.state.find_layout(request.shared_layout_id());
  return layout != nullptr && layout->client_id == caller.client_id && layout->file_id == file.id &&
         request.write() && layout->may_write && !layout->is_superseded && !request.execute() &&
         (layout->may_read || !request.read()) && layout->is_append == request.append() &&
         (!layout->is_idle || may_start_idle(request, file)) &&
         layout->is_privileged == is_superuser(caller.credentials) &&
         layout->first_layout_id >=
             std::max(get_losses(file).first_later_layout_id, sessions_.get_last_disconnect_id());
}

Task<Result<LayoutId>> LayoutService::open_layout(const Caller& caller,
                                                  const pb::Open::Request& request) {
  const bool follow_symlink = request.location().follow_symlink() && !request.must_create();
  const auto resolve =
      request.create() || request.must_create() ? resolve_path : resolve_existing_path;
  ConflictQueue::Claim claim(conflict_queue_, sessions_.make_requester(caller));
  ExecutableGuard guard(term_, sessions_, caller);
  bool needs_flush = request.truncate();
  FileId checked_file_id = 0;
  OpenPacer::Admission admission(open_pacer_, caller.client_id);
  while (true) {
    CO_RETURN_IF_ERROR(check_open(caller, request));
    if (request.migration_source_id() != 0) {
      stored::Record record;
      CO_ASSIGN_OR_RETURN(const FileId target_id,
                          add_migration_target(record, term_, servers_, caller, request));
      co_return write_layout(caller, request, {target_id, request.iomode()}, std::move(record));
    }
    CO_ASSIGN_OR_RETURN(const ResolvedPath path, resolve(term_.state, caller.credentials,
                                                         request.location(), follow_symlink, {}));
    if (path.inode == nullptr) co_return create_file(caller, request, path);
    CO_ASSIGN_OR_RETURN(const File* file, check_existing_file(term_, caller, request, path));
    // Before the recalls, which would disturb the file's present writers.
    if (is_writer_of_evicted_client(caller, request) ||
        (request.truncate() && !is_redundant_truncate(*file, 0))) {
      CO_RETURN_IF_ERROR(sessions_.check_origin(caller, request.location()));
    }
    // A descriptor that is already open stays usable.
    if (!request.write() && !request.truncate() &&
        get_previous_access(term_, *file, request) == 0) {
      if ((is_incomplete(*file) || needs_read_check(term_.state, *file)) &&
          std::exchange(checked_file_id, file->id) != file->id) {
        if (is_incomplete(*file)) {
          CO_RETURN_IF_ERROR(co_await rewrites_.clear_if_rewritten(checked_file_id));
        }
        CO_RETURN_IF_ERROR(co_await read_guard_.check_whole_file(checked_file_id));
        continue;
      }
    }
    if (is_read_only(request)) {
      const Layout* layout =
          grant_soft_layout(term_, *path.inode, caller.client_id, request.keeps_access_time());
      if (layout != nullptr) co_return layout->id;
    }
    if (request.write() && !may_join_layout(caller, request, *file) &&
        !co_await admission.try_admit(*file)) {
      continue;
    }
    if (request.write() || request.truncate()) {
      CO_RETURN_IF_ERROR(directory_leases_.check_change(*path.inode));
    }
    if (request.write()) CO_RETURN_IF_ERROR(check_mirror_count(servers_, *file));
    if (request.write() || request.truncate() || request.execute()) {
      const auto access =
          request.execute() ? ExecutableGuard::Access::kExecute : ExecutableGuard::Access::kWrite;
      CO_ASSIGN_OR_RETURN(const bool is_admitted, co_await guard.try_admit(*file, access));
      if (!is_admitted) continue;
    }
    if (std::exchange(needs_flush, false) &&
        co_await conflict_queue_.get_recalls().flush_writers_without_segments(*file, caller)) {
      continue;
    }

    if (!request.truncate() && may_join_layout(caller, request, *file)) {
      co_return request.shared_layout_id();
    }

    // A descriptor that is already open stays usable.
    if (get_previous_access(term_, *file, request) == 0) {
      CO_RETURN_IF_ERROR(check_metadata_space(term_, Growth::kLayout));
    }
    InitialGrant grant{.file_id = file->id, .iomode = request.iomode()};
    // If all ranks of a job open with `truncate`, each would recall the grant of the one before it.
    const bool is_shared_truncate = request.truncate() && file->open_transaction_count > 0;
    if (grant.iomode == pb::IOMODE_WRITE &&
        (is_shared_truncate || conflict_queue_.has_exclusive_user(*file) ||
         !conflict_queue_.get_truncated_range(file->id).is_empty())) {
      grant.iomode = pb::IOMODE_READ;
    }
    const AccessRequest access =
        request.truncate() ? AccessRequest::make_truncate(*file, 0, 0)
                           : AccessRequest::make_grant(file->id, kWholeFile, grant.iomode, 0);
    if (!co_await claim.try_acquire(access)) continue;
    if (request.truncate() && !is_redundant_truncate(*file, 0)) {
      CO_RETURN_IF_ERROR(sessions_.check_deadline(caller, request.location()));
    }

    stored::Record record;
    if (request.truncate() && may_join_layout(caller, request, *file)) {
      add_truncation(record, caller, *file);
      sessions_.write_outcome(caller, std::move(record), request.shared_layout_id(), file->id);
      co_return request.shared_layout_id();
    }
    // The first write then asks again, and gets the error.
    if (grant.iomode == pb::IOMODE_WRITE && !prepare_for_writing(*file)) {
      grant.iomode = pb::IOMODE_READ;
    }
    grant.is_only_writer = grant.iomode == pb::IOMODE_WRITE && claim.confers_only_writer();
    if (request.truncate()) add_truncation(record, caller, *file);
    const LayoutId layout_id = write_layout(caller, request, grant, std::move(record));
    admission.extend_until_durable();
    co_return layout_id;
  }
}

Result<LayoutId> LayoutService::create_file(const Caller& caller, const pb::Open::Request& request,
                                            const ResolvedPath& path) {
  if (path.has_trailing_slash) {
    return make_error(ErrorCode::kIsDirectory, "\"{}/\" can only name a directory", path.name);
  }
  RETURN_IF_ERROR(check_new_entry(caller.credentials, path, /*is_directory=*/false));
  RETURN_IF_ERROR(directory_leases_.check_changes({}, {path.directory}));
  pb::MakeNode::Request creation;
  creation.set_mode(S_IFREG | (request.mode() & ALLPERMS));
  creation.set_umask(request.umask());
  *creation.mutable_striping() = request.striping();
  stored::Record record;
  ASSIGN_OR_RETURN(const FileId file_id,
                   add_new_inode(record, term_, servers_, caller.credentials, path, creation));
  const InitialGrant grant{file_id, request.iomode(), request.iomode() == pb::IOMODE_WRITE};
  return write_layout(caller, request, grant, std::move(record));
}

void LayoutService::add_truncation(stored::Record& record, const Caller& caller,
                                   const File& file) const {
  stored::Attributes& attributes = *record.add_mutations()->mutable_set_attributes() =
      term_.state.inodes.at(file.id).attributes;
  attributes.set_modify_time_ns(term_.runtime.get_wall_time_ns());
  if (!is_superuser(caller.credentials)) attributes.set_mode(clear_set_id_bits(attributes.mode()));
  add_size_change(record, term_, file, 0);
}

LayoutId LayoutService::write_layout(const Caller& caller, const pb::Open::Request& request,
                                     const InitialGrant& grant, stored::Record record) {
  const LayoutId layout_id = term_.allocate_id(record);
  const File* file = term_.state.find_file(grant.file_id);  // Null if `record` creates it.
  const bool is_idle = file != nullptr && may_start_idle(request, *file);
  if (file != nullptr && request.write() && !is_idle) {
    add_idle_state_end(record, *file,
                       request.first_layout_id() != 0 ? request.first_layout_id() : layout_id);
  }
  stored::Layout& layout = *record.add_mutations()->mutable_add_layout();
  layout.set_is_idle(is_idle);
  layout.set_layout_id(layout_id);
  layout.set_file_id(grant.file_id);
  layout.set_client_id(caller.client_id);
  layout.set_may_read(request.read() || request.execute());
  layout.set_is_executing(request.execute());
  layout.set_may_write(request.write());
  layout.set_is_append(request.append());
  layout.set_first_layout_id(request.first_layout_id());
  layout.set_is_privileged(is_superuser(caller.credentials));
  if (grant.iomode != pb::IOMODE_NONE) {
    set_segment(*layout.add_segments(), kWholeFile, grant.iomode);
  }
  layout.set_is_only_writer(grant.is_only_writer);
  if (layout.may_read()) add_access_time(record, term_, grant.file_id);
  sessions_.write_outcome(caller, std::move(record), layout_id,
                          is_repeatable(request) ? 0 : grant.file_id);
  return layout_id;
}

// A reader of an older checkpoint renews its view lease without waiting for the writers' records.
Task<Result<pb::LayoutGet::Reply>> LayoutService::get_layout(
    const Caller& caller, const pb::LayoutGet::Request& request) {
  auto reply = co_await execute_layout_get(caller, request);
  const PendingChanges* changes = term_.find_pending_changes();
  const Layout* soft_layout = term_.soft_layouts.find_layout(request.layout_id());
  if (!reply || request.view_hold_ns() > 0 || changes == nullptr || soft_layout == nullptr ||
      !changes->is_file_durable(soft_layout->file_id)) {
    co_await term_.wait_until_durable();
  }
  co_return reply;
}

Task<Result<pb::LayoutGet::Reply>> LayoutService::execute_layout_get(
    const Caller& caller, const pb::LayoutGet::Request& request) {
  if (request.iomode() != pb::IOMODE_NONE && !caller.outcome) {
    CO_RETURN_IF_ERROR(co_await grant_segment(caller, request));
  }
  if (request.ends_append()) {
    CO_ASSIGN_OR_RETURN(const Layout* layout,
                        sessions_.get_own_layout(caller, request.layout_id()));
    stored::Record record;
    if (layout->is_append) record.add_mutations()->set_end_append(layout->id);
    if (layout->is_idle) {
      add_idle_state_end(record, term_.state.files.at(layout->file_id), layout->first_layout_id);
    }
    if (!record.mutations().empty()) term_.write_record(std::move(record));
  }
  if (request.is_for_read()) {
    CO_ASSIGN_OR_RETURN(const Layout* layout,
                        sessions_.get_own_layout(caller, request.layout_id()));
    CO_RETURN_IF_ERROR(co_await read_guard_.check_whole_file(layout->file_id));
  }
  if (request.is_commit_pending()) {
    CO_ASSIGN_OR_RETURN(const Layout* layout,
                        sessions_.get_own_layout(caller, request.layout_id()));
    if (layout->may_write) conflict_queue_.get_recalls().extend_deadlines(layout->id);
  }
  if (request.view_hold_ns() > 0) {
    CO_ASSIGN_OR_RETURN(const Layout* layout,
                        sessions_.get_own_layout(caller, request.layout_id()));
    co_await encoder_.get_view_leases().hold_view(layout->file_id, caller.client_id,
                                                  Duration(request.view_hold_ns()));
  }
  co_return encoder_.make_layout_reply<pb::LayoutGet::Reply>(caller, request.layout_id(),
                                                             request.known_epoch());
}

Status LayoutService::prepare_for_writing(const File& file) {
  RETURN_IF_ERROR(auditor_.check_writable(file));
  return repair_.prepare_for_writing(file);
}

Task<Status> LayoutService::grant_segment(const Caller& caller,
                                          const pb::LayoutGet::Request& request) {
  pb::Iomode iomode = request.iomode();
  CO_RETURN_IF_ERROR(check_iomode(iomode));
  const ByteRange required = decode_range(request.required());
  if (required.is_empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "the required range [{}, {}) is empty",
                         required.offset, required.end);
  }
  const bool is_writable = iomode >= pb::IOMODE_WRITE;
  CO_ASSIGN_OR_RETURN(const Layout* requester,
                      sessions_.get_own_layout(caller, request.layout_id()));
  if (iomode == pb::IOMODE_EXCLUSIVE && request.accepts_only_writer() && requester->may_write) {
    // IOMODE_WRITE needs no fence of earlier writers, which a stopped data server would delay.
    const File& file = term_.state.files.at(requester->file_id);
    if (file.writer_ids.empty() && !conflict_queue_.has_exclusive_user(file)) {
      iomode = pb::IOMODE_WRITE;
    }
  }
  journal_soft_layout(term_, request.layout_id());
  ConflictQueue::Claim claim(
      conflict_queue_, request.is_optional() ? Requester() : sessions_.make_requester(caller));
  while (true) {
    CO_RETURN_IF_ERROR(sessions_.check_caller(caller));
    if (claim.has_given_up()) {
      co_return make_error(ErrorCode::kWouldBlock,
                           "another client has not returned [{}, {}) within one lease",
                           required.offset, required.end);
    }
    CO_ASSIGN_OR_RETURN(const Layout* layout,
                        sessions_.get_own_layout(caller, request.layout_id()));
    if (is_writable && !layout->may_write) {
      co_return make_error(ErrorCode::kBadHandle, "layout {} is not open for writing", layout->id);
    }
    if (layout->is_superseded) co_return {};  // The reply makes the client replace the layout.
    const FileId file_id = layout->file_id;
    if (is_writable && !grace_.may_stamp(file_id)) {
      co_await grace_.wait_until_may_stamp(file_id);
      continue;
    }
    const AccessRequest access = AccessRequest::make_grant(file_id, required, iomode, layout->id);
    if (!co_await claim.try_acquire(access)) continue;

    const ByteRange range = claim.widen_range(decode_range(request.desired()));
    SegmentSet segments = layout->segments;
    segments.raise_iomode(range, iomode);
    CO_RETURN_IF_ERROR(check_segment_count(term_, *layout, segments));
    if (segments.get_segments().size() >
        std::max<size_t>(layout->segments.get_segments().size(), 1)) {
      CO_RETURN_IF_ERROR(check_metadata_space(term_, Growth::kLayout));
    }
    if (is_writable) CO_RETURN_IF_ERROR(prepare_for_writing(term_.state.files.at(file_id)));
    stored::Record record;
    stored::SegmentChange& change = *record.add_mutations()->mutable_grant_segment();
    change.set_layout_id(layout->id);
    set_segment(*change.mutable_segment(), range, iomode);
    change.set_includes_only_writer(claim.confers_only_writer());
    sessions_.write_outcome(caller, std::move(record));
    co_return {};
  }
}

Result<pb::LayoutReturn::Reply> LayoutService::return_layout(
    const Caller& caller, const pb::LayoutReturn::Request& request) {
  RETURN_IF_ERROR(sessions_.get_own_layout(caller, request.layout_id()));
  journal_soft_layout(term_, request.layout_id());
  ASSIGN_OR_RETURN(const Layout* layout, sessions_.get_own_layout(caller, request.layout_id()));
  if (!caller.outcome) {
    RETURN_IF_ERROR(check_iomode(request.retained_iomode()));
    const ByteRange range = decode_range(request.range());
    SegmentSet segments = layout->segments;
    segments.lower_iomode(range, request.retained_iomode());
    RETURN_IF_ERROR(check_segment_count(term_, *layout, segments));
    stored::Record record;
    stored::SegmentChange& change = *record.add_mutations()->mutable_return_segment();
    change.set_layout_id(layout->id);
    set_segment(*change.mutable_segment(), range, request.retained_iomode());
    change.set_includes_only_writer(request.return_only_writer());
    sessions_.write_outcome(caller, std::move(record));
  }
  pb::LayoutReturn::Reply reply;
  encoder_.encode_state(*layout, *reply.mutable_layout());
  return reply;
}

Result<pb::LayoutError::Reply> LayoutService::report_error(
    const Caller& caller, const pb::LayoutError::Request& request) {
  ASSIGN_OR_RETURN(const Layout* layout, sessions_.get_own_layout(caller, request.layout_id()));
  if (!term_.state.has_server(request.server_id())) {
    return make_error(ErrorCode::kInvalidArgument, "unknown server_id {}", request.server_id());
  }
  // A reader has the other replicas.
  if (!layout->may_write) return {};
  RETURN_IF_ERROR(repair_.reject_server(*layout, request));
  return {};
}

}  // namespace leasefs::metadata
