#include "data/space_reclaimer.h"

#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <asio/post.hpp>

#include "common/experiment.h"

namespace leasefs::data {
namespace {

// Headers and commit records are smaller, and do not make the disk busy.
constexpr uint64_t kMinBusyWriteSize = 32 * kKiB;
constexpr uint64_t kMinDelayedFileSize = kMiB;
constexpr size_t kMaxDelayedDescriptorCount = 512;
constexpr Duration kPollInterval = 50ms;

bool is_large_removed_file(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) == 0 && status.st_nlink == 0 &&
         std::cmp_greater_equal(status.st_size, kMinDelayedFileSize);
}

}  // namespace

void SpaceReclaimer::record_write(uint64_t byte_count) {
  if (byte_count >= kMinBusyWriteSize) last_write_time_ = Clock::now();
}

void SpaceReclaimer::close_descriptor(int descriptor) {
  asio::post(thread_, [this, descriptor] {
    if (get_experiment_value("NODEFER") != 0 || !is_large_removed_file(descriptor)) {
      close(descriptor);
      return;
    }
    files_.push_back({descriptor, Clock::now()});
    close_due_files();
  });
}

void SpaceReclaimer::stop() {
  asio::post(thread_, [this] {
    is_stopped_ = true;
    close_due_files();
  });
}

bool SpaceReclaimer::is_due(const RemovedFile& file) const {
  const Clock::time_point now = Clock::now();
  const Duration age = now - file.removal_time;
  if (is_stopped_ || files_.size() > kMaxDelayedDescriptorCount || age >= options_.max_delay ||
      (age >= options_.min_delay && now - last_write_time_.load() >= options_.idle_delay)) {
    return true;
  }
  struct statvfs space{};
  return fstatvfs(file.descriptor, &space) != 0 ||
         space.f_bavail * space.f_frsize < options_.min_free_bytes ||
         space.f_bavail < options_.min_free_share * space.f_blocks;
}

void SpaceReclaimer::close_due_files() {
  for (; !files_.empty() && is_due(files_.front()); files_.pop_front()) {
    close(files_.front().descriptor);
  }
  timer_.expires_after(kPollInterval);  // Also cancels the previous wait.
  if (files_.empty()) return;
  timer_.async_wait([this](std::error_code error) {
    if (!error) close_due_files();
  });
}

}  // namespace leasefs::data
