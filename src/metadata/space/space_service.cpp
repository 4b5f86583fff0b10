#include "metadata/space/space_service.h"

#include <algorithm>

#include "common/arithmetic.h"

namespace leasefs::metadata {
namespace {

// OPEN grants this much to all stripes together, but at least kMinOpenBaseLimit to each.
constexpr uint64_t kMaxOpenGrantBytes = kGiB;
constexpr uint64_t kMinOpenBaseLimit = 4 * kMiB;
// The OPENs that reuse an earlier result take at most this fraction of the space that it divided.
constexpr uint64_t kSharesPerReusedGrant = 64;
// The desired bytes of one request take at most this fraction of a server's available space.
constexpr uint64_t kAvailableBytesPerDesiredByte = 8;
// Desired bytes leave this fraction of a server's grantable space to required ones. Stored bytes
// lower that space before their grants end, which would otherwise start a recall of all grants.
constexpr uint64_t kGrantableBytesPerRequiredByte = 16;
// Keeps the sums of all grants far below 2^64.
constexpr uint64_t kMaxRequestedBytes = uint64_t{1} << 40;

constexpr Duration kRecallInterval = 100ms;
// A recalled layout returns its space by itself, so repetitions only replace lost notifications.
constexpr int kRecallsPerLease = 4;
// A layout returns base_bytes at once, unless the recall has overtaken the reply to its OPEN.
constexpr Duration kBaseRecallInterval = 250ms;
constexpr size_t kGrantsPerRecallStep = 2048;
constexpr Duration kRecallStepInterval = 5ms;
// For this long, a write waits for a server with room that is not up.
constexpr Duration kRestartTimeout = 10s;
// For this long, a write waits for the sizes of reopened files. Other clients may keep opening
// more.
constexpr Duration kSizeReportTimeout = 3s;

// For this long, a write waits for a move of its file that copies nothing. A mount has no timeout.
constexpr Duration kIdleMoveTimeout = 20s;

Status check_amount(const pb::SpaceAmount& amount, const File& file, uint64_t max_base_bytes = 0) {
  const auto& stripes = amount.stripes();
  if (stripes.size() == amount.extra_bytes_size() && amount.base_bytes() <= max_base_bytes &&
      std::ranges::adjacent_find(stripes, std::greater_equal()) == stripes.end() &&
      (stripes.empty() || *stripes.rbegin() < file.stripes.size()) &&
      std::ranges::all_of(amount.extra_bytes(),
                          [](uint64_t byte_count) { return byte_count <= kMaxRequestedBytes; })) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "stripes must ascend below {}, each with extra_bytes of at most {}, and "
                    "base_bytes must not exceed {}",
                    file.stripes.size(), kMaxRequestedBytes, max_base_bytes);
}

pb::SpaceAmount add_extra_bytes(const pb::SpaceAmount& left, const pb::SpaceAmount& right) {
  absl::btree_map<uint32_t, uint64_t> sums;
  for (const pb::SpaceAmount* amount : {&left, &right}) {
    for (int index = 0; index < amount->stripes_size(); ++index) {
      sums[amount->stripes(index)] += amount->extra_bytes(index);
    }
  }
  pb::SpaceAmount sum;
  for (const auto& [stripe, byte_count] : sums) {
    sum.add_stripes(stripe);
    sum.add_extra_bytes(byte_count);
  }
  return sum;
}

pb::SpaceAmount make_base_amount(uint64_t base_bytes) {
  pb::SpaceAmount amount;
  amount.set_base_bytes(base_bytes);
  return amount;
}

absl::btree_map<ServerId, uint64_t> sum_by_server(const SpaceLedger::FileSpace& file,
                                                  const pb::SpaceAmount& amount) {
  absl::btree_map<ServerId, uint64_t> sums;
  visit_extra_bytes(file.placement, amount,
                    [&](ServerId id, uint64_t bytes) { sums[id] += bytes; });
  for (const ServerId id : file.spare_ids) {
    for (const uint64_t bytes : amount.extra_bytes()) sums[id] += bytes;
  }
  return sums;
}

bool is_empty_amount(const pb::SpaceAmount& amount) {
  return amount.base_bytes() == 0 && amount.stripes().empty();
}

bool is_charged_to(const SpaceLedger::FileSpace& file, ServerId server_id) {
  return file.has_spare(server_id) ||
         std::ranges::binary_search(file.replica_counts, server_id, {},
                                    &SpaceLedger::ReplicaCount::server_id);
}

}  // namespace

SpaceService::SpaceService(Term& term, Sessions& sessions, const DataServers& servers,
                           const UpdateStream& updates, Repair& repair,
                           const PendingDeletions& pending_deletions, const Grace& grace)
    : term_(term),
      sessions_(sessions),
      servers_(servers),
      updates_(updates),
      repair_(repair),
      pending_deletions_(pending_deletions),
      grace_(grace),
      ledger_(term.space_ledger) {
  presume_grants();
  term.add_observer([this](const Effects& effects) { handle_effects(effects); });
}

void SpaceService::presume_grants() {
  for (const FileId file_id : term_.state.written_file_ids) {
    const File& file = term_.state.files.at(file_id);
    const size_t writer_count = file.writer_ids.size();
    ledger_.add_grant(file, {}, writer_count);
    for (const Layout* layout : term_.state.prefetch_layouts(file.writer_ids)) {
      grants_[layout->id] = {
          .file_id = file_id, .client_id = layout->client_id, .is_presumed = true};
      ++presumed_counts_[layout->client_id];
    }
  }
}

void SpaceService::end_presumption(LayoutGrant& grant) {
  if (!std::exchange(grant.is_presumed, false) || --presumed_counts_.at(grant.client_id) > 0)
    return;
  presumed_counts_.erase(grant.client_id);
  // The other changes can wait for the heartbeats.
  if (!presumed_counts_.empty()) return;
  for (const RegisteredServer& server : servers_.get_servers()) update_presumed_bytes(server.id);
}

// Each buffered byte goes to a server at most once, so the estimate does not depend on the number
// of a client's files and stripes.
void SpaceService::update_presumed_bytes(ServerId server_id) {
  if (presumed_counts_.empty()) return ledger_.set_presumed_bytes(server_id, 0);
  SpaceLedger::ServerSpace share = ledger_.get_share(server_id);
  const pb::SpaceReport& report = servers_.get_server(server_id).report.space();
  if (!report.disks().empty()) share.disk_limit_bytes = report.min_disk_free_bytes();
  PresumedSpace& space = presumed_spaces_[server_id];
  space.record_room(share.get_grantable_bytes(/*target_count=*/1));
  ledger_.set_presumed_bytes(server_id,
                             space.limit_estimate(presumed_counts_.size() * kPresumedBytes,
                                                  grace_.get_unreclaimed_count() > 0));
}

void SpaceService::handle_effects(const Effects& effects) {
  for (const Effects::RemovedLayout& removed : effects.removed_layouts) {
    if (const LayoutGrant* grant = find_value(grants_, removed.layout_id)) {
      remove_grant(removed.layout_id, grant->max_stored_bytes);
    }
  }
  for (const FileId file_id : effects.migrated_file_ids) {
    open_base_bytes_.clear();
    for (const LayoutId layout_id : term_.state.files.at(file_id).layout_ids) {
      if (grants_.contains(layout_id)) remove_grant(layout_id, 0);
    }
  }
  ledger_.update_placements(term_.state, effects.changed_stripes);
  FileId previous_file_id = 0;
  for (const Effects::ChangedStripe& change : effects.changed_stripes) {
    if (std::exchange(previous_file_id, change.file_id) == change.file_id) continue;
    open_base_bytes_.clear();
    const File* file = term_.state.find_file(change.file_id);
    if (file != nullptr && ledger_.find_file(file->id) != nullptr) spares_.select_spares(*file, 0);
  }
}

SpaceService::LayoutGrant& SpaceService::set_grant(const Layout& layout, pb::SpaceAmount amount,
                                                   uint64_t max_stored_bytes) {
  ledger_.add_grant(term_.state.files.at(layout.file_id), amount);
  const auto [position, is_new] = grants_.try_emplace(
      layout.id, LayoutGrant{.file_id = layout.file_id, .client_id = layout.client_id});
  LayoutGrant& grant = position->second;
  if (!is_new) ledger_.remove_grant(layout.file_id, grant.amount, max_stored_bytes);
  grant.amount = std::move(amount);
  end_presumption(grant);
  grant.is_complete = false;
  return grant;
}

void SpaceService::remove_grant(LayoutId layout_id, uint64_t max_stored_bytes) {
  commit_round_.remove_layout(layout_id);
  const auto node = grants_.extract(layout_id);
  end_presumption(node.mapped());
  ledger_.remove_grant(node.mapped().file_id, node.mapped().amount, max_stored_bytes);
}

void SpaceService::encode_grant(const LayoutGrant& grant, pb::SpaceGrant& message) const {
  message.set_term(term_.number);
  *message.mutable_amount() = grant.amount;
}

void SpaceService::process_request(const Caller& caller, const pb::LayoutCommit::Request& request) {
  if (!request.close() || !request.has_max_stored_bytes()) return;
  LayoutGrant* grant = find_value(grants_, request.layout_id());
  if (grant != nullptr && grant->client_id == caller.client_id) {
    grant->max_stored_bytes = request.max_stored_bytes();
  }
}

void SpaceService::process_reply(const Caller& caller, const pb::Heartbeat::Request& request,
                                 pb::Heartbeat::Reply& reply) {
  const ServerId server_id = servers_.identify_server(*caller.channel).value_or(0);
  update_presumed_bytes(server_id);
  const SpaceLedger::ServerSpace server = ledger_.get_share(server_id);
  open_base_bytes_.clear();
  spares_.review_spares();
  // Another program or server may have taken space since it was granted.
  const bool is_overcommitted = server.granted_bytes > server.free_bytes;
  const bool is_copy_blocked =
      repair_.take_recall_request(server_id) || request.space().is_copy_blocked();
  if (is_overcommitted || is_copy_blocked) recall_grants(server_id);
  const ClusterTime now = term_.get_time();
  reply.set_space_time(now);
  ledger_.request_replica_sizes(server_id, reply);
  for (FileId& id : *reply.mutable_unsized_file_ids()) id = term_.state.get_storage_id(id);
  reply.set_granted_bytes(ledger_.get_server(server_id).granted_bytes + server.presumed_bytes);
  if (!request.space().disks().empty()) {
    *reply.mutable_replacement_reserve() = ledger_.get_replacement_reserve(server_id);
  }
  if (request.space().is_unbalanced()) {
    for (const auto& [file_id, file] : ledger_.get_files()) {
      if (is_charged_to(file, server_id))
        reply.add_granted_file_ids(term_.state.get_storage_id(file_id));
    }
    std::ranges::sort(*reply.mutable_granted_file_ids());
  }
  if (!ledger_.is_short(server_id, now)) return;
  reply.set_is_short_of_space(true);
  ledger_.record_reclaim_request(server_id, updates_.get_applied_time(server_id), now);
}

void SpaceService::process_reply(const Caller& /*caller*/, const pb::Open::Request& /*request*/,
                                 pb::Open::Reply& reply) {
  const Layout* layout = term_.state.find_layout(reply.layout().layout_id());
  if (layout == nullptr || !layout->may_write || layout->is_superseded) return;
  // A repeated OPEN finds the grant of its first execution.
  if (!grants_.contains(layout->id)) {
    set_grant(*layout, {}, 0);
    spares_.select_spares(term_.state.files.at(layout->file_id), 0);
    set_grant(*layout, make_base_amount(choose_open_base_bytes(layout->file_id)), 0).is_complete =
        true;
  }
  encode_grant(grants_.at(layout->id), *reply.mutable_space_grant());
}

void SpaceService::process_reply(const Caller& /*caller*/, const pb::Connect::Request& request,
                                 pb::Connect::Reply& reply) {
  const Client* client = term_.state.find_client(reply.lease().client_id());
  if (client == nullptr) return;
  for (const pb::ReclaimedSpace& reclaimed : request.reclaimed_space()) {
    if (!client->layout_ids.contains(reclaimed.layout_id())) continue;
    const Layout& layout = term_.state.layouts.at(reclaimed.layout_id());
    const LayoutGrant* grant = find_value(grants_, layout.id);
    if (layout.may_write && !layout.is_superseded && (grant == nullptr || grant->is_presumed) &&
        check_amount(reclaimed.amount(), term_.state.files.at(layout.file_id),
                     kMaxUnrequiredBytes)) {
      open_base_bytes_.clear();
      set_grant(layout, reclaimed.amount(), reclaimed.max_stored_bytes());
    }
  }
  for (const LayoutId layout_id : client->layout_ids) {
    const LayoutGrant* grant = find_value(grants_, layout_id);
    if (grant != nullptr && grant->is_presumed) remove_grant(layout_id, 0);
  }
}

Result<pb::GetSpace::Reply> SpaceService::get_space(const Caller& caller,
                                                    const pb::GetSpace::Request& request) {
  ASSIGN_OR_RETURN(const Layout* layout, sessions_.get_own_layout(caller, request.layout_id()));
  if (!layout->may_write) {
    return make_error(ErrorCode::kBadHandle, "layout {} is not open for writing", layout->id);
  }
  pb::GetSpace::Reply reply;
  if (layout->is_superseded) {
    reply.set_delay_reason("the file has been migrated");
    return reply;
  }
  const File& file = term_.state.files.at(layout->file_id);
  for (const pb::SpaceAmount* amount : {&request.held(), &request.required(), &request.desired()}) {
    RETURN_IF_ERROR(check_amount(*amount, file));
  }
  LayoutGrant* grant = find_value(grants_, layout->id);
  const uint64_t last_sequence = grant != nullptr ? grant->sequence : 0;
  if (request.sequence() < std::max<uint64_t>(last_sequence, 1)) {
    return make_error(ErrorCode::kInvalidArgument, "sequence {} of layout {} is below {}",
                      request.sequence(), layout->id, std::max<uint64_t>(last_sequence, 1));
  }
  open_base_bytes_.clear();
  if (request.sequence() > last_sequence) {
    grant = &set_grant(*layout, request.held(), request.max_stored_bytes());
    grant->sequence = request.sequence();
    grant->is_complete = request.required().stripes().empty();
  }
  commit_round_.record_answer(layout->id, request.commit_round_time());

  if (!grant->is_complete) {
    spares_.select_spares(
        file, request.required().stripes().empty() ? 0 : request.required().extra_bytes(0));
    const auto required_bytes = sum_by_server(*ledger_.find_file(file.id), request.required());
    for (const auto [server_id, byte_count] : required_bytes) {
      if (byte_count <= capacity_.get_available_bytes(server_id, file.id)) continue;
      Result<std::string> reason = resolve_shortage(caller, *layout, server_id, byte_count);
      // A layout that waits returns its stored bytes without a recall.
      grant->next_recall_time =
          reason ? term_.get_time() + term_.options.lease.count() / kRecallsPerLease : 0;
      if (!reason) grant->attempts = {};
      ASSIGN_OR_RETURN(*reply.mutable_delay_reason(), std::move(reason));
      return reply;
    }
    for (const auto& entry : required_bytes)
      ledger_.record_grant_time(entry.first, term_.get_time());
    set_grant(*layout, add_extra_bytes(request.held(), request.required()), 0);
    set_grant(*layout,
              add_extra_bytes(grant->amount, limit_desired_bytes(file.id, request.desired())), 0);
    pb::SpaceAmount amount = grant->amount;
    // A layout that has used up two grants need not leave room for clients that write nothing.
    const uint64_t share_count =
        request.sequence() > 1 ? grants_.size() + kExpectedLayoutsPerClient : get_share_count();
    amount.set_base_bytes(choose_base_bytes(file.id, kMaxUnrequiredBytes, share_count));
    set_grant(*layout, std::move(amount), 0).is_complete = true;
    grant->wait_start_time.reset();
    grant->attempts = {};
    grant->next_recall_time = 0;
  }
  encode_grant(*grant, *reply.mutable_grant());
  return reply;
}

Status SpaceService::check_registrations() const {
  if (!servers_.is_awaiting_registrations()) return {};
  return make_error(ErrorCode::kRetryLater, "data servers have yet to register");
}

Status SpaceService::check_allocation(const File& file, uint64_t byte_count) {
  if (byte_count == 0) return {};
  RETURN_IF_ERROR(check_registrations());
  if (ledger_.find_file(file.id) != nullptr) spares_.select_spares(file, byte_count);
  const uint64_t max_bytes = capacity_.compute_growth_bytes(file, /*counts_removals=*/false);
  if (byte_count <= max_bytes) return {};
  if (byte_count <= capacity_.compute_growth_bytes(file, /*counts_removals=*/true)) {
    return make_error(ErrorCode::kRetryLater,
                      "the data servers have yet to free the space of removed files");
  }
  return make_error(ErrorCode::kNoSpace, "the range needs {}, and the servers of file {} have {}",
                    format_size(byte_count), file.id, format_size(max_bytes));
}

Result<CapacityModel::ClusterSpace> SpaceService::compute_cluster_space(
    const pb::StripingOptions& striping) const {
  RETURN_IF_ERROR(check_registrations());
  return capacity_.compute_cluster_space(striping);
}

// Such grants take at most half of a server's space, so that most requests need no recall, and
// copies and compaction have room.
uint64_t SpaceService::choose_base_bytes(FileId file_id, uint64_t max_bytes,
                                         uint64_t share_count) const {
  const SpaceLedger::FileSpace& file = *ledger_.find_file(file_id);
  uint64_t pool_bytes = max_bytes * share_count;  // For each replica.
  const ClusterTime now = term_.get_time();
  std::vector<SpaceLedger::ReplicaCount> counts = file.replica_counts;
  for (const ServerId spare_id : file.spare_ids) counts.push_back({spare_id, 1});
  for (const auto [server_id, count] : counts) {
    const SpaceLedger::ServerSpace server = capacity_.get_file_share(server_id, file_id);
    if (now < server.recall_end_time) return 0;
    const uint64_t byte_count =
        subtract_saturating(server.get_grantable_bytes(file.get_target_count(server_id)) / 2,
                            server.get_charged_bytes());
    if (byte_count < pool_bytes * count) pool_bytes = byte_count / count;
  }
  return pool_bytes / share_count;
}

uint64_t SpaceService::choose_open_base_bytes(FileId file_id) {
  if (open_base_bytes_.empty() || remaining_reuse_count_-- == 0) {
    open_base_bytes_.clear();
    remaining_reuse_count_ = get_share_count() / kSharesPerReusedGrant;
  }
  const auto [position, is_new] = open_base_bytes_.try_emplace(file_id);
  if (is_new) {
    const size_t stripe_count = ledger_.find_file(file_id)->placement.stripes.size();
    position->second =
        choose_base_bytes(file_id,
                          std::clamp<uint64_t>(kMaxOpenGrantBytes / stripe_count, kMinOpenBaseLimit,
                                               kMaxUnrequiredBytes),
                          get_share_count());
  }
  return position->second;
}

uint64_t SpaceService::get_share_count() const {
  return grants_.size() + kExpectedLayoutsPerClient * term_.state.clients.size();
}

pb::SpaceAmount SpaceService::limit_desired_bytes(FileId file_id,
                                                  const pb::SpaceAmount& desired) const {
  const SpaceLedger::FileSpace& file = *ledger_.find_file(file_id);
  double fraction = 1;
  for (const auto [server_id, byte_count] : sum_by_server(file, desired)) {
    if (term_.get_time() < ledger_.get_server(server_id).recall_end_time) return {};
    // Otherwise the first writers of a file take all, and the others have their grants recalled.
    const SpaceLedger::ServerSpace server = capacity_.get_file_share(server_id, file_id);
    const uint64_t grantable_bytes = server.get_grantable_bytes(file.get_target_count(server_id));
    const uint64_t available_bytes =
        subtract_saturating(grantable_bytes - grantable_bytes / kGrantableBytesPerRequiredByte,
                            server.get_charged_bytes());
    const uint64_t max_bytes = std::min(grantable_bytes / (2 * file.grant_count),
                                        available_bytes / kAvailableBytesPerDesiredByte);
    if (byte_count > max_bytes) {
      fraction = std::min(fraction, static_cast<double>(max_bytes) / byte_count);
    }
  }
  pb::SpaceAmount amount = desired;
  for (uint64_t& byte_count : *amount.mutable_extra_bytes()) {
    byte_count = std::min(kMaxUnrequiredBytes, static_cast<uint64_t>(byte_count * fraction));
  }
  return amount;
}

Result<std::string> SpaceService::resolve_shortage(const Caller& caller, const Layout& layout,
                                                   ServerId server_id, uint64_t required_bytes) {
  const std::string& name = term_.state.get_server(server_id).name();
  if (!ledger_.get_server(server_id).has_report)
    return fmt::format("data server {} has not reported its space", name);
  const pb::SpaceReport& report = servers_.get_server(server_id).report.space();
  if (!capacity_.has_disk_limit(server_id, layout.file_id)) {
    return fmt::format("data server {} has not reported the space on the file's disks", name);
  }
  ledger_.extend_shortage(server_id, term_.get_time());
  const SpaceLedger::ServerSpace server = capacity_.get_file_share(server_id, layout.file_id);
  const uint64_t grantable_bytes =
      server.get_grantable_bytes(ledger_.find_file(layout.file_id)->get_target_count(server_id));
  LeaseTimers::Attempts& attempts = grants_.at(layout.id).attempts;
  if (required_bytes + server.get_charged_bytes() - server.presumed_bytes <= grantable_bytes) {
    attempts = {};
    // Unused grants must not make a write wait for the eviction_timeout of a silent client.
    if (grace_.get_unreclaimed_count() == 0 &&
        required_bytes + server.presumed_bytes <= grantable_bytes) {
      recall_grants(server_id);
    }
    return fmt::format("data server {} keeps space for clients that have yet to reconnect", name);
  }
  recall_grants(server_id);
  const std::optional<std::string> overdue_request =
      timers_.record_attempt(attempts, caller.client_id)
          ? sessions_.describe_waiting_request(caller)
          : std::nullopt;
  std::optional<ClusterTime>& wait_start_time = grants_.at(layout.id).wait_start_time;
  std::optional<LocalTime>& deletion_wait_time = grants_.at(layout.id).deletion_wait_time;
  if (!wait_start_time) deletion_wait_time = term_.runtime.get_time();
  if (deletion_wait_time) {
    // Only a reclamation that starts after those deletions frees their space.
    wait_start_time = term_.get_time();
    if (!pending_deletions_.has_file_unlinked_before(*deletion_wait_time))
      deletion_wait_time.reset();
  }

  if (required_bytes <= grantable_bytes) {
    if (overdue_request) {
      for (const ClientId client_id : list_silent_holders(server_id)) {
        timers_.end_lease_early(client_id, *overdue_request);
      }
    }
    return fmt::format("the space of data server {} is granted to other writes", name);
  }
  // Its return or its replacement decides whether the write fits.
  if (!servers_.get_server(server_id).is_up()) {
    return fmt::format("data server {} is not up, and had too little space", name);
  }
  if (deletion_wait_time) return fmt::format("removed files may hold the space of {}", name);
  // The uncommitted writes of a silent client hold their space until it is evicted.
  if (!commit_round_.is_running() &&
      (commit_round_.get_start_time() < server.last_grant_time || !list_silent_holders().empty())) {
    start_commit_round();
  }
  if (commit_round_.is_running()) {
    if (overdue_request) commit_round_.evict_silent_holders(*overdue_request);
    return fmt::format("uncommitted writes may hold the space of data server {}", name);
  }
  if (server.is_reclaiming ||
      server.reclaimed_time < std::max(*wait_start_time, commit_round_.get_end_time())) {
    return fmt::format("data server {} is reclaiming space", name);
  }
  if (!report.disks().empty()) spares_.reselect_spares(server_id);
  const bool is_reserve_outdated =
      !report.disks().empty() &&
      report.reserved_bytes() != ledger_.get_replacement_reserve(server_id).total_bytes();
  if ((is_reserve_outdated || ledger_.has_unsized_files(server_id)) &&
      term_.get_time() - *wait_start_time < kSizeReportTimeout.count()) {
    return fmt::format("data server {} has not reported the sizes of its written replicas", name);
  }
  const bool may_wait_for_move = term_.get_time() - *wait_start_time < kIdleMoveTimeout.count() ||
                                 is_any_copy_progressing(term_.state.files.at(layout.file_id));
  if (may_wait_for_move && move_replicas(layout, server_id, required_bytes)) {
    return fmt::format("the file is moving away from data server {}", name);
  }
  wait_start_time.reset();
  if (grantable_bytes == server.get_inode_limit_bytes()) {
    return make_error(ErrorCode::kNoSpace,
                      "data server {} has only {} free inodes and no other server has room", name,
                      server.free_inode_count);
  }
  return make_error(ErrorCode::kNoSpace,
                    "data server {} is full and no other server has room: {} needed, {} free, of "
                    "which {} are kept for replacing the replicas that are being written",
                    name, format_size(required_bytes), format_size(server.free_bytes),
                    format_size(server.free_bytes - grantable_bytes));
}

std::vector<ClientId> SpaceService::list_silent_holders(ServerId server_id) const {
  const bool is_shared = server_id != 0 && ledger_.list_sharing_servers(server_id).size() > 1;
  const auto holds_space = [&](LayoutId layout_id) {
    const LayoutGrant* grant = find_value(grants_, layout_id);
    if (grant == nullptr || server_id == 0) return grant != nullptr;
    return !is_empty_amount(grant->amount) &&
           (is_shared || is_charged_to(*ledger_.find_file(grant->file_id), server_id));
  };
  std::vector<ClientId> client_ids = timers_.list_silent_clients();
  std::erase_if(client_ids, [&](ClientId client_id) {
    return std::ranges::none_of(term_.state.clients.at(client_id).layout_ids, holds_space);
  });
  return client_ids;
}

void SpaceService::recall_grants(ServerId server_id) {
  const ClusterTime now = term_.get_time();
  for (const ServerId id : ledger_.list_sharing_servers(server_id)) {
    ledger_.extend_recall(id, now);
    short_server_ids_.insert(id);
  }
  if (recall_scope_.get_task_count() == 0) recall_scope_.spawn(run_recalls());
}

Task<> SpaceService::run_recalls() {
  pb::SpaceRecall::Request recall;
  recall.set_needs_no_answer(true);
  co_await sleep_for(term_.runtime, 0s);  // The request that has found the shortage ends first.
  while (!short_server_ids_.empty()) {
    auto layouts = co_await select_recalls(std::exchange(short_server_ids_, {}));
    co_await send_space_recalls(term_.runtime, sessions_, std::move(layouts), recall);
    co_await sleep_for(term_.runtime, kRecallInterval);
  }
}

Task<absl::btree_map<LayoutId, ClientId>> SpaceService::select_recalls(
    absl::btree_set<ServerId> server_ids) {
  absl::btree_map<LayoutId, ClientId> layouts;
  for (auto position = grants_.begin(); position != grants_.end();) {
    const ClusterTime now = term_.get_time();
    for (size_t count = 0; count < kGrantsPerRecallStep && position != grants_.end(); ++count) {
      auto& [layout_id, grant] = *position++;
      if (now < grant.next_recall_time || is_empty_amount(grant.amount)) continue;
      const SpaceLedger::FileSpace& file = *ledger_.find_file(grant.file_id);
      if (std::ranges::none_of(server_ids, [&](ServerId id) { return is_charged_to(file, id); })) {
        continue;
      }
      const Duration interval = grant.amount.base_bytes() > 0
                                    ? kBaseRecallInterval
                                    : term_.options.lease / kRecallsPerLease;
      grant.next_recall_time = now + interval.count();
      layouts.emplace_hint(layouts.end(), layout_id, grant.client_id);
    }
    if (position == grants_.end()) break;
    const LayoutId next_layout_id = position->first;
    co_await sleep_for(term_.runtime, kRecallStepInterval);
    position = grants_.lower_bound(next_layout_id);
  }
  co_return layouts;
}

void SpaceService::start_commit_round() {
  absl::btree_map<LayoutId, ClientId> layouts;
  for (const auto& [layout_id, grant] : grants_)
    layouts.emplace_hint(layouts.end(), layout_id, grant.client_id);
  commit_round_.start_round(std::move(layouts));
}

std::optional<ServerId> SpaceService::find_move_target(const File& file, ServerId server_id,
                                                       uint64_t required_bytes) const {
  std::optional<ServerId> absent_target_id;
  for (const uint32_t stripe : file.placement.stripes.find_stripes(server_id)) {
    const StripePlacement placement = file.placement.stripes[stripe];
    const ReplicaPlacement* source = find_replica(placement, server_id);
    if (!source->is_writable()) continue;
    const uint64_t min_bytes = ledger_.get_replica_bytes(file.id, stripe) + required_bytes;
    for (const RegisteredServer& target : servers_.get_servers()) {
      if (ledger_.get_max_move_bytes(target.id) < min_bytes ||
          !servers_.can_replace(file.placement.scheme, placement, server_id, target.id)) {
        continue;
      }
      if (target.is_up()) return target.id;
      if (term_.runtime.get_time() - target.health_change_time < kRestartTimeout)
        absent_target_id = target.id;
    }
  }
  return absent_target_id;
}

bool SpaceService::is_replacement_syncing(const File& file, ServerId server_id) const {
  const auto is_replacement = [&](const ReplicaPlacement& replica) {
    const RegisteredServer& server = servers_.get_server(replica.server_id);
    return replica.server_id != server_id && replica.is_writable() && server.is_up() &&
           !server.report.is_full();
  };
  return std::ranges::any_of(file.placement.stripes.find_stripes(server_id), [&](uint32_t stripe) {
    const StripePlacement placement = file.placement.stripes[stripe];
    return std::ranges::count_if(placement.replicas, is_replacement) >= file.get_replica_count();
  });
}

bool SpaceService::is_any_copy_progressing(const File& file) const {
  const auto is_progressing = [this](const ReplicaPlacement& replica) {
    const RegisteredServer& server = servers_.get_server(replica.server_id);
    return replica.state == pb::REPLICA_SYNCING && server.is_up() &&
           term_.runtime.get_time() - server.last_copy_time < kIdleMoveTimeout;
  };
  return std::ranges::any_of(file.placement.stripes.get_explicit_stripes(), [&](const auto& entry) {
    return std::ranges::any_of(entry.value.replicas, is_progressing);
  });
}

bool SpaceService::move_replicas(const Layout& layout, ServerId server_id,
                                 uint64_t required_bytes) {
  const File& file = term_.state.files.at(layout.file_id);
  const std::optional<ServerId> target_id = find_move_target(file, server_id, required_bytes);
  if (!target_id) return is_replacement_syncing(file, server_id);
  if (!servers_.get_server(*target_id).is_up()) return true;
  const uint64_t epoch = file.placement.epoch;
  pb::LayoutError::Request report;
  report.set_server_id(server_id);
  report.set_is_full(true);
  std::ignore = repair_.reject_server(layout, report);  // The epoch tells the outcome.
  return file.placement.epoch != epoch || is_replacement_syncing(file, server_id);
}

}  // namespace leasefs::metadata
