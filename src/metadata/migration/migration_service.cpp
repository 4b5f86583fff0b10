#include "metadata/migration/migration_service.h"

#include <spdlog/spdlog.h>

#include "metadata/migration/migration_target.h"
#include "protocol/pending_writes.pb.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kMaxWriterPause = 2s;
// A file with more writers is a checkpoint, which no migration interrupts.
constexpr size_t kMaxRecalledWriterCount = 16;
// The cluster is busy if writes queue at one of this many servers.
constexpr size_t kServersPerBusyServer = 4;
constexpr int kProbeTimeoutsPerLease = 4;

AccessRequest make_write_recall(FileId file_id) {
  return {.file_id = file_id,
          .range = kWholeFile,
          .iomode = pb::IOMODE_EXCLUSIVE,
          .tolerated_iomode = pb::IOMODE_READ,
          .recalls_only_writer = true,
          .changes_size = true};
}

bool has_merge(const State& state, FileId file_id) {
  const auto merge = state.replica_merges.lower_bound({file_id, 0});
  return merge != state.replica_merges.end() && merge->first.first == file_id;
}

}  // namespace

// Queues that migrations alone have caused end while they pause.
bool MigrationService::is_cluster_busy() const {
  const State& state = term_.state;
  const auto is_target = [&](FileId file_id) { return state.migrations.contains(file_id); };
  if (std::ranges::all_of(state.written_file_ids, is_target)) return false;
  const size_t busy_count = std::ranges::count_if(
      servers_.get_servers(),
      [](const RegisteredServer& server) { return server.is_up() && server.activity.has_queue(); });
  return busy_count * kServersPerBusyServer >=
         std::max<size_t>(servers_.count_servers(Health::kUp), 1);
}

std::string MigrationService::describe_source_delay(const File& source, bool may_recall) const {
  if (source.writer_ids.size() > (may_recall ? kMaxRecalledWriterCount : 0)) {
    return fmt::format("it is being written (writer count {})", source.writer_ids.size());
  }
  // The recall would revoke such a layout, with its writes, before the eviction timeout.
  for (const Layout* layout : term_.state.prefetch_layouts(source.writer_ids)) {
    if (sessions_.find_channel(layout->client_id) == nullptr ||
        term_.state.clients.at(layout->client_id).is_silent()) {
      return fmt::format("client {} writes it and is not reachable", layout->client_id);
    }
  }
  // After the migration, the bytes that such a writer has rewritten would no longer count.
  if (may_lack_writes(source) && source.open_transaction_count > 0) {
    return "it may have lost writes, and is open for writing";
  }
  if (!source.aborted_layout_ids.empty() || has_merge(term_.state, source.id)) {
    return "its replicas are being updated after a failure";
  }
  return {};
}

// A paused client is neither silent nor disconnected for a lease, and the recall would evict it.
Task<std::string> MigrationService::probe_writers(absl::btree_set<LayoutId> writer_ids) {
  for (const LayoutId layout_id : writer_ids) {
    const Layout* layout = find_value(term_.state.layouts, layout_id);
    if (layout == nullptr) continue;
    const ClientId client_id = layout->client_id;
    if (const rpc::ChannelPointer channel = sessions_.find_channel(client_id)) {
      pb::ListPendingWrites::Request request;
      request.set_layout_id(layout_id);
      const auto response = co_await channel->call<pb::ListPendingWrites>(
          request, term_.options.lease / kProbeTimeoutsPerLease);
      if (response || has_error(response, ErrorCode::kNoMatchingLayout)) continue;
    }
    co_return fmt::format("client {} writes it and does not answer", client_id);
  }
  co_return std::string();
}

std::string MigrationService::describe_target_delay(const File& target) const {
  if (target.layout_ids.size() > 1 || !target.aborted_layout_ids.empty()) {
    return "the copy is still open";
  }
  const auto is_degraded = [&](uint32_t stripe) {
    return servers_.count_available_replicas(target, target.placement.stripes[stripe]) <
           target.get_replica_count();
  };
  if (!is_file_regular(target) || has_merge(term_.state, target.id) ||
      std::ranges::any_of(list_used_stripes(target), is_degraded)) {
    return fmt::format("the copy does not have its {} in sync and up",
                       describe_scheme(target.placement.scheme));
  }
  return {};
}

void MigrationService::pause_writers(LayoutId layout_id, ClaimPointer claim) {
  const Duration duration = std::min(kMaxWriterPause, term_.options.lease / 4);
  pauses_[layout_id] = {std::move(claim), Timer(term_.runtime, duration,
                                                [this, layout_id] { pauses_.erase(layout_id); })};
  term_.runtime.reach_fault_point("migration_paused_writers");
}

void MigrationService::finish_migration(const Caller& caller,
                                        const pb::ContinueMigration::Request& request,
                                        FileId target_id, bool are_batches_known) {
  const FileId source_id = term_.state.migrations.at(target_id).source_id();
  stored::Record record;
  // Later fences of the file name only its new storage.
  pb::Fence old_storage;
  old_storage.set_file_id(source_id);
  old_storage.set_epoch(kDeletedEpoch);
  term_.add_fence(record, old_storage);
  record.add_mutations()->mutable_remove_layout()->set_layout_id(request.layout_id());
  stored::FinishMigration& change = *record.add_mutations()->mutable_finish_migration();
  change.set_target_id(target_id);
  // Its record gives the new storage the id of the file, for the restore of an earlier backup.
  stored::ChangeMarker& marker = *record.add_mutations()->mutable_add_change_marker();
  marker.set_file_id(source_id);
  marker.set_unused_id(term_.allocate_id(record));
  // Any end exempts a rewrite from the rule for headers, as the batches of all writers did.
  if (are_batches_known || request.uncommitted_end() > term_.state.files.at(source_id).size) {
    change.set_uncommitted_end(std::min(request.uncommitted_end(), kMaxFileSize));
  }
  sessions_.write_outcome(caller, std::move(record));
  spdlog::info("file {} is migrated, and has the storage id {}", source_id, target_id);
  term_.runtime.reach_fault_point("migration_finished");
}

Task<Result<pb::ContinueMigration::Reply>> MigrationService::continue_migration(
    const Caller& caller, const pb::ContinueMigration::Request& request) {
  const State& state = term_.state;
  pb::ContinueMigration::Reply reply;
  ClaimPointer claim;
  bool was_paused = false;
  bool is_rewrite_checked = false;
  bool are_batches_known = false;
  bool are_writers_probed = false;
  while (!caller.outcome) {
    CO_RETURN_IF_ERROR(sessions_.check_caller(caller));
    CO_ASSIGN_OR_RETURN(const Layout* layout,
                        sessions_.get_own_layout(caller, request.layout_id()));
    const stored::Migration* migration = find_value(state.migrations, layout->file_id);
    if (migration == nullptr) {
      co_return make_error(ErrorCode::kInvalidArgument, "file {} is not the target of a migration",
                           layout->file_id);
    }
    CO_ASSIGN_OR_RETURN(const File* source,
                        get_migration_source(state, caller, migration->source_id()));
    reply.set_is_outdated(migration->is_outdated());
    if (reply.is_outdated() || !request.has_change_count()) {
      reply.set_is_cluster_busy(is_cluster_busy());
      co_return reply;
    }
    if (auto pause = pauses_.extract(layout->id)) {
      claim = std::move(pause.mapped().claim);
      was_paused = true;
    }
    std::string reason = describe_target_delay(state.files.at(layout->file_id));
    if (reason.empty()) reason = describe_source_delay(*source, request.may_recall_writers());
    reply.set_delay_reason(std::move(reason));
    if (!reply.delay_reason().empty()) co_return reply;
    if (get_losses(*source).has_loss() && !std::exchange(is_rewrite_checked, true)) {
      const FileId source_id = source->id;
      are_batches_known = co_await rewrites_.have_unreported_layouts_batches(*source);
      CO_RETURN_IF_ERROR(co_await rewrites_.clear_if_rewritten(source_id));
      continue;
    }
    if (!source->writer_ids.empty() && !std::exchange(are_writers_probed, true)) {
      reply.set_delay_reason(co_await probe_writers(source->writer_ids));
      if (!reply.delay_reason().empty()) co_return reply;
      continue;
    }
    if (!claim) claim = std::make_unique<ConflictQueue::Claim>(conflict_queue_);
    if (claim->has_given_up()) {
      reply.set_delay_reason("a client writes it and does not answer");
      co_return reply;
    }
    if (!co_await claim->try_acquire(make_write_recall(source->id))) continue;
    if (source->change_count != request.change_count()) {
      reply.set_delay_reason("it keeps changing");
      reply.set_are_writers_paused(request.may_recall_writers() && !was_paused);
      if (reply.are_writers_paused()) pause_writers(layout->id, std::move(claim));
      co_return reply;
    }
    CO_RETURN_IF_ERROR(directory_leases_.check_change(state.inodes.at(source->id)));
    finish_migration(caller, request, layout->file_id, are_batches_known);
    break;
  }
  reply.set_is_finished(true);
  co_return reply;
}

}  // namespace leasefs::metadata
