#include "data/service/reserved_message_file.h"

#include "unit/data/store_fixture.h"

namespace leasefs::data {
namespace {

constexpr const char* kName = "reserve";

class ReserveFixture : public StoreFixture {
 public:
  explicit ReserveFixture(uint64_t seed = 1) : StoreFixture(seed) {}

  std::string load_message() {
    file = ReservedMessageFile(kName);
    return get_value(simulator.run_task(file.load_message(*storage)));
  }
  void allocate_file() { simulator.run_task(file.allocate_file(*storage)); }
  void fill_disk() { disk.get_options().capacity_bytes = disk.get_used_bytes(); }
  Status save_message(std::string message) {
    return simulator.run_task(file.save_message(*storage, std::move(message)));
  }
  Task<> try_save_message(std::string message) {
    std::ignore = co_await file.save_message(*storage, std::move(message));
  }

  ReservedMessageFile file{kName};
};

TEST(ReservedMessageFileTest, InterruptedSaveLeavesTheOldOrTheNewMessage) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    ReserveFixture fixture(seed);
    std::string saved = fixture.load_message();
    fixture.allocate_file();
    fixture.fill_disk();
    int lost_count = 0;
    for (int index = 0; index < 60; ++index) {
      if (index % 3 == 0) {
        saved = generate_bytes(size_t{500} * index, 100 + index);
        get_value(fixture.save_message(saved));
      }
      if (index % 4 == 0) {
        fixture.disk.get_options().error_probability = 0.3;
        const std::string message = generate_bytes(20'000, 200 + index);
        while (!fixture.save_message(message)) continue;
        saved = message;
        fixture.disk.get_options().error_probability = 0;
      }
      const std::string interrupted = generate_bytes(30'000, index);
      {
        TaskScope scope;
        scope.spawn(fixture.try_save_message(interrupted));
        fixture.simulator.run_for(index * 20us);
      }
      fixture.restart_after_power_loss();
      const std::string loaded = fixture.load_message();
      ASSERT_TRUE(loaded == saved || loaded == interrupted) << seed << " " << index;
      lost_count += loaded == saved ? 1 : 0;
      saved = loaded;
    }
    EXPECT_GT(lost_count, 0);
    EXPECT_LT(lost_count, 60);
  }
}

TEST(ReservedMessageFileTest, OversizedMessageLeavesThePreviousOne) {
  ReserveFixture fixture;
  fixture.load_message();
  fixture.allocate_file();
  get_value(fixture.save_message("first"));
  EXPECT_EQ(get_error_code(fixture.save_message(std::string(ReservedMessageFile::kSlotSize, 'x'))),
            ErrorCode::kNoSpace);
  EXPECT_EQ(fixture.load_message(), "first");
}

TEST(ReservedMessageFileTest, FailedAllocationLeavesNoFileAndIsRepeated) {
  ReserveFixture fixture;
  const uint64_t used_bytes = fixture.disk.get_used_bytes();
  fixture.load_message();
  fixture.fill_disk();
  fixture.allocate_file();
  EXPECT_EQ(fixture.disk.take_snapshot().count("reserve.tmp"), 0);
  EXPECT_EQ(fixture.disk.get_used_bytes(), used_bytes);
  EXPECT_EQ(get_error_code(fixture.save_message("first")), ErrorCode::kNotReady);
  fixture.disk.get_options().capacity_bytes = kGiB;
  fixture.simulator.run_for(11s);
  fixture.allocate_file();
  get_value(fixture.save_message("first"));
  EXPECT_EQ(fixture.load_message(), "first");
}

}  // namespace
}  // namespace leasefs::data
