// Restart reads by the descriptors of one client, and the end of their reads without the Runtime.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr uint64_t kRowBytes = 10;
constexpr uint64_t kRestartFileBytes = 20'480;

class ReadAheadScenario : public Scenario {
 protected:
  using FilePointer = std::shared_ptr<client::File>;

  void SetUp() override {
    Scenario::SetUp();
    for (uint64_t offset = 0; offset < kRestartFileBytes; ++offset) {
      content += static_cast<char>('a' + simulator.get_random().draw_integer(0, 25));
    }
    write_text(connect_client(), 0, content);
    reader = &connect_client();
    reader->machine.get_node().set_clock_trusted(true);
  }

  void write_text(Client& writer, uint64_t offset, const std::string& text) {
    ASSERT_THAT(run_task(open_file(writer)), is_ok());
    ASSERT_THAT(run_task(writer.write_text(offset, text)), is_ok());
    ASSERT_THAT(run_task(writer.file->close_file()), is_ok());
    content.replace(offset, text.size(), text);
  }
  FilePointer open_descriptor() {
    return run_task(reader->machine.get_session()->open(make_open_request(kPath, false))).value();
  }
  // Returns true if try_read() has answered.
  bool read_row(client::File& file, uint64_t offset) {
    std::string row(kRowBytes, '?');
    const std::optional<BufferList> buffers = file.try_read(offset, kRowBytes);
    if (buffers) {
      copy_buffers(*buffers, row.data());
    } else {
      const std::array pieces{client::ReadPiece{offset, row}};
      EXPECT_EQ(run_task(file.read(pieces)), kRowBytes);
    }
    EXPECT_EQ(row, content.substr(offset, kRowBytes)) << "offset " << offset;
    return buffers.has_value();
  }
  // Returns a descriptor whose next rows, from offset 100 on, are answered by try_read().
  FilePointer start_run() {
    FilePointer file = open_descriptor();
    for (uint64_t offset = 0; offset < 90; offset += kRowBytes) read_row(*file, offset);
    EXPECT_TRUE(read_row(*file, 90));
    return file;
  }

  std::string content;
  Client* reader = nullptr;
  uint64_t fetched_bytes = 0;
};

TEST_F(ReadAheadScenario, TilesArePrefetchedWithoutTheRowsOfOtherMachines) {
  constexpr uint64_t kRankCount = 4;  // A quarter of those that share each line of the grid.
  constexpr uint64_t kLineBytes = 16 * kRowBytes;
  cluster.get_monitor().observe_requests<pb::Read>([&](const auto& request, const auto&) {
    for (const uint32_t length : request.lengths()) fetched_bytes += length;
  });
  std::vector<FilePointer> files;
  while (files.size() < kRankCount) files.push_back(open_descriptor());
  uint64_t read_count = 0;
  uint64_t unlocked_count = 0;
  for (uint64_t line = 0; line < kRestartFileBytes / kLineBytes; ++line) {
    if (line % 16 >= 4) continue;  // The lines of other machines' tiles.
    for (uint64_t rank = 0; rank < kRankCount; ++rank, ++read_count) {
      unlocked_count += read_row(*files[rank], line * kLineBytes + rank * kRowBytes) ? 1 : 0;
    }
  }
  EXPECT_GT(unlocked_count, read_count * 2 / 3);
  // Only the first tile's rows are mistaken for a stride that continues.
  EXPECT_LE(fetched_bytes, read_count * kRowBytes + kRestartFileBytes / 4);
}

TEST_F(ReadAheadScenario, AnotherClientsCommitIsVisibleAtOnce) {
  const FilePointer file = start_run();
  write_text(connect_client(), 100, "0123456789");
  EXPECT_FALSE(read_row(*file, 100));
}

TEST_F(ReadAheadScenario, CommitIsVisibleIfTheRevocationIsLost) {
  const FilePointer file = start_run();
  hold_frames<pb::RevokeView>(*reader, rpc::FrameKind::kRequest);
  write_text(connect_client(), 100, "0123456789");
  EXPECT_FALSE(read_row(*file, 100));
  release_frames();
}

TEST_F(ReadAheadScenario, OwnClientsUncommittedWriteIsVisibleAtOnce) {
  const FilePointer file = start_run();
  ASSERT_THAT(run_task(open_file(*reader)), is_ok());
  EXPECT_FALSE(read_row(*file, 100));
  ASSERT_THAT(run_task(reader->write_text(110, "0123456789")), is_ok());
  content.replace(110, 10, "0123456789");
  EXPECT_FALSE(read_row(*file, 110));
}

TEST_F(ReadAheadScenario, ClosedDescriptorAnswersNothing) {
  const FilePointer file = start_run();
  ASSERT_THAT(run_task(file->close()), is_ok());
  EXPECT_FALSE(file->try_read(100, kRowBytes));
}

TEST_F(ReadAheadScenario, UntrustedClockNeedsTheRuntimeForEachRead) {
  reader->machine.get_node().set_clock_trusted(false);
  const FilePointer file = open_descriptor();
  for (uint64_t offset = 0; offset < 200; offset += kRowBytes)
    EXPECT_FALSE(read_row(*file, offset));
}

}  // namespace
}  // namespace leasefs::simulation
