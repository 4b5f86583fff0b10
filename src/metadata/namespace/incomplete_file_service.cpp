#include "metadata/namespace/incomplete_file_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "metadata/namespace/path_resolution.h"
#include "metadata/namespace/permissions.h"

namespace leasefs::metadata {
namespace {

// Thousands of clients may mark one file at once, and thousands of others hold layouts on it.
constexpr Duration kMinAnnouncementInterval = 500ms;

bool does_directory_require_complete(const State& state, FileId directory_id) {
  for (FileId id = directory_id; id != 0;) {
    const Inode& directory = state.inodes.at(id);
    if (directory.attributes.has_requires_complete())
      return directory.attributes.requires_complete();
    id = id == kRootId ? 0 : directory.parent_id;
  }
  return false;
}

auto make_loss_refusal(const File& file, std::string_view consequence) {
  return make_error(
      ErrorCode::kDataLost,
      "file {} {}, so {}; write all of it again, or run `leasefs accept-loss` on it", file.id,
      is_incomplete(file) ? "is incomplete, because writes to it were lost or refused"
                          : "may be incomplete, because a write to it was refused or a writer has "
                            "not closed it",
      consequence);
}

// An evicted client writes until it learns of the abort. Those writes must hide no later commit.
ClusterTime find_last_write_time(const Term& term, const File& file, const pb::Ticket& ticket,
                                 ClusterTime last_stamp) {
  if (term.state.find_layout(ticket.layout_id()) != nullptr) {
    return std::min(last_stamp, term.get_ticket_horizon());
  }
  const ClusterTime* abort_time = find_value(get_losses(file).abort_times, ticket.layout_id());
  return std::min({last_stamp, ticket.expiry(), abort_time != nullptr ? *abort_time : INT64_MAX});
}

Result<const File*> find_own_file(const State& state, const Caller& caller,
                                  const pb::AcceptLoss::Request& request) {
  if (!request.context().has_credentials()) {
    return make_error(ErrorCode::kInvalidArgument, "ACCEPTLOSS has no credentials");
  }
  ASSIGN_OR_RETURN(const Inode* inode,
                   resolve_inode(state, caller.credentials, request.location()));
  ASSIGN_OR_RETURN(const File* file, get_regular_file(state, *inode));
  if (is_owner_or_superuser(caller.credentials, *inode)) return file;
  return make_error(ErrorCode::kNotPermitted, "user {} does not own file {}",
                    caller.credentials.user_id(), file->id);
}

}  // namespace

bool requires_complete(const State& state, const Inode& inode) {
  if (inode.is_directory()) return does_directory_require_complete(state, inode.get_id());
  return std::ranges::any_of(inode.name_counts, [&](const auto& link) {
    return does_directory_require_complete(state, link.first);
  });
}

bool needs_rewrite_check(const State& state, const File& file) {
  return is_incomplete(file) || !check_read_only_open(state, file);
}

Status check_read_only_open(const State& state, const File& file) {
  if ((!is_incomplete(file) && !may_be_incomplete(file)) ||
      !requires_complete(state, state.inodes.at(file.id))) {
    return {};
  }
  return make_loss_refusal(file, "require_complete of its directory forbids reading it");
}

Task<Result<pb::MarkIncomplete::Reply>> IncompleteFileService::mark_incomplete(
    const Caller& /*caller*/, const pb::MarkIncomplete::Request& request) {
  CO_ASSIGN_OR_RETURN(const pb::Ticket ticket,
                      verify_ticket(request.ticket(), term_.options.ticket_key));
  if (!ticket.may_write()) {
    co_return make_error(ErrorCode::kBadTicket, "layout {} was not open for writing",
                         ticket.layout_id());
  }
  const FileId file_id = get_ticket_file_id(ticket);
  const ByteRange range = decode_range(request.lost_range());
  while (!range.is_empty() && term_.state.find_file(file_id) != nullptr &&
         !co_await recalls_.get_view_leases().try_revoke(file_id)) {
  }
  pb::MarkIncomplete::Reply reply;
  const File* file = term_.state.find_file(file_id);
  if (file == nullptr) co_return reply;
  const ClusterTime write_time = find_last_write_time(
      term_, *file, ticket, request.has_last_stamp() ? request.last_stamp() : term_.get_time());
  const bool has_loss = !range.is_empty() && write_time >= file->truncate_time;
  const bool is_marked = has_loss && request.is_incomplete();
  if (is_marked && !is_incomplete(*file)) {
    spdlog::warn("file {} is incomplete: client {} has lost writes between offsets {} and {}",
                 file_id, ticket.client_id(), range.offset, range.end);
  }
  stored::Record record;
  if (has_loss) {
    stored::AddLoss& loss = add_loss(record, file_id, range.end);
    loss.set_layout_id(ticket.layout_id());
    loss.set_is_incomplete(request.is_incomplete());
    if (is_marked && request.report_id() != 0) {
      *loss.mutable_unrecorded_range() = encode_range(range);
      loss.set_unrecorded_stamp(write_time);
      loss.set_report_id(request.report_id());
      reply.set_max_stamp(write_time);
    }
  } else if (get_losses(*file).unreported_layout_ids.contains(ticket.layout_id())) {
    add_loss_report(record, file_id, ticket.layout_id());
  }
  if (!record.mutations().empty()) term_.write_record(std::move(record));
  *reply.mutable_view() = encode_view(*file);
  reply.set_epoch(file->placement.epoch);
  rewrites_.start_check(file_id);
  if (!is_marked) co_return reply;
  term_.runtime.reach_fault_point("loss_marked");
  announce_view(file_id);
  co_await recalls_.get_view_leases().revoke_only_writer(file_id);
  co_return reply;
}

Task<Result<pb::AcceptLoss::Reply>> IncompleteFileService::accept_loss(
    const Caller& caller, const pb::AcceptLoss::Request& request) {
  CO_ASSIGN_OR_RETURN(const File* file, find_own_file(term_.state, caller, request));
  // The eviction of a silent writer would set the state again.
  if (file->silent_writer_count > 0) {
    co_await flush_writers(caller, {file->id});
    CO_ASSIGN_OR_RETURN(file, find_own_file(term_.state, caller, request));
  }
  pb::AcceptLoss::Reply reply;
  if (!get_losses(*file).has_loss()) co_return reply;
  spdlog::info("user {} accepts the loss of writes to file {}", caller.credentials.user_id(),
               file->id);
  reply.set_was_incomplete(is_incomplete(*file));
  stored::Record record;
  add_loss_removal(record, file->id);
  term_.write_record(std::move(record));
  if (reply.was_incomplete()) announce_view(file->id);
  co_return reply;
}

void IncompleteFileService::announce_view(FileId file_id) {
  unannounced_file_ids_.insert(file_id);
  if (scope_.get_task_count() == 0) scope_.spawn(announce_views());
}

Task<> IncompleteFileService::announce_views() {
  while (!unannounced_file_ids_.empty()) {
    for (const FileId file_id : std::exchange(unannounced_file_ids_, {})) {
      recalls_.announce_epoch({file_id, /*affects_readers=*/true});
    }
    co_await sleep_for(term_.runtime, kMinAnnouncementInterval);
  }
}

Task<Result<pb::Rename::Reply>> IncompleteFileService::rename_if_complete(
    const Caller& caller, const pb::Rename::Request& request) {
  std::vector<FileId> file_ids;
  if (!caller.outcome) file_ids = find_source_files(caller, request);
  if (file_ids.empty()) co_return names_.rename_entry(caller, request);
  const absl::btree_set<FileId> aborted_file_ids = co_await flush_writers(caller, file_ids);
  const State& state = term_.state;
  // A writer that did not answer the flush may still report lost writes.
  const auto is_refused = [&](FileId file_id) {
    const File* file = state.find_file(file_id);
    return file != nullptr &&
           (is_incomplete(*file) ||
            (may_be_incomplete(*file) &&
             (aborted_file_ids.contains(file_id) || replaces_file(caller, request, *file) ||
              requires_complete(state, state.inodes.at(file_id)))));
  };
  for (const FileId file_id : file_ids) {
    if (!is_refused(file_id)) continue;
    CO_RETURN_IF_ERROR(
        co_await rewrites_.clear_if_rewritten(file_id, /*are_writers_flushed=*/true));
    if (is_refused(file_id)) break;
  }
  CO_RETURN_IF_ERROR(sessions_.check_caller(caller));
  for (const FileId file_id : find_source_files(caller, request)) {
    if (is_refused(file_id))
      co_return make_loss_refusal(state.files.at(file_id), "the rename fails");
  }
  co_return names_.rename_entry(caller, request);
}

// An error in a path is left to the rename.
bool IncompleteFileService::replaces_file(const Caller& caller, const pb::Rename::Request& request,
                                          const File& file) const {
  const State& state = term_.state;
  const auto source = resolve_existing_path(state, caller.credentials, request.source(), false);
  if (!source || source->inode->get_id() != file.id || request.no_replace()) return false;
  const auto target = resolve_existing_path(state, caller.credentials, request.target(), false);
  return target && target->inode != source->inode && !target->inode->is_directory();
}

std::vector<FileId> IncompleteFileService::find_source_files(
    const Caller& caller, const pb::Rename::Request& request) const {
  const State& state = term_.state;
  std::vector<FileId> file_ids;
  if (state.loss_file_ids.empty() && state.writable_file_ids.empty()) return file_ids;
  const auto source = resolve_existing_path(state, caller.credentials, request.source(), false);
  if (!source || source->directory == nullptr ||
      !check_entry_removal(caller.credentials, *source->directory, *source->inode)) {
    return file_ids;
  }
  const Inode& inode = *source->inode;
  // A directory can have far more entries than the cluster has such files, or far fewer.
  if (inode.entry_count > state.loss_file_ids.size() + state.writable_file_ids.size()) {
    std::ranges::set_union(state.loss_file_ids, state.writable_file_ids,
                           std::back_inserter(file_ids));
    std::erase_if(file_ids, [&](FileId file_id) {
      return !state.inodes.at(file_id).name_counts.contains(inode.get_id());
    });
    return file_ids;
  }
  file_ids.push_back(inode.get_id());
  for (const auto& [name, file_id] :
       state.entries.list_entries(inode.get_id(), "", inode.entry_count))
    file_ids.push_back(file_id);
  std::erase_if(file_ids, [&](FileId file_id) {
    return !state.loss_file_ids.contains(file_id) && !state.writable_file_ids.contains(file_id);
  });
  return file_ids;
}

Task<absl::btree_set<FileId>> IncompleteFileService::flush_writers(const Caller& caller,
                                                                   std::vector<FileId> file_ids) {
  std::vector<Recalls::RecallPointer> flushes;
  std::vector<FileId> flushed_file_ids;
  for (const FileId file_id : file_ids) {
    for (const LayoutId layout_id : term_.state.files.at(file_id).layout_ids) {
      const Layout& layout = term_.state.layouts.at(layout_id);
      // A recall of its segments leaves a holder with unwritten data, such as stores in a mapping.
      if (!layout.may_write) continue;
      flushes.push_back(recalls_.start_recall(layout, {.range = kWholeFile, .is_flush = true}));
      flushed_file_ids.push_back(file_id);
    }
  }
  co_await recalls_.wait_until_finished(flushes, sessions_.make_requester(caller));
  absl::btree_set<FileId> aborted_file_ids;
  for (size_t index = 0; index < flushes.size(); ++index) {
    if (flushes[index]->is_aborted) aborted_file_ids.insert(flushed_file_ids[index]);
  }
  co_return aborted_file_ids;
}

}  // namespace leasefs::metadata
