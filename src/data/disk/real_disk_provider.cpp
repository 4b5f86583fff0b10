#include "data/disk/real_disk_provider.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "data/disk/directory.h"
#include "data/disk/real_disk.h"

namespace leasefs::data {
namespace {

std::filesystem::path remove_trailing_slash(const std::filesystem::path& path) {
  return path.has_filename() ? path : path.parent_path();
}

// Returns `path` or its nearest ancestor that is the root of a mount or of a file system.
Result<std::filesystem::path> find_mount_point(std::filesystem::path path) {
  std::filesystem::path child;
  std::optional<std::pair<uint32_t, uint32_t>> child_device;
  for (; path != child; child = std::exchange(path, path.parent_path())) {
    struct statx status{};
    if (statx(AT_FDCWD, path.c_str(), 0, 0, &status) != 0) {
      if (errno == ENOENT) continue;
      return make_system_error(errno, "cannot stat " + path.string());
    }
    const std::pair device(status.stx_dev_major, status.stx_dev_minor);
    if (child_device && child_device != device) return child;
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) break;
    child_device = device;
  }
  return path;
}

uint32_t get_depth(const std::filesystem::path& path) {
  return std::ranges::distance(path.relative_path());
}

uint32_t find_configured_mount_depth(const std::filesystem::path& path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(_PATH_MNTTAB, "re"), endmntent);
  uint32_t depth = 0;
  mntent entry{};
  std::array<char, 4 * PATH_MAX> buffer{};
  while (table && getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    const std::filesystem::path mount_point = remove_trailing_slash(entry.mnt_dir);
    if (std::ranges::mismatch(mount_point, path).in1 == mount_point.end()) {
      depth = std::max(depth, get_depth(mount_point));
    }
  }
  return depth;
}

Result<DirectoryLocation> find_location(const std::filesystem::path& path) {
  std::error_code error;
  const auto canonical_path = remove_trailing_slash(std::filesystem::weakly_canonical(path, error));
  if (error) return make_system_error(error.value(), "cannot resolve " + path.string());
  ASSIGN_OR_RETURN(const std::filesystem::path mount_point, find_mount_point(canonical_path));
  const bool has_identity = std::filesystem::exists(canonical_path / kIdentityName, error);
  if (error) return make_system_error(error.value(), "cannot search " + path.string());
  return DirectoryLocation{canonical_path, get_depth(mount_point), has_identity,
                           find_configured_mount_depth(canonical_path)};
}

MountIds parse_mount_information() {
  MountIds mount_ids;
  std::ifstream table("/proc/self/mountinfo");
  // A line begins with "ID PARENT DEVICE ROOT MOUNT_POINT", whose paths have octal escapes.
  for (std::string line; std::getline(table, line);) {
    uint64_t id = 0;
    std::string field;
    std::istringstream(line) >> id >> field >> field >> field >> field;
    if (std::string path; absl::CUnescape(field, &path)) mount_ids[path] = id;
  }
  return mount_ids;
}

}  // namespace

// A thread that opens a disk for a cancelled task starts another one to close it.
RealDiskProvider::~RealDiskProvider() {
  std::list<std::future<void>> threads;
  do {
    threads.clear();
    runtime_.run_locked([&] { threads.swap(threads_); });
  } while (!threads.empty());
}

bool RealDiskProvider::wait_for_threads(Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  std::list<std::future<void>> threads;
  runtime_.run_locked([&] { threads.swap(threads_); });
  const bool have_finished = std::ranges::all_of(threads, [&](const std::future<void>& thread) {
    return thread.wait_until(deadline) == std::future_status::ready;
  });
  runtime_.run_locked([&] { threads_.splice(threads_.end(), threads); });
  return have_finished;
}

void RealDiskProvider::start_thread(Callback work) {
  threads_.remove_if(
      [](const auto& thread) { return thread.wait_for(0s) == std::future_status::ready; });
  threads_.push_back(std::async(std::launch::async, std::move(work)));
}

template <typename Function, typename T>
Future<T> RealDiskProvider::run_blocking(Function function) {
  Promise<T> promise(runtime_);
  Future<T> future = promise.get_future();
  start_thread([this, promise = std::move(promise), function = std::move(function)]() mutable {
    T result = function();
    runtime_.run_locked([&] { Promise<T>(std::move(promise)).set_value(std::move(result)); });
  });
  return future;
}

Future<MountIds> RealDiskProvider::read_mount_ids() {
  return run_blocking([] { return parse_mount_information(); });
}

Future<Result<DirectoryLocation>> RealDiskProvider::locate_directory(std::string path) {
  return run_blocking([path = std::move(path)] { return find_location(path); });
}

Future<Result<std::shared_ptr<Disk>>> RealDiskProvider::open_disk(std::string path) {
  return run_blocking([this, path = std::move(path)]() -> Result<std::shared_ptr<Disk>> {
    ASSIGN_OR_RETURN(std::unique_ptr<Disk> disk,
                     open_real_disk(runtime_, {path, use_direct_writes_}));
    return std::shared_ptr<Disk>(
        disk.release(), [this](Disk* released) { start_thread([released] { delete released; }); });
  });
}

}  // namespace leasefs::data
