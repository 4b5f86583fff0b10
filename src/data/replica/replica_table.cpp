#include "data/replica/replica_table.h"

namespace leasefs::data {
namespace {

constexpr size_t kMaxReconcilerCount = 64;

Assignment decode_assignment(const pb::FileUpdate& file, const pb::ReplicaUpdate& update) {
  Assignment assignment{.epoch = file.epoch(),
                        .state = update.state(),
                        .version = update.version(),
                        .is_urgent = update.is_urgent()};
  for (const pb::ServerAddress& peer : update.peers()) {
    assignment.peer_ids.push_back(peer.server_id());
  }
  if (file.scheme().data_shard_count() > 1) {
    assignment.data_shard_count = file.scheme().data_shard_count();
    const auto& indexes = update.peer_shard_indexes();
    assignment.peer_shard_indexes.assign(indexes.begin(), indexes.end());
    assignment.peer_shard_indexes.resize(assignment.peer_ids.size());
  }
  const auto& source_ids = update.required_source_ids();
  assignment.required_source_ids.assign(source_ids.begin(), source_ids.end());
  return assignment;
}

}  // namespace

void ReplicaTable::add_stored_logs(const std::vector<DiskEntry>& files) {
  context_.storage.get_segment_pool().add_stored_files(files);
  absl::btree_map<ReplicaKey, uint64_t> stored_bytes;
  for (const DiskEntry& file : files) {
    if (const auto key = ReplicaKey::parse_log_name(file.name)) stored_bytes[*key] += file.size;
    if (const auto id = SegmentId::parse_file_name(file.name)) {
      stored_bytes[id->identity.key] += file.size;
    }
  }
  for (const auto& [key, byte_count] : stored_bytes) {
    replicas_.emplace(key, std::make_shared<Replica>(context_, key, byte_count));
  }
}

ReplicaPointer ReplicaTable::find_replica(ReplicaKey key) const {
  const auto found = replicas_.find(key);
  return found == replicas_.end() ? nullptr : found->second;
}

ReplicaPointer ReplicaTable::find_or_add_replica(ReplicaKey key) {
  ReplicaPointer& replica = replicas_[key];
  if (!replica) replica = std::make_shared<Replica>(context_, key, std::nullopt);
  return replica;
}

ReplicaPointer ReplicaTable::find_next_replica(ReplicaKey key) const {
  const auto found = replicas_.lower_bound(key);
  return found == replicas_.end() ? nullptr : found->second;
}

std::vector<FileId> ReplicaTable::list_files(FileId start_after, size_t max_count,
                                             FileFilter filter) const {
  std::vector<FileId> file_ids;
  for (auto next = replicas_.upper_bound({start_after, UINT32_MAX});
       next != replicas_.end() && file_ids.size() < max_count; ++next) {
    if (filter == FileFilter::kStored && !next->second->has_log()) continue;
    if (file_ids.empty() || file_ids.back() != next->first.file_id) {
      file_ids.push_back(next->first.file_id);
    }
  }
  return file_ids;
}

void ReplicaTable::encode_replicas(
    FileId file_id, google::protobuf::RepeatedPtrField<pb::StoredReplica>& messages) const {
  for (auto next = replicas_.lower_bound({file_id, 0});
       next != replicas_.end() && next->first.file_id == file_id; ++next) {
    pb::StoredReplica& message = *messages.Add();
    message.set_file_id(file_id);
    message.set_stripe(next->first.stripe);
    message.set_shard_index(next->first.shard_index);
    message.set_epoch(next->second->get_assignment().epoch);
    message.set_state(next->second->get_assignment().state);
  }
}

Status ReplicaTable::apply_update(const pb::FileUpdate& update, bool may_remove,
                                  absl::btree_set<ReplicaKey> kept_keys) {
  for (const pb::ReplicaUpdate& replica_update : update.replicas()) {
    kept_keys.insert(get_replica_key(update, replica_update));
    RETURN_IF_ERROR(update_replica(update, replica_update));
  }
  if (!may_remove) return {};
  std::vector<ReplicaPointer> unlisted;
  for (auto next = replicas_.lower_bound({update.file_id(), 0});
       next != replicas_.end() && next->first.file_id == update.file_id(); ++next) {
    if (!kept_keys.contains(next->first)) unlisted.push_back(next->second);
  }
  for (ReplicaPointer& replica : unlisted) start_removal(std::move(replica));
  return {};
}

Status ReplicaTable::update_replica(const pb::FileUpdate& file, const pb::ReplicaUpdate& update) {
  const ReplicaKey key = get_replica_key(file, update);
  const bool is_unused = update.version() == 0 && update.state() != pb::REPLICA_SYNCING;
  const ReplicaPointer replica = is_unused ? find_replica(key) : find_or_add_replica(key);
  if (!replica) return {};
  ASSIGN_OR_RETURN(const auto records, decode_stripe_records(update.records()));
  replica->apply_update(decode_assignment(file, update), update.records().first_version(), records);
  if (replica->is_reconciled()) return {};
  unreconciled_.insert(key);
  if (reconciler_count_ < kMaxReconcilerCount) scope_.spawn(reconcile_replicas());
  return {};
}

Task<> ReplicaTable::reconcile_replicas() {
  ++reconciler_count_;
  while (!unreconciled_.empty()) {
    const ReplicaPointer replica =
        find_replica(unreconciled_.extract(unreconciled_.begin()).value());
    if (replica) co_await replica->reconcile_assignment();
  }
  --reconciler_count_;
}

Task<> ReplicaTable::remove_replica(ReplicaPointer replica) {
  const bool has_log = replica->has_log();
  ++removal_count_;
  co_await replica->remove();
  // A replica that a task still holds stays, empty, until the file's next update.
  const bool is_unused =
      replica.use_count() == 2 && replica->get_assignment().epoch == 0 && !replica->get_store();
  if (is_unused) replicas_.erase(replica->get_key());
  if (--removal_count_ == 0 && has_log) co_await context_.storage.refresh_space();
}

void ReplicaTable::request_update(FileId file_id) {
  if (update_requests_.empty()) context_.report_urgent.notify_all();
  update_requests_.insert(file_id);
}

std::vector<FileId> ReplicaTable::take_update_requests() {
  const auto requests = std::exchange(update_requests_, {});
  return {requests.begin(), requests.end()};
}

}  // namespace leasefs::data
