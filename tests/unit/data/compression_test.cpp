// Compressed payloads in reads, copies, compaction, scrub and repair.
#include "data/copy/peer.pb.h"
#include "data/disk/fixed_header.h"
#include "data/replica/replica_store.h"
#include "protocol/compression/batch_compression.h"
#include "protocol/compression/piece_map.h"
#include "protocol/segments.h"
#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

class CompressedReplicaTest : public ServerFixture {
 protected:
  static constexpr uint32_t kBlockLength = kDefaultCompressedBlockSize;

  // Also applies the bytes to content_.
  TestBatch make_batch(uint64_t offset, const std::string& bytes) {
    ++transaction_;
    content_.resize(std::max(content_.size(), offset + bytes.size()));
    content_.replace(offset, bytes.size(), bytes);
    TestBatch batch({1, transaction_, 0}, offset, bytes, static_cast<ClusterTime>(transaction_));
    EncodedBatch encoded{batch.message, {batch.payload}};
    compress_encoded_batch(encoded, kMaxStripeUnit);
    batch.message = encoded.descriptor;
    batch.payload = encoded.payload.front();
    return batch;
  }
  void commit_batches(const TestBatch& first, const TestBatch& second) {
    get_value(write_batch(0, first));
    get_value(write_batch(1, second));
    add_record({pb::RECORD_COMMIT, 1, 1, transaction_});
    trim_records();
  }
  // As commit_batches(), into logs that do not exist yet, by a server that verifies no block.
  void commit_unverified_batches(const TestBatch& first, const TestBatch& second) {
    for (const size_t host : {0, 1}) {
      const TestBatch& batch = host == 0 ? first : second;
      cut_power(host);
      {
        Storage storage(hosts_[host].node, hosts_[host].disk, 0);
        ReplicaStore store(storage, {LogFile::make_empty(hosts_[host].node, {kFileId, 0})});
        get_value(
            simulator_.run_task(store.append_batch(batch.message, batch.extents, batch.payload)));
      }
      get_value(start_server(host));
    }
    add_record({pb::RECORD_COMMIT, 1, 1, transaction_});
    trim_records();
  }
  // Returns the stored size.
  uint64_t commit_content(uint64_t offset, const std::string& bytes) {
    const TestBatch batch = make_batch(offset, bytes);
    commit_batches(batch, batch);
    return batch.payload.size();
  }
  // Returns a batch with valid chunk checksums whose block `index` cannot be decompressed.
  static TestBatch invalidate_block(TestBatch batch, size_t index) {
    const auto blocks = get_value(BlockTable::decode(batch.message.blocks(), batch.payload.size()));
    batch.payload = Buffer::copy_from(batch.payload.get_view());
    batch.payload.data()[blocks.get_block(index).stored_offset + 100] ^= 1;
    batch.message = encode_batch(get_batch_id(batch.message), batch.extents,
                                 compute_chunk_checksums({batch.payload}), blocks);
    return batch;
  }

  // Checks the bytes, and returns the size of the reply's payload.
  uint64_t read_with_blocks(size_t host, const std::vector<ByteRange>& ranges) {
    pb::Read::Request request;
    request.set_ticket(sign_ticket(make_ticket(2), kTicketKey));
    request.set_min_version(metadata_.get_version());
    request.set_accepts_blocks(true);
    std::string expected;
    for (const auto [offset, end] : ranges) {
      request.add_offsets(offset);
      request.add_lengths(end - offset);
      expected += content_.substr(offset, end - offset);
    }
    const auto response = get_value(simulator_.run_task(start_call<pb::Read>(host, request)));
    EXPECT_TRUE(std::ranges::equal(response.reply.chunk_checksums(),
                                   compute_chunk_checksums(response.payload)));
    Buffer bytes = make_contiguous(response.payload);
    if (response.reply.has_pieces()) {
      bytes = get_value(expand_pieces(response.reply.pieces(), bytes.get_view(), expected.size()));
    }
    EXPECT_TRUE(has_bytes(std::string(bytes.get_view()), expected));
    return get_total_size(response.payload);
  }
  uint64_t get_copied_bytes(size_t host) {
    simulator_.run_for(1s);
    return get_state(host).heartbeat.copied_bytes();
  }
  void restart_server(size_t host) {
    cut_power(host);
    get_value(start_server(host));
  }

  uint64_t transaction_ = 0;
};

TEST_F(CompressedReplicaTest, ReplyHoldsBlocksOnlyWhereTheyAreShorter) {
  const uint64_t stored_size = commit_content(0, generate_field(kMiB, 1));
  EXPECT_EQ(read_with_blocks(0, {{0, kMiB}}), stored_size);
  EXPECT_EQ(read_with_blocks(0, {{kBlockLength - 2000, kBlockLength + 2000}}), 4000);
  std::vector<ByteRange> rows;
  for (uint64_t offset = 0; offset < kMiB; offset += 4096) rows.push_back({offset, offset + 4000});
  EXPECT_EQ(read_with_blocks(0, rows), stored_size);
}

TEST_F(CompressedReplicaTest, RandomRangesOfOverlappingMixedWritesSurviveRestartAndCopy) {
  simulation::Random random(1);
  for (uint64_t seed = 0; seed < 70; ++seed) {
    commit_content(random.draw_integer(0, 3 * kMiB),
                   generate_field(random.draw_integer(1, 70'000), seed) +
                       generate_bytes(random.draw_integer(0, 70'000), seed));
  }
  simulator_.run_for(10s);
  restart_server(0);
  place_replica(2, pb::REPLICA_SYNCING);
  ASSERT_TRUE(wait_until_complete(2));
  restart_server(2);
  for (const size_t host : {0, 2}) {
    EXPECT_TRUE(has_bytes(read_content(host), content_));
    for (int count = 0; count < 100; ++count) {
      std::vector<ByteRange> ranges(random.draw_integer(1, 4));
      for (auto& [offset, end] : ranges) {
        offset = random.draw_integer(0, content_.size() - 1);
        end = std::min(content_.size(), offset + random.draw_integer(1, 100'000));
      }
      read_with_blocks(host, ranges);
    }
  }
}

TEST_F(CompressedReplicaTest, CopyTransfersAndStoresCompressedBytes) {
  const uint64_t committed_size = commit_content(0, generate_field(4 * kMiB, 1));
  const TestBatch uncommitted = make_batch(4 * kMiB, generate_field(kMiB, 2));
  for (const size_t host : {0, 1}) get_value(write_batch(host, uncommitted));
  place_replica(2, pb::REPLICA_SYNCING);
  ASSERT_TRUE(wait_until_complete(2));
  const uint64_t stored_size = committed_size + uncommitted.payload.size();
  EXPECT_EQ(get_copied_bytes(2), stored_size);
  EXPECT_LT(inspect_replica(2).stored_bytes(), stored_size + 64 * kKiB);
  restart_server(2);
  add_record({pb::RECORD_COMMIT, 1, 1, transaction_});
  EXPECT_TRUE(has_bytes(read_content(2), content_));
}

TEST_F(CompressedReplicaTest, CompactionCountsStoredBytesAndKeepsThemCompressed) {
  const uint64_t stored_size = commit_content(0, generate_field(7 * kMiB, 1));
  commit_content(kMiB + 999, generate_field(3 * kMiB, 2));
  const TestBatch uncommitted = make_batch(7 * kMiB, generate_field(kMiB / 2, 3));
  get_value(write_batch(0, uncommitted));
  ASSERT_LT(inspect_replica(0).stored_bytes(), 7 * kMiB);
  simulator_.run_for(20s);
  EXPECT_LT(inspect_replica(0).stored_bytes(), (stored_size + uncommitted.payload.size()) * 1.03);
  restart_server(0);
  add_record({pb::RECORD_COMMIT, 1, 1, transaction_});
  EXPECT_TRUE(has_bytes(read_content(0), content_));
}

TEST_F(CompressedReplicaTest, FlippedBitIsRepairedWithTheBlocksOfItsChunk) {
  commit_content(0, generate_field(kMiB, 1));
  for (const size_t host : {0, 1}) {
    hosts_[host].disk.flip_bit(kLogName, 100'000 + host * 200'000);
  }
  for (const size_t host : {0, 1}) {
    EXPECT_EQ(get_error_code(read_content(host)), ErrorCode::kCorrupt);
    EXPECT_LT(get_copied_bytes(host), 2 * kBlockLength);
    restart_server(host);
    EXPECT_TRUE(has_bytes(read_content(host), content_));
  }
}

TEST_F(CompressedReplicaTest, WriteWithAnInvalidBlockIsRefused) {
  const TestBatch batch = make_batch(0, generate_field(kMiB, 1));
  for (const size_t index : {0, 31}) {
    EXPECT_EQ(get_error_code(write_batch(0, invalidate_block(batch, index))), ErrorCode::kCorrupt);
  }
  commit_batches(batch, batch);
  EXPECT_TRUE(has_bytes(read_content(0), content_));
}

TEST_F(CompressedReplicaTest, InvalidBlocksAreRepairedByAReadAndByAScrub) {
  const TestBatch batch = make_batch(0, generate_field(kMiB, 1));
  commit_unverified_batches(invalidate_block(invalidate_block(batch, 0), 1),
                            invalidate_block(batch, 5));
  EXPECT_EQ(get_error_code(read_content(0)), ErrorCode::kCorrupt);
  simulator_.run_for(1s);
  EXPECT_TRUE(has_bytes(read_content(0), content_));
  ++metadata_.scrub_id;
  simulator_.run_for(5s);
  EXPECT_EQ(get_state(1).heartbeat.scrub().repaired_count(), 1);
  EXPECT_TRUE(has_bytes(read_content(1), content_));
}

TEST_F(CompressedReplicaTest, BlockThatIsInvalidEverywhereIsTheOnlyLossOfACopy) {
  const TestBatch batch = invalidate_block(make_batch(0, generate_field(kMiB, 1)), 1);
  commit_unverified_batches(batch, batch);
  place_replica(2, pb::REPLICA_SYNCING);
  ASSERT_TRUE(wait_until_complete(2, 60s));
  for (const size_t host : {0, 2}) {
    read_with_blocks(host, {{0, kBlockLength}, {2 * uint64_t{kBlockLength}, kMiB}});
    for (const uint64_t offset : {kBlockLength, 2 * kBlockLength - 1}) {
      EXPECT_EQ(get_error_code(read_bytes(host, offset, 1)), ErrorCode::kCorrupt);
    }
  }
}

TEST_F(CompressedReplicaTest, ServerRaisesTheFormatVersionOfItsDirectory) {
  using Header = std::array<uint32_t, 5>;
  simulation::SimulatedDisk& disk = hosts_[0].disk;
  const auto open_identity = [&] {
    return get_value(simulator_.run_task(disk.open_file("identity", Disk::OpenMode::kExisting)));
  };
  const auto read_block = [&] {
    return get_value(simulator_.run_task(open_identity().file->read(0, kBlockSize)));
  };
  hosts_[0].server.reset();
  const Buffer block = Buffer::copy_from(read_block().get_view());
  Header& header = *reinterpret_cast<Header*>(block.data());
  header[1] = 1;
  header[2] = 0;
  header[2] = compute_crc32c({block.data(), sizeof(Header)});
  const OpenedFile identity = open_identity();
  get_value(simulator_.run_task(identity.file->write(0, {block, block})));
  get_value(simulator_.run_task(identity.file->sync()));
  restart_server(0);
  cut_power(0);
  EXPECT_EQ(reinterpret_cast<const HeaderPrefix*>(read_block().data())->format_version, 3);
}

}  // namespace
}  // namespace leasefs::data
