#include "metadata/namespace/pending_changes.h"

namespace leasefs::metadata {
namespace {

template <typename Key>
void decrement_count(absl::flat_hash_map<Key, size_t>& counts, const Key& key) {
  const auto position = counts.find(key);
  if (--position->second == 0) counts.erase(position);
}

}  // namespace

void PendingChanges::begin_record(const stored::Record& record) {
  RecordChanges& changes = records_.emplace_back();
  for (const stored::Mutation& mutation : record.mutations()) {
    if (!mutation.has_add_entry() && !mutation.has_remove_entry()) continue;
    const stored::Entry& entry =
        mutation.has_add_entry() ? mutation.add_entry() : mutation.remove_entry();
    const FileId directory_id = entry.directory_id();
    ++entry_counts_[changes.entries.emplace_back(directory_id, entry.name())];
    previous_attributes_.emplace(directory_id,
                                 encode_attributes(state_, state_.inodes.at(directory_id)));
  }
}

void PendingChanges::finish_record(const Effects& effects) {
  records_.back().inode_ids = effects.changed_inode_ids;
  for (const FileId file_id : effects.changed_inode_ids) ++inode_counts_[file_id];
}

void PendingChanges::remove_oldest_record() {
  for (const EntryKey& entry : records_.front().entries) {
    decrement_count(entry_counts_, entry);
    previous_attributes_.erase(previous_attributes_.lower_bound(entry.first));
  }
  for (const FileId file_id : records_.front().inode_ids) decrement_count(inode_counts_, file_id);
  records_.pop_front();
}

bool PendingChanges::is_step_durable(const ResolvedPath& step) const {
  if (step.name == "." || step.name == "..") return false;
  if (step.directory != nullptr &&
      entry_counts_.contains(EntryKey(step.directory->get_id(), step.name))) {
    return false;
  }
  return step.inode == nullptr ||
         (!step.inode->is_symlink() && !inode_counts_.contains(step.inode->get_id()));
}

pb::Attributes PendingChanges::encode_durable_attributes(const Inode& inode) const {
  const auto [first, last] = previous_attributes_.equal_range(inode.get_id());
  return first != last ? first->second : encode_attributes(state_, inode);
}

}  // namespace leasefs::metadata
