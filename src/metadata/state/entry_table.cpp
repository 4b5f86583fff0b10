#include "metadata/state/entry_table.h"

#include "metadata/state/state.h"

namespace leasefs::metadata {

FileId EntryTable::find_entry(FileId directory_id, std::string_view name) const {
  const Names* names = find_value(directories_, directory_id);
  const FileId* file_id =
      names != nullptr ? find_value(*names, absl::string_view(name.data(), name.size())) : nullptr;
  return file_id != nullptr ? *file_id : 0;
}

std::vector<NamedInode> EntryTable::list_entries(FileId directory_id, std::string_view start_after,
                                                 size_t max_count) const {
  std::vector<NamedInode> entries;
  const Names* names = find_value(directories_, directory_id);
  if (names == nullptr) return entries;
  for (auto next = names->upper_bound(std::string(start_after));
       next != names->end() && entries.size() < max_count; ++next) {
    entries.push_back({next->first, next->second});
  }
  return entries;
}

std::string EntryTable::skip_entries(FileId directory_id, std::string start_after,
                                     size_t max_count) const {
  const Names* names = find_value(directories_, directory_id);
  if (names == nullptr) return start_after;
  const auto first = names->upper_bound(start_after);
  auto end = first;
  for (; end != names->end() && max_count > 0; --max_count) ++end;
  return end == first ? start_after : std::prev(end)->first;
}

void EntryTable::set_entry(FileId directory_id, std::string_view name, FileId file_id) {
  Names& names = directories_[directory_id];
  if (file_id != 0) {
    names.insert_or_assign(std::string(name), file_id);
  } else if (names.erase(std::string(name)); names.empty()) {
    directories_.erase(directory_id);
  }
}

}  // namespace leasefs::metadata
