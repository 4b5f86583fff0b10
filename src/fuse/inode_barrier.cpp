#include "fuse/inode_barrier.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <charconv>
#include <random>

#include "common/combining_lock.h"

namespace leasefs::fuse {

InodeBarrier::InodeBarrier(const std::filesystem::path& mount_point)
    : state_(std::make_shared<State>()) {
  std::random_device random;
  state_->mount_point = mount_point;
  state_->name_prefix =
      fmt::format(".leasefs-{:08x}{:08x}{:08x}{:08x}-", random(), random(), random(), random());
}

std::future<void> InodeBarrier::start_barrier(FileId file_id) const {
  const auto completion = std::make_shared<std::promise<void>>();
  auto send_barrier = [state = state_, file_id, completion] {
    const auto path = state->mount_point / fmt::format("{}{}", state->name_prefix, file_id);
    // The kernel aborts requests when /dev/fuse is closed. If this thread shared the descriptor,
    // a killed daemon would wait for its own reply forever.
    const bool is_sent = close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0 &&
                         (lchown(path.c_str(), -1, -1) == 0 ||
                          (errno != ENOENT && errno != EACCES && errno != ENOTDIR));
    if (!is_sent) state->is_available = false;
    completion->set_value();
  };
  try {
    start_background_thread("leasefs-barrier", std::move(send_barrier)).detach();
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start a thread for a barrier on file {}: {}", file_id, error.what());
    state_->is_available = false;
    completion->set_value();
  }
  return completion->get_future();
}

std::optional<FileId> InodeBarrier::parse_private_name(std::string_view name) const {
  if (!name.starts_with(state_->name_prefix)) return std::nullopt;
  name.remove_prefix(state_->name_prefix.size());
  FileId file_id = 0;
  const auto result = std::from_chars(name.data(), name.data() + name.size(), file_id);
  return result.ec == std::errc() ? std::optional(file_id) : std::nullopt;
}

}  // namespace leasefs::fuse
