#include "metadata/restore/inventory.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "metadata/placement/replica_tracker.h"
#include "metadata/restore/deleted_file_detector.h"
#include "metadata/restore/path_restriction.h"
#include "metadata/restore/restoration.h"
#include "metadata/restore/restored_times.h"

namespace leasefs::metadata {
namespace {

constexpr size_t kMaxNamedServerCount = 16;

bool is_finished_by(const StripeRecord& record, const pb::UncommittedTransaction& transaction) {
  const LayoutId layout_id = transaction.layout_id();
  if (record.kind == pb::RECORD_ABORT) {
    return record.first_operand <= layout_id && layout_id <= record.second_operand;
  }
  return record.kind == pb::RECORD_COMMIT && record.first_operand == layout_id &&
         transaction.transaction() <= record.second_operand;
}

// Adds the transactions of `entry` whose commit record can exist only in the lost history.
void add_uncommitted_ranges(const stored::Restoration& restoration, const Stripe& stripe,
                            const pb::InventoryEntry& entry, stored::RestoredStripe& restored) {
  RangeSet ranges = RangeSet::decode_ranges(restored.uncommitted_ranges());
  for (const pb::UncommittedTransaction& transaction : entry.uncommitted()) {
    const auto finishes = [&](const StripeRecord& record) {
      return is_finished_by(record, transaction);
    };
    if (transaction.layout_id() >= restoration.first_id() ||
        std::ranges::any_of(stripe.records, finishes))
      continue;
    restored.set_has_uncommitted_batches(true);
    if (transaction.layout_id() < restoration.first_open_layout_id()) continue;
    for (const pb::Range& range : transaction.ranges()) ranges.add_range(decode_range(range));
  }
  ranges.fill_shortest_gaps(kMaxLostRangeCount);
  restored.clear_uncommitted_ranges();
  ranges.encode_ranges(*restored.mutable_uncommitted_ranges());
}

// True if the last abort of `entry` is accepted, and a commit after a later restore has followed
// it.
bool is_abort_accepted(const stored::Restoration& restoration, const pb::InventoryEntry& entry) {
  const LayoutId accepted_id = restoration.accepted_layout_id();
  return accepted_id != 0 && entry.last_aborted_layout_id() == accepted_id &&
         entry.last_committed_layout_id() / kRestoreIdGap > accepted_id / kRestoreIdGap;
}

// Returns the number of the last restore that a record of `entry` follows, or 0. Within one
// history, it does not decrease with the version. `restoration` is any of the file's.
uint64_t compute_history_number(const stored::Restoration& restoration,
                                const pb::InventoryEntry& entry) {
  const uint64_t number =
      std::max(entry.last_committed_layout_id(), entry.last_aborted_layout_id()) / kRestoreIdGap;
  if (entry.truncate().epoch() == 0) return number;
  // A file's epochs count only the restores since its creation.
  const uint64_t sum =
      (restoration.first_id() / kRestoreIdGap) + get_generation(entry.truncate().epoch());
  return std::max(number, sum - std::min<uint64_t>(sum, get_generation(restoration.first_epoch())));
}

// Returns the last id that can follow restore `history_number`. No layout has it.
uint64_t make_history_id(uint64_t history_number) {
  return ((history_number + 1) * kRestoreIdGap) - 1;
}

// Returns the history number of the replica that `known` describes. It is a lower bound unless
// has_history_id() is true.
uint64_t get_history_number(const stored::RestoredStripe& known) {
  return known.last_aborted_layout_id() / kRestoreIdGap;
}

bool has_history_id(const stored::RestoredStripe& known) {
  return known.last_aborted_layout_id() == make_history_id(get_history_number(known));
}

// Makes the whole file a hidden lost range. Unlike MarkDiverged, it does not fork the file, so the
// stripes that are reported later are still adopted.
void mark_stripe_diverged(stored::RestoredStripe& restored) {
  restored.set_has_abort(true);
  restored.set_last_aborted_layout_id(make_history_id(get_history_number(restored)));
}

stored::RestoredStripe describe_newer_replica(const stored::Restoration& restoration,
                                              const Stripe& stripe,
                                              const pb::InventoryEntry& entry) {
  stored::RestoredStripe restored;
  restored.set_stripe(entry.stripe());
  restored.set_version(entry.version());
  restored.set_end_offset(std::max(entry.end_offset(), entry.growth().size()));
  if (entry.truncate().epoch() > restoration.epoch()) {
    *restored.mutable_truncate() = entry.truncate();
  }
  if (entry.last_aborted_layout_id() >= restoration.first_open_layout_id() &&
      !is_abort_accepted(restoration, entry)) {
    restored.set_has_abort(entry.loss_status() != pb::LOSS_NONE);
    restored.set_has_lossless_abort(!restored.has_abort());
  }
  if (const stored::RestoredStripe& known = find_restored_stripe(restoration, entry.stripe());
      known.has_last_permissions_number()) {
    restored.set_last_permissions_number(known.last_permissions_number());
  } else if (known.version() == 0 && restoration.has_last_permissions_number()) {
    restored.set_last_permissions_number(restoration.last_permissions_number());
  }
  restored.set_last_aborted_layout_id(
      restored.has_abort() ? entry.last_aborted_layout_id()
                           : make_history_id(compute_history_number(restoration, entry)));
  restored.set_used_stripe_count(entry.used_stripe_count());
  if (entry.has_visible_bytes()) restored.set_visible_bytes(entry.visible_bytes());
  add_uncommitted_ranges(restoration, stripe, entry, restored);
  return restored;
}

// For a file that is not forked. True if `entry` and the adopted replica of its stripe belong to
// different histories, and the one of the later history has no higher version.
bool conflicts_with_adopted_replica(const File& file, const pb::InventoryEntry& entry) {
  const stored::Restoration& restoration = file.restorations.back();
  const stored::RestoredStripe& known = find_restored_stripe(restoration, entry.stripe());
  if (known.version() == 0) return false;
  const uint64_t number = compute_history_number(restoration, entry);
  if (number < get_history_number(known)) return entry.version() >= known.version();
  return number > get_history_number(known) && has_history_id(known) &&
         entry.version() <= known.version();
}

// True if the last restoration of `file`, which is not forked, has adopted a replica of `stripe`
// that has no record from after the previous restoration.
bool has_adopted_late_replica(const File& file, uint32_t stripe) {
  if (file.restorations.size() < 2) return false;
  const stored::RestoredStripe& known = find_restored_stripe(file.restorations.back(), stripe);
  return known.version() > 0 && has_history_id(known) &&
         get_history_number(known) < file.restorations.rbegin()[1].first_id() / kRestoreIdGap;
}

// For a file that is not forked. True if `entry` is ahead, and its adoption needs a mark.
bool may_supersede_other_history(const File& file, const pb::InventoryEntry& entry) {
  const stored::Restoration& restoration = file.restorations.back();
  const stored::RestoredStripe& known = find_restored_stripe(restoration, entry.stripe());
  if (known.has_abort() && has_history_id(known)) return true;
  if (file.restorations.size() < 2) return false;
  const stored::Restoration& previous = file.restorations.rbegin()[1];
  if (find_missed_restoration(file, entry) == &previous) {
    // A stripe without a version gets no record of a truncate.
    return find_restored_stripe(previous, entry.stripe()).version() == 0;
  }
  return has_adopted_late_replica(file, entry.stripe()) &&
         compute_history_number(restoration, entry) == previous.first_id() / kRestoreIdGap;
}

// For a file that is not forked. Returns nullopt if `entry` adds nothing.
std::optional<stored::RestoredStripe> merge_entry(const File& file, ServerId server_id,
                                                  const pb::InventoryEntry& entry) {
  const stored::Restoration& restoration = file.restorations.back();
  const Stripe& stripe = file.stripes[entry.stripe()];
  if (entry.version() > stripe.version) {
    stored::RestoredStripe newer = describe_newer_replica(restoration, stripe, entry);
    if (may_supersede_other_history(file, entry)) mark_stripe_diverged(newer);
    return newer;
  }
  if (entry.version() < stripe.get_trimmed_version()) return std::nullopt;
  stored::RestoredStripe known = find_restored_stripe(restoration, entry.stripe());
  known.set_stripe(entry.stripe());
  stored::RestoredStripe merged = known;
  auto& unreadable_ids = *merged.mutable_unreadable_server_ids();
  unreadable_ids.erase(std::ranges::remove(unreadable_ids, server_id).begin(),
                       unreadable_ids.end());
  add_uncommitted_ranges(restoration, stripe, entry, merged);
  if (merged.SerializeAsString() == known.SerializeAsString()) return std::nullopt;
  return merged;
}

// True if `file` has the mode and owner of `permissions`, and no less restricted directories.
bool has_same_permissions(const State& state, const File& file,
                          const pb::LastPermissions& permissions) {
  const stored::Attributes& attributes = state.find_inode(file.id)->attributes;
  const StripeRecord owner_record = make_owner_record(attributes.user_id(), attributes.group_id());
  return permissions.has_owner() && permissions.owner() == owner_record.second_operand &&
         permissions.mode() == (attributes.mode() & ACCESSPERMS) &&
         compute_exposed_mode_bits(state, file, permissions.number()) == 0;
}

// True if neither history of `restoration` has truncated the file, `newer` has only commits, and
// the histories have not both recorded new permissions that differ.
bool are_histories_compatible(const State& state, const File& file,
                              const stored::Restoration& restoration,
                              const pb::InventoryEntry& entry,
                              const stored::RestoredStripe& newer) {
  const bool have_permissions_diverged =
      newer.has_last_permissions_number() &&
      entry.permissions().number() > newer.last_permissions_number() &&
      !has_same_permissions(state, file, entry.permissions());
  return !restoration.is_truncated() && !have_permissions_diverged && !newer.has_truncate() &&
         !newer.has_abort() && newer.uncommitted_ranges().empty();
}

// True if the two histories of a forked `restoration` are compatible, and have only committed to
// different stripes.
bool are_histories_disjoint(const State& state, const File& file,
                            const stored::Restoration& restoration, const pb::InventoryEntry& entry,
                            const stored::RestoredStripe& newer) {
  return file.stripes[newer.stripe()].version ==
             find_restored_stripe(restoration, newer.stripe()).version() &&
         are_histories_compatible(state, file, restoration, entry, newer);
}

// True if `entry`, which is ahead of the fork of `restoration`, may have been adopted between the
// backup and the last restore. `file` is not forked since that restore.
bool may_have_been_adopted(const State& state, const File& file,
                           const stored::Restoration& restoration, const pb::InventoryEntry& entry,
                           const stored::RestoredStripe& newer) {
  if (&restoration + 1 != &file.restorations.back()) return false;
  if (!has_adopted_late_replica(file, entry.stripe())) {
    return are_histories_disjoint(state, file, restoration, entry, newer);
  }
  return entry.version() <= file.stripes[entry.stripe()].version ||
         are_histories_compatible(state, file, restoration, entry, newer);
}

// True if the metadata has seen the version of `entry` on this server: a record is trimmed only
// once every writable replica has it.
bool is_version_confirmed(const File& file, ServerId server_id, const pb::InventoryEntry& entry) {
  const StripePlacement stripe = file.placement.stripes[entry.stripe()];
  const ReplicaPlacement* replica = find_replica(stripe, server_id);
  return replica != nullptr && replica->state == pb::REPLICA_IN_SYNC &&
         entry.version() == file.stripes[entry.stripe()].get_trimmed_version();
}

// False if only records that change no byte have followed the backup.
bool may_have_changed_content(const stored::Restoration& restoration,
                              const pb::InventoryEntry& entry,
                              const stored::RestoredStripe& newer) {
  const LayoutId layout_id = entry.last_committed_layout_id();
  const bool is_layout_unknown = layout_id == 0 && entry.end_offset() > 0;
  return is_layout_unknown || layout_id >= restoration.first_open_layout_id() ||
         newer.has_truncate() || newer.end_offset() > restoration.size() ||
         !newer.uncommitted_ranges().empty();
}

// True if the later records of `entry` neither change `file` nor show a missing stripe.
bool is_replica_redundant(const State& state, const File& file,
                          const stored::Restoration& restoration, const pb::InventoryEntry& entry,
                          const stored::RestoredStripe& newer) {
  const auto known_stripe_count =
      file.is_restored
          ? std::ssize(file.stripes.get_entries())
          : std::ranges::count_if(restoration.stripes(), &stored::RestoredStripe::version);
  return &restoration == &file.restorations.back() &&
         !may_have_changed_content(restoration, entry, newer) &&
         entry.last_aborted_layout_id() < restoration.first_open_layout_id() &&
         entry.used_stripe_count() <= known_stripe_count &&
         (entry.permissions().number() == 0 ||
          has_same_permissions(state, file, entry.permissions()));
}

pb::ReportInventory::Action keep_replica(Term& term, const File& file, ServerId server_id,
                                         const pb::InventoryEntry& entry,
                                         const std::optional<stored::RestoredStripe>& newer) {
  const StripePlacement stripe = file.placement.stripes[entry.stripe()];
  // An earlier release may have dropped them from a mirror that has reported the same version.
  const bool has_newer_permissions =
      (newer || file.is_restored) && entry.permissions().number() > file.permissions_number;
  if (!newer && !has_newer_permissions && find_replica(stripe, server_id) != nullptr) {
    return pb::ReportInventory::KEEP;
  }
  stored::Record record;
  stored::AdoptReplica& change = *record.add_mutations()->mutable_adopt_replica();
  change.set_file_id(file.id);
  change.set_stripe(entry.stripe());
  change.set_server_id(server_id);
  if (newer) *change.mutable_newer() = *newer;
  if (has_newer_permissions) *change.mutable_permissions() = entry.permissions();
  const stored::Settings& settings = term.state.settings;
  if (newer && file.is_restored &&
      !may_have_changed_content(file.restorations.back(), entry, *newer)) {
    change.set_modify_time_ns(term.state.find_inode(file.id)->attributes.modify_time_ns());
  } else if (newer && file.is_restored && entry.has_last_stamp() && settings.has_stamp_mapping()) {
    change.set_modify_time_ns(
        convert_stamp_to_wall_time(settings.stamp_mapping(), entry.last_stamp()));
  }
  term.add_epoch_fence(record, file);
  term.write_record(std::move(record));
  return pb::ReportInventory::KEEP;
}

pb::ReportInventory::Action reject_replica(Term& term, const File& file, ServerId server_id,
                                           const pb::InventoryEntry& entry) {
  spdlog::error(
      "file {} has diverged: {} has version {} of stripe {} from before the restore, and the file "
      "has been changed since without it. That replica is set aside, and the file is incomplete",
      file.id, term.state.get_server(server_id).name(), entry.version(), entry.stripe());
  mark_file_diverged(term, file, entry.end_offset());
  return pb::ReportInventory::SET_ASIDE;
}

// For a file that is not forked.
pb::ReportInventory::Action reject_conflicting_replica(Term& term, const File& file,
                                                       ServerId server_id,
                                                       const pb::InventoryEntry& entry) {
  spdlog::error(
      "file {} has diverged: {} has version {} of stripe {}, and an earlier restore separates it "
      "from the adopted replica. That replica is set aside, and the file is incomplete",
      file.id, term.state.get_server(server_id).name(), entry.version(), entry.stripe());
  stored::RestoredStripe known = find_restored_stripe(file.restorations.back(), entry.stripe());
  mark_stripe_diverged(known);
  // The change names a server of the placement, so that it adds no replica.
  const StripePlacement stripe = file.placement.stripes[entry.stripe()];
  pb::InventoryEntry key;
  key.set_stripe(entry.stripe());
  keep_replica(term, file, stripe.replicas.front().server_id, key, known);
  return pb::ReportInventory::SET_ASIDE;
}

}  // namespace

void mark_file_diverged(Term& term, const File& file, uint64_t end_offset) {
  stored::Record record;
  stored::MarkDiverged& change = *record.add_mutations()->mutable_mark_diverged();
  change.set_file_id(file.id);
  change.set_end_offset(end_offset);
  term.add_epoch_fence(record, file);
  term.write_record(std::move(record));
}

pb::ReportInventory::Action process_inventory_entry(Term& term, ServerId server_id,
                                                    const pb::InventoryEntry& entry) {
  const File* file = term.state.find_file(entry.file_id());
  if (file == nullptr || entry.stripe() >= file->stripes.size()) return pb::ReportInventory::KEEP;
  const Stripe& stripe = file->stripes[entry.stripe()];
  const auto keep = [&](const std::optional<stored::RestoredStripe>& newer) {
    return keep_replica(term, *file, server_id, entry, newer);
  };
  const auto reject = [&] { return reject_replica(term, *file, server_id, entry); };

  const stored::Restoration* restoration = find_missed_restoration(*file, entry);
  if (restoration == nullptr) return entry.version() > stripe.version ? reject() : keep({});
  // A writer may have relied on the size and the bytes that it saw.
  const bool is_written = may_have_uncommitted_batches(*file);
  const bool is_last_restoration = restoration == &file->restorations.back();
  if (file->is_restored && is_last_restoration) {
    if (conflicts_with_adopted_replica(*file, entry)) {
      return is_written ? reject() : reject_conflicting_replica(term, *file, server_id, entry);
    }
    if (!is_written) return keep(merge_entry(*file, server_id, entry));
    if (entry.version() <= stripe.version) return keep({});
  } else if (entry.version() <= find_restored_stripe(*restoration, entry.stripe()).version()) {
    return keep({});
  }
  if (restoration->is_emptied()) return pb::ReportInventory::REMOVE;
  const stored::RestoredStripe newer = describe_newer_replica(*restoration, stripe, entry);
  if (is_last_restoration) {
    if (!is_written && are_histories_disjoint(term.state, *file, *restoration, entry, newer)) {
      return keep(newer);
    }
  } else if (is_version_confirmed(*file, server_id, entry)) {
    return keep({});
  } else if (file->is_restored && !is_written &&
             may_have_been_adopted(term.state, *file, *restoration, entry, newer)) {
    return keep(merge_entry(*file, server_id, entry));
  }
  return is_replica_redundant(term.state, *file, *restoration, entry, newer)
             ? pb::ReportInventory::SET_ASIDE
             : reject();
}

pb::ReportInventory::Action process_unreadable_replica(Term& term, ServerId server_id,
                                                       const pb::InventoryEntry& entry) {
  const File* file = term.state.find_file(entry.file_id());
  if (file == nullptr || !file->is_restored || entry.stripe() >= file->stripes.size() ||
      file->stripes[entry.stripe()].version > 0) {
    return pb::ReportInventory::KEEP;
  }
  stored::RestoredStripe known = find_restored_stripe(file->restorations.back(), entry.stripe());
  if (std::ranges::count(known.unreadable_server_ids(), server_id) > 0) {
    return pb::ReportInventory::KEEP;
  }
  known.set_stripe(entry.stripe());
  known.add_unreadable_server_ids(server_id);
  return keep_replica(term, *file, server_id, entry, known);
}

bool is_inventory_missing(const stored::Server& server) {
  return server.inventory() == stored::INVENTORY_AWAITED ||
         server.inventory() == stored::INVENTORY_ABANDONED;
}

bool has_awaited_server(const State& state) {
  return std::ranges::any_of(state.unreported_server_ids, [&](ServerId server_id) {
    return state.get_server(server_id).inventory() == stored::INVENTORY_AWAITED;
  });
}

bool may_have_unreported_commit(const State& state, const File& file) {
  if (!file.is_restored) return false;
  std::set<std::string_view> domains;
  size_t unknown_domain_count = 0;
  for (const ServerId server_id : state.unreported_server_ids) {
    const stored::Server& server = state.get_server(server_id);
    // The domain may have changed after the backup. A registration sets it and `boot_id`.
    if (server.inventory() == stored::INVENTORY_AWAITED && server.boot_id() == 0) {
      ++unknown_domain_count;
    } else {
      domains.insert(server.failure_domain());
    }
  }
  return domains.size() + unknown_domain_count >= file.mirror_count;
}

bool may_lack_stripe(const State& state, const File& file) {
  if (!may_have_unreported_commit(state, file) ||
      std::ranges::none_of(file.restorations.back().stripes(), &stored::RestoredStripe::version)) {
    return false;
  }
  const uint64_t last_index = file.size / file.placement.stripe_unit;
  for (uint32_t index = 0; index < file.stripes.size() && index <= last_index; ++index) {
    if (file.stripes[index].version == 0) return true;
  }
  return false;
}

std::string describe_missing_reports(const State& state, const File& file) {
  std::vector<std::string_view> names;
  for (const ServerId server_id : state.unreported_server_ids) {
    const stored::Server& server = state.get_server(server_id);
    if (!server.is_draining() || server.inventory() == stored::INVENTORY_AWAITED) {
      names.push_back(server.name());
    }
  }
  const size_t server_count = names.size();
  names.resize(std::min(server_count, kMaxNamedServerCount));
  return fmt::format(
      "file {} is from a backup, and {} data servers that may hold later data of it have not "
      "reported all their disks since the restore ({}); start each with its disks, or run `leasefs "
      "drain` on it if its data is lost",
      file.id, server_count, fmt::join(names, ", "));
}

Status check_inventories(const State& state, const File& file) {
  const bool needs_awaited_report =
      has_awaited_server(state) &&
      (may_have_unreported_commit(state, file) || is_deletion_suspected(state, file));
  if (!needs_awaited_report && !may_lack_stripe(state, file)) return {};
  return make_error(ErrorCode::kRetryLater, "{}", describe_missing_reports(state, file));
}

}  // namespace leasefs::metadata
