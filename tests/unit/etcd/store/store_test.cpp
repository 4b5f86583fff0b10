#include <gmock/gmock.h>

#include <csignal>
#include <random>
#include <thread>

#include "etcd/store/keys.h"
#include "etcd/store/transaction.h"
#include "unit/etcd/etcd_fixture.h"

namespace leasefs::etcd {
namespace {

using journal::Snapshot;
using testing::ElementsAre;

std::string generate_bytes(size_t size, uint64_t seed) {
  std::mt19937 random(seed);
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, random);
  return bytes;
}

class StoreTest : public EtcdFixture {
 protected:
  Status save_snapshot(const Snapshot& snapshot) {
    return run_until_answered([&] { return store->save_snapshot(snapshot); });
  }
  Result<Snapshot> load_snapshot() {
    return run_until_answered([&] { return store->load_snapshot(); });
  }
  TransactionOutcome run_operation(const api::Operation& operation) {
    return *run_until_answered(
        [&] { return run_transaction(*client, {.on_success = {operation}}); });
  }
  std::vector<api::KeyValue> list_chunks() {
    return run_operation(make_get("leasefs/chunk/", "leasefs/chunk0")).pairs[0];
  }

  // Returns once the save has stored two chunks. Restarts it if it fails before that.
  Future<Status> start_save(Store& saving_store, const Snapshot& snapshot) {
    std::optional<Future<Status>> save;
    const LocalTime deadline = runtime.get_time() + 60s;
    do {
      if (runtime.get_time() > deadline) throw std::runtime_error("the save stores no chunks");
      runtime.run_locked([&] {
        if (!save || save->is_ready()) save = saving_store.save_snapshot(snapshot);
      });
      std::this_thread::sleep_for(1ms);
    } while (run_operation(make_get(get_chunk_key(snapshot.index, 1))).pairs[0].empty());
    return std::move(*save);
  }
};

TEST_F(StoreTest, AppendIsConditionalAndIdempotent) {
  EXPECT_FALSE(append_entry(2, "gap"));
  EXPECT_TRUE(append_entry(1, "a"));
  EXPECT_TRUE(append_entry(2, "b"));
  EXPECT_TRUE(append_entry(1, "a"));
  EXPECT_FALSE(append_entry(1, "other"));
  EXPECT_FALSE(append_entry(4, ""));
  EXPECT_THAT(*read_entries(1), ElementsAre("a", "b"));
  EXPECT_THAT(*read_entries(3), ElementsAre());
}

TEST_F(StoreTest, ReadsSmallAndMaximalEntriesInPages) {
  std::vector<std::string> entries;
  for (uint64_t index = 1; index <= 120; ++index) {
    entries.push_back(generate_bytes(index > 110 ? Store::kMaxEntrySize : index, index));
    ASSERT_TRUE(append_entry(index, entries.back()));
  }
  EXPECT_TRUE(read_entries(1).value() == entries);
}

TEST_F(StoreTest, WaitingReadReturnsALaterAppend) {
  std::optional<Future<Result<std::vector<std::string>>>> read;
  runtime.run_locked([&] { read = store->read_entries(1, 60s); });
  ASSERT_TRUE(append_entry(1, "a"));
  EXPECT_THAT(run_once([&] { return std::move(*read); }).value(), ElementsAre("a"));
}

TEST_F(StoreTest, SnapshotTrimsWhatThePreviousOneIncluded) {
  EXPECT_EQ(load_snapshot()->index, 0);
  for (uint64_t index = 1; index <= 5; ++index) ASSERT_TRUE(append_entry(index, "entry"));
  ASSERT_TRUE(save_snapshot({2, generate_bytes(3 * kMiB, 1)}));
  EXPECT_EQ(read_entries(1)->size(), 5);

  Snapshot latest{4, generate_bytes(9 * kMiB + 1, 2)};
  ASSERT_TRUE(save_snapshot(latest));
  ASSERT_TRUE(save_snapshot({3, "outdated"}));
  EXPECT_TRUE(load_snapshot()->bytes == latest.bytes);
  EXPECT_EQ(run_until_answered([&] { return store->describe_snapshot(); })->size,
            latest.bytes.size());
  EXPECT_EQ(list_chunks().size(), 19);
  EXPECT_TRUE(has_error(read_entries(2), ErrorCode::kTrimmed));
  EXPECT_EQ(read_entries(3)->size(), 3);
  EXPECT_FALSE(append_entry(2, "entry"));
}

TEST_F(StoreTest, InterruptedSaveIsInvisibleAndItsChunksAreDeleted) {
  ASSERT_TRUE(save_snapshot({1, "first"}));
  {
    Store crashing_store(*client);
    std::ignore = start_save(crashing_store, {9, std::string(256 * kMiB, 'x')});
  }
  EXPECT_EQ(load_snapshot()->bytes, "first");
  ASSERT_TRUE(save_snapshot({2, "second"}));
  EXPECT_EQ(list_chunks().size(), 1);
}

TEST_F(StoreTest, SaveWaitsForARunningOneInsteadOfDisplacingIt) {
  const auto is_answered = [](const Status& status) {
    return status || !journal::is_transient(status.error());
  };
  // A transport error ends a save, so the two saves are then repeated, as the journal does.
  for (uint64_t index = 1; index < 10; index += 2) {
    const Snapshot first{index, generate_bytes(24 * kMiB, index)};
    Future<Status> first_save = start_save(*store, first);
    Store other_store(*client);
    const Status second_status =
        run_once([&] { return other_store.save_snapshot({index + 1, "second"}); });
    const Status first_status = run_once([&] { return std::move(first_save); });
    if (!is_answered(first_status)) continue;
    ASSERT_TRUE(first_status) << first_status.error().message;
    if (!is_answered(second_status)) continue;
    // The second save succeeds if the first had already ended.
    EXPECT_TRUE(second_status || has_error(second_status, ErrorCode::kRetryLater));
    EXPECT_TRUE(load_snapshot()->bytes == (second_status ? "second" : first.bytes));
    return;
  }
  FAIL() << "etcd did not answer all calls of two saves";
}

// Each request that deletes a key makes one revision.
TEST_F(StoreTest, LongIntervalIsTrimmedInSeveralSteps) {
  constexpr uint64_t kEntryCount = 5000;
  for (uint64_t first_index = 1; first_index <= kEntryCount; first_index += 100) {
    TransactionRequest fill{.on_success = {make_put(kHeadKey, format_number(first_index + 99))}};
    for (uint64_t index = first_index; index < first_index + 100; ++index) {
      fill.on_success.push_back(make_put(get_entry_key(index), "entry"));
    }
    ASSERT_TRUE(run_until_answered([&] { return run_transaction(*client, fill); }));
  }
  ASSERT_TRUE(save_snapshot({kEntryCount - 1, "first"}));
  ASSERT_TRUE(save_snapshot({kEntryCount, "second"}));
  const TransactionOutcome manifest = run_operation(make_get(kManifestKey));
  EXPECT_GE(manifest.revision - manifest.get_first_pair(0).mod_revision(), kEntryCount / 1024);
  EXPECT_EQ(run_operation(make_get(get_entry_key(0), get_entry_key(UINT64_MAX))).pairs[0].size(),
            1);
  EXPECT_THAT(*read_entries(kEntryCount), ElementsAre("entry"));
}

TEST_F(StoreTest, DamagedOrMissingChunkIsDetected) {
  ASSERT_TRUE(save_snapshot({1, generate_bytes(2 * kMiB, 1)}));
  api::KeyValue chunk = list_chunks()[1];
  chunk.mutable_value()->front() ^= 1;
  run_operation(make_put(chunk.key(), chunk.value()));
  EXPECT_TRUE(has_error(load_snapshot(), ErrorCode::kCorrupt));
  run_operation(make_erase(chunk.key()));
  EXPECT_TRUE(has_error(load_snapshot(), ErrorCode::kCorrupt));
}

TEST_F(StoreTest, DatabaseSizeStaysFlat) {
  for (uint64_t index = 1; index <= 60; ++index) {
    ASSERT_TRUE(append_entry(index, generate_bytes(kMiB, index)));
    ASSERT_TRUE(save_snapshot({index, generate_bytes(kMiB, index)}));
  }
  EXPECT_LT(wait_until_voting(0).database_size(), 60 * kMiB);  // Half of what was written.
}

TEST_F(StoreTest, AppendsContinueWhileAnyOneMemberIsPausedOrDead) {
  uint64_t index = 0;
  for (auto& member : members) {
    member->send_signal(SIGSTOP);
    EXPECT_TRUE(append_entry(++index, "paused"));
    member->send_signal(SIGCONT);
  }
  members[0].reset();
  EXPECT_TRUE(append_entry(++index, "dead"));
  EXPECT_EQ(read_entries(1)->size(), index);
}

// A pause of all members makes the client send duplicates of the request that is running.
TEST_F(StoreTest, EraseToleratesDuplicateRequests) {
  for (const Duration pause_delay : {0us, 300us, 1000us, 3000us}) {
    ASSERT_TRUE(append_entry(1, "old"));
    ASSERT_TRUE(save_snapshot({1, "old"}));
    const std::jthread pause_thread([&] {
      std::this_thread::sleep_for(pause_delay);
      for (auto& member : members) member->send_signal(SIGSTOP);
      std::this_thread::sleep_for(700ms);
      for (auto& member : members) member->send_signal(SIGCONT);
    });
    Status status;
    const LocalTime deadline = runtime.get_time() + 120s;
    do {
      ASSERT_TRUE(runtime.get_time() < deadline) << "erase_all() gets no answer";
      status = run_once([&] { return store->erase_all(); });
    } while (has_error(status, ErrorCode::kTimeout) || has_error(status, ErrorCode::kDisconnected));
    ASSERT_TRUE(status) << status.error().message;
    EXPECT_THAT(*read_entries(1), ElementsAre());
    EXPECT_EQ(load_snapshot()->index, 0);
    EXPECT_THAT(list_chunks(), ElementsAre());
  }
}

TEST_F(StoreTest, CertificateFromAnotherKeyIsRefused) {
  TlsCredentials foreign = *issue_credentials(rpc::generate_server_key());
  foreign.authority_certificate = credentials.authority_certificate;
  for (const TlsCredentials& presented :
       {foreign, TlsCredentials{credentials.authority_certificate}}) {
    EtcdClient outsider(runtime, addresses, presented);
    EXPECT_FALSE(run_once([&] { return outsider.call<api::GetStatus>({}); }));
  }
  rpc::Key operator_key = rpc::derive_key(rpc::generate_server_key(), rpc::Role::kOperator);
  EXPECT_TRUE(has_error(issue_credentials(operator_key), ErrorCode::kAccessDenied));
}

}  // namespace
}  // namespace leasefs::etcd
