#include "metadata/health.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/version.h"

namespace leasefs::metadata {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class HealthTest : public testing::Test {
 protected:
  static constexpr int64_t kNow = Duration(1000h).count();

  HealthTest() {
    status_.set_active_metadata_server("mds0");
    status_.set_term(2);
    for (int index = 0; index < 8; ++index) {
      pb::DataServerStatus& server = *status_.add_data_servers();
      server.set_name(fmt::format("ds{}", index));
      server.set_state("up");
      server.set_version(get_version());
      server.set_free_bytes(100);
      server.set_used_bytes(900);
    }
  }

  pb::GetStatus::Reply evaluate_health() {
    pb::GetStatus::Reply status = status_;
    add_health(inputs_, status);
    return status;
  }
  std::vector<std::string> list_kinds() {
    std::vector<std::string> kinds;
    const pb::GetStatus::Reply status = evaluate_health();
    for (const pb::HealthProblem& problem : status.problems()) {
      EXPECT_EQ(std::ranges::count(list_problem_kinds(), problem.kind(), &ProblemKind::name), 1);
      kinds.push_back(problem.kind());
    }
    return kinds;
  }

  HealthInputs inputs_{.store = {.members = {{.address = "etcd0", .is_voting = true}},
                                 .servers = {{"mds0", get_version(), 2, 0},
                                             {"mds1", get_version(), 2, kNow},
                                             {"mds2", get_version(), 2, kNow}},
                                 .first_time_ns = kNow},
                       .cluster_time = kNow,
                       .wall_time_ns = kNow};
  pb::GetStatus::Reply status_;
};

TEST_F(HealthTest, NewClusterHasNoProblem) {
  EXPECT_THAT(list_kinds(), IsEmpty());
}

TEST_F(HealthTest, StoreThatHasNotBeenReadIsNotHealthy) {
  inputs_.store = {};
  EXPECT_THAT(list_kinds(), UnorderedElementsAre("no_standby", "backup_overdue"));
}

TEST_F(HealthTest, StandbyMustFollowThisTermWithoutLag) {
  inputs_.store.servers[1].leader_time -= Duration(4s).count();
  EXPECT_THAT(list_kinds(), UnorderedElementsAre("metadata_server_down"));
  inputs_.store.servers[2].term = 1;
  EXPECT_THAT(list_kinds(), UnorderedElementsAre("no_standby", "metadata_server_down"));
}

TEST_F(HealthTest, BackupIsDueADayAfterThePreviousOneOrTheStart) {
  inputs_.wall_time_ns += Duration(27h).count();
  EXPECT_THAT(list_kinds(), UnorderedElementsAre("backup_overdue"));
  EXPECT_FALSE(evaluate_health().has_backup_age_ns());
  inputs_.store.backup_time_ns = kNow;
  EXPECT_THAT(evaluate_health().problems(0).description(), HasSubstr("27 hours"));
  inputs_.store.backup_time_ns = kNow + Duration(2h).count();
  EXPECT_THAT(list_kinds(), IsEmpty());
  EXPECT_EQ(Duration(evaluate_health().backup_age_ns()), 25h);
}

TEST_F(HealthTest, EachDataServerFaultHasItsKindAndErrorsComeFirst) {
  status_.mutable_data_servers(0)->set_state("down");
  status_.mutable_data_servers(1)->add_disks()->set_state(pb::DISK_FAILED);
  status_.mutable_data_servers(2)->set_problem("it is slower than the others");
  status_.mutable_data_servers(3)->set_free_bytes(10);
  status_.mutable_data_servers(4)->set_version("0.0.1");
  status_.set_degraded_stripe_count(2);
  status_.set_unreadable_stripe_count(1);
  EXPECT_THAT(list_kinds(),
              UnorderedElementsAre("unreadable_stripes", "disk_failed", "degraded_stripes",
                                   "data_server_down", "data_server_impaired",
                                   "data_server_nearly_full", "mixed_versions"));
  const pb::GetStatus::Reply status = evaluate_health();
  EXPECT_TRUE(
      std::ranges::is_sorted(status.problems(), std::greater(), &pb::HealthProblem::severity));
}

TEST_F(HealthTest, OneProblemCoversManyServers) {
  for (auto& server : *status_.mutable_data_servers()) server.set_state("down");
  status_.mutable_data_servers(0)->set_state("drained");
  EXPECT_THAT(list_kinds(), UnorderedElementsAre("no_data_server", "data_server_down"));
  EXPECT_THAT(evaluate_health().problems(1).description(), HasSubstr("and 2 more"));
}

TEST_F(HealthTest, ReportsTheSizeOfTheMetadataAndOfEtcd) {
  inputs_.namespace_bytes = inputs_.usage.get_state_limit() / 100 * 79;
  inputs_.usage.used_bytes = inputs_.usage.capacity_bytes / 100 * 59;
  EXPECT_THAT(list_kinds(), IsEmpty());
  inputs_.usage.used_bytes = inputs_.usage.capacity_bytes / 100 * 61;
  EXPECT_THAT(list_kinds(), UnorderedElementsAre("metadata_nearly_full"));
  inputs_.usage.used_bytes = inputs_.usage.capacity_bytes / 100 * 76;
  EXPECT_THAT(list_kinds(), UnorderedElementsAre("metadata_full"));
  inputs_.usage.used_bytes = 0;
  inputs_.namespace_bytes = inputs_.usage.get_state_limit() / 100 * 81;
  EXPECT_THAT(list_kinds(), UnorderedElementsAre("metadata_nearly_full"));
  inputs_.namespace_bytes = inputs_.usage.get_state_limit();
  EXPECT_THAT(list_kinds(), UnorderedElementsAre("metadata_full"));
}

TEST_F(HealthTest, ReportsRestoresIncompleteFilesAndEtcdMembers) {
  status_.set_is_restoring(true);
  inputs_.incomplete_file_count = 1;
  inputs_.store.members[0].problem = "alarm:NOSPACE";
  EXPECT_THAT(list_kinds(),
              UnorderedElementsAre("restoring", "incomplete_files", "etcd_member_impaired"));
}

}  // namespace
}  // namespace leasefs::metadata
