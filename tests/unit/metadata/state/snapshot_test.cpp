#include "metadata/state/snapshot.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "metadata/restore/backup.h"
#include "metadata/state/state.h"

namespace leasefs::metadata {
namespace {

// Leaves a value in every part of the state.
constexpr char kRecordText[] = R"pb(
  format_version: 1
  wall_time_ns: 77
  ticket_horizon: 900
  next_id: 20
  mutations { set_settings { cluster_id: 5 time_ceiling: 1000 } }
  mutations { put_server { server_id: 1 name: "ds0" boot_id: 3 incarnation: 2 } }
  mutations { add_client { client_id: 3 verifier: 9 name: "client" } }
  mutations { create_inode { attributes { file_id: 4 mode: 0x41ed } } }
  mutations { add_entry { directory_id: 1 name: "directory" file_id: 4 } }
  mutations {
    create_inode {
      attributes { file_id: 5 mode: 0x81a4 }
      file {
        mirror_count: 1
        placement {
          epoch: 1
          stripe_unit: 64
          replica_counts: 1
          server_ids: 1
          states: REPLICA_IN_SYNC
          changed_epochs: 1
        }
      }
    }
  }
  mutations { add_entry { directory_id: 4 name: "file" file_id: 5 } }
  mutations { add_entry { directory_id: 1 name: "link" file_id: 5 } }
  mutations { set_extended_attribute { file_id: 5 name: "user.a" value: "" } }
  mutations {
    add_layout {
      layout_id: 6
      file_id: 5
      client_id: 3
      may_write: true
      is_only_writer: true
      segments {
        range { end: 100 }
        iomode: IOMODE_EXCLUSIVE
      }
    }
  }
  mutations { commit { layout_id: 6 transaction: 1 end_offset: 50 stripes: 0 batch_counts: 2 } }
  mutations {
    return_segment {
      layout_id: 6
      segment { range { end: 10 } }
    }
  }
  mutations { add_fence { fence_id: 7 file_id: 5 epoch: 2 expiry: 900 } }
  mutations {
    return_segment {
      layout_id: 6
      segment { range { offset: 90 end: 100 } }
    }
  }
  mutations {
    add_outcome { client_id: 3 request_id: 8 completed_below: 8 result_id: 6 file_id: 5 }
  }
  mutations {
    set_lock {
      file_id: 5
      client_id: 3
      lock {
        type: LOCK_TYPE_SHARED
        range { end: 4 }
      }
    }
  }
)pb";

std::string serialize_record(const std::string& text) {
  stored::Record record;
  LEASEFS_CHECK(google::protobuf::TextFormat::ParseFromString(text, &record));
  return record.SerializeAsString();
}

TEST(SnapshotTest, RestoresEveryPartOfState) {
  State original;
  ASSERT_TRUE(apply_serialized_record(original, serialize_record(kRecordText)));
  State state;
  ASSERT_TRUE(restore_snapshot(serialize_snapshot(original), state));
  EXPECT_EQ(serialize_snapshot(state), serialize_snapshot(original));

  EXPECT_EQ(state.next_id, 20);
  EXPECT_EQ(state.inodes.at(kRootId).link_count, 3);
  EXPECT_EQ(state.inodes.at(4).parent_id, kRootId);
  EXPECT_EQ(state.inodes.at(5).link_count, 2);
  EXPECT_EQ(state.inodes.at(5).attributes.modify_time_ns(), 77);
  EXPECT_TRUE(state.inodes.at(5).extended_attributes.contains("user.a"));
  const File& file = state.files.at(5);
  EXPECT_EQ(file.size, 50);
  EXPECT_THAT(list_pending_records(file, file.stripes[0]),
              testing::ElementsAre(StripeRecord{pb::RECORD_COMMIT, 2, 6, 1}));
  EXPECT_EQ(file.only_writer_id, 6);
  EXPECT_THAT(file.exclusive_segments,
              testing::ElementsAre(testing::Field(&ExclusiveSegment::layout_id, 6)));
  EXPECT_EQ(file.fenced.exclusive, (ByteRange{0, 10}));
  EXPECT_EQ(file.fence_id, 7);
  EXPECT_EQ(file.released.exclusive, (ByteRange{90, 100}));
  EXPECT_EQ(file.released_expiry, 900);
  EXPECT_EQ(state.layouts.at(6).last_transaction, 1);
  EXPECT_EQ(state.clients.at(3).outcomes.at(8).result_id, 6);
  EXPECT_EQ(state.clients.at(3).outcomes.at(8).file_id, 5);
  EXPECT_EQ(state.clients.at(3).lock_count, 1);
  EXPECT_EQ(state.fences.size(), 1);
}

TEST(SnapshotTest, RefusesOtherVersionsAndRecordsThatDoNotFit) {
  for (const char* text :
       {"format_version: 0", "format_version: 9", "format_version: 1 mutations {}",
        "format_version: 1 mutations { commit { layout_id: 99 } }",
        "format_version: 1 mutations { commit { layout_id: 6 stripes: 1 batch_counts: 1 } }",
        "format_version: 1 mutations { remove_client: 3 }",
        R"(format_version: 1 mutations { remove_entry { directory_id: 1 name: "directory" } })"}) {
    State state;
    ASSERT_TRUE(apply_serialized_record(state, serialize_record(kRecordText)));
    EXPECT_TRUE(
        has_error(apply_serialized_record(state, serialize_record(text)), ErrorCode::kCorrupt))
        << text;
  }
  State state;
  const std::string snapshot = serialize_snapshot(state);
  for (size_t length = 1; length < snapshot.size(); ++length) {
    EXPECT_TRUE(
        has_error(restore_snapshot(snapshot.substr(0, length), state), ErrorCode::kCorrupt));
  }
}

Result<std::string> prepare_restore(const std::string& snapshot,
                                    std::span<const std::string> records, uint32_t number = 1) {
  journal::Backup backup;
  backup.set_state(snapshot);
  backup.mutable_records()->Add(records.begin(), records.end());
  pb::RestoreIdentity restore;
  restore.set_number(number);
  return prepare_restored_state(backup, restore);
}

TEST(SnapshotTest, RestoredBackupDropsClientsAndSkipsUsedNumbers) {
  const std::string records[] = {serialize_record(kRecordText)};
  State state;
  ASSERT_TRUE(restore_snapshot(prepare_restore("", records).value(), state));
  EXPECT_TRUE(state.clients.empty() && state.layouts.empty() && state.locks.empty());
  EXPECT_EQ(state.settings.cluster_id(), 5);
  EXPECT_EQ(state.files.at(5).size, 50);
  EXPECT_EQ(state.files.at(5).lost_transaction_count, 1);
  constexpr uint64_t kBillion = 1'000'000'000;
  EXPECT_GT(state.get_server(1).incarnation(), kBillion);
  EXPECT_GT(state.next_id, state.get_server(1).incarnation());
  EXPECT_GT(state.files.at(5).placement.epoch, kBillion);
  EXPECT_GT(Duration(state.settings.time_ceiling()), 24h * 365);
}

TEST(SnapshotTest, RestoreRestartsTheTrashRetentionInClusterTime) {
  const std::string records[] = {
      serialize_record(kRecordText), serialize_record(R"pb(
        format_version: 3
        mutations {
          add_trash_entry { entry_id: 25 file_id: 5 path: "/old" expiry_cluster_time: 9 }
        }
      )pb")};
  State state;
  ASSERT_TRUE(restore_snapshot(prepare_restore("", records).value(), state));
  EXPECT_EQ(
      Duration(state.trash.find_entry(25)->expiry_cluster_time() - state.settings.time_ceiling()),
      kMinRestoredRetention);
}

TEST(SnapshotTest, SnapshotsAndBackupsKeepTheIncompleteMark) {
  const std::string records[] = {serialize_record(kRecordText), serialize_record(R"pb(
                                   format_version: 2
                                   mutations { set_size { file_id: 5 size: 0 time: 800 } }
                                   mutations {
                                     set_lost_ranges {
                                       file_id: 5
                                       change_count: 9
                                       ranges { offset: 4 end: 8 }
                                     }
                                   }
                                 )pb")};
  State state;
  ASSERT_TRUE(restore_snapshot(prepare_restore("", records).value(), state));
  EXPECT_EQ(get_losses(state.files.at(5)).unrecorded_write.range, (ByteRange{4, 8}));
  EXPECT_EQ(state.files.at(5).truncate_time, 800);
  EXPECT_THAT(state.incomplete_file_ids, testing::ElementsAre(5));

  ASSERT_TRUE(apply_serialized_record(state, serialize_record(R"pb(
                                        format_version: 2
                                        mutations { remove_entry { directory_id: 4 name: "file" } }
                                        mutations { remove_entry { directory_id: 1 name: "link" } }
                                      )pb")));
  EXPECT_TRUE(state.incomplete_file_ids.empty());
}

TEST(SnapshotTest, StripeRecordsOfFormatVersion5StayAfterAPaddingWhileATrimMayExcludeThem) {
  State state;
  const auto apply = [&](const std::string& mutation) {
    ASSERT_TRUE(apply_serialized_record(
        state, serialize_record("format_version: 5 mutations { " + mutation + " }")));
  };
  ASSERT_TRUE(apply_serialized_record(state, serialize_record(kRecordText)));
  const File& file = state.files.at(5);
  apply("trim_records { file_id: 5 stripes: 0 versions: 10 }");
  // With 100 growths, the two truncates have had the versions 111 and 112.
  for (int size = 100; size < 200; ++size) {
    apply(fmt::format("set_size {{ file_id: 5 size: {} }}", size));
  }
  apply("set_size { file_id: 5 size: 20 }");
  apply("set_size { file_id: 5 size: 10 }");
  for (const uint64_t version : {11U, 50U, 111U}) {
    apply(fmt::format("trim_records {{ file_id: 5 stripes: 0 versions: {} }}", version));
    const Stripe& stripe = file.stripes[0];
    EXPECT_EQ(stripe.get_trimmed_version(), version);
    EXPECT_GT(stripe.version - 1, 111);
    const std::vector<StripeRecord> records = list_pending_records(file, stripe);
    ASSERT_EQ(std::ssize(records) - std::ranges::count_if(records, is_padding), 2);
    EXPECT_EQ(records.back().first_operand, 10);
  }
  EXPECT_TRUE(state.legacy.check_exact());
  apply("legacy_adopt_replica { file_id: 5 server_id: 1 newer: '' }");
  EXPECT_TRUE(has_error(state.legacy.check_exact(), ErrorCode::kNotSupported));
}

// The state of kRecordText, with all records trimmed at version 10.
class LegacyReplayTest : public testing::Test {
 protected:
  LegacyReplayTest() {
    EXPECT_TRUE(apply_serialized_record(state_, serialize_record(kRecordText)));
    apply_mutation("trim_records { file_id: 5 stripes: 0 versions: 10 }");
  }
  void apply_mutation(const std::string& mutation, uint32_t format_version = 5) {
    ASSERT_TRUE(apply_serialized_record(
        state_, serialize_record(fmt::format("format_version: {} mutations {{ {} }}",
                                             format_version, mutation))));
  }
  const File& upgrade_file() {
    apply_mutation("remove_fences: 0", kFormatVersion);
    return state_.files.at(5);
  }
  void abort_writer_and_open_again(const std::string& lost_ranges = "") {
    apply_mutation("remove_layout { layout_id: 6 is_abort: true abort_time: 9 " + lost_ranges +
                   "}");
    apply_mutation("add_layout { layout_id: 20 file_id: 5 client_id: 3 may_write: true }");
  }
  void rewrite_range(uint64_t offset, uint64_t end) {
    apply_mutation(
        fmt::format("commit {{ layout_id: 20 end_offset: {1} legacy_rewritten_ranges {{ offset: "
                    "{0} end: {1} }} }}",
                    offset, end));
  }

  State state_;
};

TEST_F(LegacyReplayTest, NewRecordHasAVersionAboveEveryUnlistedOne) {
  for (int size = 100; size < 200; ++size) {
    apply_mutation(fmt::format("set_size {{ file_id: 5 size: {} }}", size));
  }
  apply_mutation("set_size { file_id: 5 size: 0 }", kFormatVersion);
  const File& file = state_.files.at(5);
  EXPECT_EQ(file.stripes[0].get_trimmed_version(), 10);
  EXPECT_GT(file.stripes[0].version, 110);
  EXPECT_EQ(list_pending_records(file, file.stripes[0]).back().kind, pb::RECORD_TRUNCATE);
}

TEST_F(LegacyReplayTest, PendingCommitOfAnEarlierFormatIsMarked) {
  apply_mutation("commit { layout_id: 6 transaction: 2 stripes: 0 batch_counts: 1 }");
  apply_mutation("commit { layout_id: 6 transaction: 3 stripes: 0 batch_counts: 1 }", 7);
  upgrade_file();
  apply_mutation("commit { layout_id: 6 transaction: 4 stripes: 0 batch_counts: 1 }",
                 kFormatVersion);
  const File& file = state_.files.at(5);
  std::vector<uint64_t> transactions;
  for (const StripeRecord& record : list_pending_records(file, file.stripes[0])) {
    if (record.kind == pb::RECORD_LEGACY_COMMIT) transactions.push_back(record.second_operand);
  }
  EXPECT_THAT(transactions, testing::ElementsAre(2, 3));
}

TEST_F(LegacyReplayTest, TruncateClipsTheLostRanges) {
  apply_mutation(
      "set_lost_ranges { file_id: 5 ranges { offset: 4 end: 8 } ranges { offset: 40 end: 60 } }");
  apply_mutation("set_size { file_id: 5 size: 30 }");
  EXPECT_EQ(get_losses(upgrade_file()).unrecorded_write.range, (ByteRange{4, 8}));
}

TEST_F(LegacyReplayTest, TruncateBelowAllLostRangesEndsTheLoss) {
  apply_mutation("set_lost_ranges { file_id: 5 ranges { offset: 40 end: 60 } }");
  apply_mutation("set_size { file_id: 5 size: 30 }");
  EXPECT_FALSE(is_incomplete(upgrade_file()));
}

TEST_F(LegacyReplayTest, RewriteOfTheFileEndsAnUnreportedLoss) {
  abort_writer_and_open_again();
  rewrite_range(0, 50);
  EXPECT_FALSE(may_be_incomplete(upgrade_file()));
}

TEST_F(LegacyReplayTest, RewriteOfTheLostRangesEndsAnUnreportedLoss) {
  abort_writer_and_open_again("legacy_lost_ranges { offset: 10 end: 20 }");
  rewrite_range(10, 20);
  EXPECT_FALSE(may_be_incomplete(upgrade_file()));
}

TEST_F(LegacyReplayTest, RewriteBelowTheAnnouncedEndKeepsAnUnreportedLoss) {
  apply_mutation("set_announced_end { file_id: 5 end_offset: 80 }");
  abort_writer_and_open_again();
  rewrite_range(0, 50);
  EXPECT_TRUE(may_be_incomplete(upgrade_file()));
}

TEST_F(LegacyReplayTest, HoleAfterARewriteBringsTheUnreportedLossBack) {
  abort_writer_and_open_again();
  rewrite_range(0, 50);
  rewrite_range(70, 80);
  EXPECT_TRUE(may_be_incomplete(upgrade_file()));
}

TEST(SnapshotTest, HigherRestoreNumberSkipsTheValuesOfAnEarlierRestore) {
  const std::string records[] = {serialize_record(kRecordText)};
  std::array<State, 2> states;
  uint32_t number = 0;
  for (State& state : states) {
    ASSERT_TRUE(restore_snapshot(prepare_restore("", records, ++number).value(), state));
    EXPECT_TRUE(state.settings.has_pending_restore());
  }
  EXPECT_EQ(states[1].next_id - states[0].next_id, uint64_t{1} << 40);
  EXPECT_EQ(states[1].files.at(5).placement.epoch - states[0].files.at(5).placement.epoch,
            uint64_t{1} << 32);
  EXPECT_GT(Duration(states[1].settings.time_ceiling() - states[0].settings.time_ceiling()),
            24h * 365);
  EXPECT_TRUE(has_error(prepare_restore(serialize_snapshot(states[1]), {}, number),
                        ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace leasefs::metadata
