// The stores of all shards of one stripe, without servers.
#include <deque>

#include "data/replica/fragment_io.h"
#include "data/service/read_planner.h"
#include "protocol/erasure/batch_split.h"
#include "protocol/erasure/fragment_map.h"
#include "unit/data/store_fixture.h"

namespace leasefs::data {
namespace {

class ShardStores {
 public:
  static constexpr RedundancyScheme kScheme{3, 2};
  static constexpr uint64_t kRowSize = uint64_t{3} * kCellSize;

  explicit ShardStores(uint64_t segment_size = 0) {
    for (size_t index = 0; index < kScheme.get_replica_count(); ++index) {
      shards.emplace_back(index + 1, segment_size);
    }
  }

  // Writes one batch with `ranges` to every shard and to `content`, and commits it.
  void commit_ranges(const std::vector<ByteRange>& ranges, bool is_compressible = false) {
    const uint64_t transaction = ++last_transaction_;
    std::vector<Extent> extents;
    std::string bytes;
    for (const auto [offset, end] : ranges) {
      const uint64_t seed = transaction * 100 + extents.size();
      const std::string part =
          is_compressible ? generate_field(end - offset, seed) : generate_bytes(end - offset, seed);
      extents.push_back(
          {offset, static_cast<uint32_t>(part.size()), static_cast<ClusterTime>(seed)});
      bytes += part;
      content.resize(std::max(content.size(), end));
      content.replace(offset, part.size(), part);
    }
    const TestBatch whole({1, transaction, 0}, extents, bytes);
    EncodedBatch batch{whole.message, {whole.payload}};
    compress_encoded_batch(batch, kMaxStripeUnit, 8 * kKiB);
    auto shard = shards.begin();
    for (EncodedBatch& fragment : split_batch(std::move(batch), kScheme)) {
      get_value(shard->simulator.run_task(shard->store->append_batch(
          fragment.descriptor, extents, concatenate_buffers(fragment.payload))));
      ASSERT_TRUE((shard++)->apply_commit(transaction));
    }
  }

  void truncate_file(uint64_t size) {
    for (StoreFixture& shard : shards) shard.store->apply_record({pb::RECORD_TRUNCATE, 0, size, 0});
    content.resize(size);
  }

  // Fails if the maps of the shards differ.
  Result<std::string> read_range(ByteRange range, ShardMask asked_shards = 0b111) {
    pb::Read::Request request;
    request.add_offsets(range.offset);
    request.add_lengths(range.end - range.offset);
    request.set_missing_shard_mask(~asked_shards & 0b111);
    std::set<std::string> maps;
    std::deque<Buffer> buffers;
    RowCells payloads;
    sent_bytes = 0;
    for (uint32_t index = 0; index < shards.size(); ++index) {
      if ((asked_shards & get_shard_bit(index)) == 0) continue;
      StoreFixture& shard = shards[index];
      request.set_shard_index(index);
      pb::Read::Reply reply;
      ASSIGN_OR_RETURN(auto plan,
                       plan_read(shard.node, *get_index(shard), kScheme, request, reply));
      ASSIGN_OR_RETURN(const auto data, shard.simulator.run_task(shard.store->read(plan)));
      payloads[index] = buffers.emplace_back(concatenate_buffers(data.buffers)).get_view();
      sent_bytes += payloads[index].size();
      maps.insert(reply.fragment_map());
    }
    pb::FragmentMap map;
    if (maps.size() != 1 || !map.ParseFromString(*maps.begin())) {
      return make_error(ErrorCode::kIo, "the shards sent {} different maps", maps.size());
    }
    std::string bytes;
    RETURN_IF_ERROR(join_shard_payloads(map, kScheme, asked_shards, payloads,
                                        [&bytes](std::string_view part) { bytes += part; }));
    return bytes;
  }

  // Moves the live rows to the end of the log, as a compaction does.
  static void relocate_live_rows(StoreFixture& shard) {
    FragmentDrafts drafts = create_drafts(get_index(shard)->list_fragments());
    ASSERT_TRUE(shard.simulator.run_task(add_original_cells(*shard.store, drafts)));
    PayloadReplacements replacements;
    get_value(shard.simulator.run_task(append_drafts(*shard.store, drafts, replacements)));
    get_value(shard.simulator.run_task(shard.store->replace_payloads(replacements)));
  }

  static std::shared_ptr<const ExtentIndex> get_index(StoreFixture& shard) {
    return shard.simulator.run_task(shard.store->get_view()).index;
  }
  static uint64_t count_live_bytes(StoreFixture& shard) {
    uint64_t byte_count = 0;
    for (const SegmentUsage& usage : shard.simulator.run_task(shard.store->measure_segments())) {
      byte_count += usage.data_bytes;
    }
    return byte_count;
  }

  std::deque<StoreFixture> shards;
  std::string content;
  uint64_t sent_bytes = 0;  // By the last read.

 private:
  uint64_t last_transaction_ = 0;
};

TEST(ShardStoreTest, AnyThreeShardsReturnTheContentWhateverEachHasRelocated) {
  constexpr std::array<ShardMask, 10> kSelections = {0b00111, 0b01011, 0b01101, 0b01110, 0b10011,
                                                     0b10101, 0b10110, 0b11001, 0b11010, 0b11100};
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    ShardStores stores(64 * kKiB);
    std::mt19937_64 random(seed);
    const auto draw_range = [&random] {
      const uint64_t offset = random() % 200000;
      return ByteRange{offset, offset + 1 + random() % (random() % 2 == 0 ? 100 : 60000)};
    };
    for (int step = 0; step < 60; ++step) {
      StoreFixture& shard = stores.shards[random() % stores.shards.size()];
      const uint64_t action = random() % 10;
      if (action == 0) {
        stores.truncate_file(random() % (stores.content.size() + 1));
      } else if (action == 1) {
        ShardStores::relocate_live_rows(shard);
      } else if (action == 2) {
        get_value(shard.simulator.run_task(shard.store->sync_records()));
        shard.restart_after_power_loss();
      } else {
        stores.commit_ranges({draw_range(), draw_range(), draw_range()}, random() % 2 == 0);
      }
      const ByteRange range = step % 4 == 0 ? ByteRange{0, 270000} : draw_range();
      std::string expected = stores.content;
      expected.resize(270000);
      ASSERT_TRUE(has_bytes(stores.read_range(range, kSelections[random() % kSelections.size()]),
                            expected.substr(range.offset, range.end - range.offset)))
          << "seed " << seed << ", step " << step;
    }
  }
}

TEST(ShardStoreTest, DataShardsSendOnlyTheRequestedBytes) {
  ShardStores stores;
  stores.commit_ranges({{0, 100000}});
  EXPECT_TRUE(has_bytes(stores.read_range({4000, 51000}), stores.content.substr(4000, 47000)));
  EXPECT_EQ(stores.sent_bytes, 47000);
  // Without shard 2, only a row in which it has requested bytes is sent whole.
  EXPECT_TRUE(has_bytes(stores.read_range({0, 20000}, 0b01011), stores.content.substr(0, 20000)));
  EXPECT_EQ(stores.sent_bytes, 20000);
  EXPECT_TRUE(has_bytes(stores.read_range({9000, 9010}, 0b01011), stores.content.substr(9000, 10)));
  EXPECT_EQ(stores.sent_bytes, ShardStores::kRowSize);
}

TEST(ShardStoreTest, OverwrittenRowsOfAPartlyLiveBatchAreGarbage) {
  ShardStores stores;
  stores.commit_ranges({{0, 20 * ShardStores::kRowSize}});
  // It covers the rows 3 to 17, and parts of two more.
  stores.commit_ranges({{3 * ShardStores::kRowSize - 1, 18 * ShardStores::kRowSize + 1}});
  for (StoreFixture& shard : stores.shards) {
    const uint64_t live_bytes = ShardStores::count_live_bytes(shard);
    EXPECT_NEAR(live_bytes, 20 * kCellSize, 8);
    ShardStores::relocate_live_rows(shard);
    shard.restart_after_power_loss();
    EXPECT_EQ(ShardStores::count_live_bytes(shard), live_bytes);
    EXPECT_EQ(ShardStores::get_index(shard)->list_fragments().front().payload->size, 5 * kCellSize);
  }
  EXPECT_TRUE(has_bytes(stores.read_range({0, stores.content.size()}, 0b11100), stores.content));
}

TEST(ShardStoreTest, ACorruptCellFailsOnlyTheReadsThatNeedIt) {
  ShardStores stores;
  stores.commit_ranges({{0, 10 * ShardStores::kRowSize}});
  StoreFixture& shard = stores.shards[1];
  shard.flip_bit(ShardStores::get_index(shard)->begin()->payload->position + size_t{4} * kCellSize);
  const ByteRange whole{0, stores.content.size()};
  EXPECT_EQ(get_error_code(stores.read_range(whole)), ErrorCode::kCorrupt);
  EXPECT_TRUE(has_bytes(stores.read_range(whole, 0b01101), stores.content));
  EXPECT_TRUE(stores.read_range({0, 4 * ShardStores::kRowSize + kCellSize}));
  const StoredExtents corrupt = shard.simulator.run_task(shard.store->find_corrupt_extents());
  ASSERT_EQ(corrupt.size(), 1);
  EXPECT_EQ(corrupt[0].get_range(),
            (ByteRange{4 * ShardStores::kRowSize, 5 * ShardStores::kRowSize}));
}

TEST(ShardStoreTest, AMissingSegmentLeavesTheExtentsAndMarksTheirRowsLost) {
  ShardStores stores(64 * kKiB);
  for (uint64_t offset = 0; offset < kMiB; offset += 128 * kKiB) {
    stores.commit_ranges({{offset, offset + 128 * kKiB}});
  }
  StoreFixture& shard = stores.shards[0];
  const uint32_t digest = ShardStores::get_index(shard)->compute_digest();
  get_value(shard.simulator.run_task(shard.store->write_manifest()));
  shard.simulator.run_task(shard.store->seal());
  const std::string name = shard.list_segment_names()[1];
  shard.kill_process();
  get_value(shard.simulator.run_task(shard.disk.remove_file(name)));
  get_value(shard.simulator.run_task(shard.disk.sync_directory()));
  for (int restart = 0; restart < 2; ++restart) {
    shard.restart_after_power_loss();
    EXPECT_TRUE(shard.store->has_lost_extents());
    EXPECT_EQ(ShardStores::get_index(shard)->compute_digest(), digest);
    EXPECT_EQ(get_error_code(stores.read_range({0, kMiB})), ErrorCode::kCorrupt);
    EXPECT_FALSE(shard.simulator.run_task(list_damaged_fragments(*shard.store)).empty());
    get_value(shard.simulator.run_task(shard.store->write_manifest()));
  }
  EXPECT_TRUE(has_bytes(stores.read_range({0, kMiB}, 0b10110), stores.content));
}

TEST(ShardStoreTest, FragmentsAreNotReadUnderAnotherScheme) {
  ShardStores stores;
  stores.commit_ranges({{0, 100}});
  StoreFixture& shard = stores.shards[0];
  pb::Read::Request request;
  request.add_offsets(0);
  request.add_lengths(100);
  pb::Read::Reply reply;
  for (const RedundancyScheme scheme : {RedundancyScheme(), RedundancyScheme{4, 2}}) {
    EXPECT_EQ(get_error_code(
                  plan_read(shard.node, *ShardStores::get_index(shard), scheme, request, reply)),
              ErrorCode::kCorrupt);
  }
}

TEST(ShardStoreTest, TheShardIndexIsPartOfTheFileNames) {
  const SegmentId id{{{7, 3, 9}, 11}, kBlockSize};
  EXPECT_EQ(id.identity.key.get_log_name(), "7-3s9.log");
  EXPECT_EQ(ReplicaKey::parse_log_name("7-3s9.log"), id.identity.key);
  EXPECT_EQ(id.get_file_name(), "7-3s9-11-4096.seg");
  EXPECT_EQ(SegmentId::parse_file_name(id.get_file_name()).value().identity.key, id.identity.key);
  for (const char* name : {"7-3s0.log", "7-3s.log", "7-3s36.log", "7-3s", "7"}) {
    EXPECT_EQ(ReplicaKey::parse_log_name(name), std::nullopt) << name;
  }
}

}  // namespace
}  // namespace leasefs::data
