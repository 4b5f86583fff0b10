#include "metadata/namespace/read_guard.h"

#include "common/backoff.h"
#include "common/task_group.h"
#include "metadata/namespace/loss_refusal.h"
#include "protocol/pending_writes.pb.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kFirstWriterProbeDelay = 1ms;
constexpr Duration kMaxWriterProbeDelay = 200ms;
constexpr int kWriterProbeTimeoutsPerLease = 4;

// Returns null unless require_complete applies to the file and it is in either loss state.
const File* find_restricted_file(const State& state, FileId file_id) {
  const File* file = state.find_file(file_id);
  const bool is_restricted = file != nullptr && may_lack_writes(*file) &&
                             requires_complete(state, state.inodes.at(file_id));
  return is_restricted ? file : nullptr;
}

Status check_unrestricted(const State& state, FileId file_id) {
  const File* file = find_restricted_file(state, file_id);
  if (file == nullptr) return {};
  return make_loss_refusal(*file, std::to_string(file_id), "require_complete forbids reading it");
}

}  // namespace

bool needs_read_check(const State& state, const File& file, uint32_t own_writer_count) {
  return (may_lack_writes(file) || file.count_active_writers() > own_writer_count) &&
         requires_complete(state, state.inodes.at(file.id));
}

Task<Status> ReadGuard::check_whole_file(FileId file_id) {
  const File* file = term_.state.find_file(file_id);
  if (file == nullptr || !needs_read_check(term_.state, *file)) co_return Status();
  CO_RETURN_IF_ERROR(co_await rewrites_.clear_if_rewritten(file_id));
  CO_RETURN_IF_ERROR(check_unrestricted(term_.state, file_id));
  co_await wait_for_writers(file_id);
  co_return check_unrestricted(term_.state, file_id);
}

Task<Status> ReadGuard::check_range(FileId file_id, ByteRange range) {
  const File* file = find_restricted_file(term_.state, file_id);
  if (file == nullptr) co_return Status();
  // It has answered the flush and is about to renew, or has opened the file since.
  if (file->silent_writer_count > 0) {
    co_return make_error(ErrorCode::kRetryLater, "file {} has a silent writer", file_id);
  }
  const Status status = co_await rewrites_.check_range(*file, range);
  co_return has_error(status, ErrorCode::kDataLost) ? check_unrestricted(term_.state, file_id)
                                                    : status;
}

Task<> ReadGuard::wait_for_writers(FileId file_id) {
  const auto [position, is_idle] = next_rounds_.try_emplace(file_id);
  if (!position->second) position->second = std::make_unique<Condition>(term_.runtime);
  auto finished = position->second->wait();
  if (is_idle) scope_.spawn(run_rounds(file_id));
  co_await finished;
}

Task<> ReadGuard::run_rounds(FileId file_id) {
  while (const std::unique_ptr<Condition> finished = std::move(next_rounds_.at(file_id))) {
    TaskGroup probes(term_.runtime);
    if (const File* file = term_.state.find_file(file_id)) {
      for (const LayoutId layout_id : file->layout_ids) probes.spawn_task(probe_writer(layout_id));
    }
    std::ignore = co_await probes.finish();  // probe_writer() does not fail.
    finished->notify_all();
  }
  next_rounds_.erase(file_id);
}

// A client answers only for a layout that has not ended, and once its losses are reported.
Task<Status> ReadGuard::probe_writer(LayoutId layout_id) {
  pb::ListPendingWrites::Request request;
  request.set_layout_id(layout_id);
  Backoff backoff(term_.runtime, kFirstWriterProbeDelay, kMaxWriterProbeDelay);
  while (const Layout* layout = term_.state.find_layout(layout_id)) {
    if (!layout->sets_loss_state() || term_.state.clients.at(layout->client_id).is_silent()) break;
    if (const rpc::ChannelPointer channel = sessions_.find_channel(layout->client_id)) {
      const Duration timeout = term_.options.lease / kWriterProbeTimeoutsPerLease;
      if (co_await channel->call<pb::ListPendingWrites>(request, timeout)) break;
    }
    co_await sleep_for(term_.runtime, backoff.get_next_delay());
  }
  co_return Status();
}

}  // namespace leasefs::metadata
