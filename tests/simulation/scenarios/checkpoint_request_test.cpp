// The requests that the ranks of a strided checkpoint send to the metadata server.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

// The links set the rate. The disks have ample room, but OPEN grants each stripe less than a
// record.
class CheckpointRequestTest : public testing::Test {
 protected:
  static constexpr uint64_t kServerCount = 4;
  static constexpr uint64_t kRankCount = 6;
  static constexpr uint64_t kFileCount = 4;
  static constexpr uint64_t kRecordCount = 45;  // Of each rank and file.
  static constexpr uint64_t kRecordSize = 47'008;
  static constexpr uint64_t kRecordStride = 7 * kRecordSize;

  struct LayoutRequests {
    uint64_t space_request_count = 0;
    uint64_t commit_count = 0;
  };

  void SetUp() override {
    for (const auto& machine : cluster_.get_data_machines()) {
      machine->get_disk().get_options().capacity_bytes = 500 * kMiB;
    }
    set_transfer_time(kRankCount * kFileCount * kRecordCount, 10);
    ASSERT_THAT(cluster_.wait_until_healthy(60s), is_ok());
    for (uint64_t rank = 0; rank < kRankCount; ++rank) {
      ClientMachine& machine = cluster_.add_client();
      ASSERT_TRUE(simulator_.run_until([&] { return machine.get_session() != nullptr; }));
    }
    cluster_.get_network().set_options({.delay = {500us, 1ms}, .queues_only_payloads = true});
    simulator_.run_for(2s);
    observe_requests();
  }
  void TearDown() override {
    EXPECT_THAT(cluster_.get_report().get_violations(), testing::IsEmpty());
  }

  void set_transfer_time(uint64_t record_count, uint64_t seconds) {
    for (const auto& machine : cluster_.get_data_machines()) {
      cluster_.get_network().set_link_rate(machine->get_node(),
                                           2 * record_count * kRecordSize / kServerCount / seconds);
    }
  }

  Task<Result<std::shared_ptr<client::File>>> open_file(uint64_t rank, size_t file_index) {
    pb::Open::Request request = make_open_request(fmt::format("/file{}", file_index), true);
    request.mutable_striping()->set_stripe_count(256);
    request.mutable_striping()->set_stripe_unit(64 * kKiB);
    return cluster_.get_client_machines()[rank]->get_session()->open(request);
  }

  Task<Status> write_records(uint64_t rank, client::File& file, uint64_t record_count) {
    const std::string bytes = Random(rank).draw_bytes(kRecordSize);
    for (uint64_t index = 0; index < record_count; ++index) {
      const std::array pieces{
          client::WritePiece{(index * kRecordStride) + (rank * kRecordSize), bytes}};
      CO_RETURN_IF_ERROR(co_await file.write(pieces));
      co_await sleep_for(cluster_.get_client_machines()[rank]->get_node(), 1ms);
    }
    co_return Status();
  }

  void run_checkpoint(uint64_t last_file_record_count = kRecordCount) {
    std::vector<Task<Status>> tasks;
    tasks.reserve(kRankCount);
    for (uint64_t rank = 0; rank < kRankCount; ++rank) {
      tasks.push_back(write_files(rank, last_file_record_count));
    }
    ASSERT_THAT(simulator_.run_task(wait_for_all(cluster_.get_operator_node(), std::move(tasks))),
                is_ok());
  }

  // Returns `field` for each rank and each of the files from `first_file_index` on.
  std::vector<uint64_t> list_values(uint64_t LayoutRequests::* field, size_t first_file_index) {
    std::vector<uint64_t> values;
    for (const auto& [client, layout_ids] : layout_ids_) {
      for (size_t index = first_file_index; index < kFileCount; ++index) {
        values.push_back(requests_[layout_ids.at(index)].*field);
      }
    }
    EXPECT_EQ(values.size(), kRankCount * (kFileCount - first_file_index));
    return values;
  }

  Simulator simulator_{1};
  Cluster cluster_{simulator_,
                   {.data_server_count = kServerCount, .session = {.commits_by_age = true}}};
  std::vector<int> held_stripe_counts_;  // Of each GETSPACE that only returns space.

 private:
  void observe_requests() {
    FrameMonitor& monitor = cluster_.get_monitor();
    monitor.observe_replies<pb::Open>(
        [this](const auto& call, const auto&, const auto& reply, const auto&) {
          layout_ids_[call.caller->get_name()].push_back(reply.layout().layout_id());
        });
    monitor.observe_requests<pb::GetSpace>([this](const auto& request, const auto&) {
      if (request.has_required()) {
        ++requests_[request.layout_id()].space_request_count;
      } else {
        held_stripe_counts_.push_back(request.held().stripes_size());
      }
    });
    monitor.observe_requests<pb::LayoutCommit>([this](const auto& request, const auto&) {
      ++requests_[request.layout_id()].commit_count;
    });
  }

  // As through a mount, each file is committed and then closed.
  Task<Status> write_files(uint64_t rank, uint64_t last_file_record_count) {
    std::vector<std::shared_ptr<client::File>> files(kFileCount);
    for (size_t index = 0; index < kFileCount; ++index) {
      CO_ASSIGN_OR_RETURN(files[index], co_await open_file(rank, index));
    }
    // Until all ranks have opened the files.
    co_await sleep_for(cluster_.get_client_machines()[rank]->get_node(), 1s);
    for (const auto& file : files) {
      CO_RETURN_IF_ERROR(co_await write_records(
          rank, *file, file == files.back() ? last_file_record_count : kRecordCount));
    }
    for (const auto& file : files) {
      CO_RETURN_IF_ERROR(co_await file->flush(client::CommitTiming::kWithOtherDescriptors));
      CO_RETURN_IF_ERROR(co_await file->close());
    }
    co_return Status();
  }

  std::map<std::string, std::vector<LayoutId>> layout_ids_;  // By client, in the order of files.
  std::map<LayoutId, LayoutRequests> requests_;
};

TEST_F(CheckpointRequestTest, PlentifulSpaceIsReturnedOnceAfterTheBacklog) {
  constexpr uint64_t kBacklogRecordCount = 250;
  set_transfer_time(kBacklogRecordCount, 12);
  const auto file = simulator_.run_task(open_file(/*rank=*/0, /*file_index=*/0));
  ASSERT_THAT(file, is_ok());
  ASSERT_THAT(simulator_.run_task(write_records(/*rank=*/0, **file, kBacklogRecordCount)), is_ok());
  simulator_.run_for(30s);
  EXPECT_THAT(held_stripe_counts_, testing::ElementsAre(0));
  EXPECT_THAT(simulator_.run_task((*file)->close()), is_ok());
}

TEST_F(CheckpointRequestTest, EachFileTakesOneCommitAndOneClose) {
  run_checkpoint();
  EXPECT_THAT(list_values(&LayoutRequests::commit_count, 0), testing::Each(2));
}

TEST_F(CheckpointRequestTest, LaterFilesTakeOneRequestForSpace) {
  run_checkpoint();
  EXPECT_THAT(list_values(&LayoutRequests::space_request_count, 1), testing::Each(1));
}

TEST_F(CheckpointRequestTest, LongerFileTakesOneMoreRequestForSpace) {
  run_checkpoint(/*last_file_record_count=*/2 * kRecordCount);
  EXPECT_THAT(list_values(&LayoutRequests::space_request_count, kFileCount - 1), testing::Each(2));
}

}  // namespace
}  // namespace leasefs::simulation
