#include "metadata/state/trash_table.h"

namespace leasefs::metadata {

uint64_t estimate_trash_entry_bytes(const stored::TrashEntry& entry) {
  constexpr uint64_t kBytesPerTrashEntry = 56;
  constexpr uint64_t kBytesPerAncestor = 20;
  uint64_t byte_count = kBytesPerTrashEntry + entry.path().size();
  for (const stored::TrashAncestor& ancestor : entry.ancestors()) {
    byte_count += kBytesPerAncestor + ancestor.access_acl().ByteSizeLong();
  }
  return byte_count;
}

bool TrashTable::add_entry(const stored::TrashEntry& entry) {
  const auto copy = std::make_shared<const stored::TrashEntry>(entry);
  if (!entries_.try_emplace(entry.entry_id(), copy).second) return false;
  path_index_.emplace(copy->path(), entry.entry_id());
  expiry_index_.emplace(entry.expiry_time_ns(), entry.entry_id());
  inode_index_.emplace(entry.file_id(), entry.entry_id());
  entry_bytes_ += estimate_trash_entry_bytes(entry);
  return true;
}

void TrashTable::remove_entry(uint64_t entry_id) {
  const auto entry = std::move(entries_.extract(entry_id).mapped());
  entry_bytes_ -= estimate_trash_entry_bytes(*entry);
  path_index_.erase({entry->path(), entry_id});
  expiry_index_.erase({entry->expiry_time_ns(), entry_id});
  inode_index_.erase({entry->file_id(), entry_id});
}

const stored::TrashEntry* TrashTable::find_latest_entry(FileId file_id) const {
  const auto position = inode_index_.upper_bound({file_id, UINT64_MAX});
  if (position == inode_index_.begin() || std::prev(position)->first != file_id) return nullptr;
  return find_entry(std::prev(position)->second);
}

const stored::TrashEntry* TrashTable::find_entry(uint64_t entry_id) const {
  const auto position = entries_.find(entry_id);
  return position == entries_.end() ? nullptr : position->second.get();
}

}  // namespace leasefs::metadata
