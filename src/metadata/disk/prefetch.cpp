#include "metadata/disk/prefetch.h"

#include <absl/strings/str_split.h>

#include "metadata/disk/disk_operation.h"
#include "metadata/namespace/path_resolution.h"

namespace leasefs::metadata {
namespace {

// Each round advances a path by a step. The rest of a deeper one is read on the logic thread.
constexpr int kMaxPrefetchRoundCount = 512;
constexpr Duration kPrefetchTimeout = 30s;
constexpr size_t kPrefetchedFileCount = 256;

// An error shows again when the logic thread repeats the read.
void warm_store_cache(KeyValueReader& reader, const std::vector<KeyRange>& reads) {
  for (const KeyRange& range : reads) {
    if (range.end_key.empty()) {
      std::ignore = reader.read_value(range.first_key, ReadMode::kBlocking);
    } else {
      std::ignore = reader.read_range(range, ReadMode::kBlocking);
    }
  }
}

// A faster resolve_path(), without checks. Returns nothing for a path with a symbolic link, "." or
// "..". Otherwise it returns the last inode that exists, and whether the path names that.
std::optional<std::pair<const Inode*, bool>> touch_plain_path(const State& state,
                                                              const pb::Location& location) {
  const bool starts_at_root = location.base_id() == 0 || location.path().starts_with('/');
  const Inode* inode = state.find_inode(location.base_id() == 0 ? kRootId : location.base_id());
  if (inode != nullptr && starts_at_root) inode = state.find_inode(kRootId);
  for (const absl::string_view name : absl::StrSplit(location.path(), '/', absl::SkipEmpty())) {
    if (inode == nullptr || !inode->is_directory()) return std::pair(inode, false);
    if (name == "." || name == "..") return std::nullopt;
    const Inode* next =
        state.find_inode(state.entries.find_entry(inode->get_id(), {name.data(), name.size()}));
    if (next == nullptr) return std::pair(inode, false);
    if (next->is_symlink()) return std::nullopt;
    inode = next;
  }
  return std::pair(inode, true);
}

void touch_entry(const State& state, const stored::Entry& entry) {
  touch_inode(state, entry.directory_id());
  touch_inode(state, entry.file_id());
  touch_inode(state, find_entry(state, entry));
}

// The files of the other mutations are pinned.
void touch_mutation(const State& state, const stored::Mutation& mutation) {
  if (mutation.has_add_entry()) return touch_entry(state, mutation.add_entry());
  if (mutation.has_remove_entry()) return touch_entry(state, mutation.remove_entry());
  if (mutation.has_remove_trash_entry()) {
    return touch_trash_entry(state, mutation.remove_trash_entry());
  }
  // An unset mutation has the id 0.
  touch_inode(state, mutation.set_attributes().file_id() | mutation.add_layout().file_id() |
                         mutation.set_extended_attribute().file_id() |
                         mutation.set_size().file_id() | mutation.set_placement().file_id() |
                         mutation.set_replica_state().file_id() | mutation.set_lock().file_id() |
                         mutation.remove_lost_file() | mutation.adopt_replicas().file_id() |
                         mutation.put_lost_file().file_id());
}

}  // namespace

// The background thread only fills the cache of the store. Its results could be out of date when
// the logic thread gets them.
Task<> prefetch_state(Runtime& runtime, const State& state, std::function<void()> touch) {
  for (int round = 0; round < kMaxPrefetchRoundCount && state.pager != nullptr; ++round) {
    std::vector<KeyRange> reads = state.pager->probe_reads(touch);
    if (reads.empty()) break;
    co_await run_disk_operation(runtime, kPrefetchTimeout,
                                [reader = state.pager->get_reader(), reads = std::move(reads)] {
                                  warm_store_cache(*reader, reads);
                                });
  }
}

Task<> prefetch_next_files(Runtime& runtime, const State& state,
                           std::span<const FileIdSource* const> sources, FileId last_id) {
  const auto touch_files = [&](size_t count) {
    for (FileId id = last_id; count > 0 && (id = find_next_of_any(sources, id)) != 0; --count) {
      std::ignore = state.find_file(id);
      std::ignore = state.find_inode(id);
    }
  };
  if (!needs_prefetch(state, [&] { touch_files(1); })) co_return;
  co_await prefetch_state(runtime, state, [&] { touch_files(kPrefetchedFileCount); });
}

const Inode* touch_location(const State& state, const pb::Location& location, bool may_change) {
  if (location.path().size() > kMaxPathLength) return nullptr;
  if (const auto plain = touch_plain_path(state, location)) {
    const auto [inode, is_named] = *plain;
    if (inode == nullptr) return nullptr;
    if (may_change) {
      touch_inode(state, inode->get_id());
    } else if (inode->is_regular()) {
      std::ignore = state.files.find_object(inode->get_id());
    }
    return is_named ? inode : nullptr;
  }
  const Inode* last_inode = nullptr;
  FileId directory_id = 0;
  const auto touch_step = [&](const ResolvedPath& step) {
    last_inode = step.inode;
    if (step.directory != nullptr) directory_id = step.directory->get_id();
    if (step.inode == nullptr) return;
    if (step.inode->is_regular()) std::ignore = state.find_file(step.inode->get_id());
    // The name of a symbolic link may change too.
    if (may_change && step.inode->is_symlink()) touch_inode(state, step.inode->get_id());
  };
  std::ignore = resolve_path(state, pb::Credentials::default_instance(), location,
                             /*follow_symlink=*/true, std::ref(touch_step));
  if (may_change) touch_inode(state, last_inode != nullptr ? last_inode->get_id() : directory_id);
  return last_inode;
}

std::vector<const Inode*> touch_directory_page(const State& state, FileId directory_id,
                                               std::string_view start_after, size_t entry_count) {
  std::vector<const Inode*> directories;
  for (const NamedInode& entry :
       state.entries.list_entries(directory_id, start_after, entry_count)) {
    const Inode* inode = state.find_inode(entry.file_id);
    if (inode == nullptr) continue;
    if (inode->is_regular()) std::ignore = state.find_file(entry.file_id);
    if (inode->is_directory()) directories.push_back(inode);
  }
  return directories;
}

void touch_trash_entry(const State& state, uint64_t entry_id) {
  const stored::TrashEntry* entry = state.trash.find_entry(entry_id);
  if (entry == nullptr) return;
  touch_inode(state, entry->file_id());
  for (const stored::TrashAncestor& ancestor : entry->ancestors()) {
    touch_inode(state, ancestor.file_id());
  }
}

void touch_record(const State& state, const stored::Record& record) {
  for (const stored::Mutation& mutation : record.mutations()) touch_mutation(state, mutation);
}

}  // namespace leasefs::metadata
