#include "data/restore/inventory.h"

#include <spdlog/spdlog.h>

#include "common/task_group.h"
#include "protocol/inventory.pb.h"
#include "protocol/range_set.h"

namespace leasefs::data {
namespace {

constexpr SizeLimit kReplicasPerPage{"replicas_per_inventory_page", 256};
// An entry has a few bytes for each writer that the replica had.
constexpr size_t kMaxRequestBytes = kMiB;
constexpr size_t kMaxRunningLoadCount = 32;
constexpr Duration kCallTimeout = 30s;
constexpr Duration kUnloadPollInterval = 10ms;
constexpr Duration kLoadRetryDelay = 2s;

void encode_summary(const RecordSummary& summary, pb::InventoryEntry& entry) {
  entry.set_version(summary.version);
  entry.mutable_truncate()->set_epoch(summary.min_epoch);
  entry.mutable_truncate()->set_size(summary.truncate_size);
  entry.mutable_truncate()->set_stripe_count(summary.truncated_stripe_count);
  entry.mutable_growth()->set_size(summary.growth_size);
  entry.mutable_growth()->set_generation(summary.growth_generation);
  entry.set_loss_status(static_cast<pb::LossStatus>(summary.loss_status));
  entry.set_used_stripe_count(summary.used_stripe_count);
  entry.mutable_permissions()->set_number(summary.numbered_mode >> kModeBitCount);
  entry.mutable_permissions()->set_mode(summary.numbered_mode & ACCESSPERMS);
  if (summary.owner) entry.mutable_permissions()->set_owner(*summary.owner);
  if (!summary.finished_transactions.empty()) {
    entry.set_last_committed_layout_id(summary.finished_transactions.rbegin()->first);
  }
  if (!summary.aborted_ranges.empty()) {
    entry.set_last_aborted_layout_id(summary.aborted_ranges.rbegin()->second);
  }
}

void encode_uncommitted_batches(const ReplicaImage& image, pb::InventoryEntry& entry) {
  absl::btree_map<std::pair<LayoutId, uint64_t>, std::vector<ByteRange>> transactions;
  for (const auto& [id, batch] : image.state.get_uncommitted_batches()) {
    for (const Extent& extent : batch->extents) {
      RangeSet parts({{extent.offset, extent.offset + extent.length}});
      for (const StoredExtent& visible : image.index->find_extents(parts.get_ranges().front())) {
        if (visible.stamp > extent.stamp) parts.remove_range(visible.get_range());
      }
      for (const ByteRange part : parts.get_ranges()) {
        transactions[{id.layout_id, id.transaction}].push_back(part);
      }
    }
  }
  for (auto& [id, parts] : transactions) {
    RangeSet ranges(std::move(parts));
    ranges.fill_shortest_gaps(std::max<size_t>(1, kMaxLostRangeCount / transactions.size()));
    pb::UncommittedTransaction& message = *entry.add_uncommitted();
    message.set_layout_id(id.first);
    message.set_transaction(id.second);
    ranges.encode_ranges(*message.mutable_ranges());
  }
}

Task<Result<pb::InventoryEntry>> describe_replica(RoutedReplica source) {
  CO_ASSIGN_OR_RETURN(const StorePointer store, co_await source.replica->load_store());
  ReplicaImage image = co_await store->capture_image();
  const uint64_t extent_count = image.count_extents();
  const auto entry = std::make_shared<pb::InventoryEntry>();
  co_await source.disk->get_storage().process_extents(
      extent_count, [entry, image = std::move(image)] {
        encode_summary(image.state.get_summary(), *entry);
        encode_uncommitted_batches(image, *entry);
        entry->set_end_offset(image.index->get_end_offset());
        uint64_t visible_bytes = 0;
        ClusterTime last_stamp = 0;
        for (const StoredExtent& extent : *image.index) {
          visible_bytes += extent.length;
          last_stamp = std::max(last_stamp, extent.stamp);
        }
        entry->set_last_stamp(last_stamp);
        entry->set_visible_bytes(visible_bytes);
      });
  co_return std::move(*entry);
}

// The first segment goes last, so that an interruption leaves a replica that is reported again.
Task<Status> set_replica_aside(RoutedReplica source, std::string prefix) {
  Storage& storage = source.disk->get_storage();
  const ReplicaKey key = source.replica->get_key();
  while (!source.replica->try_unload()) {
    co_await sleep_for(storage.get_runtime(), kUnloadPollInterval);
  }
  std::vector<std::string> names;
  for (const SegmentPointer& segment : storage.get_segment_pool().list_segments(key)) {
    names.push_back(segment->id.get_file_name());
  }
  names.push_back(key.get_log_name());
  for (const std::string& name : names) {
    const Status status = co_await storage.get_disk().rename_file(name, prefix + name);
    if (!has_error(status, ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(status);
  }
  CO_RETURN_IF_ERROR(co_await storage.sync_directory());
  spdlog::error(
      "stripe {} of file {} has changes that the restored metadata lacks, and the file has been "
      "changed since the restore; the replica is kept as {}/{}{}-{}*",
      key.stripe, key.file_id, source.disk->get_path(), prefix, key.file_id, key.stripe);
  co_return Status();
}

class InventoryReporter {
 public:
  InventoryReporter(SharedContext& server, rpc::ChannelPointer channel, uint32_t restore_number)
      : server_(server),
        channel_(std::move(channel)),
        aside_prefix_(fmt::format("diverged-{}-", restore_number)) {}

  Task<Status> report_page(std::vector<RoutedReplica> page) {
    std::vector<std::optional<pb::InventoryEntry>> entries(page.size());
    TaskGroup loads(server_.runtime, kMaxRunningLoadCount);
    for (size_t index = 0; index < page.size(); ++index) {
      co_await loads.start_task(fill_entry(page[index], entries[index]));
    }
    CO_RETURN_IF_ERROR(co_await loads.finish());
    for (size_t index = 0; index < page.size();) {
      pb::ReportInventory::Request request;
      std::vector<RoutedReplica> sources;
      for (size_t byte_count = 0; index < page.size() && byte_count < kMaxRequestBytes; ++index) {
        (entries[index] ? sources : unreadable_).push_back(page[index]);
        if (!entries[index]) continue;
        byte_count += entries[index]->ByteSizeLong();
        *request.add_entries() = std::move(*entries[index]);
      }
      CO_RETURN_IF_ERROR(co_await send_entries(std::move(request), sources));
    }
    co_return Status();
  }

  // Such a replica may be the newest of its stripe, or reuse versions of the present history.
  Task<Status> report_unreadable_replicas() {
    for (const RoutedReplica& source : unreadable_) {
      const ReplicaKey key = source.replica->get_key();
      CO_RETURN_IF_ERROR(co_await send_unreadable_key(key));
      spdlog::error(
          "after a restore, this server serves only once it has read every replica; repair {}, or "
          "move its files {}-{}.log and {}-{}-*.seg away and restart the server",
          source.disk->get_path(), key.file_id, key.stripe, key.file_id, key.stripe);
    }
    while (!unreadable_.empty()) {
      co_await sleep_for(server_.runtime, kLoadRetryDelay);
      CO_RETURN_IF_ERROR(co_await report_page(std::exchange(unreadable_, {})));
    }
    co_return Status();
  }

 private:
  // Keeps the replica from counting as deleted, or its stripe as empty, once the operator has moved
  // it away.
  Task<Status> send_unreadable_key(ReplicaKey key) {
    pb::ReportInventory::Request request;
    request.set_is_partial(true);
    pb::InventoryEntry& entry = *request.add_entries();
    entry.set_file_id(key.file_id);
    entry.set_stripe(key.stripe);
    CO_RETURN_IF_ERROR(co_await channel_->call<pb::ReportInventory>(request, kCallTimeout));
    co_return Status();
  }

  Task<Status> send_entries(pb::ReportInventory::Request request,
                            std::span<const RoutedReplica> sources) {
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await channel_->call<pb::ReportInventory>(request, kCallTimeout));
    if (response.reply.actions_size() != request.entries_size()) {
      co_return make_error(ErrorCode::kCorrupt, "the reply has {} actions for {} entries",
                           response.reply.actions_size(), request.entries_size());
    }
    for (int index = 0; const RoutedReplica& source : sources) {
      const pb::ReportInventory::Action action = response.reply.actions(index++);
      if (action == pb::ReportInventory::KEEP) continue;
      if (action != pb::ReportInventory::REMOVE) {
        CO_RETURN_IF_ERROR(co_await set_replica_aside(source, aside_prefix_));
      }
      co_await source.replica->remove();
    }
    co_return Status();
  }

  // Always succeeds, so that the other replicas are reported too.
  Task<Status> fill_entry(RoutedReplica source, std::optional<pb::InventoryEntry>& entry) {
    Result<pb::InventoryEntry> description = co_await describe_replica(source);
    if (!description) co_return Status();
    entry = std::move(*description);
    entry->set_file_id(source.replica->get_key().file_id);
    entry->set_stripe(source.replica->get_key().stripe);
    server_.admission.record_startup_progress();
    co_return Status();
  }

  SharedContext& server_;
  rpc::ChannelPointer channel_;
  std::string aside_prefix_;
  std::vector<RoutedReplica> unreadable_;
};

}  // namespace

Task<Status> report_stored_replicas(SharedContext& server, DiskRouter& router,
                                    rpc::ChannelPointer channel, uint32_t restore_number) {
  InventoryReporter reporter(server, std::move(channel), restore_number);
  const size_t page_size = server.runtime.get_size_limit(kReplicasPerPage);
  std::vector<RoutedReplica> page;
  for (const DiskPointer& disk : router.list_disks()) {
    for (ReplicaKey key;;) {
      const ReplicaPointer replica = disk->get_replicas().find_next_replica(key);
      if (!replica) break;
      key = {replica->get_key().file_id, replica->get_key().stripe + 1};
      if (replica->has_log()) page.push_back({disk, replica});
      if (page.size() < page_size) continue;
      CO_RETURN_IF_ERROR(co_await reporter.report_page(std::exchange(page, {})));
    }
  }
  if (!page.empty()) CO_RETURN_IF_ERROR(co_await reporter.report_page(std::move(page)));
  CO_RETURN_IF_ERROR(co_await reporter.report_unreadable_replicas());
  router.select_newest_copies();
  co_return Status();
}

Task<Status> finish_inventory(rpc::ChannelPointer channel, pb::ReportInventory::Request request) {
  request.set_is_last(true);
  CO_RETURN_IF_ERROR(co_await channel->call<pb::ReportInventory>(request, kCallTimeout));
  co_return Status();
}

}  // namespace leasefs::data
