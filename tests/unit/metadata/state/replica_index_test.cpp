// Compares the replica index with a scan of all files, after each of many random records.
#include <gtest/gtest.h>

#include <set>

#include "metadata/state/snapshot.h"
#include "metadata/state/state.h"
#include "simulation/random.h"

namespace leasefs::metadata {
namespace {

constexpr ServerId kServerCount = 6;
constexpr ClientId kClientId = 2;

std::set<FileId> list_ids(const FileIdSource& file_ids) {
  std::set<FileId> result;
  file_ids.visit_ids([&](FileId id) { result.insert(id); });
  return result;
}

// The figures of the index. The maps have no entry for a server without replicas.
struct Summary {
  std::map<ServerId, std::set<FileId>> file_ids;
  std::map<ServerId, std::tuple<uint64_t, absl::uint128, absl::uint128>> loads;
  std::set<FileId> irregular_ids;
  std::set<FileId> ids_with_records;
  std::set<FileId> ids_with_aborts;
  uint64_t syncing_count = 0;
  uint64_t degraded_count = 0;

  bool operator==(const Summary&) const = default;
};

Summary read_index(const State& state, absl::FunctionRef<bool(ServerId)> is_up) {
  Summary summary{.irregular_ids = list_ids(state.replicas.get_irregular_file_ids()),
                  .ids_with_records = list_ids(state.file_ids_with_records),
                  .ids_with_aborts = list_ids(state.file_ids_with_aborts),
                  .syncing_count = state.replicas.get_syncing_replica_count(),
                  .degraded_count = state.replicas.count_degraded_stripes(is_up)};
  for (ServerId id = 1; id <= kServerCount; ++id) {
    const ServerReplicas& replicas = state.replicas.get_replicas(id);
    if (replicas.used_stripe_count == 0) continue;
    summary.file_ids[id] = list_ids(replicas.file_ids);
    summary.loads[id] = {replicas.replica_count, replicas.estimated_bytes, replicas.syncing_bytes};
  }
  return summary;
}

void scan_stripe(const File& file, uint32_t stripe, absl::FunctionRef<bool(ServerId)> is_up,
                 Summary& summary) {
  const uint64_t bytes = estimate_replica_bytes(file, stripe);
  const auto& replicas = file.placement.stripes[stripe].replicas;
  if (bytes == 0 && replicas.size() == file.get_replica_count() &&
      std::ranges::count(replicas, pb::REPLICA_IN_SYNC, &ReplicaPlacement::state) ==
          file.get_replica_count()) {
    return;
  }
  uint32_t available_count = 0;
  for (const auto& [id, replica_state, shard_index] : replicas) {
    const bool is_syncing = replica_state == pb::REPLICA_SYNCING;
    summary.file_ids[id].insert(file.id);
    auto& [replica_count, estimated_bytes, syncing_bytes] = summary.loads[id];
    replica_count += bytes > 0 ? 1 : 0;
    estimated_bytes += bytes;
    syncing_bytes += is_syncing ? bytes : 0;
    summary.syncing_count += is_syncing ? 1 : 0;
    available_count += replica_state == pb::REPLICA_IN_SYNC && is_up(id) ? 1 : 0;
    if (replica_state != pb::REPLICA_IN_SYNC || replicas.size() != file.get_replica_count()) {
      summary.irregular_ids.insert(file.id);
    }
  }
  if (bytes > 0 && available_count < file.get_replica_count()) ++summary.degraded_count;
  if (!file.stripes[stripe].records.empty()) summary.ids_with_records.insert(file.id);
}

Summary scan_state(const State& state, absl::FunctionRef<bool(ServerId)> is_up) {
  Summary summary;
  for (FileId file_id = 0; (file_id = state.files.find_next(file_id)) != 0;) {
    const File& file = state.files.at(file_id);
    for (uint32_t stripe = 0; stripe < file.stripes.size(); ++stripe) {
      scan_stripe(file, stripe, is_up, summary);
    }
    if (!file.aborted_layout_ids.empty()) summary.ids_with_aborts.insert(file_id);
  }
  return summary;
}

class ReplicaIndexTest : public testing::Test {
 protected:
  ReplicaIndexTest() {
    for (ServerId id = 1; id <= kServerCount; ++id) {
      add_mutation().mutable_put_server()->set_server_id(id);
    }
    add_mutation().mutable_add_client()->set_client_id(kClientId);
  }

  stored::Mutation& add_mutation() { return *record_.add_mutations(); }

  StripeMap draw_ring_stripes(uint32_t stripe_count, uint32_t mirror_count) {
    if (random_.draw_boolean(0.3)) return {nullptr, {}, stripe_count};
    pb::ServerRing message;
    message.set_ring_id(random_.draw_integer(1, 20));
    for (ServerId id = 0; id < kServerCount; ++id) {
      message.add_server_ids((id + message.ring_id()) % kServerCount + 1);
    }
    const RingWindow window{
        .first_slot = static_cast<uint16_t>(random_.draw_integer(0, kServerCount - 1)),
        .replica_count = static_cast<uint16_t>(random_.draw_boolean(0.9) ? mirror_count : 1)};
    return {ServerRing::decode_ring(message).value(), window, stripe_count};
  }

  pb::Placement draw_placement(size_t stripe_count, uint32_t mirror_count, uint64_t epoch) {
    Placement placement{.epoch = epoch, .stripes = draw_ring_stripes(stripe_count, mirror_count)};
    for (uint32_t index = 0; index < stripe_count; ++index) {
      if (placement.stripes.get_ring() != nullptr && random_.draw_boolean(0.7)) continue;
      StripePlacement& stripe = placement.stripes.edit_stripe(index) = {};
      const bool is_regular = random_.draw_boolean(0.7);
      const uint64_t first = random_.draw_integer(0, kServerCount - 1);
      for (uint64_t count = is_regular ? mirror_count : random_.draw_integer(1, 4); count > 0;
           --count) {
        const uint64_t state = is_regular ? 0 : random_.draw_integer(0, pb::ReplicaState_MAX);
        stripe.replicas.push_back({static_cast<ServerId>((first + count) % kServerCount + 1),
                                   static_cast<pb::ReplicaState>(state)});
      }
    }
    return state_.encode_stored_placement(placement);
  }

  const File& draw_file() {
    FileId file_id = 0;
    for (uint64_t count = random_.draw_integer(1, state_.files.size()); count > 0; --count) {
      file_id = state_.files.find_next(file_id);
    }
    return state_.files.at(file_id);
  }

  void add_creation() {
    next_id_ += random_.draw_integer(1, 40);
    stored::CreateInode& creation = *add_mutation().mutable_create_inode();
    creation.mutable_attributes()->set_file_id(next_id_);
    creation.mutable_attributes()->set_mode(S_IFREG);
    creation.mutable_file()->set_mirror_count(random_.draw_integer(1, 3));
    *creation.mutable_file()->mutable_placement() =
        draw_placement(random_.draw_integer(1, 14), creation.file().mirror_count(), 1);
    set_entry(*add_mutation().mutable_add_entry(), next_id_);
  }

  static void set_entry(stored::Entry& entry, FileId file_id) {
    entry.set_directory_id(kRootId);
    entry.set_name(std::to_string(file_id));
    entry.set_file_id(file_id);
  }

  void add_transaction(const File& file, uint32_t stripe) {
    stored::Layout& layout = *add_mutation().mutable_add_layout();
    layout.set_layout_id(++next_id_);
    layout.set_file_id(file.id);
    layout.set_client_id(kClientId);
    layout.set_has_been_writable(true);
    stored::Commit& commit = *add_mutation().mutable_commit();
    commit.set_layout_id(next_id_);
    commit.set_end_offset(random_.draw_value({kKiB, 3 * kMiB, kGiB, kMaxFileSize}));
    commit.add_stripes(stripe);
    commit.add_batch_counts(1);
    stored::RemoveLayout& removal = *add_mutation().mutable_remove_layout();
    removal.set_layout_id(next_id_);
    removal.set_is_abort(random_.draw_boolean(0.2));
  }

  void add_change(const File& file) {
    const auto stripe = static_cast<uint32_t>(random_.draw_integer(0, file.stripes.size() - 1));
    const ReplicaPlacement replica = random_.draw_element(file.placement.stripes[stripe].replicas);
    switch (random_.draw_integer(0, 7)) {
      case 0:
        return set_entry(*add_mutation().mutable_remove_entry(), file.id);
      case 1:
        return add_mutation().set_flush_aborts(file.id);
      case 2: {
        stored::SetSize& change = *add_mutation().mutable_set_size();
        change.set_file_id(file.id);
        return change.set_size(random_.draw_integer(0, 9 * kMiB));
      }
      case 3: {
        stored::SetPlacement& change = *add_mutation().mutable_set_placement();
        change.set_file_id(file.id);
        *change.mutable_placement() =
            draw_placement(file.stripes.size(), file.get_replica_count(), file.placement.epoch);
        return;
      }
      case 4: {
        if (!replica.is_writable()) return;
        stored::SetReplicaState& change = *add_mutation().mutable_set_replica_state();
        change.set_file_id(file.id);
        change.set_stripe(stripe);
        change.set_server_id(replica.server_id);
        return change.set_state(random_.draw_value({pb::REPLICA_IN_SYNC, pb::REPLICA_SYNCING}));
      }
      case 5: {
        stored::TrimRecords& change = *add_mutation().mutable_trim_records();
        change.set_file_id(file.id);
        change.add_stripes(stripe);
        return change.add_versions(file.stripes[stripe].version + random_.draw_integer(0, 1));
      }
      default:
        return add_transaction(file, stripe);
    }
  }

  simulation::Random random_{1};
  State state_;
  stored::Record record_;
  uint64_t next_id_ = kClientId;
};

TEST_F(ReplicaIndexTest, EqualsAScanAfterManyRecordsWithoutAQuery) {
  const auto is_up = [](ServerId /*id*/) { return true; };
  for (int step = 1; step <= 5000; ++step) {
    if (state_.files.size() < (step < 2500 ? 5 : 200)) {
      add_creation();
    } else {
      add_change(draw_file());
    }
    record_.set_format_version(kFormatVersion);
    ASSERT_TRUE(apply_record(state_, std::exchange(record_, {})));
    if (step % 500 == 0) ASSERT_TRUE(read_index(state_, is_up) == scan_state(state_, is_up));
  }
}

TEST_F(ReplicaIndexTest, EqualsAScanAfterEachRecordAndAfterASnapshot) {
  for (int step = 0; step < 5000; ++step) {
    if (state_.files.size() < 20) {
      add_creation();
    } else {
      add_change(draw_file());
    }
    record_.set_format_version(kFormatVersion);
    const Result<Effects> effects = apply_record(state_, std::exchange(record_, {}));
    ASSERT_TRUE(effects) << effects.error().message;
    const auto is_up = [bits = random_.draw_bits()](ServerId id) { return (bits >> id & 1) != 0; };
    const Summary expected = scan_state(state_, is_up);
    ASSERT_TRUE(read_index(state_, is_up) == expected) << "step " << step;
    if (step % 100 != 0) continue;
    State restored;
    ASSERT_TRUE(restore_snapshot(serialize_snapshot(state_), restored));
    ASSERT_TRUE(read_index(restored, is_up) == expected) << "snapshot of step " << step;
    ASSERT_EQ(restored.rings.size(), state_.rings.size());
    ASSERT_EQ(restored.namespace_bytes, state_.namespace_bytes);
  }
}

}  // namespace
}  // namespace leasefs::metadata
