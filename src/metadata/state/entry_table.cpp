#include "metadata/state/entry_table.h"

#include "metadata/state/state.h"

namespace leasefs::metadata {
namespace {

constexpr size_t kNameOffset = 1 + sizeof(FileId);
constexpr size_t kMaxStoredPageSize = 2048;

std::string make_entry_key(FileId directory_id, std::string_view name) {
  return make_key(KeyKind::kEntry, directory_id).append(name);
}

// The stored names of one directory, in ascending order.
class StoredNames {
 public:
  StoredNames(Pager* pager, FileId directory_id, size_t page_size)
      : pager_(pager), directory_id_(directory_id), page_size_(page_size) {}

  // Returns the first one above `name`, which must not decrease between calls.
  std::optional<NamedInode> find_next(const std::string& name) {
    while (index_ < page_.size() && get_name() <= name) ++index_;
    if (index_ == page_.size() && pager_ != nullptr) {
      page_ = pager_->read_range({make_entry_key(directory_id_, name) + '\0',
                                  make_entry_key(directory_id_ + 1, ""), page_size_});
      index_ = 0;
      if (page_.size() < page_size_) pager_ = nullptr;
    }
    if (index_ == page_.size()) return std::nullopt;
    return NamedInode{std::string(get_name()), parse_key_id(page_[index_].value, 0)};
  }

 private:
  [[nodiscard]] std::string_view get_name() const {
    return std::string_view(page_[index_].key).substr(kNameOffset);
  }

  Pager* pager_;  // Null after the last page.
  FileId directory_id_;
  size_t page_size_;
  std::vector<KeyValue> page_;
  size_t index_ = 0;
};

}  // namespace

FileId EntryTable::find_entry(FileId directory_id, std::string_view name) const {
  for (const Directories* directories : {&changed_, &saving_}) {
    const Names* names = find_value(*directories, directory_id);
    if (names == nullptr) continue;
    if (const FileId* file_id = find_value(*names, absl::string_view(name.data(), name.size()))) {
      return *file_id;
    }
  }
  return may_be_stored(directory_id) ? find_stored_entry(directory_id, name) : 0;
}

FileId EntryTable::find_stored_entry(FileId directory_id, std::string_view name) const {
  std::string key = make_entry_key(directory_id, name);
  if (const FileId* file_id = find_value(lookups_[0], key)) return *file_id;
  if (auto lookup = lookups_[1].extract(key)) {
    return lookups_[0].insert(std::move(lookup)).position->second;
  }
  const uint64_t miss_count = pager_->get_miss_count();
  const std::optional<std::string> value = pager_->read_value(key);
  if (pager_->get_miss_count() != miss_count) return 0;
  return lookups_[0][std::move(key)] = value ? parse_key_id(*value, 0) : 0;
}

std::vector<NamedInode> EntryTable::list_entries(FileId directory_id, std::string_view start_after,
                                                 size_t max_count) const {
  std::vector<NamedInode> entries;
  StoredNames stored_names(may_be_stored(directory_id) ? pager_ : nullptr, directory_id,
                           std::min(max_count, kMaxStoredPageSize));
  const std::array layers{find_value(saving_, directory_id), find_value(changed_, directory_id)};
  for (std::string name(start_after); entries.size() < max_count;) {
    std::optional<NamedInode> next = stored_names.find_next(name);
    for (const Names* names : layers) {
      if (names == nullptr) continue;
      const auto change = names->upper_bound(name);
      if (change != names->end() && (!next || change->first <= next->name)) {
        next = {change->first, change->second};
      }
    }
    if (!next) break;
    name = next->name;
    if (next->file_id != 0) entries.push_back(std::move(*next));
  }
  return entries;
}

void EntryTable::set_entry(FileId directory_id, std::string_view name, FileId file_id) {
  Names& names = changed_[directory_id];
  if (file_id != 0 || pager_ != nullptr) {
    names.insert_or_assign(std::string(name), file_id);
  } else if (names.erase(std::string(name)); names.empty()) {
    changed_.erase(directory_id);
  }
  if (!may_be_stored(directory_id)) return;
  const std::string key = make_entry_key(directory_id, name);
  for (auto& lookups : lookups_) lookups.erase(key);
}

void EntryTable::encode_changes(BatchEncoder& batch) const {
  for (const auto& [directory_id, names] : changed_) {
    for (const auto& [name, file_id] : names) {
      std::string value;
      append_key_id(value, file_id);
      batch.add_change(make_entry_key(directory_id, name),
                       file_id != 0 ? std::optional<std::string_view>(value) : std::nullopt);
    }
  }
}

void EntryTable::evict_lookups(size_t max_count) {
  if (2 * lookups_[0].size() > max_count) lookups_[1] = std::exchange(lookups_[0], {});
}

}  // namespace leasefs::metadata
