#include "fuse/process/job_cache.h"

#include <linux/fuse.h>

#include "client/session/context.h"
#include "common/real_runtime.h"
#include "fuse/process/process_inspection.h"
#include "fuse/requests/active_request.h"
#include "protocol/activity.h"

namespace leasefs::fuse {
namespace {

// An exec() changes the environment, and thread ids are reused.
constexpr Duration kRefreshInterval = 1s;
constexpr size_t kMaxEntryCount = 16'384;

}  // namespace

std::string JobCache::get_caller_job(uid_t user_id) {
  const ActiveRequest& request = ActiveRequest::get_current();
  // A launcher looks up paths between fork() and exec(), with its own environment. So the first
  // open, which labels the reads and writes of its handle, does not trust a lookup's result.
  const bool is_open =
      (request.opcode == FUSE_OPEN && !request.is_execution) || request.opcode == FUSE_CREATE;
  // The caller of another request may hold its address space's lock, which the read needs.
  const bool may_read = is_open || request.opcode == FUSE_LOOKUP;
  const LocalTime now = runtime_.get_time();
  MutexLock lock(mutex_);
  if (const auto found = entries_.find(request.thread_id);
      found != entries_.end() && found->second.user_id == user_id) {
    const Entry& entry = found->second;
    const bool is_current =
        now - entry.read_time < kRefreshInterval && (entry.is_from_open || !is_open);
    if (is_current || !may_read) return entry.job;
  }
  if (!may_read) return {};
  lock.unlock();
  announce_blocking();
  std::string job = read_environment_variable(request.thread_id, client::kJobVariable).value_or("");
  if (job.size() > kMaxJobNameLength) job = job.substr(0, kMaxJobNameLength);
  lock.lock();
  if (entries_.size() >= kMaxEntryCount) entries_.clear();
  entries_[request.thread_id] = {user_id, job, now, is_open};
  return job;
}

}  // namespace leasefs::fuse
