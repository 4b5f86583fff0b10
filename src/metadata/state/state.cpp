#include "metadata/state/state.h"

#include <algorithm>

#include "metadata/state/record_applier.h"
#include "protocol/lock_range.h"

namespace leasefs::metadata {

State::State() {
  Inode& root = inodes.emplace(kRootId, {});
  root.attributes.set_file_id(kRootId);
  root.attributes.set_mode(S_IFDIR | 01777);
  root.link_count = 2;
  root.parent_id = kRootId;
  usage.add_directory(kRootId);
  usage.add_charge(compute_charge(*this, kRootId));
}

// A layout is three dependent cache misses away: its slot, its node and its segments. One pass per
// step lets the misses of different layouts overlap.
std::vector<const Layout*> State::prefetch_layouts(
    const absl::btree_set<LayoutId>& layout_ids) const {
  for (LayoutId layout_id : layout_ids) layouts.prefetch(layout_id);
  std::vector<const Layout*> result;
  result.reserve(layout_ids.size());
  for (LayoutId layout_id : layout_ids) result.push_back(&layouts.at(layout_id));
  for (const Layout* layout : result) __builtin_prefetch(layout->segments.get_segments().data());
  return result;
}

bool State::is_drained(ServerId id) const {
  const stored::Server& server = get_server(id);
  return server.is_draining() && replicas.get_replicas(id).file_ids.is_empty() &&
         list_written_files(id).empty();
}

std::vector<FileId> State::list_written_files(ServerId id) const {
  std::vector<FileId> file_ids;
  const auto add_if_placed = [&](FileId file_id) {
    if (files.at(file_id).placement.stripes.has_server(id)) file_ids.push_back(file_id);
  };
  std::ranges::for_each(written_file_ids, add_if_placed);
  file_ids_with_aborts.visit_ids(add_if_placed);
  return file_ids;
}

pb::Placement State::encode_stored_placement(const Placement& placement) const {
  const auto& ring = placement.stripes.get_ring();
  const bool is_known = ring != nullptr && rings.contains(ring->get_id());
  return encode_placement(placement,
                          is_known ? PlacementForm::kWithRingId : PlacementForm::kCompact);
}

std::vector<ClientId> State::get_sorted_client_ids() const {
  std::vector<ClientId> client_ids;
  client_ids.reserve(clients.size());
  for (const auto& [client_id, client] : clients) client_ids.push_back(client_id);
  std::ranges::sort(client_ids);
  return client_ids;
}

Result<Effects> apply_record(State& state, const stored::Record& record) {
  if (record.format_version() == 0 || record.format_version() > kFormatVersion) {
    return make_error(ErrorCode::kCorrupt,
                      "the record has format version {}; this program reads 1 to {}",
                      record.format_version(), kFormatVersion);
  }
  const HistoryUpdate history_update(state, record);
  Result<Effects> effects = RecordApplier(state, record).apply_mutations();
  if (effects) history_update.update_state();
  return effects;
}

Result<stored::Record> parse_record(std::string_view bytes) {
  stored::Record record;
  if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kCorrupt, "malformed record of {} bytes", bytes.size());
  }
  return record;
}

Status apply_serialized_record(State& state, std::string_view bytes) {
  ASSIGN_OR_RETURN(const stored::Record record, parse_record(bytes));
  RETURN_IF_ERROR(apply_record(state, record));
  return {};
}

bool has_open_handle(const State& state, const Client& client, const File& file,
                     bool needs_data_access) {
  const bool is_client_smaller = client.layout_ids.size() <= file.layout_ids.size();
  return std::ranges::any_of(
      is_client_smaller ? client.layout_ids : file.layout_ids, [&](LayoutId layout_id) {
        const Layout& layout = state.layouts.at(layout_id);
        return layout.file_id == file.id && layout.client_id == client.identity.client_id() &&
               (!needs_data_access || layout.may_read || layout.may_write);
      });
}

pb::FileView encode_view(const File& file) {
  pb::FileView view;
  view.set_change_count(file.change_count);
  view.set_size(file.size);
  view.set_storage_id(file.foreign_storage_id);
  auto& versions = *view.mutable_stripe_versions();
  const auto entries = file.stripes.get_entries();
  const size_t written_end = entries.empty() ? 0 : entries.back().index + 1;
  versions.Resize(static_cast<int>(written_end), 0);
  for (const auto& [index, stripe] : entries) versions.Set(static_cast<int>(index), stripe.version);
  if (const LossState& losses = get_losses(file); is_incomplete(file)) {
    pb::FileLoss& loss = *view.mutable_loss();
    loss.set_loss_id(losses.loss_id);
    loss.set_lost_end(losses.lost_end);
    *loss.mutable_unrecorded_range() = encode_range(losses.unrecorded_write.range);
    loss.set_unrecorded_stamp(losses.unrecorded_write.stamp);
  }
  return view;
}

pb::Attributes encode_attributes(const State& state, const Inode& inode) {
  const stored::Attributes& source = inode.attributes;
  pb::Attributes attributes;
  attributes.set_file_id(source.file_id());
  attributes.set_mode(source.mode());
  attributes.set_user_id(source.user_id());
  attributes.set_group_id(source.group_id());
  attributes.set_link_count(inode.link_count);
  attributes.set_access_time_ns(source.access_time_ns());
  attributes.set_modify_time_ns(source.modify_time_ns());
  attributes.set_change_time_ns(source.change_time_ns());
  attributes.set_device(source.device());
  if (source.has_access_acl()) *attributes.mutable_access_acl() = source.access_acl();
  if (source.has_default_acl()) *attributes.mutable_default_acl() = source.default_acl();
  if (inode.is_symlink()) {
    attributes.set_symlink_target(source.symlink_target());
    attributes.set_size(source.symlink_target().size());
  } else if (const File* file = state.find_file(source.file_id())) {
    attributes.set_size(file->size);
    attributes.set_change_count(file->change_count);
    attributes.set_content_change_count(file->content_change_count);
    attributes.set_open_transaction_count(file->open_transaction_count);
    attributes.set_lost_transaction_count(file->lost_transaction_count);
    attributes.set_is_incomplete(is_incomplete(*file));
    attributes.set_may_be_incomplete(may_be_incomplete(*file));
    // Programs must not skip lost bytes as holes.
    if (!attributes.is_incomplete()) attributes.set_hole_bytes(file->allocation.hole_bytes);
    attributes.set_saved_bytes(file->allocation.saved_bytes);
    attributes.set_storage_id(file->foreign_storage_id);
  }
  return attributes;
}

uint32_t clear_set_id_bits(uint32_t mode) {
  // Without S_IXGRP, S_ISGID grants no privilege.
  return mode & ~((mode & S_IXGRP) != 0 ? S_ISUID | S_ISGID : S_ISUID);
}

Result<Effects> RecordApplier::apply_mutations() && {
  const uint32_t previous_version = std::exchange(state_.format_version, record_.format_version());
  if (previous_version < record_.format_version()) finish_legacy_replay(previous_version);
  state_.next_id = std::max(state_.next_id, record_.next_id());
  for (const stored::Mutation& mutation : record_.mutations()) {
    count_unlisted_records(mutation);
    replay_legacy_losses(mutation);
    RETURN_IF_ERROR(apply_mutation(mutation));
  }
  for (FileId file_id : deletion_candidates_) RETURN_IF_ERROR(delete_inode_if_unused(file_id));
  return std::move(effects_);
}

Status RecordApplier::apply_mutation(const stored::Mutation& mutation) {
  using Kind = stored::Mutation;
  switch (mutation.kind_case()) {
    case Kind::kSetSettings:
      state_.settings = mutation.set_settings();
      return {};
    case Kind::kPutServer:
      return put_server(mutation.put_server());
    case Kind::kCreateInode:
      return create_inode(mutation.create_inode());
    case Kind::kSetAttributes:
      return set_attributes(mutation.set_attributes());
    case Kind::kUpdateAccessTime:
      return update_access_time(mutation.update_access_time());
    case Kind::kAddEntry:
      return add_entry(mutation.add_entry());
    case Kind::kRemoveEntry:
      return remove_entry(mutation.remove_entry());
    case Kind::kSetExtendedAttribute:
      return set_extended_attribute(mutation.set_extended_attribute());
    case Kind::kAddClient:
      return add_client(mutation.add_client());
    case Kind::kSetClientSilence:
      return set_client_silence(mutation.set_client_silence());
    case Kind::kEndLease:
      return end_lease(mutation.end_lease());
    case Kind::kRemoveClient:
      return remove_client(mutation.remove_client());
    case Kind::kAddOutcome:
      return add_outcome(mutation.add_outcome());
    case Kind::kAddLayout:
      return add_layout(mutation.add_layout());
    case Kind::kGrantSegment:
      return grant_segment(mutation.grant_segment());
    case Kind::kReturnSegment:
      return return_segment(mutation.return_segment());
    case Kind::kRemoveLayout:
      return remove_layout(mutation.remove_layout());
    case Kind::kCommit:
      return commit_transaction(mutation.commit());
    case Kind::kFlushAborts:
      return flush_aborts(mutation.flush_aborts());
    case Kind::kRecordAborts:
      return record_aborts(mutation.record_aborts());
    case Kind::kSetSize:
      return set_size(mutation.set_size());
    case Kind::kSetLostRanges:
      return set_lost_ranges(mutation.set_lost_ranges());
    case Kind::kReportLoss:
      return report_loss(mutation.report_loss());
    case Kind::kSetAnnouncedEnd:
      return {};
    case Kind::kAddLoss:
      return add_loss(mutation.add_loss());
    case Kind::kEndAppend:
      return end_append(mutation.end_append());
    case Kind::kEndIdleState:
      return end_idle_state(mutation.end_idle_state().file_id(),
                            mutation.end_idle_state().writer_id());
    case Kind::kRetireAborts:
      return retire_aborts(mutation.retire_aborts());
    case Kind::kAdvanceEpoch:
      return advance_epoch(mutation.advance_epoch());
    case Kind::kSetPlacement:
      return set_placement(mutation.set_placement());
    case Kind::kSetReplicaState:
      return set_replica_state(mutation.set_replica_state());
    case Kind::kSetReplicaMerge:
      set_replica_merge(mutation.set_replica_merge());
      return {};
    case Kind::kTrimRecords:
      return trim_records(mutation.trim_records());
    case Kind::kAdoptReplicas:
      return adopt_replicas(mutation.adopt_replicas());
    case Kind::kAddChangeMarker:
      return add_change_marker(mutation.add_change_marker());
    case Kind::kPutLostFile:
      return put_lost_file(mutation.put_lost_file());
    case Kind::kRemoveLostFile:
      remove_lost_file(mutation.remove_lost_file());
      return {};
    case Kind::kLegacyAdoptReplica:
      return adopt_legacy_replica(mutation.legacy_adopt_replica());
    case Kind::kLegacyMarkDiverged:
      state_.legacy.adopted_file_ids.insert(mutation.legacy_mark_diverged().file_id());
      return {};
    case Kind::kLegacyCountReplica:
      return {};
    case Kind::kAddFence:
      return add_fence(mutation.add_fence());
    case Kind::kRemoveFences:
      remove_fences(mutation.remove_fences());
      return {};
    case Kind::kRetainFile:
      return retain_file(mutation.retain_file());
    case Kind::kSetLock:
      return set_lock(mutation.set_lock());
    case Kind::kChargeUnreportedBytes:
      return charge_unreported_bytes(mutation.charge_unreported_bytes());
    case Kind::kSetQuota:
      return set_quota(mutation.set_quota());
    case Kind::kSetUnlinkedFileDirectory:
      return set_unlinked_file_directory(mutation.set_unlinked_file_directory());
    case Kind::kSetTrashRetention:
      return set_trash_retention(mutation.set_trash_retention());
    case Kind::kAddTrashEntry:
      return add_trash_entry(mutation.add_trash_entry());
    case Kind::kRemoveTrashEntry:
      return remove_trash_entry(mutation.remove_trash_entry());
    case Kind::kSetKeyPolicy:
      set_key_policy(mutation.set_key_policy());
      return {};
    case Kind::kAddCommandReply:
      add_command_reply(mutation.add_command_reply());
      return {};
    case Kind::kPutMigration:
      return put_migration(mutation.put_migration());
    case Kind::kFinishMigration:
      return finish_migration(mutation.finish_migration());
    case Kind::KIND_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kCorrupt, "the record has a mutation of an unknown kind");
}

Status RecordApplier::put_server(const stored::Server& server) {
  if (server.server_id() == state_.servers.size() + 1) state_.servers.emplace_back();
  if (!state_.has_server(server.server_id())) {
    return make_error(ErrorCode::kCorrupt, "server id {} is not consecutive", server.server_id());
  }
  state_.servers[server.server_id() - 1] = server;
  state_.legacy.has_awaited_server |= server.legacy_inventory() == 1;
  effects_.has_changed_server = true;
  state_.replicas.set_failure_domain(server.server_id(), server.failure_domain());
  return {};
}

Status RecordApplier::add_client(const stored::Client& identity) {
  if (!state_.clients.try_emplace(identity.client_id(), Client{.identity = identity}).second) {
    return make_error(ErrorCode::kCorrupt, "client {} exists", identity.client_id());
  }
  state_.clients_by_verifier[identity.verifier()] = identity.client_id();
  return {};
}

Status RecordApplier::end_lease(const stored::EndLease& change) {
  ASSIGN_OR_RETURN(Client * client, get_client(change.client_id()));
  client->identity.set_is_expired(true);
  stored::RemoveLayout removal;
  removal.set_is_abort(true);
  removal.set_have_tickets_expired(change.have_tickets_expired());
  removal.set_abort_time(change.abort_time());
  removal.set_includes_writers_without_segments(change.includes_writers_without_segments());
  while (!client->layout_ids.empty()) {
    removal.set_layout_id(*client->layout_ids.begin());
    RETURN_IF_ERROR(remove_layout(removal));
  }
  while (!client->lock_counts.empty()) {
    const FileId file_id = client->lock_counts.begin()->first;
    state_.locks[file_id].remove_client_locks(change.client_id());
    update_lock_count(change.client_id(), file_id, 0);
    if (state_.locks[file_id].get_locks().empty()) state_.locks.erase(file_id);
    effects_.released_locks.push_back({file_id, kWholeLockRange});
  }
  return {};
}

Status RecordApplier::remove_client(ClientId client_id) {
  ASSIGN_OR_RETURN(const Client* client, get_client(client_id));
  if (!client->layout_ids.empty() || !client->lock_counts.empty()) {
    return make_error(ErrorCode::kCorrupt, "removed client {} has layouts or locks", client_id);
  }
  state_.clients_by_verifier.erase(client->identity.verifier());
  state_.clients.erase(client_id);
  return {};
}

Status RecordApplier::add_outcome(const stored::Outcome& outcome) {
  ASSIGN_OR_RETURN(Client * client, get_client(outcome.client_id()));
  client->completed_below = std::max(client->completed_below, outcome.completed_below());
  auto& outcomes = client->outcomes;
  outcomes.erase(outcomes.begin(), outcomes.lower_bound(client->completed_below));
  outcomes[outcome.request_id()] = {outcome.result_id(), outcome.file_id()};
  return {};
}

Status RecordApplier::set_lock(const stored::SetLock& change) {
  RETURN_IF_ERROR(get_client(change.client_id()));
  RETURN_IF_ERROR(get_file(change.file_id()));
  const Lock lock = decode_lock(change.client_id(), change.lock());
  LockTable& table = state_.locks[change.file_id()];
  if (table.set_lock(lock)) effects_.released_locks.push_back({change.file_id(), lock.range});
  update_lock_count(lock.client_id, change.file_id(), table.count_client_locks(lock.client_id));
  if (table.get_locks().empty()) state_.locks.erase(change.file_id());
  return {};
}

void RecordApplier::update_lock_count(ClientId client_id, FileId file_id, size_t count) {
  Client& client = state_.clients.at(client_id);
  const size_t change = count - std::exchange(client.lock_counts[file_id], count);
  client.lock_count += change;
  state_.lock_count += change;
  if (count == 0) client.lock_counts.erase(file_id);
}

}  // namespace leasefs::metadata
