#include "metadata/layout/pending_write_service.h"

#include <algorithm>

#include "common/task_group.h"

namespace leasefs::metadata {
namespace {

// A request waits for up to two rounds. The recall of a size pin may wait for that request, and
// needs most of its quarter of a lease for the write-back.
constexpr int kQueryTimeoutsPerLease = 20;

}  // namespace

Task<Result<pb::CheckPendingWrites::Reply>> PendingWriteService::check_pending_writes(
    const Caller& caller, const pb::CheckPendingWrites::Request& request) {
  CO_ASSIGN_OR_RETURN(const Layout* layout, sessions_.get_own_layout(caller, request.layout_id()));
  if (!layout->may_write) {
    co_return make_error(ErrorCode::kBadHandle, "layout {} is not open for writing", layout->id);
  }
  const FileId file_id = layout->file_id;
  const ByteRange range = decode_range(request.range());
  const auto [position, is_idle] = next_rounds_.try_emplace(file_id);
  if (!position->second) position->second = std::make_shared<Round>(term_.runtime);
  const std::shared_ptr<Round> round = position->second;
  round->range = round->range.get_hull(range);
  auto finished = round->finished.wait();
  if (is_idle) scope_.spawn(run_rounds(file_id));
  co_await finished;

  const auto is_conflicting = [&](const std::pair<LayoutId, RangeSet>& writes) {
    return writes.first != request.layout_id() && !writes.second.intersect(range).is_empty();
  };
  // A layout that ended before the round may have lost writes in `range`.
  const File* file = term_.state.find_file(file_id);
  pb::CheckPendingWrites::Reply reply;
  reply.set_is_range_idle(file != nullptr && !is_incomplete(*file) && !may_be_incomplete(*file) &&
                          std::ranges::none_of(round->pending_writes, is_conflicting));
  co_return reply;
}

Task<> PendingWriteService::run_rounds(FileId file_id) {
  while (const std::shared_ptr<Round> round = std::move(next_rounds_.at(file_id))) {
    TaskGroup queries(term_.runtime);
    if (const File* file = term_.state.find_file(file_id)) {
      for (const LayoutId layout_id : file->layout_ids) {
        const Layout& layout = term_.state.layouts.at(layout_id);
        if (!layout.may_write) continue;
        const bool is_silent = term_.state.clients.at(layout.client_id).is_silent() ||
                               overdue_layout_ids_.contains(layout_id);
        queries.spawn_task(query_layout(
            *round, layout_id, is_silent ? nullptr : sessions_.find_channel(layout.client_id)));
      }
    }
    std::ignore = co_await queries.finish();  // query_layout() does not fail.
    round->finished.notify_all();
  }
  next_rounds_.erase(file_id);
}

Task<Status> PendingWriteService::query_layout(Round& round, LayoutId layout_id,
                                               rpc::ChannelPointer channel) {
  RangeSet ranges({kWholeFile});
  if (channel) {
    pb::ListPendingWrites::Request request;
    request.set_layout_id(layout_id);
    *request.mutable_range() = encode_range(round.range);
    const auto response = co_await channel->call<pb::ListPendingWrites>(
        request, term_.options.lease / kQueryTimeoutsPerLease);
    if (response) ranges = RangeSet::decode_ranges(response->reply.ranges());
    if (has_error(response, ErrorCode::kTimeout) && overdue_layout_ids_.insert(layout_id).second) {
      scope_.spawn(wait_for_answer(layout_id, channel));
    }
  }
  if (!ranges.is_empty()) round.pending_writes.emplace_back(layout_id, std::move(ranges));
  co_return Status();
}

Task<> PendingWriteService::wait_for_answer(LayoutId layout_id, rpc::ChannelPointer channel) {
  pb::ListPendingWrites::Request request;
  request.set_layout_id(layout_id);
  while (term_.state.find_layout(layout_id) != nullptr) {
    const auto response =
        co_await channel->call<pb::ListPendingWrites>(request, term_.options.lease);
    if (!has_error(response, ErrorCode::kTimeout)) break;
  }
  overdue_layout_ids_.erase(layout_id);
}

}  // namespace leasefs::metadata
