// A state on disk against one in memory, under the same random records.
#include <gtest/gtest.h>

#include "metadata/disk/image.h"
#include "metadata/state/snapshot.h"
#include "simulation/key_value/key_value_store.h"
#include "simulation/key_value/state_comparison.h"
#include "simulation/random.h"

namespace leasefs::metadata {
namespace {

class PagingTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr ServerId kServerCount = 4;

  PagingTest() {
    attach_empty_store(paged_, disk_);
    for (ServerId id = 1; id <= kServerCount; ++id) {
      stored::Record record;
      record.add_mutations()->mutable_put_server()->set_server_id(id);
      apply_to_both(record);
    }
  }

  void apply_to_both(stored::Record record) {
    record.set_format_version(kFormatVersion);
    record.set_wall_time_ns(++wall_time_ns_);
    for (State* state : {&expected_, &paged_}) {
      const Result<Effects> effects = apply_record(*state, record);
      ASSERT_TRUE(effects) << effects.error().message;
    }
  }

  pb::Placement draw_placement(uint64_t epoch) {
    pb::Placement placement;
    placement.set_epoch(epoch);
    placement.set_stripe_unit(kMiB);
    placement.add_replica_counts(2);
    const auto server_id = static_cast<ServerId>(random_.draw_integer(1, kServerCount));
    placement.add_server_ids(server_id);
    placement.add_server_ids(server_id % kServerCount + 1);
    return placement;
  }

  FileId add_inode(stored::Record& record, bool is_directory) {
    const FileId file_id = expected_.next_id;
    record.set_next_id(file_id + 1);
    stored::CreateInode& creation = *record.add_mutations()->mutable_create_inode();
    creation.mutable_attributes()->set_file_id(file_id);
    creation.mutable_attributes()->set_mode(is_directory ? S_IFDIR : S_IFREG);
    creation.mutable_attributes()->set_user_id(random_.draw_integer(0, 3));
    if (is_directory) return directory_ids_.emplace_back(file_id);
    stored::File& file = *creation.mutable_file();
    *file.mutable_placement() = draw_placement(1);
    file.set_mirror_count(2);
    file.mutable_view()->set_size(random_.draw_integer(1, kMiB));
    file.mutable_view()->add_stripe_versions(1);
    return file_id;
  }

  void apply_random_record() {
    stored::Entry entry;
    entry.set_directory_id(random_.draw_element(directory_ids_));
    entry.set_name(std::to_string(random_.draw_integer(0, 400)));
    const FileId file_id = find_entry(expected_, entry);
    const File* file = expected_.find_file(file_id);
    stored::Record record;
    if (file_id == 0) {
      const FileId linked_id =
          expected_.files.find_next(random_.draw_integer(0, expected_.next_id));
      entry.set_file_id(linked_id != 0 && random_.draw_boolean(0.1)
                            ? linked_id
                            : add_inode(record, random_.draw_boolean(0.005)));
      *record.add_mutations()->mutable_add_entry() = entry;
    } else if (file != nullptr && random_.draw_boolean()) {
      *record.add_mutations()->mutable_remove_entry() = entry;
    } else if (file != nullptr && random_.draw_boolean()) {
      stored::SetPlacement& change = *record.add_mutations()->mutable_set_placement();
      change.set_file_id(file_id);
      *change.mutable_placement() = draw_placement(file->placement.epoch + 1);
    } else {
      stored::ExtendedAttribute& change = *record.add_mutations()->mutable_set_extended_attribute();
      change.set_file_id(file_id);
      change.set_name("user.name");
      change.set_value(entry.name());
    }
    apply_to_both(record);
  }

  void apply_random_records() {
    for (uint64_t count = random_.draw_integer(0, 150); count > 0; --count) apply_random_record();
    evict_cached_objects(paged_, 0, random_.draw_integer(0, 4000),
                         [](FileId /*id*/) { return false; });
  }

  simulation::Random random_{GetParam()};
  std::shared_ptr<simulation::SimulatedKeyValueStore> disk_ =
      std::make_shared<simulation::SimulatedKeyValueStore>();
  State expected_;
  State paged_;
  std::vector<FileId> directory_ids_{kRootId};
  int64_t wall_time_ns_ = 0;
};

TEST_P(PagingTest, EqualsTheStateInMemoryInEveryPhaseOfACheckpoint) {
  for (int round = 0; round < 8; ++round) {
    apply_random_records();
    const std::string batch = encode_state_changes(paged_);
    start_saving_changes(paged_);
    apply_random_records();
    ASSERT_EQ(simulation::find_state_difference(paged_, expected_), "") << "before the write";
    ASSERT_TRUE(disk_->write_batch(batch, /*should_sync=*/true));
    apply_random_records();
    ASSERT_EQ(simulation::find_state_difference(paged_, expected_), "") << "after the write";
    finish_saving_changes(paged_);
    apply_random_records();
    ASSERT_EQ(simulation::find_state_difference(paged_, expected_), "") << "after the checkpoint";
    if (random_.draw_boolean()) continue;
    ASSERT_TRUE(StateWriter(paged_, *disk_).write_checkpoint({}));
    ASSERT_TRUE(open_checkpoint(paged_, disk_));
  }
}

TEST_P(PagingTest, SnapshotAndImageGiveTheSameState) {
  for (int round = 0; round < 10; ++round) apply_random_records();
  stored::CheckpointHeader header;
  header.set_index(1);
  ASSERT_TRUE(import_snapshot(serialize_snapshot(expected_), header, disk_, paged_));
  EXPECT_EQ(simulation::find_state_difference(paged_, expected_), "");
  ASSERT_TRUE(import_snapshot(encode_image(*disk_).value(), header, disk_, paged_));
  EXPECT_EQ(simulation::find_state_difference(paged_, expected_), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, PagingTest, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace leasefs::metadata
