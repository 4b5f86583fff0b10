#include "client/write/write_history.h"

#include <gtest/gtest.h>

#include "protocol/limits.h"

namespace leasefs::client {
namespace {

constexpr uint64_t kRowLength = 100;

ByteRange get_row(uint64_t index, uint64_t rows_per_plane) {
  const uint64_t offset = index / rows_per_plane * kGiB + index % rows_per_plane * kMiB;
  return {offset, offset + kRowLength};
}

TEST(WriteHistoryTest, PredictsStridedRecordsAndTheRowsOfATileAfterOnePeriod) {
  for (const uint64_t rows_per_plane : {1, 2, 16}) {
    for (const uint64_t call_count : {rows_per_plane, uint64_t{1000}}) {
      WriteHistory history;
      for (uint64_t index = 0; index < call_count; ++index) {
        history.add_call(get_row(index, rows_per_plane));
      }
      const auto calls = history.predict_calls(get_row(call_count, rows_per_plane), kGiB);
      ASSERT_GE(calls.size(), std::max<uint64_t>(100, call_count));
      for (size_t index = 0; index < calls.size(); ++index) {
        ASSERT_EQ(calls[index], get_row(call_count + 1 + index, rows_per_plane));
      }
    }
  }
}

TEST(WriteHistoryTest, PredictionStopsAtTheByteLimitAndAtTheLargestOffset) {
  WriteHistory history;
  history.add_call({0, kRowLength});
  EXPECT_EQ(history.predict_calls(get_row(1, 1), 3 * kRowLength).size(), 3);
  EXPECT_TRUE(history.predict_calls({kMaxFileSize - 1, kMaxFileSize}, kGiB).empty());
  EXPECT_TRUE(history.predict_calls({0, kRowLength}, kGiB).empty());
}

}  // namespace
}  // namespace leasefs::client
