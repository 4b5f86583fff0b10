#include "metadata/health.h"

#include <absl/strings/str_join.h>

#include "common/version.h"
#include "metadata/namespace/metadata_space.h"

namespace leasefs::metadata {
namespace {

// A standby reports every second, and the active server reads the reports twice as often.
constexpr Duration kMaxStandbyLag = 3s;
constexpr Duration kMaxBackupAge = 26h;  // A daily backup may be late.
constexpr uint64_t kMinFreePercentage = 10;
constexpr uint64_t kStoreWarningPercentage = 60;
constexpr size_t kMaxListedSubjectCount = 5;

constexpr ProblemKind kRestoring{"restoring", pb::SEVERITY_ERROR};
constexpr ProblemKind kUnreadableStripes{"unreadable_stripes", pb::SEVERITY_ERROR};
constexpr ProblemKind kLostBytes{"lost_bytes", pb::SEVERITY_ERROR};
constexpr ProblemKind kNoDataServer{"no_data_server", pb::SEVERITY_ERROR};
constexpr ProblemKind kMetadataFull{"metadata_full", pb::SEVERITY_ERROR};
constexpr ProblemKind kDiskFailed{"disk_failed", pb::SEVERITY_ERROR};
constexpr ProblemKind kDataServerDown{"data_server_down", pb::SEVERITY_WARNING};
constexpr ProblemKind kDataServerImpaired{"data_server_impaired", pb::SEVERITY_WARNING};
constexpr ProblemKind kDataServerNearlyFull{"data_server_nearly_full", pb::SEVERITY_WARNING};
constexpr ProblemKind kDegradedStripes{"degraded_stripes", pb::SEVERITY_WARNING};
constexpr ProblemKind kIncompleteFiles{"incomplete_files", pb::SEVERITY_WARNING};
constexpr ProblemKind kNoStandby{"no_standby", pb::SEVERITY_WARNING};
constexpr ProblemKind kMetadataServerDown{"metadata_server_down", pb::SEVERITY_WARNING};
constexpr ProblemKind kEtcdMemberImpaired{"etcd_member_impaired", pb::SEVERITY_WARNING};
constexpr ProblemKind kMetadataNearlyFull{"metadata_nearly_full", pb::SEVERITY_WARNING};
constexpr ProblemKind kMixedVersions{"mixed_versions", pb::SEVERITY_WARNING};
constexpr ProblemKind kBackupOverdue{"backup_overdue", pb::SEVERITY_WARNING};

constexpr std::array kProblemKinds{
    kRestoring,       kUnreadableStripes,  kNoDataServer,       kMetadataFull,
    kDiskFailed,      kDataServerDown,     kDataServerImpaired, kDataServerNearlyFull,
    kDegradedStripes, kIncompleteFiles,    kNoStandby,          kMetadataServerDown,
    kMixedVersions,   kEtcdMemberImpaired, kMetadataNearlyFull, kBackupOverdue,
    kLostBytes};

void add_problem(pb::GetStatus::Reply& status, ProblemKind kind, std::string description) {
  pb::HealthProblem& problem = *status.add_problems();
  problem.set_kind(kind.name);
  problem.set_severity(kind.severity);
  problem.set_description(std::move(description));
}

// Adds nothing if `subjects` is empty.
void add_subject_problem(pb::GetStatus::Reply& status, ProblemKind kind, std::string_view heading,
                         std::vector<std::string> subjects) {
  if (subjects.empty()) return;
  if (const size_t count = subjects.size(); count > kMaxListedSubjectCount) {
    subjects.resize(kMaxListedSubjectCount);
    subjects.push_back(fmt::format("and {} more", count - kMaxListedSubjectCount));
  }
  add_problem(status, kind, fmt::format("{}: {}", heading, absl::StrJoin(subjects, ", ")));
}

bool has_unusable_disk(const pb::DataServerStatus& server) {
  return std::ranges::any_of(server.disks(), [](const pb::DiskStatus& disk) {
    return disk.state() == pb::DISK_FAILED || disk.state() == pb::DISK_STALLED;
  });
}

// A disk that is in use has no other `problem`.
bool has_lost_bytes(const pb::DataServerStatus& server) {
  return std::ranges::any_of(server.disks(), [](const pb::DiskStatus& disk) {
    return disk.state() != pb::DISK_FAILED && !disk.problem().empty();
  });
}

void check_data_servers(pb::GetStatus::Reply& status) {
  std::vector<std::string> down;
  std::vector<std::string> with_failed_disks;
  std::vector<std::string> with_lost_bytes;
  std::vector<std::string> impaired;
  std::vector<std::string> nearly_full;
  size_t up_count = 0;
  for (const pb::DataServerStatus& server : status.data_servers()) {
    if (server.state() == "drained") continue;
    const std::string subject = fmt::format("{} ({})", server.name(), server.problem());
    if (has_unusable_disk(server)) with_failed_disks.push_back(server.name());
    if (has_lost_bytes(server)) with_lost_bytes.push_back(server.name());
    if (server.state() == "down") {
      down.push_back(subject);
      continue;
    }
    ++up_count;
    if (!server.problem().empty() && !has_unusable_disk(server)) impaired.push_back(subject);
    if (server.free_bytes() <
        (server.free_bytes() + server.used_bytes()) / 100 * kMinFreePercentage) {
      nearly_full.push_back(server.name());
    }
  }
  if (up_count == 0) add_problem(status, kNoDataServer, "no data server is up");
  add_subject_problem(status, kDiskFailed, "data servers with a failed or stalled disk",
                      with_failed_disks);
  add_subject_problem(status, kLostBytes,
                      "`leasefs fsck` lists the files with bytes that are corrupt on every "
                      "replica; their data servers",
                      with_lost_bytes);
  add_subject_problem(status, kDataServerDown, "data servers that are down", down);
  add_subject_problem(status, kDataServerImpaired, "impaired data servers", impaired);
  add_subject_problem(status, kDataServerNearlyFull,
                      fmt::format("data servers with less than {}% free", kMinFreePercentage),
                      nearly_full);
}

void check_files(const HealthInputs& inputs, pb::GetStatus::Reply& status) {
  if (status.is_restoring()) {
    add_problem(status, kRestoring, "clients wait for `leasefs metadata finish-restore`");
  }
  if (status.unreadable_stripe_count() > 0) {
    add_problem(status, kUnreadableStripes,
                fmt::format("stripes that cannot be read: {}", status.unreadable_stripe_count()));
  }
  if (status.degraded_stripe_count() > 0) {
    add_problem(status, kDegradedStripes,
                fmt::format("stripes that lack a replica: {}; stop no further data server",
                            status.degraded_stripe_count()));
  }
  if (inputs.incomplete_file_count > 0) {
    add_problem(status, kIncompleteFiles,
                fmt::format("files with lost writes: {}; `leasefs fsck` lists them",
                            inputs.incomplete_file_count));
  }
}

void check_metadata_servers(const HealthInputs& inputs, pb::GetStatus::Reply& status) {
  const auto add_server = [&](const std::string& name, const char* state, std::string version) {
    pb::MetadataServerStatus& server = *status.add_metadata_servers();
    server.set_name(name);
    server.set_state(state);
    server.set_version(std::move(version));
  };
  add_server(status.active_metadata_server(), "active", get_version());
  std::vector<std::string> down;
  for (const journal::ServerReport& report : inputs.store.servers) {
    if (report.name == status.active_metadata_server()) continue;
    const bool is_following = report.term == status.term() &&
                              report.leader_time >= inputs.cluster_time - kMaxStandbyLag.count();
    add_server(report.name, is_following && report.problem.empty() ? "standby" : "down",
               report.version);
    if (!is_following) {
      down.push_back(fmt::format("{} (it does not follow the journal)", report.name));
    } else if (!report.problem.empty()) {
      down.push_back(fmt::format("{} ({})", report.name, report.problem));
    }
  }
  if (std::cmp_equal(status.metadata_servers_size(), down.size() + 1)) {
    add_problem(status, kNoStandby, "no standby metadata server can take over");
  }
  add_subject_problem(status, kMetadataServerDown, "metadata servers that cannot take over", down);
}

void check_etcd_members(const HealthInputs& inputs, pb::GetStatus::Reply& status) {
  std::vector<std::string> impaired;
  for (const journal::StoreMember& member : inputs.store.members) {
    pb::EtcdMemberStatus& row = *status.add_etcd_members();
    row.set_address(member.address);
    row.set_state(member.is_leader ? "leader" : member.is_voting ? "follower" : "down");
    row.set_version(member.version);
    row.set_problem(member.problem);
    if (member.is_voting && member.problem.empty()) continue;
    impaired.push_back(fmt::format("{} ({})", member.address, member.problem));
  }
  add_subject_problem(status, kEtcdMemberImpaired, "impaired etcd members", impaired);
}

void check_metadata_size(const HealthInputs& inputs, pb::GetStatus::Reply& status) {
  const journal::StoreUsage& usage = inputs.usage;
  const std::string sizes =
      fmt::format("the metadata takes {} of {}, and etcd {} of {}",
                  format_size(inputs.namespace_bytes), format_size(usage.get_state_limit()),
                  format_size(usage.used_bytes), format_size(usage.capacity_bytes));
  if (inputs.namespace_bytes >= usage.get_state_limit() || is_store_full(usage)) {
    add_problem(status, kMetadataFull, "no file can be created: " + sizes);
  } else if (is_namespace_nearly_full(inputs.namespace_bytes, usage) ||
             usage.used_bytes > usage.capacity_bytes / 100 * kStoreWarningPercentage) {
    add_problem(status, kMetadataNearlyFull, sizes);
  }
}

void check_versions(pb::GetStatus::Reply& status) {
  std::vector<std::string> differing;
  const auto check_server = [&](const auto& server) {
    if (server.state() == "down" || server.version().empty() || server.version() == get_version()) {
      return;
    }
    differing.push_back(fmt::format("{} ({})", server.name(), server.version()));
  };
  std::ranges::for_each(status.metadata_servers(), check_server);
  std::ranges::for_each(status.data_servers(), check_server);
  add_subject_problem(status, kMixedVersions,
                      fmt::format("servers with another version than {}", get_version()),
                      differing);
}

// A new cluster has as long for its first backup as for each later one.
void check_backup(const HealthInputs& inputs, pb::GetStatus::Reply& status) {
  const journal::StoreHealth& store = inputs.store;
  const bool has_backup = store.backup_time_ns != 0;
  const Duration age(inputs.wall_time_ns -
                     (has_backup ? store.backup_time_ns : store.first_time_ns));
  if (has_backup) status.set_backup_age_ns(std::max<int64_t>(age.count(), 0));
  if (age <= kMaxBackupAge) return;
  add_problem(status, kBackupOverdue,
              has_backup ? fmt::format("the last backup of the metadata is {} hours old", age / 1h)
                         : "no backup of the metadata is known; run `leasefs metadata archive`");
}

}  // namespace

std::span<const ProblemKind> list_problem_kinds() {
  return kProblemKinds;
}

uint64_t count_incomplete_files(const State& state) {
  return std::ranges::count_if(state.incomplete_file_ids, [&](FileId file_id) {
    const Inode* inode = state.find_inode(file_id);
    return inode != nullptr && inode->link_count > 0;
  });
}

HealthInputs collect_health_inputs(const Term& term) {
  return {.store = term.get_store_health(),
          .usage = term.get_store_usage(),
          .cluster_time = term.get_time(),
          .wall_time_ns = term.runtime.get_wall_time_ns(),
          .namespace_bytes = estimate_metadata_bytes(term.state),
          .incomplete_file_count = count_incomplete_files(term.state)};
}

void add_health(const HealthInputs& inputs, pb::GetStatus::Reply& status) {
  check_files(inputs, status);
  check_data_servers(status);
  check_metadata_servers(inputs, status);
  check_etcd_members(inputs, status);
  check_metadata_size(inputs, status);
  check_versions(status);
  check_backup(inputs, status);
  auto& problems = *status.mutable_problems();
  std::sort(problems.pointer_begin(), problems.pointer_end(),
            [](const auto* left, const auto* right) {
              return std::pair(right->severity(), left->kind()) <
                     std::pair(left->severity(), right->kind());
            });
}

}  // namespace leasefs::metadata
