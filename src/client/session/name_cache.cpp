#include "client/session/name_cache.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

namespace leasefs::client {
namespace {

std::vector<std::string> split_names(const pb::Location& location) {
  return absl::StrSplit(location.path(), '/');
}

// False for the names that no directory has, although their lookup does not fail with kNotFound.
bool is_entry_name(std::string_view name) {
  return !name.empty() && name != "." && name != ".." && name.size() <= kMaxNameLength &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string_view::npos;
}

}  // namespace

pb::RenewCache::Request NameCache::make_renewal() const {
  pb::RenewCache::Request request;
  request.set_term(generation_.first);
  request.set_generation(generation_.second);
  request.set_revocation_count(revocation_count_);
  return request;
}

const pb::Attributes* NameCache::find_file(FileId file_id) const {
  const auto position = file_directories_.find(file_id);
  if (position == file_directories_.end()) return nullptr;
  return &directories_.at(position->second).files.at(file_id);
}

NameCache::Directory* NameCache::find_directory(uint32_t user_id, FileId directory_id) {
  const auto position = directories_.find(make_key(user_id, directory_id));
  return position == directories_.end() ? nullptr : &position->second;
}

const pb::Attributes* NameCache::find_inode(uint32_t user_id, FileId file_id) {
  if (const pb::Attributes* attributes = find_file(file_id)) return attributes;
  const Directory* directory = find_directory(user_id, file_id);
  return directory != nullptr && directory->is_listed && directory->attributes
             ? &*directory->attributes
             : nullptr;
}

std::optional<const pb::Attributes*> NameCache::find_name(uint32_t user_id, FileId directory_id,
                                                          std::string_view name) {
  const Directory* directory = find_directory(user_id, directory_id);
  if (directory == nullptr) return std::nullopt;
  const auto entry = directory->entries.find(name);
  if (entry == directory->entries.end()) {
    if (directory->is_listed && is_entry_name(name)) return nullptr;
    return std::nullopt;
  }
  const FileId file_id = entry->second.file_id;
  const auto file = directory->files.find(file_id);
  const pb::Attributes* attributes =
      file != directory->files.end() ? &file->second : find_inode(user_id, file_id);
  return attributes == nullptr ? std::nullopt : std::optional(attributes);
}

std::optional<pb::StatPath::Reply> NameCache::find_path(uint32_t user_id,
                                                        const pb::Location& location) {
  pb::StatPath::Reply reply;
  FileId directory_id = get_base_id(location);
  bool are_steps_current = true;
  const std::vector<std::string> names = split_names(location);
  for (const std::string& name : names) {
    const Directory* directory = find_directory(user_id, directory_id);
    if (directory == nullptr || !directory->attributes) return std::nullopt;
    *reply.add_steps() = *directory->attributes;
    are_steps_current &= directory->is_listed;
    const auto entry = directory->entries.find(name);
    if (&name != &names.back() && entry != directory->entries.end() &&
        S_ISDIR(entry->second.type)) {
      directory_id = entry->second.file_id;
      continue;
    }
    const std::optional<const pb::Attributes*> step = find_name(user_id, directory_id, name);
    if (!step) return std::nullopt;
    if (*step == nullptr) {
      reply.set_is_missing(true);
    } else if (!S_ISLNK((*step)->mode()) || are_steps_current) {  // A link may lead to any step.
      *reply.add_steps() = **step;
    } else {
      return std::nullopt;
    }
    break;
  }
  return reply;
}

bool NameCache::apply_lease(const pb::CacheLease& lease, LocalTime request_time) {
  const std::pair generation(lease.term(), lease.generation());
  if (generation < generation_) return false;
  const uint64_t first_number = lease.revocation_count() - lease.revocations_size();
  if (generation > generation_ || first_number > revocation_count_) {
    remove_all_entries();
    // The leases of an earlier term do not delay the changes of this one.
    if (generation.first > generation_.first) expiry_ = LocalTime::min();
    generation_ = generation;
    revocation_count_ = lease.revocation_count();
    is_restricted_ = lease.is_restricted();
  }
  for (; revocation_count_ < lease.revocation_count(); ++revocation_count_) {
    apply_revocation(lease.revocations(static_cast<int>(revocation_count_ - first_number)));
  }
  if (const Duration duration(lease.duration_ns()); duration > 0s) {
    expiry_ = std::max(expiry_, request_time + duration - get_max_drift(duration));
    cluster_expiry_ = std::max(cluster_expiry_, {lease.term(), lease.expiry()});
  }
  if (entry_count_ + directories_.size() >= kMaxEntryCount) remove_all_entries();
  return revocation_count_ == lease.revocation_count();
}

void NameCache::store_path(uint32_t user_id, const pb::Location& location,
                           const pb::StatPath::Reply& reply) {
  const std::vector<std::string> names = split_names(location);
  if (std::ssize(names) + 1 < reply.steps_size() || !std::ranges::all_of(names, is_entry_name)) {
    return;
  }
  for (int index = 0; index + 1 < reply.steps_size(); ++index) {
    const DirectoryKey key = make_key(user_id, reply.steps(index).file_id());
    Directory& directory = directories_[key];
    // The reply may be older than the listing.
    if (!directory.is_listed) directory.attributes = reply.steps(index);
    store_entry(key, directory, names[index], reply.steps(index + 1), /*is_leased=*/true);
  }
}

void NameCache::store_listing(uint32_t user_id, const pb::ReadDirectory::Reply& reply) {
  const DirectoryKey key = make_key(user_id, reply.directory_id());
  Directory& directory = directories_[key];
  if (reply.has_leased_attributes()) {
    directory.attributes = reply.leased_attributes();
    directory.is_listed = true;
    directory.parent_id = reply.parent_id();
  }
  for (const pb::DirectoryEntry& entry : reply.entries()) {
    if (!entry.is_leased() && !reply.has_leased_attributes()) continue;
    store_entry(key, directory, entry.name(), entry.attributes(), entry.is_leased());
  }
}

void NameCache::store_entry(DirectoryKey key, Directory& directory, std::string_view name,
                            const pb::Attributes& attributes, bool is_leased) {
  const auto [entry, is_new] = directory.entries.try_emplace(
      std::string(name), Entry{attributes.file_id(), attributes.mode() & S_IFMT});
  if (is_new) ++entry_count_;
  entry->second.is_leased |= is_leased;
  if (!is_leased || S_ISDIR(attributes.mode())) return;
  directory.files[attributes.file_id()] = attributes;
  file_directories_[attributes.file_id()] = key;
}

void NameCache::apply_revocation(const pb::CacheLease::Revocation& revocation) {
  auto position = directories_.lower_bound({revocation.directory_id(), 0});
  while (position != directories_.end() && position->first.first == revocation.directory_id()) {
    auto& [key, directory] = *position;
    if (revocation.is_only_listing()) {
      directory.is_listed = false;
      entry_count_ -= absl::erase_if(directory.entries,
                                     [](const auto& entry) { return !entry.second.is_leased; });
      ++position;
      continue;
    }
    entry_count_ -= directory.entries.size();
    for (const auto& [file_id, attributes] : directory.files) {
      const auto file = file_directories_.find(file_id);
      if (file != file_directories_.end() && file->second == key) file_directories_.erase(file);
    }
    position = directories_.erase(position);
  }
}

void NameCache::remove_all_entries() {
  directories_.clear();
  file_directories_.clear();
  entry_count_ = 0;
}

}  // namespace leasefs::client
