#include "metadata/trash/trash_records.h"

#include "metadata/namespace/metadata_space.h"
#include "metadata/trash/trash_ancestors.h"

namespace leasefs::metadata {

FileId find_retention_directory(const State& state, FileId directory_id) {
  if (state.trash.retention_times.empty()) return 0;
  while (directory_id != 0 && !state.trash.retention_times.contains(directory_id)) {
    directory_id = state.usage.get_parent_id(directory_id);
  }
  return directory_id;
}

Status add_trash_entry(stored::Record& record, const Term& term, const pb::Credentials& credentials,
                       const ResolvedPath& path) {
  const State& state = term.state;
  const FileId directory_id = path.directory->get_id();
  const FileId retention_id = find_retention_directory(
      state, path.inode->is_directory() ? path.inode->get_id() : directory_id);
  const int64_t retention_ns = retention_id != 0 ? state.trash.retention_times.at(retention_id) : 0;
  if (retention_ns == 0) return {};
  RETURN_IF_ERROR(check_metadata_space(term, Growth::kTrashEntry));
  std::string full_path = append_name(state.usage.get_path(directory_id).value_or("/"), path.name);
  if (full_path.size() > kMaxPathLength) {
    constexpr std::string_view kEllipsis = "/...";
    full_path.replace(0, full_path.size() - kMaxPathLength + kEllipsis.size(), kEllipsis);
  }
  stored::TrashEntry& entry = *record.add_mutations()->mutable_add_trash_entry();
  entry.set_entry_id(term.allocate_id(record));
  entry.set_file_id(path.inode->get_id());
  entry.set_path(std::move(full_path));
  entry.set_deleting_user_id(credentials.user_id());
  entry.set_directory_user_id(path.directory->attributes.user_id());
  entry.set_delete_time_ns(term.runtime.get_wall_time_ns());
  entry.set_expiry_time_ns(entry.delete_time_ns() + retention_ns);
  entry.set_expiry_cluster_time(term.get_time() + retention_ns);
  record_ancestors(state, *path.directory, entry);
  return {};
}

bool is_only_in_trash(const State& state, const Inode& inode) {
  if (inode.is_directory()) return inode.parent_id == 0;
  if (inode.link_count > 0 || state.retained_file_ids.contains(inode.get_id())) return false;
  const File* file = state.find_file(inode.get_id());
  return file == nullptr || file->layout_ids.empty();
}

std::string append_name(std::string directory_path, std::string_view name) {
  if (!directory_path.ends_with('/')) directory_path += '/';
  return directory_path.append(name);
}

}  // namespace leasefs::metadata
