#include "metadata/restore/file_matching.h"

#include <set>

#include "metadata/restore/backup.h"
#include "protocol/acl.h"
#include "protocol/striping_inference.h"

namespace leasefs::metadata {
namespace {

constexpr uint32_t kLostFileMode = S_IFREG | S_IRUSR | S_IWUSR;

// Returns the number of the last restore before the replica's last record. Records before metadata
// format 6, and those of a file that was created after that restore, show it only in their ids.
uint64_t get_history_number(const pb::InventoryEntry& entry) {
  return std::max<uint64_t>(entry.restore_number(), entry.last_layout_id() / kRestoreIdGap);
}

// A replica with only abort records has no content that could replace that of another history.
std::tuple<bool, uint64_t, uint64_t> get_replica_rank(const ReportedReplica* replica) {
  const pb::InventoryEntry& entry = replica->entry;
  return {entry.visible_bytes() > 0 || entry.truncate_epoch() > 0, get_history_number(entry),
          entry.version()};
}

uint64_t count_uncommitted_batches(const pb::InventoryEntry& entry) {
  uint64_t batch_count = 0;
  for (const auto& transaction : entry.uncommitted()) batch_count += transaction.batch_count();
  return batch_count;
}

// True if the replica has more uncommitted transactions than `records` commit.
bool has_unrecorded_batches(const pb::InventoryEntry& entry,
                            std::span<const StripeRecord> records) {
  return std::cmp_greater(entry.uncommitted_size(),
                          std::ranges::count_if(records, &StripeRecord::is_commit));
}

bool has_committed_batches(const pb::InventoryEntry& entry, const StripeRecord& record) {
  if (!record.is_commit() || record.batch_count == 0) return true;
  const auto get_key = [](const pb::UncommittedTransaction& stored) {
    return std::pair(stored.layout_id(), stored.transaction());
  };
  const std::pair key(record.first_operand, record.second_operand);
  const auto found = std::ranges::lower_bound(entry.uncommitted(), key, {}, get_key);
  return found != entry.uncommitted().end() && get_key(*found) == key &&
         found->batch_count() >= record.batch_count;
}

// Of two copies on one server, the better one counts.
using ReplicasByServer = std::map<ServerId, ReplicaPlacement>;

// Moves one replica of each shard index to the front. An index that no server has reported gets a
// retired replica without data: on its previous server, or else on any. If the servers are too few
// for that, the last of the further replicas give up theirs.
void order_shards(const StripePlacement& previous, uint32_t shard_count, size_t server_count,
                  StripePlacement& stripe) {
  auto& replicas = stripe.replicas;
  const auto is_unused = [&](ServerId id) {
    return std::ranges::count(replicas, id, &ReplicaPlacement::server_id) == 0;
  };
  std::vector<uint32_t> missing_indexes;
  auto* next = replicas.begin();
  for (uint32_t index = 0; index < shard_count; ++index) {
    auto* found = std::ranges::find(next, replicas.end(), index, &ReplicaPlacement::shard_index);
    if (found == replicas.end()) {
      missing_indexes.push_back(index);
    } else {
      std::rotate(next++, found, found + 1);
    }
  }
  replicas.resize(std::min(replicas.size(), server_count - missing_indexes.size()));
  for (const uint32_t index : missing_indexes) {
    ServerId id = index < previous.replicas.size() ? previous.replicas[index].server_id : 1;
    while (!is_unused(id)) id = id % server_count + 1;
    replicas.insert(replicas.begin() + index, {id, pb::REPLICA_RETIRED, index});
  }
}

// Returns true if `stripe` has changed. There must be a server for each shard of `scheme`.
bool place_replicas(StripePlacement& stripe, const ReplicasByServer& reported,
                    RedundancyScheme scheme, size_t server_count) {
  const auto is_reported = [&](const ReplicaPlacement& replica) {
    const ReplicaPlacement* found = find_value(reported, replica.server_id);
    return found != nullptr && *found == replica;
  };
  if (stripe.replicas.size() == reported.size() &&
      std::ranges::all_of(stripe.replicas, is_reported)) {
    return false;
  }
  const StripePlacement previous = stripe;
  stripe.replicas.clear();
  for (const auto& [server_id, replica] : reported) stripe.replicas.push_back(replica);
  std::ranges::sort(stripe.replicas, {}, [](const ReplicaPlacement& replica) {
    return std::pair(replica.state, replica.server_id);
  });
  if (scheme.is_erasure_coded()) {
    order_shards(previous, scheme.get_replica_count(), server_count, stripe);
  }
  return stripe != previous;
}

// Returns the scheme of a file that the backup lacks, unless too few servers are known for it.
std::optional<RedundancyScheme> find_erasure_coding(std::span<const ReportedReplica> replicas,
                                                    size_t server_count) {
  for (const auto& [server_id, entry] : replicas) {
    const Result<RedundancyScheme> scheme = decode_scheme(entry.scheme());
    if (scheme && scheme->is_erasure_coded() && scheme->get_replica_count() <= server_count) {
      return *scheme;
    }
  }
  return std::nullopt;
}

// No replica stores the mirror count, and a lower one than that of any stripe would delete mirrors.
uint32_t count_reported_mirrors(const State& state, std::span<const ReportedReplica> replicas) {
  std::map<uint32_t, std::set<std::string>> domains_by_stripe;
  size_t mirror_count = 0;
  for (const auto& [server_id, entry] : replicas) {
    std::set<std::string>& domains = domains_by_stripe[entry.stripe()];
    domains.insert(state.get_server(server_id).failure_domain());
    mirror_count = std::max(mirror_count, domains.size());
  }
  return std::min<uint32_t>(mirror_count, kMaxMirrorCount);
}

bool fits_scheme(const pb::InventoryEntry& entry, RedundancyScheme scheme) {
  if (!scheme.is_erasure_coded()) return entry.shard_index() == 0 && !entry.has_scheme();
  return entry.shard_index() < scheme.get_replica_count();
}

// The file may have bytes that were written under any later owner, mode or ACL, and at any later
// time.
void add_lost_file(stored::Record& record, const Inode& inode, pb::LostFile::Cause cause,
                   int64_t wall_time_ns) {
  pb::LostFile& lost_file = *record.add_mutations()->mutable_put_lost_file();
  lost_file.set_file_id(inode.get_id());
  lost_file.set_cause(cause);
  // The group bits of a file with an ACL are its mask.
  lost_file.set_mode((inode.attributes.mode() & ~ACCESSPERMS) |
                     compute_mode_without_acl(get_access_acl(inode.attributes)));
  lost_file.set_user_id(inode.attributes.user_id());
  lost_file.set_group_id(inode.attributes.group_id());
  stored::Attributes& attributes = *record.add_mutations()->mutable_set_attributes();
  attributes.set_file_id(inode.get_id());
  attributes.set_mode(kLostFileMode);
  attributes.set_access_time_ns(inode.attributes.access_time_ns());
  attributes.set_modify_time_ns(wall_time_ns);
  for (const auto& [name, value] : inode.extended_attributes) {
    if (name.starts_with("user.")) continue;
    stored::ExtendedAttribute& removal = *record.add_mutations()->mutable_set_extended_attribute();
    removal.set_file_id(inode.get_id());
    removal.set_name(name);
  }
}

void add_unknown_file(stored::Record& record, const File& file, pb::LostFile::Cause cause,
                      int64_t wall_time_ns) {
  stored::CreateInode& creation = *record.add_mutations()->mutable_create_inode();
  creation.mutable_attributes()->set_file_id(file.id);
  creation.mutable_attributes()->set_mode(kLostFileMode);
  creation.mutable_attributes()->set_access_time_ns(wall_time_ns);
  creation.mutable_attributes()->set_modify_time_ns(wall_time_ns);
  creation.mutable_attributes()->set_change_time_ns(wall_time_ns);
  creation.mutable_file()->mutable_view()->set_change_count(file.change_count);
  *creation.mutable_file()->mutable_placement() = encode_placement(file.placement);
  pb::LostFile& lost_file = *record.add_mutations()->mutable_put_lost_file();
  lost_file.set_file_id(file.id);
  lost_file.set_cause(cause);
}

}  // namespace

// The result of compare_stripe() for all stripes of a file.
struct FileMatcher::Comparison {
  Placement placement;
  stored::AdoptReplicas adoption;
  std::vector<const ReportedReplica*> diverged_replicas;
  bool has_new_placement = false;
  bool is_changed = false;
  bool lacks_data = false;
  bool may_mix_versions = false;  // A stripe may have older bytes than the others.
  // By writers from after the backup, whose commit no replica may have saved.
  ByteRange overwritten_range;
  // The lowest truncate_epoch of the stripes that must have the record of any later truncate.
  uint64_t min_truncate_epoch = UINT64_MAX;
  // Of the best replica of each stripe.
  uint64_t end_offset = 0;
  uint64_t visible_bytes = 0;
  uint64_t lagging_stripe_count = 0;            // Pending records add to their visible bytes.
  std::pair<uint64_t, uint64_t> last_truncate;  // Its epoch and size.
  uint64_t version_sum = 0;
  uint64_t max_file_version = 0;
  uint64_t min_file_version = UINT64_MAX;  // Of the stripes with data.

  // True if some stripe lacks a record that was journaled before another one got its last, and a
  // stripe with data may be that one.
  [[nodiscard]] bool may_have_stale_stripe() const {
    return is_changed && version_sum < max_file_version && min_file_version < max_file_version;
  }
};

FileMatcher::FileMatcher(const Term& term)
    : term_(term),
      first_lost_id_(term.state.settings.pending_restore().first_lost_id()),
      epoch_gap_(term.state.settings.pending_restore().epoch_gap()),
      candidate_units_{term.options.stripe_unit} {
  const stored::PendingRestore& pending = term.state.settings.pending_restore();
  open_file_ids_.insert(pending.open_file_ids().begin(), pending.open_file_ids().end());
  unverifiable_file_ids_.insert(pending.unverifiable_file_ids().begin(),
                                pending.unverifiable_file_ids().end());
  for (uint32_t unit = kMaxStripeUnit; unit >= kMinStripeUnit; unit /= 2) {
    candidate_units_.push_back(unit);
  }
}

bool FileMatcher::has_record_after_backup(const pb::InventoryEntry& entry) const {
  return entry.last_layout_id() >= first_lost_id_ || entry.has_later_record() ||
         entry.restore_number() > first_lost_id_ / kRestoreIdGap;
}

// False if the replica has a record whose layout, transaction or epoch follows the backup.
bool FileMatcher::is_from_backup(const File& file, const pb::InventoryEntry& entry) const {
  return !has_record_after_backup(entry) &&
         entry.truncate_epoch() + epoch_gap_ <= file.placement.epoch;
}

// True if the replica has the content of the backup's stripe, or gets it from the pending records.
bool FileMatcher::is_matching(const File& file, const pb::InventoryEntry& entry) const {
  const Stripe& stripe = file.stripes[entry.stripe()];
  if (!is_from_backup(file, entry) || entry.version() < stripe.get_trimmed_version() ||
      unverifiable_file_ids_.contains(file.id)) {
    return false;
  }
  // Unless a writer of the backup can have committed unnoticed, later records change no byte.
  const bool is_closed = !open_file_ids_.contains(file.id);
  if (entry.version() > stripe.version) {
    return is_closed && get_history_number(entry) == first_lost_id_ / kRestoreIdGap;
  }
  if (entry.version() == stripe.version) {
    return entry.restore_number() == file.get_restore_number(entry.stripe());
  }
  if (entry.restore_number() > file.get_restore_number(entry.stripe())) return false;
  const std::vector<StripeRecord> records = list_pending_records(file, stripe);
  if (std::ranges::any_of(records, is_padding)) return is_closed;
  return std::ranges::all_of(
      std::span(records).last(stripe.version - entry.version()),
      [&](const StripeRecord& record) { return has_committed_batches(entry, record); });
}

void FileMatcher::compare_stripe(const File& file, uint32_t index,
                                 std::vector<const ReportedReplica*> replicas,
                                 Comparison& comparison) const {
  const Stripe& stripe = file.stripes[index];
  const auto adopt_version = [&](uint64_t version, uint32_t restore_number) {
    stored::AdoptReplicas::Stripe& adopted = *comparison.adoption.add_stripes();
    adopted.set_stripe(index);
    adopted.set_version(version);
    adopted.set_restore_number(restore_number);
  };
  const RedundancyScheme scheme = file.placement.scheme;
  std::erase_if(replicas, [&](const ReportedReplica* replica) {
    if (fits_scheme(replica->entry, scheme)) return false;
    comparison.diverged_replicas.push_back(replica);
    return true;
  });
  if (replicas.empty()) {
    if (get_stripe_content(file, index) != StripeContent::kCommitted) return;
    comparison.lacks_data = true;
    return adopt_version(0, 0);
  }
  const auto get_rank = [&](const ReportedReplica* replica) {
    return std::tuple(get_replica_rank(replica), is_matching(file, replica->entry),
                      count_uncommitted_batches(replica->entry), replica->server_id);
  };
  std::ranges::sort(replicas, std::greater(), get_rank);
  const ReportedReplica* best = replicas.front();
  const bool is_stripe_matching = is_matching(file, best->entry);
  const bool keeps_version = is_stripe_matching && best->entry.version() <= stripe.version;
  if (!keeps_version) adopt_version(best->entry.version(), best->entry.restore_number());
  if (!is_stripe_matching) {
    const bool is_stale =
        is_from_backup(file, best->entry) && best->entry.version() < stripe.version;
    (is_stale ? comparison.lacks_data : comparison.is_changed) = true;
    comparison.may_mix_versions |= is_stale && best->entry.visible_bytes() > 0;
  }
  // Uncommitted batches may belong to a commit whose record only other stripes have saved.
  const std::vector<StripeRecord> records = list_pending_records(file, stripe);
  const size_t pending_count = keeps_version ? stripe.version - best->entry.version() : 0;
  comparison.may_mix_versions |=
      best->entry.has_lost_extents() ||
      ((best->entry.visible_bytes() > 0 || pending_count > 0) &&
       has_unrecorded_batches(best->entry, std::span(records).last(pending_count)));
  comparison.version_sum += best->entry.version() + pending_count;
  comparison.max_file_version = std::max(comparison.max_file_version, best->entry.file_version());
  if (best->entry.visible_bytes() > 0 || pending_count > 0) {
    comparison.min_file_version = std::min(comparison.min_file_version, best->entry.file_version());
  }
  if (stripe.version > 0 || best->entry.truncate_epoch() > 0) {
    comparison.min_truncate_epoch =
        std::min(comparison.min_truncate_epoch, best->entry.truncate_epoch());
  }
  comparison.end_offset = std::max(comparison.end_offset, best->entry.end_offset());
  if (pending_count > 0) {
    ++comparison.lagging_stripe_count;
  } else {
    comparison.visible_bytes += best->entry.visible_bytes();
  }
  comparison.last_truncate = std::max(comparison.last_truncate,
                                      {best->entry.truncate_epoch(), best->entry.truncate_size()});

  ReplicasByServer reported;
  std::vector<ReplicaPlacement> matching_replicas;
  for (const ReportedReplica* replica : replicas) {
    const pb::InventoryEntry& entry = replica->entry;
    const auto add_replica = [&](pb::ReplicaState state) {
      const ReplicaPlacement placed{replica->server_id, state, entry.shard_index()};
      if (reported.try_emplace(placed.server_id, placed).second && is_matching(file, entry)) {
        matching_replicas.push_back(placed);
      }
    };
    if (keeps_version ? is_matching(file, entry) && entry.version() <= stripe.version
                      : get_replica_rank(replica) == get_replica_rank(best)) {
      // A later backup may commit the batches of the best replica, so a repair must copy that one.
      // Below its version, is_matching() cannot check the batches of a padded stripe.
      const bool lacks_batches =
          entry.version() == best->entry.version()
              ? count_uncommitted_batches(entry) < count_uncommitted_batches(best->entry)
              : std::ranges::any_of(records, is_padding);
      add_replica(lacks_batches ? pb::REPLICA_RETIRED : pb::REPLICA_IN_SYNC);
    } else if (entry.version() == 0 ||
               get_history_number(entry) == get_history_number(best->entry)) {
      add_replica(pb::REPLICA_RETIRED);
    } else {
      comparison.diverged_replicas.push_back(replica);
    }
    if (entry.uncommitted().empty()) continue;
    comparison.adoption.set_has_stale_batches(true);
    comparison.adoption.add_stale_stripes(index);
    for (const pb::UncommittedTransaction& transaction : entry.uncommitted()) {
      if (transaction.layout_id() < first_lost_id_) continue;
      comparison.adoption.set_has_later_writer(true);
      comparison.overwritten_range =
          comparison.overwritten_range.get_hull(decode_range(transaction.overwritten_range()));
    }
  }
  // The shards stay, since a server that has the others may still return.
  comparison.lacks_data |=
      is_stripe_matching && get_stripe_content(file, index) == StripeContent::kCommitted &&
      !has_enough_sources(scheme, matching_replicas, &ReplicaPlacement::server_id);
  if (StripePlacement placed = file.placement.stripes[index];
      place_replicas(placed, reported, scheme, term_.state.servers.size())) {
    comparison.placement.stripes.set_stripe(index, std::move(placed));
    comparison.has_new_placement = true;
  }
}

std::optional<Striping> FileMatcher::find_striping(
    std::span<const ReportedReplica> replicas) const {
  uint32_t last_stripe = 0;
  for (const auto& [server_id, entry] : replicas)
    last_stripe = std::max(last_stripe, entry.stripe());
  for (const auto& [server_id, entry] : replicas) {
    if (entry.stripe_unit() >= kMinStripeUnit && entry.stripe_count() > last_stripe) {
      return Striping{entry.stripe_unit(), entry.stripe_count()};
    }
  }
  for (int index = 0; const uint32_t unit : candidate_units_) {
    StripingConstraint constraint{unit};
    for (const auto& [server_id, entry] : replicas) {
      constraint.add_multiple(index < entry.stripe_count_multiples_size()
                                  ? entry.stripe_count_multiples(index)
                                  : StripingConstraint::kUnsatisfiable);
    }
    if (const auto striping = constraint.find_striping(last_stripe)) return striping;
    ++index;
  }
  return std::nullopt;
}

// Its stripes start on the servers of one reported stripe.
File FileMatcher::make_unknown_file(Striping striping,
                                    std::span<const ReportedReplica> replicas) const {
  const pb::InventoryEntry& first = replicas.front().entry;
  const size_t server_count = term_.state.servers.size();
  const RedundancyScheme scheme =
      find_erasure_coding(replicas, term_.options.allows_erasure_coding ? server_count : 0)
          .value_or(RedundancyScheme::create_mirrored(
              std::max(term_.options.mirror_count, count_reported_mirrors(term_.state, replicas))));
  ReplicasByServer reported;
  uint64_t truncate_epoch = 0;
  for (const auto& [server_id, entry] : replicas) {
    truncate_epoch = std::max(truncate_epoch, entry.truncate_epoch());
    if (entry.stripe() == first.stripe() && reported.size() < scheme.get_replica_count()) {
      const uint32_t shard_index = fits_scheme(entry, scheme) ? entry.shard_index() : 0;
      reported[server_id] = {server_id, pb::REPLICA_IN_SYNC, shard_index};
    }
  }
  StripePlacement stripe{.changed_epoch = 1};
  place_replicas(stripe, reported, scheme, server_count);
  // A surviving mount may know the file, with the epoch and the change count of any earlier
  // history.
  const uint64_t restore_number = term_.state.settings.restore().number();
  const uint64_t epoch = (restore_number - first.file_id() / kRestoreIdGap) * kRestoreEpochGap;
  return {.id = first.file_id(),
          .change_count = restore_number * kRestoreIdGap,
          .placement = {.epoch = std::max(epoch, truncate_epoch) + 1,
                        .stripe_unit = striping.stripe_unit,
                        .scheme = scheme,
                        .stripes = StripeMap(std::vector(striping.stripe_count, stripe))},
          .stripes = SparseArray<Stripe>(striping.stripe_count)};
}

const File* FileMatcher::find_migrated_file(std::span<const ReportedReplica> replicas) const {
  for (const auto& [server_id, entry] : replicas) {
    const File* file = term_.state.find_file(entry.migrated_file_id());
    if (file != nullptr && file->get_storage_id() < entry.file_id()) return file;
  }
  return nullptr;
}

void FileMatcher::add_replaced_file(stored::Record& record, const File& file) const {
  add_lost_file(record, *term_.state.find_inode(file.id), pb::LostFile::CHANGED,
                term_.runtime.get_wall_time_ns());
  add_loss(record, file.id, std::max<uint64_t>(file.size, 1));
}

FileDecision FileMatcher::decide_file(FileId file_id,
                                      std::span<const ReportedReplica> replicas) const {
  const State& state = term_.state;
  std::map<uint32_t, std::vector<const ReportedReplica*>> replicas_by_stripe;
  for (const ReportedReplica& replica : replicas) {
    replicas_by_stripe[replica.entry.stripe()].push_back(&replica);
  }
  FileDecision decision;
  stored::Record& record = decision.record;
  const File* file = state.find_file(file_id);
  File unknown_file;
  if (file == nullptr) {
    const std::optional<Striping> striping = find_striping(replicas);
    unknown_file = make_unknown_file(
        striping.value_or(Striping{.stripe_count = replicas_by_stripe.rbegin()->first + 1}),
        replicas);
    file = &unknown_file;
    decision.cause = striping ? pb::LostFile::UNKNOWN : pb::LostFile::UNREADABLE;
    add_unknown_file(record, *file, *decision.cause, term_.runtime.get_wall_time_ns());
  } else if (const pb::LostFile* lost_file = find_value(state.lost_files, file_id)) {
    decision.cause = lost_file->cause();
  }
  for (const auto& entry : file->stripes.get_entries()) replicas_by_stripe.try_emplace(entry.index);

  Comparison comparison{.placement = file->placement};
  for (const auto& [index, stripe_replicas] : replicas_by_stripe) {
    if (index < file->stripes.size()) {
      compare_stripe(*file, index, stripe_replicas, comparison);
    } else {
      std::ranges::copy(stripe_replicas, std::back_inserter(comparison.diverged_replicas));
    }
  }
  decision.diverged_replicas = std::move(comparison.diverged_replicas);
  const bool differs = comparison.is_changed || comparison.lacks_data || file == &unknown_file;
  if (differs && !decision.cause) {
    decision.cause = comparison.is_changed ? pb::LostFile::CHANGED : pb::LostFile::INCOMPLETE;
    add_lost_file(record, *state.find_inode(file_id), *decision.cause,
                  term_.runtime.get_wall_time_ns());
  }

  const auto [truncate_epoch, truncate_size] = comparison.last_truncate;
  if (comparison.has_new_placement || truncate_epoch >= file->placement.epoch) {
    comparison.placement.epoch = std::max(file->placement.epoch, truncate_epoch + 1);
    stored::SetPlacement& change = *record.add_mutations()->mutable_set_placement();
    change.set_file_id(file_id);
    *change.mutable_placement() = state.encode_stored_placement(comparison.placement);
  }
  stored::AdoptReplicas& adoption = comparison.adoption;
  const bool is_truncated =
      file == &unknown_file || truncate_epoch + epoch_gap_ > file->placement.epoch;
  if (differs) {
    adoption.set_size(std::max(comparison.end_offset, is_truncated ? truncate_size : file->size));
    const uint64_t unit = file->placement.stripe_unit;
    const uint64_t row_count = adoption.size() / (unit * file->stripes.size()) + 1;
    const uint64_t data_bytes =
        comparison.visible_bytes + comparison.lagging_stripe_count * row_count * unit;
    adoption.set_hole_bytes(adoption.size() - std::min(adoption.size(), data_bytes));
  }
  if (adoption.ByteSizeLong() > 0) {
    adoption.set_file_id(file_id);
    *record.add_mutations()->mutable_adopt_replicas() = adoption;
  }
  if (differs) {
    // A hole may be a stripe that no server has reported.
    stored::AddLoss& loss = add_loss(record, file_id, std::max<uint64_t>(adoption.size(), 1));
    if (comparison.may_mix_versions || comparison.may_have_stale_stripe() ||
        (is_truncated && comparison.min_truncate_epoch < truncate_epoch)) {
      *loss.mutable_unrecorded_range() = encode_range({0, loss.lost_end()});
      loss.set_unrecorded_stamp(term_.get_time());
    }
  } else if (const ByteRange range = comparison.overwritten_range; !range.is_empty()) {
    stored::AddLoss& loss = add_loss(record, file_id, range.end);
    *loss.mutable_unrecorded_range() = encode_range(range);
    loss.set_unrecorded_stamp(term_.get_time());
  }
  return decision;
}

}  // namespace leasefs::metadata
