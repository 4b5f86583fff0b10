// The part of a ReplicaIndex that a checkpoint stores.
#include "metadata/state/checkpoint.pb.h"
#include "metadata/state/state.h"

namespace leasefs::metadata {
namespace {

// `Replicas` is ServerReplicas, or the same with const.
template <typename Replicas>
auto list_byte_counts(Replicas& replicas) {
  std::vector counts{&replicas.logical_bytes, &replicas.estimated_bytes, &replicas.syncing_bytes};
  for (auto& count : replicas.estimated_bytes_by_mirror_count) counts.push_back(&count);
  return counts;
}

}  // namespace

void ReplicaIndex::attach_pager(Pager& pager) {
  LEASEFS_CHECK(servers_.empty());
  pager_ = &pager;
}

void ReplicaIndex::visit_file_sets(absl::FunctionRef<void(ServerFileSet&)> visit) {
  for (ServerEntry& server : servers_) visit(server.replicas.file_ids);
}

void ReplicaIndex::encode_totals(stored::ReplicaTotals& totals) const {
  count_growths();
  const auto add_set = [&](const ReplicaSet& set, uint64_t stripe_count) {
    stored::ReplicaTotals::Set& message = *totals.add_sets();
    *message.mutable_scheme() = encode_scheme(set.scheme);
    for (const ReplicaPlacement& replica : set.replicas) {
      message.add_server_ids(replica.server_id);
      message.add_shard_indexes(replica.shard_index);
    }
    message.set_stripe_count(stripe_count);
  };
  for (ServerId id = 1; id <= servers_.size(); ++id) {
    const ServerReplicas& replicas = servers_[id - 1].replicas;
    stored::ReplicaTotals::Server& message = *totals.add_servers();
    message.set_replica_count(replicas.replica_count);
    message.set_syncing_count(replicas.syncing_count);
    message.set_used_stripe_count(replicas.used_stripe_count);
    for (const absl::uint128* count : list_byte_counts(replicas)) {
      message.add_byte_counts(absl::Uint128High64(*count));
      message.add_byte_counts(absl::Uint128Low64(*count));
    }
    for (const auto& [set, stripe_count] : servers_[id - 1].stripe_counts) {
      if (set.replicas.front().server_id == id) add_set(set, stripe_count);
    }
  }
  for (const auto& [set, stripe_count] : underreplicated_counts_) add_set(set, stripe_count);
  // Equal states give equal bytes.
  std::vector<std::pair<std::string, stored::ReplicaTotals::Set*>> order;
  for (auto& set : *totals.mutable_sets()) order.emplace_back(set.SerializeAsString(), &set);
  std::ranges::sort(order, {}, &decltype(order)::value_type::first);
  std::ranges::transform(order, totals.mutable_sets()->pointer_begin(),
                         &decltype(order)::value_type::second);
  totals.set_syncing_replica_count(syncing_replica_count_);
  irregular_file_ids_.visit_ids([&](FileId id) { totals.add_irregular_file_ids(id); });
}

Status ReplicaIndex::decode_totals(const stored::ReplicaTotals& totals) {
  const auto make_mismatch_error = [&] {
    return make_error(ErrorCode::kCorrupt, "the replica totals do not fit {} data servers",
                      servers_.size());
  };
  if (std::cmp_not_equal(totals.servers_size(), servers_.size())) return make_mismatch_error();
  for (int server_index = 0; server_index < totals.servers_size(); ++server_index) {
    const stored::ReplicaTotals::Server& message = totals.servers(server_index);
    ServerReplicas& replicas = servers_[server_index].replicas;
    replicas.replica_count = message.replica_count();
    replicas.syncing_count = message.syncing_count();
    replicas.used_stripe_count = message.used_stripe_count();
    const auto counts = list_byte_counts(replicas);
    if (std::cmp_not_equal(message.byte_counts_size(), 2 * counts.size())) {
      return make_mismatch_error();
    }
    for (int index = 0; index < message.byte_counts_size(); index += 2) {
      *counts[index / 2] =
          absl::MakeUint128(message.byte_counts(index), message.byte_counts(index + 1));
    }
  }
  for (const stored::ReplicaTotals::Set& message : totals.sets()) {
    ReplicaSet set;
    ASSIGN_OR_RETURN(set.scheme, decode_scheme(message.scheme()));
    if (message.server_ids_size() != message.shard_indexes_size()) return make_mismatch_error();
    for (int index = 0; index < message.server_ids_size(); ++index) {
      ReplicaPlacement& replica = set.replicas.emplace_back();
      replica.server_id = message.server_ids(index);
      replica.state = pb::REPLICA_IN_SYNC;
      replica.shard_index = message.shard_indexes(index);
      if (replica.server_id == 0 || replica.server_id > servers_.size() ||
          replica.shard_index >= kMaxShardCount) {
        return make_mismatch_error();
      }
    }
    count_replica_set(std::move(set), static_cast<int64_t>(message.stripe_count()));
  }
  syncing_replica_count_ = totals.syncing_replica_count();
  for (const FileId id : totals.irregular_file_ids()) irregular_file_ids_.set_membership(id, true);
  return {};
}

}  // namespace leasefs::metadata
