// The metadata server with many clients, layouts, files and data servers. Each step prints the CPU
// time that the active server took. `make soak` also runs the large sizes.
#include <fmt/format.h>

#include <cmath>

#include "protocol/trash.pb.h"
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

struct Scale {
  int client_count;
  int data_server_count;
  int shared_file_count;  // Every client opens each of them.
  int idle_file_count;
};

class ScaleTest : public ClusterFixture, public testing::WithParamInterface<Scale> {
 protected:
  ScaleTest() : ClusterFixture(GetParam().data_server_count, journal::JournalOptions()) {}

  void add_writers() {
    for (int index = 0; index < GetParam().client_count; ++index)
      writers_.push_back(&start_client());
    simulator_.run_for(1s);
  }

  // Sends `make_request(index)` from every writer at once, and returns the replies.
  template <typename M, typename Function>
  std::vector<typename M::Reply> call_from_writers(Function make_request) {
    std::vector<Pending<M>> calls;
    calls.reserve(writers_.size());
    for (ScriptedClient* writer : writers_) {
      calls.push_back(writer->start_call<M>(make_request(calls.size())));
    }
    std::vector<typename M::Reply> replies;
    replies.reserve(calls.size());
    for (Pending<M>& call : calls)
      replies.push_back(get_value(operator_->finish_call(std::move(call))));
    return replies;
  }

  std::vector<pb::Open::Reply> open_on_writers(const std::string& path,
                                               pb::Iomode iomode = pb::IOMODE_WRITE) {
    return call_from_writers<pb::Open>([&](size_t) { return make_open_request(path, iomode); });
  }

  void expect_disjoint_exclusive_grants(pb::Iomode open_iomode) {
    add_writers();
    const auto opens = open_on_writers("/file", open_iomode);
    const auto get_range = [](size_t index) { return ByteRange{index * kMiB, (index + 1) * kMiB}; };
    measure_step("exclusive grants", [&] {
      call_from_writers<pb::LayoutGet>([&](size_t index) {
        return make_get_request(opens[index].layout(), pb::IOMODE_EXCLUSIVE, get_range(index));
      });
    });
    const auto grants = call_from_writers<pb::LayoutGet>(
        [&](size_t index) { return make_get_request(opens[index].layout(), pb::IOMODE_NONE, {}); });
    for (size_t index = 0; index < grants.size(); ++index) {
      const SegmentSet segments = SegmentSet::decode_segments(grants[index].layout().segments());
      ASSERT_TRUE(segments.covers(get_range(index), pb::IOMODE_EXCLUSIVE));
      ASSERT_FALSE(segments.overlaps(get_range((index + 1) % grants.size()), pb::IOMODE_WRITE));
    }
  }

  std::vector<ScriptedClient*> writers_;
};

TEST_P(ScaleTest, EveryLayoutSurvivesRenewalsAndAFailover) {
  add_writers();
  const int file_count = GetParam().shared_file_count;
  measure_step("opens", [&] {
    for (int index = 0; index < file_count; ++index) open_on_writers(fmt::format("/{}", index));
  });
  measure_step("renewals", [&] { simulator_.run_for(10s); });
  const uint64_t old_term = get_status().term();
  measure_step("failover", [&] {
    fail_over();
    simulator_.run_for(1s);
  });
  const pb::GetStatus::Reply status = get_status();
  EXPECT_EQ(status.term(), old_term + 1);
  EXPECT_FALSE(status.in_grace());
  EXPECT_EQ(status.layout_count(), writers_.size() * file_count);
  for (const ScriptedClient* writer : writers_) {
    ASSERT_EQ(writer->lease.term(), status.term());
    ASSERT_EQ(writer->lease.layouts_size(), file_count);
  }
}

TEST_P(ScaleTest, EveryClientReopensAFileAndAnnouncesAWrite) {
  add_writers();
  const auto close_layouts = [&](const std::vector<pb::Open::Reply>& opens) {
    call_from_writers<pb::LayoutCommit>([&](size_t index) {
      pb::LayoutCommit::Request request;
      request.set_layout_id(opens[index].layout().layout_id());
      request.set_close(true);
      return request;
    });
  };
  close_layouts(open_on_writers("/file"));
  std::vector<pb::Open::Reply> opens;
  measure_step("reopens", [&] { opens = open_on_writers("/file"); });
  measure_step("closes", [&] { close_layouts(opens); });
  EXPECT_EQ(get_status().layout_count(), 0);
}

TEST_P(ScaleTest, TruncatesOfEveryClientRecallEachLayoutAtMostOnce) {
  add_writers();
  const auto count_recalls = [&] {
    size_t recall_count = 0;
    for (ScriptedClient* writer : writers_)
      recall_count += std::exchange(writer->recalls, {}).size();
    return recall_count;
  };
  std::vector<pb::Open::Reply> opens;
  measure_step("opens with truncate", [&] {
    opens = call_from_writers<pb::Open>([](size_t) {
      pb::Open::Request request = make_open_request("/emptied");
      request.set_truncate(true);
      return request;
    });
  });
  EXPECT_LE(count_recalls(), 1);

  opens = open_on_writers("/resized");
  count_recalls();
  measure_step("truncates to one size", [&] {
    call_from_writers<pb::SetAttributes>([&](size_t index) {
      pb::SetAttributes::Request request;
      request.mutable_location()->set_base_id(opens[index].layout().file_id());
      request.set_layout_id(opens[index].layout().layout_id());
      request.set_size(kGiB);
      return request;
    });
  });
  EXPECT_LE(count_recalls(), writers_.size());
}

TEST_P(ScaleTest, CommitsOfEveryStripeReachEveryReplica) {
  add_writers();
  const auto opens = open_on_writers("/file");
  measure_step("commits", [&] {
    // 10,000 commits per second.
    std::vector<Pending<pb::LayoutCommit>> calls;
    for (size_t index = 0; index < writers_.size(); ++index) {
      pb::LayoutCommit::Request request = make_commit_request(opens[index].layout(), 1, kGiB);
      request.set_close(true);
      calls.push_back(writers_[index]->start_call<pb::LayoutCommit>(request));
      simulator_.run_for(100us);
    }
    for (auto& call : calls)
      ASSERT_TRUE(get_value(operator_->finish_call(std::move(call))).is_applied());
    simulator_.run_for(500ms);
  });
  int replica_count = 0;
  for (FakeDataServer& server : data_servers_) {
    const auto& replicas = server.files[opens[0].layout().file_id()];
    ASSERT_EQ(replicas.size(), 8);
    for (const auto& [stripe, replica] : replicas) {
      ASSERT_EQ(replica.record_kinds.size(), writers_.size());
      ++replica_count;
    }
  }
  EXPECT_EQ(replica_count, 2 * get_placement("/file").stripes.size());
}

TEST_P(ScaleTest, ReadersGetDisjointExclusiveRanges) {
  expect_disjoint_exclusive_grants(pb::IOMODE_READ);
}

TEST_P(ScaleTest, SharedWritersGetDisjointExclusiveRangesWithFewRecalls) {
  expect_disjoint_exclusive_grants(pb::IOMODE_WRITE);
  size_t recall_count = 0;
  for (const ScriptedClient* writer : writers_) recall_count += writer->recalls.size();
  EXPECT_LT(recall_count, 3 * writers_.size());
}

TEST_P(ScaleTest, WritersOfDisjointPatternsAllGetStampLeases) {
  add_writers();
  constexpr uint64_t kRow = 3992;
  constexpr uint64_t kTileHeight = 16;
  const uint64_t count = writers_.size();
  const auto tiles_per_line = static_cast<uint64_t>(std::sqrt(count));
  const uint64_t line = tiles_per_line * kRow + 200;
  const uint64_t plane = (count / tiles_per_line + 1) * kTileHeight * line;
  const auto make_tile = [&](uint64_t rank, uint64_t period) {
    const uint64_t origin =
        rank / tiles_per_line * kTileHeight * line + rank % tiles_per_line * kRow;
    return WritePattern{origin, kRow, line, kTileHeight, period, {origin, kMaxFileSize}};
  };
  const auto make_records = [](uint64_t origin, uint64_t stride, uint64_t end) {
    return WritePattern{origin, kRow, stride, 1, stride, {origin, end}};
  };
  const std::vector<std::pair<std::string, std::function<WritePattern(uint64_t rank)>>> cases{
      {"segments",
       [](uint64_t rank) { return WritePattern{.window = {rank * kGiB, (rank + 1) * kGiB}}; }},
      {"records",
       [&](uint64_t rank) { return make_records(rank * kRow, count * kRow, kMaxFileSize); }},
      {"tiles", [&](uint64_t rank) { return make_tile(rank, plane); }},
      {"tiles in padded planes", [&](uint64_t rank) { return make_tile(rank, plane + 8); }},
      {"two arrays with different strides",
       [&](uint64_t rank) {
         const uint64_t start = rank % 2 * 1024 * kGiB;
         return make_records(start + rank * kRow, count * kRow + rank % 2, start + 1024 * kGiB);
       }},
      {"a stride for each rank", [&](uint64_t rank) {
         return make_records(rank * kGiB, 2 * kRow + rank, (rank + 1) * kGiB);
       }}};
  for (const auto& [name, make_pattern] : cases) {
    const auto opens = open_on_writers("/" + name);
    for (const char* step : {"first stamp leases", "renewals"}) {
      measure_step(fmt::format("{} on {}", step, name), [&] {
        const auto replies = call_from_writers<pb::LeaseStamps>([&](size_t rank) {
          return writers_[rank]->make_stamp_request(opens[rank].layout(), make_pattern(rank));
        });
        for (size_t rank = 0; rank < count; ++rank) {
          ASSERT_THAT(replies[rank].ends(), testing::ElementsAre(make_pattern(rank).window.end));
        }
      });
    }
  }
  for (const ScriptedClient* writer : writers_)
    ASSERT_EQ(writer->margin_callback_count, cases.size());
}

TEST_P(ScaleTest, ListingAndDrainCoverEveryFileWithData) {
  const int file_count = GetParam().idle_file_count;
  measure_step("creates", [&] {
    std::vector<Pending<pb::MakeNode>> calls;
    for (int index = 0; index < file_count; ++index) {
      pb::MakeNode::Request request;
      *request.mutable_location() = make_location(fmt::format("/{}", index));
      request.set_mode(S_IFREG | 0644);
      calls.push_back(operator_->start_call<pb::MakeNode>(request));
      simulator_.run_for(100us);
    }
    for (auto& call : calls) ASSERT_TRUE(operator_->finish_call(std::move(call)));
  });
  for (int index = 0; index < file_count; index += file_count / 100) {
    write_file(fmt::format("/{}", index));
  }
  const FileId last_file_id = write_file("/last");
  FakeDataServer& server = data_servers_.front();
  measure_step("listing", [&] {
    server.kill_process();
    server.files.clear();
    server.start_process();
    simulator_.run_for(3s);
  });
  EXPECT_TRUE(server.files.contains(last_file_id));
  measure_step("drain", [&] {
    pb::SetDraining::Request request;
    request.set_server_name(server.node.get_name());
    request.set_is_draining(true);
    ASSERT_TRUE(operator_->call<pb::SetDraining>(request));
    const simulation::SimulatedTime deadline = simulator_.get_time() + 60s;
    while (get_server_status(server).state() != "drained") {
      ASSERT_LT(simulator_.get_time(), deadline);
      simulator_.run_for(1s);
    }
  });
  for (int index = 0; index < file_count; index += file_count / 100) {
    ASSERT_EQ(count_replicas(fmt::format("/{}", index), server, pb::REPLICA_IN_SYNC), 0);
  }
}

TEST_P(ScaleTest, KilledJobAndItsRemovalCreateNoReplicas) {
  pb::SetTrashRetention::Request retention;
  *retention.mutable_location() = make_location("/");
  retention.set_retention_ns(Duration(60s).count());
  ASSERT_TRUE(operator_->call<pb::SetTrashRetention>(retention));
  add_writers();
  const int file_count = GetParam().idle_file_count;
  measure_step("opens", [&] {
    for (int index = 0; index < file_count; ++index)
      writers_[index % writers_.size()]->open_file(fmt::format("/{}", index));
  });
  measure_step("kill", [&] {
    for (ScriptedClient* writer : writers_) writer->node.set_paused(true);
    simulator_.run_for(2 * options_.lease + 10s);
  });
  EXPECT_EQ(get_status().layout_count(), 0);
  for (const FakeDataServer& server : data_servers_) {
    for (const auto& [file_id, replicas] : server.files) {
      for (const auto& [stripe, replica] : replicas) ASSERT_EQ(replica.update.version(), 0);
    }
  }
  measure_step("removal", [&] {
    for (int index = 0; index < file_count; ++index)
      ASSERT_TRUE(operator_->remove_path(fmt::format("/{}", index)));
  });
  measure_step("expiry of the trash", [&] { simulator_.run_for(3min); });
  pb::ListTrash::Request listing;
  listing.mutable_selection()->set_path("/");
  EXPECT_EQ(get_value(operator_->call<pb::ListTrash>(listing)).entries_size(), 0);
}

INSTANTIATE_TEST_SUITE_P(Small, ScaleTest, testing::Values(Scale{400, 50, 4, 2000}));
INSTANTIATE_TEST_SUITE_P(DISABLED_Headroom, ScaleTest,
                         testing::Values(Scale{4000, 200, 50, 50'000},
                                         Scale{16'000, 1000, 32, 10'000}));

}  // namespace
}  // namespace leasefs::metadata
