#include "metadata/namespace/incomplete_file_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "metadata/namespace/path_resolution.h"
#include "metadata/namespace/permissions.h"
#include "metadata/state/lost_ranges.h"
#include "metadata/state/unreported_losses.h"
#include "protocol/lost_writes.h"

namespace leasefs::metadata {
namespace {

// Thousands of clients may mark one file at once, and thousands of others hold layouts on it.
constexpr Duration kMinAnnouncementInterval = 500ms;

bool has_name_below(const State& state, FileId file_id, FileId ancestor_id) {
  for (auto link = state.file_links.lower_bound({file_id, 0});
       link != state.file_links.end() && link->first.file_id == file_id; ++link) {
    for (FileId id = link->first.directory_id; id > kRootId; id = state.inodes.at(id).parent_id) {
      if (id == ancestor_id) return true;
    }
  }
  return false;
}

// Returns false if every reported byte has been truncated or rewritten since.
bool add_reported_ranges(stored::Record& record, const File& file, const pb::Ticket& ticket,
                         const pb::MarkIncomplete::Request& request) {
  // An evicted client writes until it learns of the abort. Those writes must hide no later commit.
  const ClusterTime last_write_time =
      std::min({request.last_stamp(), ticket.expiry(), find_abort_time(file, ticket.layout_id())});
  if (last_write_time < file.truncate_time) return false;
  RangeSet ranges = RangeSet::decode_ranges(request.lost_ranges());
  remove_replaced_ranges(file, last_write_time, ranges);
  if (ranges.is_empty()) return false;
  if (file.lost_ranges.is_empty()) {
    spdlog::warn("file {} is incomplete: client {} lost its writes to bytes {}", file.id,
                 ticket.client_id(), ranges.format_ranges());
  }
  std::vector<pb::LostWrite> writes = clip_lost_writes(request.lost_writes(), ranges);
  for (pb::LostWrite& write : writes) write.set_stamp(std::min(write.stamp(), last_write_time));
  for (const ByteRange range : file.lost_ranges.get_ranges()) ranges.add_range(range);
  add_lost_range_change(record, file, std::move(ranges), std::move(writes));
  return true;
}

}  // namespace

Task<Result<pb::MarkIncomplete::Reply>> IncompleteFileService::mark_incomplete(
    const Caller& /*caller*/, const pb::MarkIncomplete::Request& request) {
  CO_ASSIGN_OR_RETURN(const pb::Ticket ticket,
                      verify_ticket(request.ticket(), term_.options.ticket_key));
  if (!ticket.may_write() &&
      !SegmentSet::decode_segments(ticket.segments()).overlaps(kWholeFile, pb::IOMODE_WRITE)) {
    co_return make_error(ErrorCode::kBadTicket, "the ticket of layout {} has no writable segment",
                         ticket.layout_id());
  }
  if (std::cmp_greater(std::max(request.lost_ranges_size(), request.lost_writes_size()),
                       kMaxLostRangeCount)) {
    co_return make_error(ErrorCode::kLimitExceeded,
                         "lost_ranges has {} entries and lost_writes has {}; the limit is {}",
                         request.lost_ranges_size(), request.lost_writes_size(),
                         kMaxLostRangeCount);
  }
  pb::MarkIncomplete::Reply reply;
  const bool has_loss = !request.lost_ranges().empty();
  while (has_loss && term_.state.find_file(ticket.file_id()) != nullptr &&
         !co_await recalls_.get_view_leases().try_revoke(ticket.file_id())) {
  }
  const File* file = term_.state.find_file(ticket.file_id());
  if (file == nullptr) co_return reply;
  stored::Record record;
  const bool has_lost_writes = add_reported_ranges(record, *file, ticket, request);
  if (is_report_outstanding(*file, ticket.layout_id())) {
    add_loss_report(record, *file, ticket.layout_id(), has_lost_writes);
  }
  write_mark(*file, std::move(record));
  *reply.mutable_view() = encode_view(*file);
  reply.set_epoch(file->placement.epoch);
  if (has_loss) co_await recalls_.get_view_leases().revoke_only_writer(file->id);
  co_return reply;
}

Result<pb::AcceptLoss::Reply> IncompleteFileService::accept_loss(
    const Caller& caller, const pb::AcceptLoss::Request& request) {
  if (!request.context().has_credentials()) {
    return make_error(ErrorCode::kInvalidArgument, "ACCEPTLOSS has no credentials");
  }
  ASSIGN_OR_RETURN(const Inode* inode,
                   resolve_inode(term_.state, caller.credentials, request.location()));
  ASSIGN_OR_RETURN(const File* file, get_regular_file(term_.state, *inode));
  if (!is_owner_or_superuser(caller.credentials, *inode)) {
    return make_error(ErrorCode::kNotPermitted, "user {} does not own file {}",
                      caller.credentials.user_id(), file->id);
  }
  pb::AcceptLoss::Reply reply;
  if (file->lost_ranges.is_empty() && !may_be_incomplete(*file)) return reply;
  spdlog::info("user {} accepts the loss of bytes {} of file {}", caller.credentials.user_id(),
               file->lost_ranges.is_empty() ? "(unreported)" : file->lost_ranges.format_ranges(),
               file->id);
  reply.set_had_unreported_loss(may_be_incomplete(*file));
  file->lost_ranges.encode_ranges(*reply.mutable_lost_ranges());
  stored::Record record;
  add_lost_range_change(record, *file, {});
  if (!file->unreported_losses.empty()) add_loss_report(record, *file, 0, false);
  write_mark(*file, std::move(record));
  return reply;
}

void IncompleteFileService::write_mark(const File& file, stored::Record record) {
  if (record.mutations().empty()) return;
  const bool affects_readers = record.mutations(0).has_set_lost_ranges();
  term_.write_record(std::move(record));
  if (!affects_readers) return;
  unannounced_file_ids_.insert(file.id);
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
  if (!caller.outcome) {
    CO_RETURN_IF_ERROR(co_await flush_source_files(caller, request));
    CO_RETURN_IF_ERROR(sessions_.check_caller(caller));
    for (const File* file : find_source_files(caller, request)) {
      if (file->lost_ranges.is_empty()) continue;
      co_return make_error(ErrorCode::kDataLost,
                           "file {} is incomplete, because writes to it were lost; write it again, "
                           "or run `leasefs accept-loss` on it",
                           file->id);
    }
    CO_RETURN_IF_ERROR(check_replacement(caller, request));
  }
  co_return names_.rename_entry(caller, request);
}

// An error in a path is left to the rename.
Status IncompleteFileService::check_replacement(const Caller& caller,
                                                const pb::Rename::Request& request) const {
  const State& state = term_.state;
  const auto source = resolve_existing_path(state, caller.credentials, request.source(), false);
  const File* file = source ? state.find_file(source->inode->get_id()) : nullptr;
  if (file == nullptr || !may_be_incomplete(*file) || request.no_replace()) return {};
  const auto target = resolve_existing_path(state, caller.credentials, request.target(), false);
  if (!target || target->inode == source->inode || target->inode->is_directory()) return {};
  return make_error(ErrorCode::kDataLost,
                    "file {} may be incomplete, because a client that was writing it has stopped "
                    "answering, and so cannot replace file {}; write it again, or run `leasefs "
                    "accept-loss` on it",
                    file->id, target->inode->get_id());
}

// Returns those that are incomplete or open for writing. An error in the path is left to the
// rename.
std::vector<const File*> IncompleteFileService::find_source_files(
    const Caller& caller, const pb::Rename::Request& request) const {
  const State& state = term_.state;
  std::vector<const File*> files;
  if (state.incomplete_file_ids.empty() && state.writable_file_ids.empty()) return files;
  const auto source = resolve_existing_path(state, caller.credentials, request.source(), false);
  if (!source || source->directory == nullptr ||
      !check_entry_removal(caller.credentials, *source->directory, *source->inode)) {
    return files;
  }
  const FileId source_id = source->inode->get_id();
  if (!source->inode->is_directory()) {
    if (state.incomplete_file_ids.contains(source_id) ||
        state.writable_file_ids.contains(source_id)) {
      files.push_back(state.find_file(source_id));
    }
    return files;
  }
  // There are far fewer such files than a directory tree can have entries.
  std::vector<FileId> file_ids;
  std::ranges::set_union(state.incomplete_file_ids, state.writable_file_ids,
                         std::back_inserter(file_ids));
  for (const FileId file_id : file_ids) {
    if (has_name_below(state, file_id, source_id)) files.push_back(state.find_file(file_id));
  }
  return files;
}

Task<Status> IncompleteFileService::flush_source_files(const Caller& caller,
                                                       const pb::Rename::Request& request) {
  std::vector<Recalls::RecallPointer> flushes;
  for (const File* file : find_source_files(caller, request)) {
    if (!file->lost_ranges.is_empty()) continue;
    for (const LayoutId layout_id : file->layout_ids) {
      const Layout& layout = term_.state.layouts.at(layout_id);
      // A recall of its segments leaves a holder with unwritten data, such as stores in a mapping.
      if (!layout.may_write) continue;
      flushes.push_back(recalls_.start_recall(layout, {.range = kWholeFile, .is_flush = true}));
    }
  }
  co_await recalls_.wait_until_finished(flushes);
  for (const Recalls::RecallPointer& flush : flushes) {
    if (!flush->is_aborted) continue;
    co_return make_error(ErrorCode::kDataLost,
                         "layout {}, a writer of the source, ended without a commit during the "
                         "rename, and may have lost writes",
                         flush->layout_id);
  }
  co_return Status();
}

}  // namespace leasefs::metadata
