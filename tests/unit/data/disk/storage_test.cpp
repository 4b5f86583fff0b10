// How a disk's operations count as stalls and as errors.
#include "data/disk/storage.h"

#include <sys/resource.h>

#include <filesystem>
#include <fstream>

#include "data/disk/real_disk.h"
#include "simulation/disk.h"
#include "unit/data/test_data.h"

namespace leasefs::data {
namespace {

Task<> await_write(Storage& storage, Future<Status> write) {
  std::ignore = co_await storage.await_operation(std::move(write));
}

TEST(StorageTest, ReadsDoNotHideAHungWrite) {
  simulation::Simulator simulator{1};
  simulation::Node& node = simulator.add_node("server");
  simulation::SimulatedDisk disk(node);
  Storage storage(node, disk, 0);
  const OpenedFile opened =
      get_value(simulator.run_task(storage.open_file("file", Disk::OpenMode::kCreateIfMissing)));
  const Promise<Status> write(node);
  TaskScope scope;
  scope.spawn(await_write(storage, write.get_future()));
  simulator.run_for(3s);
  get_value(simulator.run_task(storage.await_operation(opened.file->read(0, kBlockSize))));
  EXPECT_GT(storage.get_stall_duration(), 2s);
  write.set_value({});
  simulator.run_for(1ms);
  EXPECT_EQ(storage.get_stall_duration(), 0s);
}

class RealStorageTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
    disk_ = get_value(open_real_disk(runtime_, {.directory = directory_}));
  }
  void TearDown() override {
    disk_.reset();
    runtime_.stop();
    std::filesystem::remove_all(directory_);
  }

  Task<Status> write_to_name(std::string name) {
    CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                        co_await disk_->open_file(name, Disk::OpenMode::kExisting));
    co_return co_await opened.file->write(uint64_t{1} << 63, {Buffer::allocate(kBlockSize)});
  }
  // Restores the limit once the open has failed for it.
  Task<Status> open_without_descriptors() {
    Storage storage(runtime_, *disk_, 0);
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    const rlimit no_descriptors{0, limit.rlim_max};
    setrlimit(RLIMIT_NOFILE, &no_descriptors);
    TaskScope scope;
    scope.spawn(restore_limit(storage, limit));
    const Result<OpenedFile> opened =
        co_await storage.open_file("file", Disk::OpenMode::kCreateIfMissing);
    setrlimit(RLIMIT_NOFILE, &limit);
    EXPECT_EQ(storage.get_error_count(), 0);
    CO_RETURN_IF_ERROR(opened);
    co_return Status();
  }
  Task<> restore_limit(const Storage& storage, rlimit limit) {
    while (!storage.is_short_of_descriptors()) co_await sleep_for(runtime_, 1ms);
    setrlimit(RLIMIT_NOFILE, &limit);
  }

  RealRuntime runtime_{1};
  std::string directory_ = testing::TempDir() + "storage-XXXXXX";
  std::unique_ptr<Disk> disk_;
};

TEST_F(RealStorageTest, OpenWaitsForADescriptorAndIsNoDiskError) {
#if __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP()
      << "the sanitizer needs a pipe to check a vptr, and reports each one as invalid without it";
#endif
  EXPECT_EQ(get_error_code(runtime_.run_task(open_without_descriptors())), std::nullopt);
}

// The kernel refuses that offset with EINVAL, which stands in for ENODATA.
TEST_F(RealStorageTest, EveryFailureOfAWriteIsAnIoError) {
  std::ofstream(directory_ + "/file").put('x');
  EXPECT_EQ(get_error_code(runtime_.run_task(write_to_name("file"))), ErrorCode::kIo);
  EXPECT_EQ(get_error_code(runtime_.run_task(write_to_name("missing"))), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace leasefs::data
