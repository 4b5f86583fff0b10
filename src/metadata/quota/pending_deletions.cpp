#include "metadata/quota/pending_deletions.h"

#include <algorithm>

namespace leasefs::metadata {

PendingDeletions::PendingDeletions(Term& term) : term_(term) {
  term.add_observer([this](const Effects& effects) { handle_effects(effects); });
}

void PendingDeletions::handle_effects(const Effects& effects) {
  for (const File& file : effects.deleted_files) {
    const auto node = files_.extract(file.id);
    if (!node) continue;
    if (term_.runtime.get_time() < node.mapped().deadline) count_unlinked_bytes(file, -1);
    deleted_.notify_all();
  }
  const State& state = term_.state;
  for (const FileId file_id : effects.changed_inode_ids) {
    const Inode* inode = state.find_inode(file_id);
    if (inode != nullptr && inode->is_regular() && inode->link_count == 0 &&
        !state.trash.has_inode(file_id)) {
      const PendingFile file{.deadline = term_.runtime.get_time() + kTimeout};
      const auto [position, is_new] = files_.try_emplace(file_id, file);
      if (is_new) count_unlinked_bytes(state.files.at(file_id), 1);
      position->second.has_quota = !state.usage.list_quotas(compute_charge(state, file_id)).empty();
    }
  }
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
  const LocalTime now = term_.runtime.get_time();
  return std::ranges::any_of(files_, [&](const auto& entry) {
    return now < entry.second.deadline && entry.second.deadline <= time + kTimeout;
  });
}

Task<bool> PendingDeletions::wait_for_deletions() {
  std::vector<std::pair<FileId, LocalTime>> pending;
  for (const auto& [file_id, file] : files_) {
    if (file.has_quota && file.deadline > term_.runtime.get_time()) {
      pending.emplace_back(file_id, file.deadline);
    }
  }
  bool has_deletion = false;
  for (const auto& [file_id, deadline] : pending) {
    while (files_.contains(file_id) && deadline > term_.runtime.get_time()) {
      co_await deleted_.wait(deadline - term_.runtime.get_time());
    }
    has_deletion |= !files_.contains(file_id);
  }
  co_return has_deletion;
}

}  // namespace leasefs::metadata
