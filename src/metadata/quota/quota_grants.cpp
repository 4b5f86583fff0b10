#include "metadata/quota/quota_grants.h"

#include <absl/strings/escaping.h>

#include <numeric>

#include "metadata/quota/quota_checks.h"
#include "protocol/quota.h"

namespace leasefs::metadata {
namespace {

// Keeps the sums of all grants below 2^64.
constexpr uint64_t kMaxGrantBytes = uint64_t{1} << 42;
// The share of the available bytes that a GETSPACE gets, if it is the quota's only layout.
constexpr uint64_t kAvailableBytesPerRequestedByte = 4;
// For this long after a round, its result stands.
constexpr Duration kQuotaShortageDuration = 1s;
constexpr Duration kRecallPollInterval = 2ms;

uint64_t get_room_bytes(const State& state, QuotaKey key) {
  return subtract_saturating(state.usage.get_limits().at(key).max_bytes,
                             state.usage.get_usage(key).byte_count);
}

}  // namespace

QuotaGrants::QuotaGrants(Term& term, Sessions& sessions, SpaceService& space, const Grace& grace)
    : term_(term), sessions_(sessions), space_(space), grace_(grace) {
  update_all_files();
  invalid_layout_ids_.clear();
  for (auto& [file_id, file] : files_) {
    file.has_free_overwrites = get_allocated_end(*term_.state.find_file(file_id)) > 0;
    const size_t stripe_count = term_.state.find_file(file_id)->placement.stripes.size();
    for (auto& [layout_id, grant] : file.layouts) {
      set_grant(file, layout_id, stripe_count * kPresumedBytes, /*is_presumed=*/true);
    }
  }
  term.add_observer([this](const Effects& effects) { handle_effects(effects); });
}

void QuotaGrants::handle_effects(const Effects& effects) {
  if (files_.empty() && term_.state.usage.get_limits().empty()) return;
  for (const Effects::RemovedLayout& removed : effects.removed_layouts) {
    remove_grant(removed.file_id, removed.layout_id);
  }
  if (scope_version_ != term_.state.usage.get_scope_version()) update_all_files();
  for (const FileId file_id : effects.changed_inode_ids) update_file(file_id);
}

void QuotaGrants::update_all_files() {
  scope_version_ = term_.state.usage.get_scope_version();
  if (files_.empty() && term_.state.usage.get_limits().empty()) return;
  absl::btree_set<FileId> file_ids;
  for (const auto& [layout_id, layout] : term_.state.layouts) {
    if (layout.may_write) file_ids.insert(layout.file_id);
  }
  for (const FileId file_id : file_ids) update_file(file_id);
}

void QuotaGrants::update_file(FileId file_id) {
  const State& state = term_.state;
  const File* file = state.find_file(file_id);
  QuotaKeys keys;
  if (file != nullptr && file->open_transaction_count > 0) {
    for (const QuotaKey key : state.usage.list_quotas(compute_charge(state, file_id))) {
      if (state.usage.get_limits().at(key).max_bytes != 0) keys.push_back(key);
    }
  }
  const FileQuota* previous = find_value(files_, file_id);
  // From now on, a commit counts an overwrite as if it filled the hole.
  const bool loses_free_overwrites = previous != nullptr && previous->has_free_overwrites &&
                                     file != nullptr && get_charged_bytes(*file) < file->size;
  if (previous != nullptr ? previous->keys == keys && !loses_free_overwrites : keys.empty()) return;
  const bool has_free_overwrites =
      previous != nullptr && previous->has_free_overwrites && !loses_free_overwrites;
  const auto previous_grants = previous != nullptr ? previous->layouts : FileQuota().layouts;
  const bool enters_quota = previous == nullptr || std::ranges::any_of(keys, [&](QuotaKey key) {
                              return std::ranges::count(previous->keys, key) == 0;
                            });
  const uint64_t invalidation_number =
      enters_quota || loses_free_overwrites ? ++invalidation_count_ : previous->invalidation_number;
  if (previous != nullptr) remove_file(file_id, keys);
  if (keys.empty()) {
    if (file != nullptr && file->open_transaction_count > 0) {
      ++pending_exemption_count_;
      term_.run_when_durable([this] { --pending_exemption_count_; });
    }
    return;
  }

  FileQuota& quota = files_[file_id] = {.keys = keys,
                                        .invalidation_number = invalidation_number,
                                        .has_free_overwrites = has_free_overwrites};
  for (const QuotaKey key : keys) {
    accounts_.try_emplace(key, term_, sessions_).first->second.file_ids.insert(file_id);
  }
  for (const LayoutId layout_id : file->layout_ids) {
    if (!state.layouts.at(layout_id).may_write) continue;
    const LayoutQuota* found = find_value(previous_grants, layout_id);
    const LayoutQuota grant = found != nullptr ? *found : LayoutQuota();
    set_grant(quota, layout_id, grant.byte_count, grant.is_presumed) = grant;
    invalid_layout_ids_.insert(layout_id);
  }
}

void QuotaGrants::remove_file(FileId file_id, const QuotaKeys& kept_keys) {
  const FileQuota& file = files_.at(file_id);
  while (!file.layouts.empty()) remove_grant(file_id, file.layouts.begin()->first, kept_keys);
  for (const QuotaKey key : file.keys) {
    Account& account = accounts_.at(key);
    account.file_ids.erase(file_id);
    if (account.file_ids.empty() && std::ranges::count(kept_keys, key) == 0) accounts_.erase(key);
  }
  files_.erase(file_id);
}

QuotaGrants::LayoutQuota& QuotaGrants::set_grant(FileQuota& file, LayoutId layout_id,
                                                 uint64_t byte_count, bool is_presumed) {
  const auto [position, is_new] = file.layouts.try_emplace(layout_id);
  LayoutQuota& grant = position->second;
  byte_count = std::min(byte_count, kMaxGrantBytes);
  for (const QuotaKey key : file.keys) {
    Account& account = accounts_.at(key);
    account.granted_bytes += byte_count - grant.byte_count;
    account.presumed_bytes +=
        (is_presumed ? byte_count : 0) - (grant.is_presumed ? grant.byte_count : 0);
    account.layout_count += is_new ? 1 : 0;
    account.has_granted_beside_silence |= !is_presumed && !grant.is_presumed && byte_count > 0 &&
                                          account.presumed_bytes > 0 &&
                                          grace_.get_unreclaimed_count() == 0;
    if (is_presumed) account.presumed_space.record_room(get_room_bytes(term_.state, key));
  }
  grant.byte_count = byte_count;
  grant.is_presumed = is_presumed;
  grant.is_complete = false;
  return grant;
}

void QuotaGrants::remove_grant(FileId file_id, LayoutId layout_id, const QuotaKeys& kept_keys) {
  FileQuota* file = find_value(files_, file_id);
  if (file == nullptr || !file->layouts.contains(layout_id)) return;
  set_grant(*file, layout_id, 0);
  for (const QuotaKey key : file->keys) {
    Account& account = accounts_.at(key);
    --account.layout_count;
    if (std::ranges::count(kept_keys, key) == 0) account.round.remove_layout(layout_id);
  }
  file->layouts.erase(layout_id);
  invalid_layout_ids_.erase(layout_id);
}

uint64_t QuotaGrants::get_available_bytes(QuotaKey key) const {
  const Account* account = find_value(accounts_, key);
  return subtract_saturating(
      get_room_bytes(term_.state, key),
      account != nullptr ? account->granted_bytes - account->presumed_bytes : 0);
}

uint64_t QuotaGrants::get_grantable_bytes(QuotaKey key) const {
  const Account& account = accounts_.at(key);
  return subtract_saturating(get_available_bytes(key),
                             account.presumed_space.limit_estimate(
                                 account.presumed_bytes, grace_.get_unreclaimed_count() > 0));
}

// The grants of OPEN take about half of the room once every client has its expected layouts.
uint64_t QuotaGrants::choose_extra_bytes(FileId file_id, const pb::SpaceAmount& space,
                                         bool is_requested) const {
  uint64_t byte_count = std::accumulate(
      space.extra_bytes().begin(), space.extra_bytes().end(),
      space.base_bytes() * term_.state.find_file(file_id)->placement.stripes.size());
  for (const QuotaKey key : files_.at(file_id).keys) {
    const Account& account = accounts_.at(key);
    if (is_short(account)) return 0;
    const uint64_t share_count =
        is_requested
            ? kAvailableBytesPerRequestedByte * account.layout_count
            : account.layout_count + kExpectedLayoutsPerClient * term_.state.clients.size();
    byte_count = std::min(byte_count, get_grantable_bytes(key) / share_count);
  }
  return byte_count;
}

void QuotaGrants::encode_grant(FileId file_id, LayoutQuota& grant, pb::SpaceGrant& message) {
  const File& file = *term_.state.find_file(file_id);
  pb::QuotaGrant& quota = *message.mutable_quota();
  quota.set_byte_count(grant.byte_count);
  quota.set_allocated_end(get_allocated_end(file));
  files_.at(file_id).has_free_overwrites |= quota.allocated_end() > 0;
  grant.had_free_overwrites |= quota.allocated_end() > 0;
  quota.set_epoch(file.placement.epoch);
}

void QuotaGrants::process_reply(const pb::Open::Request& /*request*/, pb::Open::Reply& reply) {
  const FileId file_id = reply.layout().file_id();
  FileQuota* file = find_value(files_, file_id);
  if (file == nullptr || !reply.has_space_grant()) return;
  const LayoutId layout_id = reply.layout().layout_id();
  // A repeated OPEN finds the grant of its first execution.
  const LayoutQuota* grant = find_value(file->layouts, layout_id);
  if (grant == nullptr || (grant->sequence == 0 && !grant->is_complete)) {
    set_grant(*file, layout_id, 0);
    const uint64_t byte_count = choose_extra_bytes(file_id, reply.space_grant().amount(), false);
    set_grant(*file, layout_id, byte_count).is_complete = true;
    invalid_layout_ids_.erase(layout_id);
  }
  encode_grant(file_id, file->layouts.at(layout_id), *reply.mutable_space_grant());
}

void QuotaGrants::process_reply(const pb::Connect::Request& request,
                                const pb::Connect::Reply& reply) {
  const Client* client = term_.state.find_client(reply.lease().client_id());
  if (files_.empty() || client == nullptr) return;
  absl::flat_hash_map<LayoutId, const pb::ReclaimedSpace*> reclaims;
  for (const auto& reclaimed : request.reclaimed_space())
    reclaims[reclaimed.layout_id()] = &reclaimed;
  for (const LayoutId layout_id : client->layout_ids) {
    FileQuota* file = find_value(files_, term_.state.layouts.at(layout_id).file_id);
    const LayoutQuota* grant = file != nullptr ? find_value(file->layouts, layout_id) : nullptr;
    if (grant == nullptr || !grant->is_presumed) continue;
    const pb::ReclaimedSpace* reclaimed = reclaims[layout_id];
    LayoutQuota& known =
        set_grant(*file, layout_id, reclaimed != nullptr ? reclaimed->quota_bytes() : 0);
    known.had_free_overwrites = reclaimed != nullptr && reclaimed->has_quota_bytes();
    known.is_overcommitted = std::ranges::any_of(file->keys, [this](QuotaKey key) {
      return accounts_.at(key).has_granted_beside_silence && has_excess_grants(key);
    });
    if (reclaimed != nullptr && !reclaimed->has_quota_bytes())
      invalid_layout_ids_.insert(layout_id);
  }
}

Result<pb::GetSpace::Reply> QuotaGrants::get_space(const Caller& caller,
                                                   const pb::GetSpace::Request& request) {
  RETURN_IF_ERROR(sessions_.get_own_layout(caller, request.layout_id()));
  Result<pb::GetSpace::Reply> reply = try_get_space(caller, request);
  if (!request.required().stripes().empty()) {
    waiters_.record_reply(caller, request.layout_id(), reply);
  }
  return reply;
}

Result<pb::GetSpace::Reply> QuotaGrants::try_get_space(const Caller& caller,
                                                       const pb::GetSpace::Request& request) {
  ASSIGN_OR_RETURN(const Layout* layout, sessions_.get_own_layout(caller, request.layout_id()));
  const FileId file_id = layout->file_id;
  FileQuota* file = find_value(files_, file_id);
  LayoutQuota* grant = file != nullptr ? find_value(file->layouts, layout->id) : nullptr;
  if (grant == nullptr || request.sequence() < std::max<uint64_t>(grant->sequence, 1)) {
    return space_.get_space(caller, request);
  }
  if (request.sequence() > grant->sequence) {
    set_grant(*file, layout->id, request.held_quota_bytes()).sequence = request.sequence();
    grant->transaction = layout->last_transaction;
    invalid_layout_ids_.erase(layout->id);
  }
  const uint64_t required_bytes =
      compute_quota_requirement(decode_range(request.write_range()), request.write_bytes(),
                                get_allocated_end(*term_.state.find_file(file_id)));
  for (const QuotaKey key : file->keys) {
    accounts_.at(key).round.record_answer(layout->id, request.commit_round_time());
  }
  for (const QuotaKey key : file->keys) {
    if (grant->is_complete || required_bytes <= get_grantable_bytes(key)) continue;
    pb::GetSpace::Request release = request;
    release.clear_required();
    RETURN_IF_ERROR(space_.get_space(caller, release));
    if (const Status status = resolve_shortage(caller, key, *file, *grant, required_bytes);
        !status) {
      grant->wait_start_time.reset();
      return tl::unexpected(status.error());
    }
    pb::GetSpace::Reply reply;
    // The field must be UTF-8, which the path of a directory need not be.
    reply.set_delay_reason(fmt::format("the quota of {} is granted to other writes",
                                       absl::CEscape(describe_quota(term_.state, key))));
    return reply;
  }

  ASSIGN_OR_RETURN(pb::GetSpace::Reply reply, space_.get_space(caller, request));
  if (!reply.has_grant()) return reply;
  if (!grant->is_complete && request.write_bytes() > 0) {
    grant->is_overcommitted = false;
    set_grant(*file, layout->id, grant->byte_count + required_bytes).wait_start_time.reset();
    const uint64_t extra_bytes = choose_extra_bytes(file_id, reply.grant().amount(), true);
    set_grant(*file, layout->id, grant->byte_count + extra_bytes).is_complete = true;
  }
  encode_grant(file_id, *grant, *reply.mutable_grant());
  return reply;
}

bool QuotaGrants::is_short(const Account& account) const {
  const ClusterTime end_time = account.round.get_end_time();
  return account.round.is_running() ||
         (end_time != 0 && term_.get_time() - end_time < kQuotaShortageDuration.count());
}

Status QuotaGrants::resolve_shortage(const Caller& caller, QuotaKey key, const FileQuota& file,
                                     LayoutQuota& grant, uint64_t required_bytes) {
  // Once the writes of all the file's layouts are committed, this one may turn out to be an
  // overwrite.
  const auto has_bytes = [](const auto& entry) { return entry.second.byte_count > 0; };
  if (std::ranges::none_of(file.layouts, has_bytes)) {
    RETURN_IF_ERROR(check_quota(term_.state, key, {.byte_count = required_bytes}));
  }
  if (!grant.wait_start_time) {
    grant.wait_start_time = term_.get_time();
    grant.attempts = {};
  }
  if (required_bytes <= get_available_bytes(key)) {
    grant.attempts = {};  // Only presumed grants are in the way.
  } else if (sessions_.get_lease_timers().record_attempt(grant.attempts, caller.client_id)) {
    if (const auto request = sessions_.describe_waiting_request(caller)) {
      accounts_.at(key).round.evict_silent_holders(*request);
    }
  }
  return request_round(key, *grant.wait_start_time, required_bytes);
}

Status QuotaGrants::request_round(QuotaKey key, ClusterTime wait_start_time,
                                  uint64_t required_bytes) {
  Account& account = accounts_.at(key);
  if (account.round.is_running()) return {};
  const bool is_presumed_shortage = required_bytes <= get_available_bytes(key);
  if (is_presumed_shortage && (grace_.get_unreclaimed_count() > 0 || is_short(account))) return {};
  if (is_short(account) && account.round.get_start_time() >= wait_start_time) {
    RETURN_IF_ERROR(check_quota(term_.state, key, {.byte_count = required_bytes},
                                sum_uncommitted_bytes(account)));
  }
  account.round.start_round(list_holders(account));
  return {};
}

Status QuotaGrants::check_allocation(const File& file, ByteRange range, bool checks_space) {
  const State& state = term_.state;
  const uint64_t inner_bytes = subtract_saturating(std::min(range.end, file.size), range.offset);
  const uint64_t byte_count = subtract_saturating(range.end, std::max(range.offset, file.size)) +
                              std::min(inner_bytes, file.allocation.hole_bytes);
  if (byte_count == 0) return {};
  for (const QuotaKey key : state.usage.list_quotas(compute_charge(state, file.id))) {
    RETURN_IF_ERROR(check_quota(state, key, {.byte_count = byte_count}));
    RETURN_IF_ERROR(check_ungranted_room(key, byte_count));
  }
  return checks_space ? space_.check_allocation(file, byte_count) : Status();
}

Status QuotaGrants::check_ungranted_room(QuotaKey key, uint64_t byte_count) {
  Account* account = find_value(accounts_, key);
  if (account == nullptr || byte_count <= get_grantable_bytes(key)) return {};
  if (!account->round.is_running() || byte_count <= get_available_bytes(key)) {
    account->attempts = {};
  } else if (sessions_.get_lease_timers().record_attempt(account->attempts, /*requester_id=*/0)) {
    account->round.evict_silent_holders(
        fmt::format("a request for {} of the quota of {}", format_size(byte_count),
                    absl::CEscape(describe_quota(term_.state, key))));
  }
  RETURN_IF_ERROR(request_round(key, /*wait_start_time=*/0, byte_count));
  return make_error(ErrorCode::kRetryLater, "the quota of {} is granted to writes",
                    describe_quota(term_.state, key));
}

// The writer has needed a grant for each byte that was no overwrite, so the grant is the bound for
// a client that sends no quota_bytes. Its earlier commits may have used none of it.
uint64_t QuotaGrants::charge_commit(const Layout& layout,
                                    const pb::LayoutCommit::Request& request) const {
  const FileQuota* quota = find_value(files_, layout.file_id);
  const LayoutQuota* grant = quota != nullptr ? find_value(quota->layouts, layout.id) : nullptr;
  const File& file = *term_.state.find_file(layout.file_id);
  if (grant == nullptr || !grant->had_free_overwrites || get_charged_bytes(file) >= file.size) {
    return request.written_bytes();
  }
  return std::min(request.written_bytes(),
                  request.has_quota_bytes() ? request.quota_bytes() : grant->byte_count);
}

Status QuotaGrants::check_commit(const Layout& layout,
                                 const pb::LayoutCommit::Request& request) const {
  const FileQuota* quota = find_value(files_, layout.file_id);
  const LayoutQuota* grant = quota != nullptr ? find_value(quota->layouts, layout.id) : nullptr;
  if (grant == nullptr || !grant->is_overcommitted) return {};
  const uint64_t byte_count =
      compute_quota_requirement({0, request.end_offset()}, charge_commit(layout, request),
                                get_allocated_end(*term_.state.find_file(layout.file_id)));
  if (byte_count == 0) return {};
  for (const QuotaKey key : quota->keys) {
    uint64_t other_bytes = 0;
    for (const FileId file_id : accounts_.at(key).file_ids) {
      for (const auto& [layout_id, other] : files_.at(file_id).layouts) {
        if (!other.is_presumed && !other.is_overcommitted) other_bytes += other.byte_count;
      }
    }
    RETURN_IF_ERROR(check_quota(term_.state, key, {.byte_count = byte_count}, other_bytes));
  }
  return {};
}

uint64_t QuotaGrants::sum_uncommitted_bytes(const Account& account) const {
  uint64_t byte_count = 0;
  for (const FileId file_id : account.file_ids) {
    for (const auto& [layout_id, grant] : files_.at(file_id).layouts) {
      if (grant.sequence > 0 &&
          grant.transaction == term_.state.layouts.at(layout_id).last_transaction) {
        byte_count += grant.byte_count;
      }
    }
  }
  return byte_count;
}

absl::btree_map<LayoutId, ClientId> QuotaGrants::list_holders(const Account& account) const {
  absl::btree_map<LayoutId, ClientId> holders;
  for (const FileId file_id : account.file_ids) {
    for (const auto& [layout_id, grant] : files_.at(file_id).layouts) {
      if (grant.byte_count == 0 || grant.is_presumed) continue;
      holders[layout_id] = term_.state.layouts.at(layout_id).client_id;
    }
  }
  return holders;
}

Task<> QuotaGrants::wait_for_recalls(uint64_t invalidation_count) {
  if (invalidation_count == invalidation_count_) co_return;
  absl::btree_map<LayoutId, ClientId> holders;
  for (const LayoutId id : invalid_layout_ids_) {
    const Layout& layout = term_.state.layouts.at(id);
    if (files_.at(layout.file_id).invalidation_number > invalidation_count)
      holders[id] = layout.client_id;
  }
  co_await send_space_recalls(term_.runtime, sessions_, holders);
  const LocalTime deadline = term_.runtime.get_time() + term_.options.lease;
  const auto is_invalid = [this](const auto& holder) {
    return invalid_layout_ids_.contains(holder.first);
  };
  while (std::ranges::any_of(holders, is_invalid) && term_.runtime.get_time() < deadline) {
    co_await sleep_for(term_.runtime, kRecallPollInterval);
  }
}

bool QuotaGrants::has_excess_grants(QuotaKey key) const {
  const Account& account = accounts_.at(key);
  return account.granted_bytes - account.presumed_bytes > get_room_bytes(term_.state, key);
}

void QuotaGrants::invalidate_excess_grants(QuotaKey key) {
  if (!accounts_.contains(key) || !has_excess_grants(key)) return;
  ++invalidation_count_;
  for (const auto& [layout_id, client_id] : list_holders(accounts_.at(key))) {
    files_.at(term_.state.layouts.at(layout_id).file_id).invalidation_number = invalidation_count_;
    invalid_layout_ids_.insert(layout_id);
  }
}

void QuotaGrants::recall_invalid_grants() {
  const State& state = term_.state;
  absl::btree_map<LayoutId, ClientId> holders;
  for (const LayoutId id : invalid_layout_ids_) holders[id] = state.layouts.at(id).client_id;
  for (const auto& [key, account] : accounts_) {
    if (has_excess_grants(key)) holders.merge(list_holders(account));
  }
  scope_.spawn(send_space_recalls(term_.runtime, sessions_, std::move(holders)));
}

}  // namespace leasefs::metadata
