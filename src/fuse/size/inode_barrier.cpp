#include "fuse/size/inode_barrier.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <random>

#include "common/combining_lock.h"

namespace leasefs::fuse {
namespace {

constexpr std::string_view kProbeSuffix = ".probe";

int change_nothing(const char* path, PrivateCallResult& /*result*/) {
  return lchown(path, -1, -1);
}

int query_cached_size(const char* path, PrivateCallResult& result) {
  struct statx status{};
  const int code = statx(AT_FDCWD, path, AT_STATX_DONT_SYNC, STATX_SIZE, &status);
  result.cached_size = status.stx_size;
  return code;
}

int refresh_cached_size(const char* path, PrivateCallResult& result) {
  struct statx status{};
  const int code = statx(AT_FDCWD, path, AT_STATX_FORCE_SYNC, STATX_SIZE, &status);
  return code != 0 ? code : query_cached_size(path, result);
}

int open_and_close(const char* path, PrivateCallResult& /*result*/) {
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  return descriptor < 0 ? descriptor : close(descriptor);
}

// The second open() alone would write back one page at a time, each with its own commit.
int write_back_and_reopen(const char* path, PrivateCallResult& result) {
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC | InodeBarrier::kKeepCacheFlag);
  if (descriptor < 0) return descriptor;
  // Unlike fsync(), it takes no inode lock. The mount reports a failed write-back by itself.
  std::ignore = sync_file_range(
      descriptor, 0, 0,
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  close(descriptor);
  return open_and_close(path, result);
}

}  // namespace

InodeBarrier::InodeBarrier(const std::filesystem::path& mount_point)
    : state_(std::make_shared<State>()) {
  std::random_device random;
  state_->directory_name =
      fmt::format(".leasefs-{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
  const MutexLock lock(state_->mutex);
  state_->mount_point = mount_point;
}

std::future<PrivateCallResult> InodeBarrier::start_barrier(FileId file_id) const {
  return start_call(std::to_string(file_id), change_nothing);
}

std::future<PrivateCallResult> InodeBarrier::start_probe(FileId file_id, size_t name_index) const {
  return start_call(fmt::format("{}.{}{}", file_id, name_index, kProbeSuffix), query_cached_size);
}

std::future<PrivateCallResult> InodeBarrier::start_descriptor_probe(pid_t thread_id,
                                                                    int descriptor) const {
  return start_call(fmt::format("/proc/{}/fd/{}", thread_id, descriptor), refresh_cached_size);
}

std::future<PrivateCallResult> InodeBarrier::start_invalidation(FileId file_id,
                                                                bool may_have_stores) const {
  return start_call(std::to_string(file_id),
                    may_have_stores ? write_back_and_reopen : open_and_close);
}

void InodeBarrier::start_queue_marker() const {
  start_call("", refresh_cached_size);
}

void InodeBarrier::cache_private_directory() const {
  if (state_->is_directory_cached.exchange(true)) return;
  std::future<PrivateCallResult> lookup = start_call("", query_cached_size);
  const MutexLock lock(state_->mutex);
  state_->directory_lookup = std::move(lookup);
}

void InodeBarrier::wait_for_private_directory() const {
  MutexLock lock(state_->mutex);
  const std::future<PrivateCallResult> lookup = std::move(state_->directory_lookup);
  lock.unlock();
  if (!lookup.valid()) return;
  announce_blocking();
  lookup.wait_for(kBarrierTimeout);
}

PrivateCallResult InodeBarrier::run_call(State& state, const std::string& name,
                                         SystemCallFunction function) {
  PrivateCallResult result{.thread_id = gettid()};
  const auto try_mount_point = [&](const std::filesystem::path& mount_point) {
    const std::filesystem::path path = mount_point / state.directory_name / name;
    result.error_number = function(path.c_str(), result) == 0 ? 0 : errno;
    return result.error_number != ENOENT && result.error_number != EACCES &&
           result.error_number != ENOTDIR;
  };
  // The kernel aborts requests when /dev/fuse is closed. If this thread shared the descriptor, a
  // killed daemon would wait for its own reply forever.
  if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) != 0) return {.error_number = errno};
  MutexLock lock(state.mutex);
  const std::filesystem::path known_mount_point = state.mount_point;
  lock.unlock();
  result.has_reached_mount = try_mount_point(known_mount_point);
  return result;
}

std::future<PrivateCallResult> InodeBarrier::start_call(const std::string& name,
                                                        SystemCallFunction function) const {
  const auto completion = std::make_shared<std::promise<PrivateCallResult>>();
  auto run_thread = [state = state_, name, function, completion] {
    const PrivateCallResult result = run_call(*state, name, function);
    state->is_available = result.has_reached_mount;
    completion->set_value(result);
  };
  try {
    start_background_thread("leasefs-barrier", std::move(run_thread)).detach();
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start a thread for a call on private name \"{}\": {}", name, error.what());
    state_->is_available = false;
    completion->set_value({.error_number = error.code().value(), .has_reached_mount = true});
  }
  return completion->get_future();
}

std::optional<InodeBarrier::PrivateName> InodeBarrier::parse_private_name(std::string_view name) {
  PrivateName parsed{.is_probe = name.ends_with(kProbeSuffix)};
  const auto result = std::from_chars(name.data(), name.data() + name.size(), parsed.file_id);
  return result.ec == std::errc() ? std::optional(parsed) : std::nullopt;
}

}  // namespace leasefs::fuse
