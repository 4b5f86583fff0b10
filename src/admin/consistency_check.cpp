#include "admin/consistency_check.h"

#include <sys/stat.h>

#include <set>
#include <thread>

#include "protocol/placement.h"

namespace leasefs::admin {
namespace {

constexpr int kRecheckCount = 6;
constexpr Duration kRecheckDelay = 500ms;

pb::Location make_file_location(FileId file_id) {
  pb::Location location;
  location.set_base_id(file_id);
  return location;
}

template <typename T>
bool is_file_gone(const Result<T>& result) {
  return has_error(result, ErrorCode::kNotFound) || has_error(result, ErrorCode::kStaleFile);
}

using Inspection = Result<rpc::Response<pb::InspectReplica>>;

// Returns what is wrong with an in-sync replica, or an empty string.
std::string find_replica_problem(const Inspection& inspection, uint64_t version, uint64_t size) {
  if (!inspection) return inspection.error().message;
  const pb::InspectReplica::Reply& replica = inspection->reply;
  if (!replica.exists()) return "the replica is missing";
  if (replica.readable_version() != version) {
    return fmt::format("the replica has version {}, expected {}", replica.readable_version(),
                       version);
  }
  if (replica.end_offset() > size) {
    return fmt::format("the replica has data up to offset {}, but the size is {}",
                       replica.end_offset(), size);
  }
  return {};
}

class ConsistencyChecker {
 public:
  explicit ConsistencyChecker(AdminClient& admin_client) : admin_client_(admin_client) {}

  Result<ConsistencyReport> check_tree(BlockingSession& session, const std::string& root) {
    RETURN_IF_ERROR(refresh_servers());
    RETURN_IF_ERROR(walk_tree(session, root, std::bind_front(&ConsistencyChecker::add_file, this)));
    ASSIGN_OR_RETURN(auto orphans, find_orphans());
    for (int attempt = 0; attempt < kRecheckCount; ++attempt) {
      if (rechecks_.empty() && orphans.empty()) break;
      std::this_thread::sleep_for(kRecheckDelay);
      RETURN_IF_ERROR(refresh_servers());
      for (const auto& [file_id, recheck] : std::exchange(rechecks_, {})) {
        RETURN_IF_ERROR(check_file(file_id, recheck.path));
      }
      ASSIGN_OR_RETURN(const auto current_orphans, find_orphans());
      std::erase_if(orphans, [&](const auto& orphan) { return !current_orphans.contains(orphan); });
    }
    for (const auto& [file_id, recheck] : rechecks_) {
      report_.changing_file_count += recheck.has_changed ? 1 : 0;
      if (recheck.has_changed) continue;
      for (const std::string& text : recheck.problems)
        report_.problems.push_back({recheck.path, text});
    }
    for (const auto& [server_name, file_id] : orphans) {
      report_.problems.push_back(
          {server_name, fmt::format("stores file {}, which does not exist", file_id)});
    }
    return std::move(report_);
  }

 private:
  struct PendingRecheck {
    std::string path;
    std::vector<std::string> problems;
    bool has_changed = false;
  };
  using Orphans = std::set<std::pair<std::string, FileId>>;

  Status refresh_servers() {
    ASSIGN_OR_RETURN(const auto server_map, admin_client_.call<pb::GetServers>({}));
    for (const auto& server : server_map.servers()) servers_[server.server_id()] = server;
    return {};
  }

  Status add_file(const std::string& path, const pb::Attributes& attributes) {
    if (!S_ISREG(attributes.mode()) || replica_counts_.contains(attributes.file_id())) return {};
    ++report_.file_count;
    if (attributes.lost_transaction_count() > 0)
      report_.paths_with_lost_transactions.push_back(path);
    if (attributes.is_incomplete()) report_.incomplete_paths.push_back(path);
    RETURN_IF_ERROR(check_file(attributes.file_id(), path));
    report_.replica_count += replica_counts_[attributes.file_id()];
    return {};
  }

  // Adds the file to `rechecks_` if its replicas differ from its metadata.
  Status check_file(FileId file_id, const std::string& path) {
    auto layout = admin_client_.describe_layout(make_file_location(file_id));
    if (is_file_gone(layout)) return {};
    RETURN_IF_ERROR(add_error_subject(path, layout));
    ASSIGN_OR_RETURN(auto problems, compare_replicas(*layout));
    if (problems.empty()) return {};
    const auto later = admin_client_.describe_layout(make_file_location(file_id));
    const bool has_changed = !later ||
                             later->view().change_count() != layout->view().change_count() ||
                             later->placement().epoch() != layout->placement().epoch();
    rechecks_[file_id] = {path, std::move(problems), has_changed};
    return {};
  }

  Result<std::vector<std::string>> compare_replicas(const pb::DescribeLayout::Reply& layout) {
    ASSIGN_OR_RETURN(const Placement placement, decode_placement(layout.placement()));
    const auto& versions = layout.view().stripe_versions();
    std::vector<std::string> problems;
    std::vector<AdminClient::DataServerCall<pb::InspectReplica>> calls;
    std::vector<std::pair<uint32_t, ServerId>> replicas;
    for (uint32_t stripe = 0; stripe < std::min<size_t>(placement.stripes.size(), versions.size());
         ++stripe) {
      if (versions[stripe] == 0) continue;
      uint32_t usable_count = 0;
      for (const auto& [server_id, state] : placement.stripes[stripe].replicas) {
        if (state != pb::REPLICA_IN_SYNC || !servers_[server_id].is_up()) continue;
        ++usable_count;
        auto& call = calls.emplace_back();
        call.address = servers_[server_id].address();
        call.request.set_file_id(layout.attributes().file_id());
        call.request.set_stripe(stripe);
        replicas.emplace_back(stripe, server_id);
      }
      if (usable_count < layout.mirror_count()) {
        problems.push_back(fmt::format("stripe {}: {} of {} replicas are in sync and up", stripe,
                                       usable_count, layout.mirror_count()));
      }
    }
    replica_counts_[layout.attributes().file_id()] = replicas.size();

    const auto inspections = admin_client_.call_data_servers<pb::InspectReplica>(std::move(calls));
    std::map<uint32_t, uint32_t> digests;
    for (size_t index = 0; index < replicas.size(); ++index) {
      const auto [stripe, server_id] = replicas[index];
      std::string problem =
          find_replica_problem(inspections[index], versions[stripe], layout.view().size());
      if (problem.empty()) {
        const uint32_t digest = inspections[index]->reply.index_digest();
        if (digests.emplace(stripe, digest).first->second == digest) continue;
        problem = "the extents differ from those of another replica";
      }
      problems.push_back(
          fmt::format("stripe {} on {}: {}", stripe, servers_[server_id].name(), problem));
    }
    return problems;
  }

  Result<std::vector<FileId>> list_stored_files(const pb::ServerAddress& server) {
    std::vector<FileId> file_ids;
    while (true) {
      AdminClient::DataServerCall<pb::ListStoredFiles> call{server.address()};
      call.request.set_start_after(file_ids.empty() ? 0 : file_ids.back());
      auto pages = admin_client_.call_data_servers<pb::ListStoredFiles>({call});
      ASSIGN_OR_RETURN(const auto page, add_error_subject(server.name(), std::move(pages.front())));
      if (page.reply.file_ids().empty()) return file_ids;
      file_ids.insert(file_ids.end(), page.reply.file_ids().begin(), page.reply.file_ids().end());
    }
  }

  Result<Orphans> find_orphans() {
    Orphans orphans;
    for (const auto& [server_id, server] : servers_) {
      if (!server.is_up()) continue;
      ASSIGN_OR_RETURN(const auto file_ids, list_stored_files(server));
      for (const FileId file_id : file_ids) {
        if (replica_counts_.contains(file_id)) continue;
        if (is_file_gone(admin_client_.describe_layout(make_file_location(file_id)))) {
          orphans.emplace(server.name(), file_id);
        } else {
          replica_counts_[file_id] = 0;
        }
      }
    }
    return orphans;
  }

  AdminClient& admin_client_;
  std::map<ServerId, pb::ServerAddress> servers_;
  std::map<FileId, uint64_t> replica_counts_;  // Has an entry for each file known to exist.
  std::map<FileId, PendingRecheck> rechecks_;
  ConsistencyReport report_;
};

}  // namespace

Result<ConsistencyReport> check_consistency(BlockingSession& session, AdminClient& admin_client,
                                            const std::string& path) {
  return ConsistencyChecker(admin_client).check_tree(session, path);
}

}  // namespace leasefs::admin
