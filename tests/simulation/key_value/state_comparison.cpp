#include "simulation/key_value/state_comparison.h"

#include "journal/format.h"
#include "metadata/state/checkpoint.h"
#include "metadata/state/snapshot.h"

namespace leasefs::simulation {
namespace {

using metadata::State;

std::string describe_totals(const State& state) {
  metadata::stored::ResidentState totals = metadata::encode_resident_totals(state);
  for (auto* table :
       {totals.mutable_inodes(), totals.mutable_files(), totals.mutable_directories()}) {
    table->clear_end_id();
  }
  return totals.SerializeAsString();
}

template <typename T>
std::string describe_objects(const metadata::IdMap<T>& map) {
  std::string text;
  for (uint64_t id = 0; (id = map.find_next(id)) != 0;) {
    text += fmt::format("{}:{}", id, metadata::ObjectCodec<T>::encode_object(map.at(id)));
  }
  return text;
}

std::string describe_server_files(const State& state) {
  std::string text;
  for (ServerId server_id = 1; server_id <= state.servers.size(); ++server_id) {
    const metadata::ServerReplicas& replicas = state.replicas.get_replicas(server_id);
    LEASEFS_CHECK((replicas.used_stripe_count == 0) == (replicas.file_ids.find_next(0) == 0));
    text += fmt::format("\n{} colocated:", replicas.colocated_stripe_count);
    replicas.file_ids.visit_ids([&](FileId id) { text += fmt::format(" {}", id); });
  }
  return text;
}

}  // namespace

std::string find_state_difference(const State& left, const State& right) {
  if (metadata::serialize_snapshot(left) != metadata::serialize_snapshot(right))
    return "the snapshot";
  if (describe_totals(left) != describe_totals(right)) return "the totals";
  if (describe_objects(left.inodes) != describe_objects(right.inodes)) return "the inodes";
  if (describe_objects(left.usage.directories) != describe_objects(right.usage.directories)) {
    return "the usage of the directories";
  }
  if (describe_server_files(left) != describe_server_files(right))
    return "the files of the servers";
  return {};
}

std::string compare_checkpoint_with_journal(metadata::KeyValueStore& disk,
                                            std::span<const std::string> entries) {
  const auto header = metadata::read_checkpoint_header(disk).value();
  if (!header) return {};
  if (header->index() > entries.size()) return "its index";
  State expected;
  std::string record;
  uint64_t term = 0;
  for (const std::string& bytes : entries.first(header->index())) {
    const journal::Entry entry = journal::decode_entry(bytes).value();
    if (std::exchange(term, entry.term()) != entry.term()) record.clear();
    for (int index = 0; index < entry.fragments_size(); ++index) {
      record += entry.fragments(index);
      if (entry.is_continued() && index + 1 == entry.fragments_size()) break;
      LEASEFS_CHECK(apply_serialized_record(expected, std::exchange(record, {})).has_value());
    }
  }
  State stored;
  if (const Status status = open_checkpoint(stored, disk.open_view()); !status)
    return status.error().message;
  return find_state_difference(stored, expected);
}

}  // namespace leasefs::simulation
