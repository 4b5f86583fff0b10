#include "metadata/quota/pending_deletions.h"

#include <algorithm>

namespace leasefs::metadata {
namespace {

// Like Grace::get_retention_end_time(), but returns the end of grace while no file is retained for
// the silent clients: their eviction would delete nothing that the retention keeps.
LocalTime get_effective_retention_end_time(const Term& term, const Grace& grace) {
  const auto is_silent = [](const auto& entry) {
    return entry.second.is_silent() && !entry.second.identity.is_expired();
  };
  if (grace.has_unknown_readers() && grace.get_unreclaimed_count() == 0 &&
      term.state.retained_file_ids.empty() && std::ranges::any_of(term.state.clients, is_silent)) {
    return term.runtime.get_time() - term.get_age() + grace.get_duration();
  }
  return grace.get_retention_end_time();
}

}  // namespace

PendingDeletions::PendingDeletions(Term& term, Grace& grace) : term_(term), grace_(grace) {
  // Only a layout or a retention keeps such a file. The order of the calls has no effect.
  for (const auto& [layout_id, layout] : term.state.layouts) {
    add_file(layout.file_id, /*is_inherited=*/true);
  }
  for (const FileId file_id : term.state.retained_file_ids)
    add_file(file_id, /*is_inherited=*/true);
  term.add_observer([this](const Effects& effects) { handle_effects(effects); });
}

void PendingDeletions::handle_effects(const Effects& effects) {
  for (const File& file : effects.deleted_files) {
    const auto node = files_.extract(file.id);
    if (!node) continue;
    const PendingFile& pending = node.mapped();
    if (!pending.is_inherited && term_.runtime.get_time() < pending.unlink_time + kTimeout) {
      count_unlinked_bytes(file, -1);
    }
    deleted_.notify_all();
  }
  for (const FileId file_id : effects.changed_inode_ids) add_file(file_id, /*is_inherited=*/false);
}

void PendingDeletions::add_file(FileId file_id, bool is_inherited) {
  const State& state = term_.state;
  const Inode* inode = state.find_inode(file_id);
  if (inode == nullptr || !inode->is_regular() || inode->link_count != 0 ||
      state.trash.has_inode(file_id)) {
    return;
  }
  const PendingFile file{.unlink_time = term_.runtime.get_time(), .is_inherited = is_inherited};
  const auto [position, is_new] = files_.try_emplace(file_id, file);
  if (is_new && !is_inherited) count_unlinked_bytes(state.files.at(file_id), 1);
  position->second.has_quota = !state.usage.list_quotas(compute_charge(state, file_id)).empty();
  had_file_during_grace_ |= is_inherited || grace_.has_unknown_readers();
}

Duration PendingDeletions::get_remaining_time(const PendingFile& file) const {
  return std::max(file.unlink_time, get_effective_retention_end_time(term_, grace_)) + kTimeout -
         term_.runtime.get_time();
}

void PendingDeletions::count_unlinked_bytes(const File& file, int sign) {
  for (const auto& entry : file.stripes.get_entries()) {
    const auto byte_count = static_cast<int64_t>(estimate_replica_bytes(file, entry.index));
    const StripePlacement placement = file.placement.stripes[entry.index];
    for (const ReplicaPlacement& replica : placement.replicas) {
      term_.space_ledger.get_removals(replica.server_id).add_unlinked_bytes(sign * byte_count);
    }
  }
}

bool PendingDeletions::has_file_unlinked_before(LocalTime time) const {
  grace_.forget_silent_readers();
  return std::ranges::any_of(files_, [&](const auto& entry) {
    return entry.second.unlink_time <= time && get_remaining_time(entry.second) > 0s;
  });
}

bool PendingDeletions::has_deletion_delayed_by_failover() const {
  grace_.forget_silent_readers();
  return had_file_during_grace_ &&
         term_.runtime.get_time() < get_effective_retention_end_time(term_, grace_) + kTimeout;
}

Task<bool> PendingDeletions::wait_for_deletions() {
  std::vector<std::pair<FileId, PendingFile>> pending;
  for (const auto& [file_id, file] : files_) {
    if (file.has_quota && get_remaining_time(file) > 0s) pending.emplace_back(file_id, file);
  }
  bool has_deletion = false;
  for (const auto& [file_id, file] : pending) {
    while (files_.contains(file_id)) {
      grace_.forget_silent_readers();
      const Duration remaining_time = get_remaining_time(file);
      if (remaining_time <= 0s) break;
      co_await deleted_.wait(remaining_time);
    }
    has_deletion |= !files_.contains(file_id);
  }
  co_return has_deletion;
}

}  // namespace leasefs::metadata
