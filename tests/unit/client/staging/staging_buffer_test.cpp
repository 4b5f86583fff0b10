#include "client/staging/staging_buffer.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cstring>
#include <deque>
#include <numeric>
#include <thread>

namespace leasefs::client {
namespace {

constexpr size_t kTestRingSize = 4096;
constexpr leasefs_staging_authorization kUnlimitedAuthorization{
    .expiry = INT64_MAX, .max_file_size = kMaxFileSize, .max_position = UINT64_MAX};

// One buffer for a file with two stripes of 1,024-byte units.
struct TestRing {
  explicit TestRing(bool is_shared = false)
      : buffer({Buffer::allocate(LEASEFS_STAGING_HEADER_SIZE), Buffer::allocate(kTestRingSize),
                Buffer::allocate(kBlockSize), is_shared},
               {.stripe_unit = 1024, .stripe_count = 2}, [] {}) {
    *buffer.get_credits() = {};
    std::fill_n(get_stripe_credits(), 2, INT64_MAX);
  }

  [[nodiscard]] int64_t* get_stripe_credits() const {
    return leasefs_get_stripe_credits(buffer.get_credits());
  }
  bool prepare_record(uint64_t offset, std::string_view bytes, int64_t time = 0) {
    return leasefs_prepare_record(buffer.get_header(), buffer.get_ring(), buffer.get_credits(),
                                  offset, bytes.data(), bytes.size(), time, &call);
  }
  bool publish_record() { return leasefs_publish_record(buffer.get_header(), &call); }
  bool write_record(uint64_t offset, std::string_view bytes) {
    return prepare_record(offset, bytes) && publish_record();
  }
  std::vector<StagedRecord> collect_records(uint64_t end_position = UINT64_MAX) {
    std::vector<StagedRecord> records;
    buffer.collect_records({LocalTime(), end_position}, records);
    return records;
  }

  StagingBuffer buffer;
  leasefs_staging_call call{};
};

TEST(StagingBufferTest, RecordThatWasPreparedUnderAnEarlierAuthorizationIsNotPublished) {
  TestRing ring;
  EXPECT_FALSE(ring.prepare_record(0, "early"));
  ring.buffer.grant_authorization(kUnlimitedAuthorization);
  ASSERT_TRUE(ring.prepare_record(0, "late"));
  ring.buffer.revoke_authorization();
  ring.buffer.grant_authorization(kUnlimitedAuthorization);
  EXPECT_FALSE(ring.publish_record());
  EXPECT_TRUE(ring.collect_records().empty());
}

TEST(StagingBufferTest, EachLimitOfTheAuthorizationRefusesARecord) {
  TestRing ring;
  ring.buffer.grant_authorization({.expiry = 10, .max_file_size = 4096, .max_position = 30});
  ring.get_stripe_credits()[1] = 0;
  EXPECT_FALSE(ring.prepare_record(0, "expired", 10));
  EXPECT_FALSE(ring.prepare_record(UINT64_MAX, "overflow"));
  EXPECT_FALSE(ring.prepare_record(1020, "ends on stripe 1"));
  EXPECT_FALSE(ring.prepare_record(0, std::string(kTestRingSize / 4 + 1, 'x')));
  EXPECT_TRUE(ring.write_record(0, std::string(30, 'x')));
  EXPECT_FALSE(ring.prepare_record(30, "q"));
  EXPECT_EQ(ring.collect_records().size(), 1);
}

TEST(StagingBufferTest, OnlyARevocationCollectsRecordsBeyondTheEndPosition) {
  TestRing ring;
  ring.buffer.grant_authorization(kUnlimitedAuthorization);
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(ring.write_record(0, "four"));
  EXPECT_EQ(ring.collect_records(4).size(), 1);
  ring.buffer.revoke_authorization();
  EXPECT_EQ(ring.collect_records(0).size(), 2);
}

TEST(StagingBufferTest, RecordsOfAnotherProcessAreOrderedByTimeAlone) {
  TestRing ring(/*is_shared=*/true);
  ring.buffer.grant_authorization(kUnlimitedAuthorization);
  for (int64_t time = 1; time <= 3; ++time) {
    ring.buffer.get_credits()->position = 100 - 10 * time;
    ASSERT_TRUE(ring.prepare_record(0, std::to_string(time), time) && ring.publish_record());
  }
  std::vector<StagedRecord> records;
  ring.buffer.collect_records({LocalTime(3ns), 1000}, records);
  resolve_overlaps(records);
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(*records[0].bytes, '2');
}

TEST(StagingBufferTest, OwnerGetsExactlyThePublishedRecordsOfAConcurrentCaller) {
  constexpr uint64_t kRecordCount = 20'000;
  const auto make_payload = [](uint64_t index) {
    return std::string(1 + index * 7 % 700, static_cast<char>(index));
  };
  TestRing ring;
  const std::jthread caller([&] {
    for (uint64_t index = 0; index < kRecordCount; ++index) {
      while (!ring.write_record(index, make_payload(index))) std::this_thread::yield();
    }
  });
  uint64_t record_count = 0;
  uint64_t mismatch_count = 0;
  for (uint64_t round = 0; record_count < kRecordCount; ++round) {
    if (!ring.buffer.is_authorized()) ring.buffer.grant_authorization(kUnlimitedAuthorization);
    std::this_thread::yield();
    if (round % 3 == 0) ring.buffer.revoke_authorization();
    for (const StagedRecord& record : ring.collect_records()) {
      mismatch_count +=
          record.offset != record_count ||
                  std::string_view(record.bytes, record.length) != make_payload(record_count)
              ? 1
              : 0;
      ++record_count;
    }
    ring.buffer.release_records(ring.buffer.get_drained_position());
  }
  EXPECT_EQ(mismatch_count, 0);
  EXPECT_FALSE(ring.buffer.is_malformed());
}

RC_GTEST_PROP(StagingBufferProperty, OverwrittenMemoryYieldsOnlyRecordsWithinTheRing, ()) {
  TestRing ring;
  std::memset(ring.buffer.get_ring(), 0, kTestRingSize);
  ring.buffer.grant_authorization(kUnlimitedAuthorization);
  while (ring.write_record(5, std::string(24, 'x'))) {
  }
  auto* words = reinterpret_cast<uint64_t*>(ring.buffer.get_ring());
  for (int count = *rc::gen::inRange(0, 20); count > 0; --count) {
    words[*rc::gen::inRange<size_t>(0, kTestRingSize / sizeof(uint64_t))] =
        *rc::gen::oneOf(rc::gen::arbitrary<uint64_t>(), rc::gen::inRange<uint64_t>(0, 2000));
  }
  if (*rc::gen::arbitrary<bool>())
    ring.buffer.get_header()->state = *rc::gen::arbitrary<uint64_t>();
  if (*rc::gen::arbitrary<bool>()) ring.buffer.revoke_authorization();
  uint64_t total_length = 0;
  for (const StagedRecord& record : ring.collect_records()) {
    const auto start = static_cast<uint64_t>(record.bytes - ring.buffer.get_ring());
    RC_ASSERT(record.length > 0 && start < kTestRingSize && start + record.length <= kTestRingSize);
    RC_ASSERT(record.offset <= kMaxFileSize - record.length);
    total_length += record.length;
  }
  RC_ASSERT(total_length <= kTestRingSize);
  RC_ASSERT(!ring.buffer.is_malformed() || !ring.buffer.is_authorized());
}

RC_GTEST_PROP(StagedRecordsTest, EachByteIsThatOfTheHighestOrder, ()) {
  constexpr uint64_t kFileSize = 120;
  std::string expected(kFileSize, '\0');
  std::vector<LocalTime> min_times(kFileSize);
  std::deque<std::string> payloads;
  std::vector<StagedRecord> records;
  LocalTime time;
  for (uint64_t position = 0, count = *rc::gen::inRange(0, 40); position < count; ++position) {
    const auto offset = *rc::gen::inRange<uint64_t>(0, kFileSize - 20);
    std::string& payload = payloads.emplace_back(*rc::gen::inRange(1, 20), '\0');
    std::iota(payload.begin(), payload.end(), position + 1);
    time += Duration(*rc::gen::inRange(0, 3));
    records.insert(
        records.begin(),
        {offset, payload.data(), {time, position}, 0, static_cast<uint32_t>(payload.size())});
    expected.replace(offset, payload.size(), payload);
    for (LocalTime& min_time : std::span(min_times).subspan(offset, payload.size())) {
      min_time = std::max(min_time, time);
    }
  }
  resolve_overlaps(records);
  std::string content(kFileSize, '\0');
  uint64_t end = 0;
  for (const StagedRecord& record : records) {
    RC_ASSERT(record.offset >= std::exchange(end, record.get_range().end));
    content.replace(record.offset, record.length, record.bytes, record.length);
    RC_ASSERT(record.order.time >=
              std::ranges::max(std::span(min_times).subspan(record.offset, record.length)));
  }
  RC_ASSERT(content == expected);
}

}  // namespace
}  // namespace leasefs::client
