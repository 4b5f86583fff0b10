#include "fuse/names/stale_retries.h"

namespace leasefs::fuse {
namespace {

// No request marks the end of a system call. This covers one that spans a metadata failover.
constexpr Duration kRetryTimeout = 15s;

Task<> close_file(std::shared_ptr<client::File> file) {
  std::ignore = co_await file->close();
}

}  // namespace

void StaleRetries::begin_retry(pid_t thread_id) {
  hold_file(thread_id, nullptr);
}

bool StaleRetries::is_resolving(pid_t thread_id) {
  const MutexLock lock(resolving_mutex_);
  return resolving_thread_ids_.contains(thread_id);
}

void StaleRetries::hold_file(pid_t thread_id, std::shared_ptr<client::File> file) {
  runtime_.run_locked([&] {
    remove_retry(thread_id);
    retries_[thread_id] = {
        .file = std::move(file),
        .expiry = Timer(runtime_, kRetryTimeout, [this, thread_id] { remove_retry(thread_id); })};
    const MutexLock lock(resolving_mutex_);
    resolving_thread_ids_.insert(thread_id);
  });
}

void StaleRetries::end_resolution(pid_t thread_id) {
  const MutexLock lock(resolving_mutex_);
  resolving_thread_ids_.erase(thread_id);
}

void StaleRetries::release_files() {
  runtime_.run_locked([this] {
    closes_.cancel_all();
    retries_.clear();
  });
}

void StaleRetries::remove_retry(pid_t thread_id) {
  const auto node = retries_.extract(thread_id);
  if (node && node.mapped().file) closes_.spawn(close_file(node.mapped().file));
  end_resolution(thread_id);
}

}  // namespace leasefs::fuse
