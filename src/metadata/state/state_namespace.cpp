// The mutations of inodes and directory entries.
#include "metadata/state/record_applier.h"
#include "protocol/acl.h"
#include "protocol/lock_range.h"

namespace leasefs::metadata {
namespace {

// The estimates depend only on fields that never change, so a removal subtracts what was added.
constexpr uint64_t kBytesPerInode = 96;
constexpr uint64_t kBytesPerName = 20;
constexpr uint64_t kBytesPerFile = 32;

uint64_t estimate_inode_bytes(const Inode& inode) {
  return kBytesPerInode + (inode.is_regular() ? kBytesPerFile : 0) +
         inode.attributes.symlink_target().size() + count_acl_bytes(inode.attributes);
}

uint64_t estimate_name_bytes(std::string_view name, std::string_view value = {}) {
  return kBytesPerName + name.size() + value.size();
}

// `directory_id` has just entered or left the name_counts of `inode`.
void toggle_link(State& state, const Inode& inode, FileId directory_id) {
  const auto& counts = inode.name_counts;
  const auto lower = counts.lower_bound(directory_id);
  const auto upper = counts.upper_bound(directory_id);
  state.usage.toggle_link(inode.get_id(), directory_id,
                          {lower == counts.begin() ? 0 : std::prev(lower)->first,
                           upper == counts.end() ? 0 : upper->first});
}

// The inodes without a name that count toward the removed `directory_id` now count where it does.
void release_unlinked_inodes(State& state, FileId directory_id, Effects& effects) {
  if (state.usage.get_usage({pb::QUOTA_KIND_DIRECTORY, directory_id}).file_count == 0) return;
  const FileId outer_id = compute_charge(state, directory_id).directory_id;
  auto& charged_ids = state.usage.unlinked_file_directories;
  for (auto position = charged_ids.begin(); position != charged_ids.end();) {
    if (position->second != directory_id) {
      ++position;
      continue;
    }
    const UsageUpdate update(state, position->first);
    effects.changed_inode_ids.push_back(position->first);
    position->second = outer_id;
    position = outer_id == 0 ? charged_ids.erase(position) : std::next(position);
  }
}

}  // namespace

FileId find_entry(const State& state, const stored::Entry& entry) {
  return state.entries.find_entry(entry.directory_id(), entry.name());
}

Status RecordApplier::create_inode(const stored::CreateInode& change) {
  const FileId file_id = change.attributes().file_id();
  if (file_id == 0 || state_.inodes.contains(file_id)) {
    return make_error(ErrorCode::kCorrupt, "inode {} exists", file_id);
  }
  Inode inode{.attributes = change.attributes()};
  if (inode.is_directory()) inode.link_count = 1;  // The entry ".".
  if (inode.is_regular()) RETURN_IF_ERROR(create_file(file_id, change.file()));
  state_.namespace_bytes += estimate_inode_bytes(inode);
  if (inode.is_directory()) state_.usage.add_directory(file_id);
  state_.inodes.emplace(file_id, std::move(inode));
  state_.usage.add_charge(compute_charge(state_, file_id));
  return {};
}

Status RecordApplier::set_attributes(const stored::Attributes& attributes) {
  ASSIGN_OR_RETURN(Inode * inode, get_inode(attributes.file_id()));
  if ((attributes.mode() & S_IFMT) != (inode->attributes.mode() & S_IFMT)) {
    return make_error(ErrorCode::kCorrupt, "the type of inode {} changes", attributes.file_id());
  }
  const UsageUpdate update(state_, attributes.file_id());
  state_.namespace_bytes += count_acl_bytes(attributes) - count_acl_bytes(inode->attributes);
  inode->attributes = attributes;
  update_change_time(*inode);
  return {};
}

Status RecordApplier::add_entry(const stored::Entry& entry) {
  ASSIGN_OR_RETURN(Inode * directory, get_directory(entry));
  ASSIGN_OR_RETURN(Inode * inode, get_inode(entry.file_id()));
  if (!directory->is_directory() || inode->parent_id != 0 || entry.name().empty() ||
      entry.file_id() == 0 || find_entry(state_, entry) != 0) {
    return make_error(ErrorCode::kCorrupt, "inode {} cannot be linked into inode {}",
                      entry.file_id(), entry.directory_id());
  }
  state_.entries.set_entry(entry.directory_id(), entry.name(), entry.file_id());
  ++directory->entry_count;
  const UsageUpdate update(state_, entry.file_id());
  ++inode->link_count;
  if (inode->is_directory()) {
    RETURN_IF_ERROR(
        state_.usage.attach_directory(entry.file_id(), entry.directory_id(), entry.name()));
    inode->parent_id = entry.directory_id();
    ++directory->link_count;
  } else if (++inode->name_counts[entry.directory_id()] == 1) {
    toggle_link(state_, *inode, entry.directory_id());
  }
  charge_unlinked_file(entry.file_id(), 0);
  state_.namespace_bytes += estimate_name_bytes(entry.name());
  update_change_time(*inode);
  update_modify_time(*directory);
  return {};
}

Status RecordApplier::remove_entry(const stored::Entry& entry) {
  ASSIGN_OR_RETURN(Inode * directory, get_directory(entry));
  const FileId removed_id = find_entry(state_, entry);
  if (removed_id == 0) {
    return make_error(ErrorCode::kCorrupt, "directory {} lacks the removed entry",
                      entry.directory_id());
  }
  state_.entries.set_entry(entry.directory_id(), entry.name(), 0);
  --directory->entry_count;
  ASSIGN_OR_RETURN(Inode * inode, get_inode(removed_id));
  keep_require_complete(*inode);
  const UsageUpdate update(state_, inode->get_id());
  if (--inode->link_count == 0 || inode->is_directory()) {
    charge_unlinked_file(inode->get_id(), state_.usage.find_quota_directory(entry.directory_id()));
    charge_trash_directory(*inode);
  }
  if (inode->is_directory()) {
    state_.usage.detach_directory(inode->get_id());
    inode->parent_id = 0;
    --directory->link_count;
  } else if (--inode->name_counts[entry.directory_id()] == 0) {
    inode->name_counts.erase(entry.directory_id());
    toggle_link(state_, *inode, entry.directory_id());
  }
  state_.namespace_bytes -= estimate_name_bytes(entry.name());
  update_change_time(*inode);
  update_modify_time(*directory);
  deletion_candidates_.push_back(inode->get_id());
  return {};
}

Status RecordApplier::set_extended_attribute(const stored::ExtendedAttribute& change) {
  ASSIGN_OR_RETURN(Inode * inode, get_inode(change.file_id()));
  if (const auto previous = inode->extended_attributes.extract(change.name())) {
    state_.namespace_bytes -= estimate_name_bytes(change.name(), previous.mapped());
  }
  if (change.has_value()) {
    inode->extended_attributes[change.name()] = change.value();
    state_.namespace_bytes += estimate_name_bytes(change.name(), change.value());
  }
  update_change_time(*inode);
  return {};
}

Status RecordApplier::update_access_time(FileId file_id) {
  ASSIGN_OR_RETURN(Inode * inode, get_inode(file_id));
  if (record_.wall_time_ns() != 0) inode->attributes.set_access_time_ns(record_.wall_time_ns());
  return {};
}

void RecordApplier::update_change_time(Inode& inode) const {
  if (record_.wall_time_ns() != 0) inode.attributes.set_change_time_ns(record_.wall_time_ns());
}

void RecordApplier::update_modify_time(Inode& inode) const {
  if (record_.wall_time_ns() != 0) inode.attributes.set_modify_time_ns(record_.wall_time_ns());
  update_change_time(inode);
}

Status RecordApplier::retain_file(const stored::RetainFile& change) {
  RETURN_IF_ERROR(get_file(change.file_id()));
  if (change.is_retained()) {
    state_.retained_file_ids.insert(change.file_id());
  } else {
    state_.retained_file_ids.erase(change.file_id());
    deletion_candidates_.push_back(change.file_id());
  }
  return {};
}

Status RecordApplier::delete_inode_if_unused(FileId file_id) {
  const Inode* inode = state_.find_inode(file_id);
  if (inode == nullptr || state_.retained_file_ids.contains(file_id) ||
      state_.lost_files.contains(file_id)) {
    return {};
  }
  if (inode->is_directory() ? inode->parent_id != 0 : inode->link_count != 0) return {};
  if (inode->entry_count != 0) {
    return make_error(ErrorCode::kCorrupt, "removed directory {} is not empty", file_id);
  }
  if (inode->is_directory()) release_unlinked_inodes(state_, file_id, effects_);
  File* file = find_value(state_.files, file_id);
  if ((file != nullptr && !file->layout_ids.empty()) || state_.trash.has_inode(file_id)) return {};
  state_.usage.remove_charge(compute_charge(state_, file_id));
  remove_inode_policies(*inode);
  state_.namespace_bytes -= estimate_inode_bytes(*inode);
  for (const auto& [name, value] : inode->extended_attributes) {
    state_.namespace_bytes -= estimate_name_bytes(name, value);
  }
  if (file != nullptr) delete_file(*file);
  if (auto table = state_.locks.extract(file_id)) {
    for (const Lock& lock : table.mapped().get_locks()) {
      update_lock_count(lock.client_id, file_id, 0);
    }
    effects_.released_locks.push_back({file_id, kWholeLockRange});
  }
  state_.inodes.erase(file_id);
  return {};
}

}  // namespace leasefs::metadata
