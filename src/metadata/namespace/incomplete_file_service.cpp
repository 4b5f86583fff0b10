#include "metadata/namespace/incomplete_file_service.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "metadata/namespace/inode_records.h"
#include "metadata/namespace/loss_refusal.h"
#include "metadata/namespace/path_resolution.h"
#include "metadata/namespace/permissions.h"
#include "metadata/namespace/tree_search.h"

namespace leasefs::metadata {
namespace {

// Thousands of clients may mark one file at once, and thousands of others hold layouts on it.
constexpr Duration kMinAnnouncementInterval = 500ms;

// Returns a time that the start of the last reported write call does not exceed.
ClusterTime get_write_time(const Term& term, const pb::MarkIncomplete::Request& request,
                           const pb::Ticket& ticket) {
  const ClusterTime now = term.get_time();
  if (request.has_last_stamp()) return std::min({request.last_stamp(), ticket.expiry(), now});
  return now - std::clamp<int64_t>(request.age_ns(), 0, now);
}

// An evicted client writes until it learns of the abort. Those writes must hide no later commit.
ClusterTime get_hiding_stamp(const Term& term, const File& file,
                             const pb::MarkIncomplete::Request& request, const pb::Ticket& ticket) {
  const ClusterTime last_stamp = request.has_last_stamp() ? request.last_stamp() : term.get_time();
  if (term.state.find_layout(ticket.layout_id()) != nullptr) {
    return std::min(last_stamp, term.get_ticket_horizon());
  }
  const LossState::Abort* abort = find_value(get_losses(file).history.aborts, ticket.layout_id());
  return std::min({last_stamp, ticket.expiry(), abort != nullptr ? abort->time : INT64_MAX});
}

// Returns the part of `range`, which `layout_id` has lost at `write_time`, that is still lost.
ByteRange find_remaining_loss(const File& file, LayoutId layout_id, ByteRange range,
                              ClusterTime write_time) {
  const LossState::History& history = get_losses(file).history;
  const LossState::Abort* abort = find_value(history.aborts, layout_id);
  if (write_time < file.truncate_time ||
      (abort != nullptr && abort->number < history.retired_abort_count)) {
    return {};
  }
  const auto truncate = history.truncate_sizes.upper_bound(write_time);
  return truncate == history.truncate_sizes.end() ? range : range.intersect({0, truncate->second});
}

// These two return null after an error, which is left to the call itself.
const Inode* find_source(const State& state, const Caller& caller,
                         const pb::Rename::Request& request) {
  const auto source = resolve_existing_path(state, caller.credentials, request.source(), false);
  const bool is_permitted =
      source && source->directory != nullptr &&
      check_entry_removal(caller.credentials, *source->directory, *source->inode);
  return is_permitted ? source->inode : nullptr;
}

const Inode* find_source(const State& state, const Caller& caller,
                         const pb::Link::Request& request) {
  const auto source = resolve_inode(state, caller.credentials, request.source());
  const auto target = resolve_path(state, caller.credentials, request.target(), false);
  const bool is_permitted = source && !(*source)->is_directory() && target &&
                            check_new_entry(caller.credentials, *target, false);
  return is_permitted ? *source : nullptr;
}

// Returns the files that have a loss, are open for writing or may get a late report.
template <typename Request>
absl::btree_set<FileId> find_source_files(const State& state, const Caller& caller,
                                          const Request& request) {
  const Inode* source = find_source(state, caller, request);
  if (source == nullptr) return {};
  return find_files_in_tree(state, *source,
                            std::array{&state.loss_file_ids, &state.writable_file_ids,
                                       &state.file_ids_with_unretired_aborts});
}

template <typename Request>
bool replaces_file(const State& state, const Caller& caller, const Request& request,
                   FileId file_id) {
  if constexpr (std::is_same_v<Request, pb::Rename::Request>) {
    const Inode* source = find_source(state, caller, request);
    if (source == nullptr || source->get_id() != file_id || request.no_replace()) return false;
    const auto target = resolve_existing_path(state, caller.credentials, request.target(), false);
    return target && target->inode != source && !target->inode->is_directory();
  } else {
    return false;
  }
}

auto make_naming_refusal(const State& state, const Caller& caller, const Inode& source,
                         const File& file) {
  const std::string id = std::to_string(file.id);
  if (!source.is_directory()) return make_loss_refusal(file, id, "it gets no new name");
  const std::string name =
      fmt::format("{} (\"{}\")", id, absl::CEscape(find_path_in_tree(state, source, file.id)));
  constexpr std::string_view kConsequence = "no directory above it can be renamed";
  spdlog::info("{}", make_loss_refusal(file, name, kConsequence).value().message);
  // The holder of a per-user key may not be able to list the file's directory.
  return make_loss_refusal(file, caller.is_confined() ? id : name, kConsequence);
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

Task<Result<pb::MarkIncomplete::Reply>> IncompleteFileService::mark_incomplete(
    const Caller& /*caller*/, const pb::MarkIncomplete::Request& request) {
  CO_ASSIGN_OR_RETURN(const pb::Ticket ticket,
                      verify_ticket(request.ticket(), term_.options.ticket_key));
  if (!ticket.may_write()) {
    co_return make_error(ErrorCode::kBadTicket, "layout {} was not open for writing",
                         ticket.layout_id());
  }
  const FileId file_id = get_ticket_file_id(ticket);
  ByteRange range = decode_range(request.lost_range());
  const ClusterTime write_time = get_write_time(term_, request, ticket);
  while (!range.is_empty() && term_.state.find_file(file_id) != nullptr &&
         !co_await recalls_.get_view_leases().try_revoke(file_id)) {
  }
  pb::MarkIncomplete::Reply reply;
  const File* file = term_.state.find_file(file_id);
  if (file == nullptr) co_return reply;
  range = find_remaining_loss(*file, ticket.layout_id(), range, write_time);
  const bool has_loss = !range.is_empty();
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
    loss.set_write_time(write_time);
    // A program may skip any of its writes after one that has failed, but not after a lost one.
    if (is_marked && request.has_last_stamp()) loss.set_lost_offset(range.offset);
    if (is_marked && request.report_id() != 0) {
      const ClusterTime stamp = get_hiding_stamp(term_, *file, request, ticket);
      *loss.mutable_unrecorded_range() = encode_range(range);
      loss.set_unrecorded_stamp(stamp);
      loss.set_report_id(request.report_id());
      reply.set_max_stamp(stamp);
    }
  } else if (get_losses(*file).awaits_report(ticket.layout_id())) {
    add_loss_report(record, file_id, ticket.layout_id());
  }
  if (!record.mutations().empty()) term_.write_record(std::move(record));
  *reply.mutable_view() = encode_view(*file);
  reply.set_epoch(file->placement.epoch);
  rewrites_.start_check(file_id);
  if (is_marked) {
    term_.runtime.reach_fault_point("loss_marked");
    announce_view(file_id);
  }
  if (is_marked || (has_loss && requires_complete(term_.state, term_.state.inodes.at(file_id)))) {
    co_await recalls_.get_view_leases().revoke_only_writer(file_id);
  }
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

template <typename Request>
Task<Result<absl::btree_set<FileId>>> IncompleteFileService::check_source(const Caller& caller,
                                                                          const Request& request) {
  const State& state = term_.state;
  absl::btree_set<FileId> file_ids;
  if (!caller.outcome) file_ids = find_source_files(state, caller, request);
  if (file_ids.empty()) co_return file_ids;
  const FileId renamed_id = std::is_same_v<Request, pb::Rename::Request>
                                ? find_source(state, caller, request)->get_id()
                                : 0;
  const absl::btree_set<FileId> aborted_file_ids =
      co_await flush_writers(caller, file_ids, renamed_id);
  CO_RETURN_IF_ERROR(sessions_.check_caller(caller));
  // A writer that did not answer the flush may still report lost writes.
  const auto is_refused = [&](FileId file_id) {
    const File* file = state.find_file(file_id);
    return file != nullptr &&
           (is_incomplete(*file) ||
            (may_be_incomplete(*file) && (aborted_file_ids.contains(file_id) ||
                                          replaces_file(state, caller, request, file_id) ||
                                          requires_complete(state, state.inodes.at(file_id)))));
  };
  for (const FileId file_id : file_ids) {
    if (is_refused(file_id)) {
      CO_RETURN_IF_ERROR(
          co_await rewrites_.clear_if_rewritten(file_id, /*are_writers_flushed=*/true));
      if (is_refused(file_id)) break;
    } else if (state.file_ids_with_unretired_aborts.contains(file_id)) {
      // After a failure, the aborted writers can still mark the file.
      std::ignore = co_await rewrites_.clear_if_rewritten(file_id, /*are_writers_flushed=*/true);
    }
  }
  CO_RETURN_IF_ERROR(sessions_.check_caller(caller));
  file_ids = find_source_files(state, caller, request);
  const auto refused_id = std::ranges::find_if(file_ids, is_refused);
  if (refused_id == file_ids.end()) co_return file_ids;
  co_return make_naming_refusal(state, caller, *find_source(state, caller, request),
                                state.files.at(*refused_id));
}

Task<Result<pb::Rename::Reply>> IncompleteFileService::rename_if_complete(
    const Caller& caller, const pb::Rename::Request& request) {
  CO_ASSIGN_OR_RETURN(const auto file_ids, co_await check_source(caller, request));
  auto reply = names_.rename_entry(caller, request);
  if (reply) retire_aborts(file_ids);
  co_return reply;
}

Task<Result<pb::Link::Reply>> IncompleteFileService::link_if_complete(
    const Caller& caller, const pb::Link::Request& request) {
  CO_ASSIGN_OR_RETURN(const auto file_ids, co_await check_source(caller, request));
  auto reply = names_.link_inode(caller, request);
  if (reply) retire_aborts(file_ids);
  co_return reply;
}

void IncompleteFileService::retire_aborts(const absl::btree_set<FileId>& file_ids) {
  for (const FileId file_id : file_ids) {
    const LossState::History& history = get_losses(term_.state.files.at(file_id)).history;
    if (history.retired_abort_count == history.rewritten_abort_count) continue;
    stored::Record record;
    record.add_mutations()->set_retire_aborts(file_id);
    term_.write_record(std::move(record));
  }
}

Task<absl::btree_set<FileId>> IncompleteFileService::flush_writers(const Caller& caller,
                                                                   absl::btree_set<FileId> file_ids,
                                                                   FileId renamed_id) {
  std::vector<Recalls::RecallPointer> flushes;
  std::vector<FileId> flushed_file_ids;
  for (const FileId file_id : file_ids) {
    const bool flushes_appenders =
        file_id == renamed_id || term_.state.inodes.at(file_id).name_counts.contains(renamed_id);
    for (const LayoutId layout_id : term_.state.files.at(file_id).layout_ids) {
      const Layout& layout = term_.state.layouts.at(layout_id);
      // A recall of its segments leaves a holder with unwritten data, such as stores in a mapping.
      if (!layout.may_write || layout.is_idle || (layout.is_append && !flushes_appenders)) continue;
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
