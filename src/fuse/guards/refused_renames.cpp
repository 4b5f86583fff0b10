#include "fuse/guards/refused_renames.h"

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

}  // namespace leasefs::fuse
