// Shows that the history checker accepts legal histories and rejects each kind of illegal one.
#include "simulation/checkers/file_history.h"

#include <gmock/gmock.h>

namespace leasefs::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Kind = Mutation::Kind;

// Each call runs alone, on its own session and handle.
class FileHistoryTest : public testing::Test {
 protected:
  Call make_call() {
    tick += 2;
    return {.file_id = 1, .session_id = tick, .handle_id = tick, .start = tick, .end = tick + 1};
  }
  Mutation& add_mutation(Kind kind, uint64_t offset, std::string bytes = "") {
    Mutation& mutation = history.add_mutation({kind, make_call(), offset, std::move(bytes)});
    mutation.commit_time = mutation.call.end;
    return mutation;
  }
  std::vector<std::string> check_content(const std::string& content, bool is_writable = false) {
    FileHistory copy = history;
    const Call call = make_call();
    copy.add_observation(
        {call, call.start, is_writable, false, content.size(), content.size(), {{0, content}}});
    Report report(simulator);
    copy.check_history(report);
    return report.get_violations();
  }

  Simulator simulator{1};
  FileHistory history{"/file"};
  Tick tick = 0;
};

TEST_F(FileHistoryTest, RequiresTheLastCommittedWrite) {
  add_mutation(Kind::kWrite, 0, "old");
  add_mutation(Kind::kWrite, 1, "NEW");
  EXPECT_THAT(check_content("oNEW"), IsEmpty());
  EXPECT_THAT(check_content("oldW"), ElementsAre(HasSubstr("at offset 1")));
  EXPECT_THAT(check_content(std::string("\0NEW", 4)), ElementsAre(HasSubstr("at offset 0")));
  EXPECT_THAT(check_content("oNE"), ElementsAre(HasSubstr("saw a size")));
  EXPECT_THAT(check_content(std::string("oNEW\0", 5)), ElementsAre(HasSubstr("saw a size")));
}

TEST_F(FileHistoryTest, AllowsEitherOutcomeOfAnUnacknowledgedWrite) {
  add_mutation(Kind::kWrite, 0, "old");
  add_mutation(Kind::kWrite, 0, "new").commit_time = kNever;
  EXPECT_THAT(check_content("old"), IsEmpty());
  EXPECT_THAT(check_content("new"), IsEmpty());
  EXPECT_THAT(check_content("bad"), ElementsAre(HasSubstr("at offset 0")));
}

TEST_F(FileHistoryTest, WritableHandleMustSeeAWriteThatIsCommittedLater) {
  add_mutation(Kind::kWrite, 0, "old");
  add_mutation(Kind::kWrite, 0, "new").commit_time = 100;
  EXPECT_THAT(check_content("old"), IsEmpty());
  EXPECT_THAT(check_content("old", true), ElementsAre(HasSubstr("at offset 0")));
}

TEST_F(FileHistoryTest, TruncatedBytesDoNotReturn) {
  add_mutation(Kind::kWrite, 0, "old");
  add_mutation(Kind::kTruncate, 1);
  add_mutation(Kind::kGrow, 3);
  EXPECT_THAT(check_content(std::string("o\0\0", 3)), IsEmpty());
  EXPECT_THAT(check_content("old"), ElementsAre(HasSubstr("at offset 1")));
}

TEST_F(FileHistoryTest, TruncateRemovesAnEarlierWriteThatIsCommittedLater) {
  add_mutation(Kind::kWrite, 0, "old").commit_time = 100;
  add_mutation(Kind::kTruncate, 0);
  EXPECT_THAT(check_content(""), IsEmpty());
  EXPECT_THAT(check_content("old"), testing::Contains(HasSubstr("saw a size")));
}

TEST_F(FileHistoryTest, RejectsHalfOfACommit) {
  add_mutation(Kind::kWrite, 0, "0123456789");
  Mutation& write = add_mutation(Kind::kWrite, 0, "abcdefghijkl");
  write.commit_time = kNever;
  write.is_atomic = true;
  EXPECT_THAT(check_content("0123456789"), IsEmpty());
  EXPECT_THAT(check_content("abcdefghijkl"), IsEmpty());
  EXPECT_THAT(check_content("abcdefgh89kl"), ElementsAre(HasSubstr("at offset 8")));
  EXPECT_THAT(check_content("abcdefghij"), ElementsAre(HasSubstr("saw a size")));
}

TEST_F(FileHistoryTest, RejectsOverlappingAppends) {
  add_mutation(Kind::kAppend, 0, "aa");
  add_mutation(Kind::kAppend, 1, "bb");
  EXPECT_THAT(check_content("abb"), ElementsAre(HasSubstr("appends")));
}

TEST_F(FileHistoryTest, RejectsConflictingLocks) {
  history.add_lock_interval({{.start = 1, .end = 5}, {0, 10}, false});
  history.add_lock_interval({{.start = 2, .end = 6}, {0, 10}, false});
  EXPECT_THAT(check_content(""), IsEmpty());
  history.add_lock_interval({{.start = 5, .end = 7}, {9, 20}, true});
  EXPECT_THAT(check_content(""), ElementsAre(HasSubstr("conflicting locks")));
}

}  // namespace
}  // namespace leasefs::simulation
