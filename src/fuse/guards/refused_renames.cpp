#include "fuse/guards/refused_renames.h"

#include <csignal>

#include "fuse/operations/operations.h"

namespace leasefs::fuse {
namespace {

// Longer than the failover that may delay the opens of the copy.
constexpr Duration kRetention = 2min;

}  // namespace

void RefusedRenames::record_refusal(const Request& request, const pb::Rename::Request& message) {
  const auto source = fetch_attributes(request, message.source());
  const auto target = fetch_attributes(request, message.target());
  if (!source || !target) return;
  const Clock::time_point now = Clock::now();
  const MutexLock lock(mutex_);
  absl::erase_if(refusals_, [&](const auto& entry) { return entry.second.expiry < now; });
  refusals_[request.get_thread_id()] = {
      source->file_id(), S_ISLNK(target->mode()) ? 0 : target->file_id(), now + kRetention};
}

Status RefusedRenames::check_open(const Request& request, const pb::Open::Request& message) {
  MutexLock lock(mutex_);
  const auto position = refusals_.find(request.get_thread_id());
  if (position == refusals_.end() || position->second.expiry < Clock::now()) return {};
  const FileId file_id = message.location().base_id();
  const Refusal refusal = position->second;
  if (file_id == refusal.source_id) position->second.has_opened_source = !message.write();
  // A symbolic link may lead to another file system, where the mount can refuse no truncate.
  const bool starts_copy =
      refusal.target_id == 0
          ? file_id == refusal.source_id && !message.write() && !message.truncate()
          : file_id == refusal.target_id && message.truncate() && refusal.has_opened_source;
  if (starts_copy && refusal.target_id == 0) refusals_.erase(position);
  lock.unlock();
  if (!starts_copy || (file_id != refusal.source_id &&
                       !request.get_file_system().open_files.find_inode(refusal.source_id))) {
    return {};
  }
  ASSIGN_OR_RETURN(const auto source, fetch_attributes(request, make_location(refusal.source_id)));
  if (!source.is_incomplete() && !source.may_be_incomplete()) return {};
  return make_error(ErrorCode::kDataLost,
                    "file {} is not opened, because the caller is about to copy file {} over the "
                    "target of a rename that was refused for lost writes",
                    file_id, refusal.source_id);
}

void RefusedRenames::record_sparse_copy(const Request& request, uint64_t file_id) {
  const pid_t thread_id = request.get_thread_id();
  if (thread_id == 0) return;  // It stands for every thread of another PID namespace.
  const MutexLock lock(mutex_);
  if (!copied_file_ids_.contains(thread_id)) {
    absl::erase_if(copied_file_ids_,
                   [](const auto& entry) { return kill(entry.first, 0) != 0 && errno == ESRCH; });
  }
  copied_file_ids_[thread_id].insert(file_id);
}

Status RefusedRenames::check_removal(const Request& request, const pb::Location& location) {
  const pid_t thread_id = request.get_thread_id();
  if (const MutexLock lock(mutex_); !copied_file_ids_.contains(thread_id)) return {};
  ASSIGN_OR_RETURN(const auto attributes, fetch_attributes(request, location));
  const MutexLock lock(mutex_);
  if (!attributes.may_be_incomplete() ||
      !copied_file_ids_[thread_id].contains(attributes.file_id())) {
    return {};
  }
  return make_error(ErrorCode::kDataLost,
                    "file {} is not removed, because the caller has copied it, and its holes may "
                    "be lost writes; run `leasefs accept-loss` on it to move it",
                    attributes.file_id());
}

}  // namespace leasefs::fuse
