#include "fuse/names/rename_lookups.h"

namespace leasefs::fuse {
namespace {

// Removes the last lookups of threads that have exited. A rename holds its directories' locks
// between its two lookups, and waits for nothing there but the second.
constexpr Duration kLookupLifetime = 10min;

}  // namespace

std::optional<NodeTable::Name> RenameLookups::add_lookup(pid_t thread_id,
                                                         const NodeTable::Name& name,
                                                         FileId file_id) {
  const LocalTime now = std::chrono::steady_clock::now();
  const MutexLock lock(mutex_);
  Lookup& last = lookups_[make_key(thread_id, file_id)];
  Lookup lookup{.name = name, .file_id = file_id, .time = now};
  if (last.file_id == file_id && last.name != name) {
    lookup.previous_name = std::move(last.name);
  } else if (last.file_id == file_id && last.is_refused && !last.is_repetition) {
    lookup.previous_name = std::move(last.previous_name);
    lookup.is_repetition = true;
  }
  last = lookup;
  if (now - removal_time_ >= kLookupLifetime) {
    absl::erase_if(lookups_,
                   [&](const auto& entry) { return now - entry.second.time >= kLookupLifetime; });
    removal_time_ = now;
  }
  return lookup.previous_name;
}

void RenameLookups::record_refusal(pid_t thread_id, FileId file_id) {
  const MutexLock lock(mutex_);
  lookups_[make_key(thread_id, file_id)].is_refused = true;
  if (thread_id == 0) refused_file_id_ = file_id;
}

void RenameLookups::observe_request(pid_t thread_id, NodeId node_id, bool is_modifying) {
  const MutexLock lock(mutex_);
  lookups_.erase(make_key(thread_id, get_file_id(node_id)));
  if (thread_id != 0) return;
  // The kernel checks the directory when it repeats the system call, whose lookup must succeed.
  if (const auto refused = lookups_.find(make_key(0, refused_file_id_));
      refused != lookups_.end() && refused->second.is_refused &&
      refused->second.name.parent_id == node_id) {
    lookups_.erase(refused);
  }
  if (!is_modifying) return;
  // The request holds the lock of `node_id`, so no other rename from that directory is running.
  absl::erase_if(lookups_, [&](const auto& entry) {
    return entry.first.first == 0 && entry.second.name.parent_id == node_id;
  });
}

}  // namespace leasefs::fuse
