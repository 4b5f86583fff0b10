#include "data/restore/inventory.h"

#include <spdlog/spdlog.h>

#include "common/task_group.h"
#include "protocol/striping_inference.h"

namespace leasefs::data {
namespace {

constexpr SizeLimit kReplicasPerPage{"replicas_per_inventory_page", 256};
constexpr size_t kMaxRunningLoadCount = 32;
constexpr Duration kUnloadPollInterval = 10ms;

LayoutId get_last_layout_id(const RecordSummary& summary) {
  const auto& commits = summary.finished_transactions;
  const auto& aborts = summary.aborted_ranges;
  return std::max(commits.empty() ? 0 : commits.rbegin()->first,
                  aborts.empty() ? 0 : aborts.rbegin()->second);
}

void encode_fragment_scheme(const StoredPayload& payload, pb::InventoryEntry& entry) {
  if (payload.fragment && !entry.has_scheme()) {
    *entry.mutable_scheme() = encode_scheme(payload.fragment->geometry.scheme);
  }
}

ByteRange find_overwritten_range(const StoredBatch& batch, const ExtentIndex& index) {
  ByteRange hull;
  for (const Extent& extent : batch.extents) {
    for (const StoredExtent& part :
         index.find_extents({extent.offset, extent.offset + extent.length})) {
      hull = hull.get_hull(part.get_range());
    }
  }
  return hull;
}

void encode_replica_state(const ReplicaImage& image, pb::InventoryEntry& entry) {
  const ReplicaState& state = image.state;
  const RecordSummary& summary = state.get_summary();
  entry.set_version(summary.version);
  entry.set_restore_number(summary.restore_number);
  entry.set_stripe_unit(summary.stripe_unit);
  entry.set_stripe_count(summary.stripe_count);
  entry.set_file_version(summary.file_version);
  entry.set_migrated_file_id(summary.migrated_file_id);
  entry.set_last_layout_id(get_last_layout_id(summary));
  entry.set_truncate_epoch(summary.min_epoch);
  entry.set_truncate_size(summary.truncate_size);
  entry.set_has_lost_extents(summary.lost_extents != nullptr);
  pb::UncommittedTransaction* last = nullptr;
  for (const auto& [id, batch] : state.get_uncommitted_batches()) {
    encode_fragment_scheme(*batch->payload, entry);
    if (!last || last->layout_id() != id.layout_id || last->transaction() != id.transaction) {
      last = entry.add_uncommitted();
      last->set_layout_id(id.layout_id);
      last->set_transaction(id.transaction);
    }
    if (id.sequence == last->batch_count()) last->set_batch_count(id.sequence + 1);
    *last->mutable_overwritten_range() =
        encode_range(decode_range(last->overwritten_range())
                         .get_hull(find_overwritten_range(*batch, *image.index)));
  }
}

void encode_visible_extents(const ExtentIndex& index, std::vector<StripingConstraint> constraints,
                            pb::InventoryEntry& entry) {
  if (entry.stripe_unit() != 0) constraints.clear();
  entry.set_end_offset(index.get_end_offset());
  for (const StoredExtent& extent : index) {
    encode_fragment_scheme(*extent.payload, entry);
    entry.set_visible_bytes(entry.visible_bytes() + extent.length);
    for (StripingConstraint& constraint : constraints) {
      constraint.add_extent(entry.stripe(), extent.offset, extent.length);
    }
  }
  for (const StripingConstraint& constraint : constraints) {
    entry.add_stripe_count_multiples(constraint.multiple);
  }
}

Task<Status> describe_replica(RoutedReplica source, std::vector<StripingConstraint> constraints,
                              const pb::ListInventory::Request& request,
                              pb::InventoryEntry& result) {
  const ReplicaKey key = source.replica->get_key();
  const Result<StorePointer> store = co_await source.replica->load_store();
  if (!store) {
    co_return make_error(ErrorCode::kIo,
                         "{0}; repair {1}, or move its files {2}.log and {2}-*.seg away "
                         "and restart the server",
                         store.error().message, source.disk->get_path(), key.get_name_prefix());
  }
  ReplicaImage image = co_await (*store)->capture_image();
  const uint64_t extent_count = image.count_extents();
  const auto entry = std::make_shared<pb::InventoryEntry>();
  entry->set_file_id(key.file_id);
  entry->set_stripe(key.stripe);
  entry->set_shard_index(key.shard_index);
  const RecordSummary& summary = image.state.get_summary();
  entry->set_has_later_record(std::ranges::any_of(
      std::ranges::equal_range(request.writers(), key.file_id, {}, &pb::BackupWriter::file_id),
      [&](const pb::BackupWriter& writer) {
        return summary.get_finished_transaction(writer.layout_id()) > writer.last_transaction() ||
               summary.may_have_forgotten(writer.layout_id());
      }));
  co_await source.disk->get_storage().process_extents(
      extent_count, [entry, constraints, image = std::move(image)] {
        encode_replica_state(image, *entry);
        encode_visible_extents(*image.index, constraints, *entry);
      });
  result = std::move(*entry);
  co_return Status();
}

Task<Result<bool>> is_described_by(ReplicaPointer replica, const pb::InventoryEntry& entry) {
  const ReplicaKey key = replica->get_key();
  if (key.stripe != entry.stripe() || key.shard_index != entry.shard_index()) co_return false;
  CO_ASSIGN_OR_RETURN(const StorePointer store, co_await replica->load_store());
  const RecordSummary& summary = store->get_state().get_summary();
  co_return summary.version == entry.version() &&
      get_last_layout_id(summary) == entry.last_layout_id();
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
  spdlog::warn(
      "another replica of stripe {} of file {} has changes from after a later restore; this one is "
      "kept as {}/{}{}*",
      key.stripe, key.file_id, source.disk->get_path(), prefix, key.get_name_prefix());
  co_await source.replica->remove();
  co_return Status();
}

}  // namespace

Inventory::Outcome<pb::DescribeDisks> Inventory::describe_disks(
    rpc::Call<pb::DescribeDisks> /*call*/) {
  pb::DescribeDisks::Reply reply;
  pb::Heartbeat::Request report;
  disks_.encode_disks(report);
  *reply.mutable_disks() = report.disks();
  CO_ASSIGN_OR_RETURN(*reply.mutable_servers(), co_await server_lists_.load_lists());
  co_return reply;
}

std::vector<RoutedReplica> Inventory::list_copies(FileId file_id) const {
  std::vector<RoutedReplica> copies;
  for (const DiskPointer& disk : router_.list_disks()) {
    for (ReplicaKey key{file_id, 0};;) {
      const ReplicaPointer replica = disk->get_replicas().find_next_replica(key);
      if (!replica || replica->get_key().file_id != file_id) break;
      key = replica->get_key().get_successor();
      if (replica->has_log()) copies.push_back({disk, replica});
    }
  }
  return copies;
}

Inventory::Outcome<pb::ListInventory> Inventory::list_replicas(rpc::Call<pb::ListInventory> call) {
  std::vector<StripingConstraint> constraints;
  for (const uint32_t unit : call.request.candidate_units()) {
    constraints.push_back({std::max(unit, kMinStripeUnit)});
  }
  const size_t page_size = runtime_.get_size_limit(kReplicasPerPage);
  std::vector<RoutedReplica> page;
  for (const FileId file_id : router_.list_files(call.request.start_after(), page_size,
                                                 ReplicaTable::FileFilter::kStored)) {
    if (page.size() >= page_size) break;
    std::ranges::move(list_copies(file_id), std::back_inserter(page));
  }
  pb::ListInventory::Reply reply;
  TaskGroup loads(runtime_, kMaxRunningLoadCount);
  for (const RoutedReplica& source : page) {
    co_await loads.start_task(
        describe_replica(source, constraints, call.request, *reply.add_entries()));
  }
  CO_RETURN_IF_ERROR(co_await loads.finish());
  co_return reply;
}

Inventory::Outcome<pb::JoinRestore> Inventory::join_restore(rpc::Call<pb::JoinRestore> call) {
  const std::string prefix = fmt::format("diverged-{}-", call.request.restore().number());
  for (const pb::InventoryEntry& entry : call.request.diverged()) {
    for (const RoutedReplica& copy : list_copies(entry.file_id())) {
      CO_ASSIGN_OR_RETURN(const bool is_diverged, co_await is_described_by(copy.replica, entry));
      if (is_diverged) CO_RETURN_IF_ERROR(co_await set_replica_aside(copy, prefix));
    }
  }
  router_.select_newest_copies();
  // A change of the disks closes the channel, and the new disk has not been listed.
  if (!call.channel->is_open()) {
    co_return make_error(ErrorCode::kNotReady, "the disks have changed during the restore");
  }
  if (disks_.get_identity().cluster_id() != 0) {
    pb::DiskIdentity changes;
    *changes.mutable_restore() = call.request.restore();
    changes.set_has_unreported_disk(false);
    CO_RETURN_IF_ERROR(co_await disks_.update_identity(changes));
  }
  disks_.set_restoring(false);
  co_return pb::JoinRestore::Reply();
}

}  // namespace leasefs::data
