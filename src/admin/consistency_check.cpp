#include "admin/consistency_check.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <chrono>
#include <optional>
#include <set>
#include <thread>

#include "admin/trash_connection.h"
#include "admin/tree_walk.h"
#include "protocol/placement.h"
#include "protocol/system_attributes.h"

namespace leasefs::admin {
namespace {

constexpr int kRecheckCount = 6;
constexpr Duration kRecheckDelay = 500ms;
// The requests of a batch are sent together.
constexpr size_t kFilesPerBatch = 256;
constexpr size_t kReplicasPerBatch = 2048;
constexpr size_t kMaxNamedServerCount = 16;

using Clock = std::chrono::steady_clock;
using Inspection = Result<rpc::Response<pb::InspectReplica>>;
using InspectionCall = AdminClient::DataServerCall<pb::InspectReplica>;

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

// What is stored of a stripe of which no replica is in sync and up.
struct ReplicaSearch {
  std::vector<std::string>* problems = nullptr;
  std::set<std::string> holder_names;
  std::set<std::string> unavailable_names;  // Servers that may have a replica.

  void add_result(const std::string& server_name, const Inspection& inspection) {
    if (!inspection && inspection.error().code != ErrorCode::kDataLost) {
      unavailable_names.insert(server_name);
    } else if (!inspection || inspection->reply.exists()) {
      holder_names.insert(server_name);
    }
  }

  [[nodiscard]] std::string describe_result() const {
    if (!holder_names.empty()) {
      return fmt::format("no replica is in sync and up, but data is stored on {}",
                         fmt::join(holder_names, ", "));
    }
    if (unavailable_names.empty()) return "no data server has its data";
    std::vector<std::string_view> names(unavailable_names.begin(), unavailable_names.end());
    if (names.size() > kMaxNamedServerCount) {
      names.resize(kMaxNamedServerCount);
      names.emplace_back("...");
    }
    return fmt::format("no replica is in sync and up, and {} cannot be inspected",
                       fmt::join(names, ", "));
  }
};

// True if `server` may store replicas that it cannot report.
bool is_server_unavailable(const pb::DataServerStatus& server) {
  if (server.state() == "drained") return false;
  return server.state() == "down" ||
         std::ranges::count(server.disks(), pb::DISK_FAILED, &pb::DiskStatus::state) > 0;
}

// Compares a batch of files with their replicas.
class ReplicaComparison {
 public:
  ReplicaComparison(AdminClient& admin_client, std::map<ServerId, pb::ServerAddress>& servers,
                    const std::set<std::string>& unavailable_names)
      : admin_client_(admin_client), servers_(servers), unavailable_names_(unavailable_names) {}

  // Adds the differences to `problems`, at the latest in finish_inspections(). Returns the number
  // of replicas that are inspected.
  Result<size_t> add_file(const pb::DescribeLayout::Reply& layout,
                          std::vector<std::string>& problems) {
    ASSIGN_OR_RETURN(const Placement placement, decode_placement(layout.placement()));
    if (!layout.problem().empty()) problems.push_back(layout.problem());
    const auto& versions = layout.view().stripe_versions();
    size_t replica_count = 0;
    for (uint32_t stripe = 0; stripe < std::min<size_t>(placement.stripes.size(), versions.size());
         ++stripe) {
      if (versions[stripe] == 0) continue;
      std::set<uint32_t> shard_indexes;
      uint32_t usable_count = 0;
      for (const auto& [server_id, state, shard_index] : placement.stripes[stripe].replicas) {
        if (state != pb::REPLICA_IN_SYNC || !servers_[server_id].is_up()) continue;
        ++usable_count;
        shard_indexes.insert(shard_index);
        add_inspection({&layout, &problems, stripe, server_id});
      }
      replica_count += usable_count;
      if (usable_count == 0) {
        // A retired or syncing replica may have the data.
        searches_[{layout.attributes().file_id(), stripe}] = {&problems, {}, unavailable_names_};
        for (const auto& [server_id, state, shard_index] : placement.stripes[stripe].replicas) {
          if (servers_[server_id].is_up()) add_inspection({&layout, &problems, stripe, server_id});
        }
      } else if (const RedundancyScheme scheme = placement.scheme; scheme.is_erasure_coded()) {
        if (shard_indexes.size() == scheme.get_replica_count()) continue;
        problems.push_back(
            fmt::format("stripe {}: {} of {} shards are in sync and up; reads need {}", stripe,
                        shard_indexes.size(), scheme.get_replica_count(), scheme.data_shard_count));
      } else if (usable_count < layout.mirror_count()) {
        problems.push_back(fmt::format("stripe {}: {} of {} replicas are in sync and up", stripe,
                                       usable_count, layout.mirror_count()));
      }
    }
    if (calls_.size() >= kReplicasPerBatch) finish_inspections();
    return replica_count;
  }

  void finish_inspections() {
    const std::vector<InspectionCall> calls = std::exchange(calls_, {});
    const auto inspections = admin_client_.call_data_servers<pb::InspectReplica>(calls);
    std::map<std::pair<FileId, uint32_t>, uint32_t> digests;
    for (size_t index = 0; const auto& [layout, problems, stripe, server_id] : replicas_) {
      const Inspection& inspection = inspections[index++];
      const std::pair key(layout->attributes().file_id(), stripe);
      if (const auto search = searches_.find(key); search != searches_.end()) {
        search->second.add_result(servers_[server_id].name(), inspection);
        continue;
      }
      const pb::FileView& view = layout->view();
      std::string problem =
          find_replica_problem(inspection, view.stripe_versions()[stripe], view.size());
      if (problem.empty()) {
        const uint32_t digest = inspection->reply.index_digest();
        if (digests.emplace(key, digest).first->second == digest) continue;
        problem = "the extents differ from those of another replica";
      }
      problems->push_back(
          fmt::format("stripe {} on {}: {}", stripe, servers_[server_id].name(), problem));
    }
    replicas_.clear();
    for (const auto& [key, search] : std::exchange(searches_, {})) {
      search.problems->push_back(
          fmt::format("stripe {}: {}", key.second, search.describe_result()));
    }
  }

 private:
  struct InspectedReplica {
    const pb::DescribeLayout::Reply* layout;
    std::vector<std::string>* problems;
    uint32_t stripe;
    ServerId server_id;
  };

  void add_inspection(const InspectedReplica& replica) {
    auto& call = calls_.emplace_back();
    call.address = servers_[replica.server_id].address();
    call.request.set_file_id(get_storage_id(replica.layout->attributes()));
    call.request.set_stripe(replica.stripe);
    replicas_.push_back(replica);
  }

  AdminClient& admin_client_;
  std::map<ServerId, pb::ServerAddress>& servers_;
  const std::set<std::string>& unavailable_names_;
  std::map<std::pair<FileId, uint32_t>, ReplicaSearch> searches_;  // By file and stripe.
  std::vector<InspectionCall> calls_;
  std::vector<InspectedReplica> replicas_;  // One for each of `calls_`.
};

class ConsistencyChecker {
 public:
  ConsistencyChecker(AdminClient& admin_client, const ConsistencyProgress& report_progress)
      : admin_client_(admin_client), report_progress_(report_progress) {}

  Result<ConsistencyReport> check_tree(BlockingSession& session, const ClusterPath& root) {
    RETURN_IF_ERROR(refresh_servers());
    RETURN_IF_ERROR(add_tree(session, root));
    Orphans orphans;
    if (has_visited_root_) {
      ASSIGN_OR_RETURN(orphans, find_orphans());
    }
    RETURN_IF_ERROR(check_batch());
    report_.replica_count = replica_count_;
    for (int attempt = 0; attempt < kRecheckCount; ++attempt) {
      if (rechecks_.empty() && orphans.empty()) break;
      std::this_thread::sleep_for(kRecheckDelay);
      RETURN_IF_ERROR(refresh_servers());
      for (auto& [file_id, recheck] : std::exchange(rechecks_, {})) {
        RETURN_IF_ERROR(add_to_batch(file_id, std::move(recheck.path), recheck.needs_mark_check));
      }
      RETURN_IF_ERROR(check_batch());
      if (orphans.empty()) continue;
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
  struct FileCheck {
    std::string path;
    bool needs_mark_check = false;  // It has a name, and is not yet listed as incomplete.
    std::vector<std::string> problems;
    bool has_changed = false;
  };
  using Orphans = std::set<std::pair<std::string, FileId>>;

  Status refresh_servers() {
    // The server map shows neither drains nor failed disks.
    ASSIGN_OR_RETURN(const auto status, admin_client_.call<pb::GetStatus>({}));
    unavailable_names_.clear();
    drained_names_.clear();
    for (const pb::DataServerStatus& server : status.data_servers()) {
      if (is_server_unavailable(server)) unavailable_names_.insert(server.name());
      if (server.state() == "drained") drained_names_.insert(server.name());
    }
    ASSIGN_OR_RETURN(const auto server_map, admin_client_.call<pb::GetServers>({}));
    for (const auto& server : server_map.servers()) servers_[server.server_id()] = server;
    return {};
  }

  // A file that moves to the trash during the walk is found there, because the trash comes last.
  Status add_tree(BlockingSession& session, const ClusterPath& root) {
    bool is_directory = false;
    const auto visit = [&](const ClusterPath& path, const pb::Attributes& attributes,
                           size_t depth) {
      is_directory = depth == 0 && S_ISDIR(attributes.mode());
      return add_inode(path.text, attributes);
    };
    const auto report_listing_error = [&](const std::string& path, const Error& error) -> Status {
      if (error.code != ErrorCode::kAccessDenied) return tl::unexpected(error);
      report_.problems.push_back({path, "the directory cannot be listed: permission denied"});
      return {};
    };
    RETURN_IF_ERROR(walk_tree(session, root, visit, report_listing_error));
    if (!is_directory) return {};
    const auto path = session.get_extended_attribute(root, kPathAttribute);
    // The trash has no path that starts with a longer one.
    if (has_error(path, ErrorCode::kNameTooLong)) return {};
    RETURN_IF_ERROR(path);
    ASSIGN_OR_RETURN(const auto trash, connect_to_trash(session, admin_client_)
                                           ->list_entries(*path, /*excludes_descendants=*/false));
    for (const pb::TrashEntry& entry : trash.entries()) {
      RETURN_IF_ERROR(add_inode(fmt::format("{} (trash entry {})", entry.path(), entry.entry_id()),
                                entry.attributes(), /*has_name=*/false));
    }
    return {};
  }

  // Nobody can accept the loss of a file without a name, so only its replicas are checked.
  Status add_inode(const std::string& path, const pb::Attributes& attributes,
                   bool has_name = true) {
    if (++inode_count_ % kFilesPerBatch == 0) report_progress_(inode_count_);
    has_visited_root_ |= attributes.file_id() == kRootId;
    if (!S_ISREG(attributes.mode()) || !existing_ids_.insert(attributes.file_id()).second)
      return {};
    existing_ids_.insert(get_storage_id(attributes));
    if (!has_name) return add_to_batch(attributes.file_id(), path);
    ++report_.file_count;
    if (attributes.lost_transaction_count() > 0)
      report_.paths_with_lost_transactions.push_back(path);
    return add_to_batch(attributes.file_id(), path, /*needs_mark_check=*/true);
  }

  Status add_to_batch(FileId file_id, std::string path, bool needs_mark_check = false) {
    batch_ids_.push_back(file_id);
    batch_checks_.push_back({.path = std::move(path), .needs_mark_check = needs_mark_check});
    return batch_ids_.size() < kFilesPerBatch ? Status() : check_batch();
  }

  // Adds the files whose replicas differ from their metadata to `rechecks_`.
  Status check_batch() {
    const std::vector<FileId> file_ids = std::exchange(batch_ids_, {});
    std::vector<FileCheck> checks = std::exchange(batch_checks_, {});
    const auto layouts = admin_client_.describe_layouts(file_ids);
    ReplicaComparison comparison(admin_client_, servers_, unavailable_names_);
    for (size_t index = 0; index < checks.size(); ++index) {
      if (is_file_gone(layouts[index])) continue;
      RETURN_IF_ERROR(add_error_subject(checks[index].path, layouts[index]));
      // A mark can replace a problem before its recheck.
      if (layouts[index]->attributes().is_incomplete() &&
          std::exchange(checks[index].needs_mark_check, false)) {
        report_.incomplete_paths.push_back(checks[index].path);
      }
      ASSIGN_OR_RETURN(const size_t count,
                       comparison.add_file(*layouts[index], checks[index].problems));
      replica_count_ += count;
    }
    comparison.finish_inspections();
    if (std::ranges::all_of(checks,
                            [](const FileCheck& check) { return check.problems.empty(); })) {
      return {};
    }
    const auto later_layouts = admin_client_.describe_layouts(file_ids);
    for (size_t index = 0; index < checks.size(); ++index) {
      if (checks[index].problems.empty()) continue;
      const auto& later = later_layouts[index];
      checks[index].has_changed =
          !later || later->view().change_count() != layouts[index]->view().change_count() ||
          later->placement().epoch() != layouts[index]->placement().epoch();
      rechecks_[file_ids[index]] = std::move(checks[index]);
    }
    return {};
  }

  Result<std::vector<FileId>> list_stored_files(const pb::ServerAddress& server) {
    std::vector<FileId> file_ids;
    while (true) {
      AdminClient::DataServerCall<pb::ListStoredFiles> call{server.address()};
      call.request.set_start_after(file_ids.empty() ? 0 : file_ids.back());
      auto pages = admin_client_.call_data_servers<pb::ListStoredFiles>({call});
      ASSIGN_OR_RETURN(const auto page, std::move(pages.front()));
      if (page.reply.file_ids().empty()) return file_ids;
      file_ids.insert(file_ids.end(), page.reply.file_ids().begin(), page.reply.file_ids().end());
    }
  }

  // Retries an unreachable server until `deadline`, which the first failure sets, and then reports
  // a problem. Returns no ids for it, or for one that is down, or drained and unreachable.
  Result<std::vector<FileId>> list_files_with_retries(ServerId server_id,
                                                      std::optional<Clock::time_point>& deadline) {
    const pb::ServerAddress& server = servers_.at(server_id);
    while (server.is_up() && !unlisted_ids_.contains(server_id)) {
      auto file_ids = list_stored_files(server);
      if (!has_error(file_ids, ErrorCode::kDisconnected) &&
          !has_error(file_ids, ErrorCode::kTimeout) && !has_error(file_ids, ErrorCode::kNotReady)) {
        return add_error_subject(server.name(), std::move(file_ids));
      }
      if (!deadline) deadline = Clock::now() + kRecheckCount * kRecheckDelay;
      const bool has_expired = Clock::now() >= *deadline;
      if (!has_expired) std::this_thread::sleep_for(kRecheckDelay);
      RETURN_IF_ERROR(refresh_servers());
      if (drained_names_.contains(server.name())) break;
      if (!has_expired || !server.is_up()) continue;
      unlisted_ids_.insert(server_id);
      report_.problems.push_back(
          {server.name(),
           fmt::format("its stored files cannot be listed: {}", file_ids.error().message)});
    }
    return std::vector<FileId>();
  }

  Result<Orphans> find_orphans() {
    Orphans orphans;
    std::optional<Clock::time_point> retry_deadline;
    for (const auto& [server_id, server] : servers_) {
      ASSIGN_OR_RETURN(auto file_ids, list_files_with_retries(server_id, retry_deadline));
      std::erase_if(file_ids, [&](FileId file_id) { return existing_ids_.contains(file_id); });
      for (size_t start = 0; start < file_ids.size(); start += kFilesPerBatch) {
        const auto batch =
            std::span(file_ids).subspan(start, std::min(kFilesPerBatch, file_ids.size() - start));
        const auto layouts = admin_client_.describe_layouts(batch);
        for (size_t index = 0; index < batch.size(); ++index) {
          if (is_file_gone(layouts[index])) {
            orphans.emplace(server.name(), batch[index]);
          } else {
            // It is open without a name, or a rename has hidden it from the walk.
            existing_ids_.insert(batch[index]);
            RETURN_IF_ERROR(add_to_batch(batch[index], fmt::format("inode {}", batch[index])));
          }
        }
      }
    }
    return orphans;
  }

  AdminClient& admin_client_;
  std::map<ServerId, pb::ServerAddress> servers_;
  std::set<std::string> unavailable_names_;
  std::set<std::string> drained_names_;
  std::set<ServerId> unlisted_ids_;  // Servers whose failed listing is in `report_`.
  const ConsistencyProgress& report_progress_;
  absl::flat_hash_set<FileId> existing_ids_;
  uint64_t inode_count_ = 0;
  uint64_t replica_count_ = 0;  // Includes those of rechecks.
  bool has_visited_root_ = false;
  std::vector<FileId> batch_ids_;
  std::vector<FileCheck> batch_checks_;  // One for each of `batch_ids_`.
  std::map<FileId, FileCheck> rechecks_;
  ConsistencyReport report_;
};

}  // namespace

Result<ConsistencyReport> check_consistency(BlockingSession& session, AdminClient& admin_client,
                                            const ClusterPath& path,
                                            const ConsistencyProgress& report_progress) {
  return ConsistencyChecker(admin_client, report_progress).check_tree(session, path);
}

}  // namespace leasefs::admin
