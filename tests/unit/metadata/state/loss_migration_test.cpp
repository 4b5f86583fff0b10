// The marks that format versions 2 to 5 have stored.
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "metadata/state/state.h"

namespace leasefs::metadata {
namespace {

// Returns the loss state of a file of 100 bytes from a snapshot with these fields.
LossState import_loss_state(std::string_view view_fields, std::string_view file_fields = "") {
  stored::Record record;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(
      fmt::format("format_version: 5 next_id: 50 mutations {{ put_server {{ server_id: 1 }} }} "
                  "mutations {{ create_inode {{ attributes {{ file_id: 5 mode: 33188 }} file {{ "
                  "placement {{ epoch: 1 stripe_unit: 65536 replica_counts: 1 server_ids: 1 }} "
                  "mirror_count: 1 view {{ size: 100 {} }} {} }} }} }}",
                  view_fields, file_fields),
      &record));
  State state;
  EXPECT_TRUE(apply_record(state, record));
  const LossState& losses = get_losses(state.files.at(5));
  EXPECT_EQ(state.loss_file_ids.contains(5), losses.has_loss());
  return LossState::decode(losses.encode());
}

TEST(LossMigrationTest, LostRangesHideTheOlderBytesOfTheirHull) {
  constexpr std::string_view kRanges =
      "lost_ranges { offset: 4 end: 8 } lost_ranges { offset: 90 end: 120 } "
      "lost_writes { stamp: 7 } lost_writes { stamp: 6 }";
  const LossState losses = import_loss_state(kRanges);
  EXPECT_NE(losses.loss_id, 0);
  EXPECT_EQ(losses.lost_end, 120);
  EXPECT_EQ(losses.first_later_layout_id, 50);
  EXPECT_EQ(losses.unrecorded_write, (LostWrite{{4, 120}, 7}));
  EXPECT_THAT(losses.unrecorded_report_ids, testing::ElementsAre(0));
  EXPECT_EQ(import_loss_state(kRanges, "hides_lost_ranges: true").unrecorded_write.stamp,
            INT64_MAX);
}

TEST(LossMigrationTest, AnUnreportedLossRemainsUnlessItWasRepaired) {
  const auto import_loss = [](std::string_view fields) {
    return import_loss_state(
        "", fmt::format("unreported_losses {{ first_later_layout_id: 30 {} }}", fields));
  };
  const LossState losses =
      import_loss("layout_ids: 20 announced_end: 200 replaced_ranges { end: 100 }");
  EXPECT_TRUE(losses.has_possible_loss);
  EXPECT_EQ(losses.loss_id, 0);
  EXPECT_EQ(losses.lost_end, 200);
  EXPECT_EQ(losses.first_later_layout_id, 30);
  EXPECT_FALSE(import_loss("").has_loss());
  EXPECT_FALSE(import_loss("layout_ids: 20 replaced_ranges { end: 100 }").has_loss());
  EXPECT_FALSE(import_loss("layout_ids: 20 rewritten_end: 50").has_loss());
  EXPECT_FALSE(
      import_loss("layout_ids: 20 lost_ranges { end: 4 } replaced_ranges { end: 8 }").has_loss());
}

}  // namespace
}  // namespace leasefs::metadata
