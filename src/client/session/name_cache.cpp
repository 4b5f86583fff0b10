#include "client/session/name_cache.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

namespace leasefs::client {
namespace {

std::vector<std::string> split_names(const pb::Location& location) {
  return absl::StrSplit(location.path(), '/');
}

}  // namespace

std::optional<pb::StatPath::Reply> NameCache::find_path(uint32_t user_id,
                                                        const pb::Location& location) const {
  pb::StatPath::Reply reply;
  const Directory* directory = nullptr;
  FileId file_id = location.base_id() == 0 ? kRootId : location.base_id();
  for (std::string& name : split_names(location)) {
    directory = find_directory(file_id);
    if (directory == nullptr || !directory->attributes) return std::nullopt;
    const auto entry = directory->entries.find(EntryKey(user_id, std::move(name)));
    if (entry == directory->entries.end()) return std::nullopt;
    *reply.add_steps() = *directory->attributes;
    file_id = entry->second;
  }
  if (directory == nullptr || !directory->files.contains(file_id)) return std::nullopt;
  *reply.add_steps() = directory->files.at(file_id);
  return reply;
}

const pb::Attributes* NameCache::find_file(FileId file_id) const {
  const auto position = file_directories_.find(file_id);
  const Directory* directory =
      position == file_directories_.end() ? nullptr : find_directory(position->second);
  return directory == nullptr ? nullptr : &directory->files.at(file_id);
}

void NameCache::store_path(uint32_t user_id, const pb::Location& location,
                           const pb::StatPath::Reply& reply, LocalTime request_time) {
  limit_entry_count();
  bool is_leased = reply.is_leased();
  for (const pb::DirectoryLease& lease : reply.leases()) {
    is_leased &= accept_lease(lease, request_time);
  }
  std::vector<std::string> names = split_names(location);
  if (!is_leased || std::ssize(names) + 1 != reply.steps_size() ||
      std::ssize(names) != reply.leases_size()) {
    return;
  }
  for (int index = 0; index < reply.leases_size(); ++index) {
    const FileId directory_id = reply.leases(index).directory_id();
    directories_.at(directory_id).attributes = reply.steps(index);
    store_entry(directory_id, {user_id, std::move(names[index])}, reply.steps(index + 1));
  }
}

void NameCache::store_listing(uint32_t user_id, const pb::ReadDirectory::Reply& reply,
                              LocalTime request_time) {
  limit_entry_count();
  if (!reply.has_lease() || !accept_lease(reply.lease(), request_time)) return;
  for (const pb::DirectoryEntry& entry : reply.entries()) {
    if (!entry.is_leased()) continue;
    store_entry(reply.lease().directory_id(), {user_id, entry.name()}, entry.attributes());
  }
}

void NameCache::remove_directory(FileId directory_id) {
  const auto node = directories_.extract(directory_id);
  if (!node) return;
  entry_count_ -= node.mapped().entries.size();
  for (const auto& [file_id, attributes] : node.mapped().files) {
    const auto position = file_directories_.find(file_id);
    if (position != file_directories_.end() && position->second == directory_id) {
      file_directories_.erase(position);
    }
  }
}

const NameCache::Directory* NameCache::find_directory(FileId directory_id) const {
  const auto position = directories_.find(directory_id);
  const bool is_valid = position != directories_.end() &&
                        runtime_.get_time() < position->second.expiry &&
                        probed_time_ < position->second.cluster_expiry;
  return is_valid ? &position->second : nullptr;
}

bool NameCache::accept_lease(const pb::DirectoryLease& lease, LocalTime request_time) {
  const std::pair version(lease.term(), lease.version());
  const auto previous_version = directories_[lease.directory_id()].version;
  if (previous_version > version) return false;
  if (previous_version < version) remove_directory(lease.directory_id());
  Directory& directory = directories_[lease.directory_id()];
  const Duration duration(lease.duration_ns());
  directory.version = version;
  directory.expiry = std::max(directory.expiry, request_time + duration - get_max_drift(duration));
  directory.cluster_expiry = std::max(directory.cluster_expiry, {lease.term(), lease.expiry()});
  return true;
}

void NameCache::store_entry(FileId directory_id, EntryKey key, const pb::Attributes& attributes) {
  Directory& directory = directories_.at(directory_id);
  entry_count_ += directory.entries.try_emplace(std::move(key), attributes.file_id()).second;
  if (!S_ISREG(attributes.mode())) return;
  directory.files[attributes.file_id()] = attributes;
  file_directories_[attributes.file_id()] = directory_id;
}

void NameCache::limit_entry_count() {
  if (entry_count_ + directories_.size() < kMaxEntryCount) return;
  directories_.clear();
  file_directories_.clear();
  entry_count_ = 0;
}

}  // namespace leasefs::client
