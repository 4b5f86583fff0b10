#include "fuse/process/thread_status.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "system/files.h"

namespace leasefs::fuse {

ThreadStatus ThreadStatus::read_thread(pid_t thread_id) {
  if (thread_id == 0) return {};
  const system::FileDescriptor file(
      open(fmt::format("/proc/{}/status", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
  return read_descriptor(file.get_number());
}

ThreadStatus ThreadStatus::read_descriptor(int descriptor) {
  ThreadStatus status;
  // Only a long list of groups needs a second read.
  for (size_t capacity = 4096; true; capacity *= 8) {
    status.text_.resize(capacity);
    status.text_.resize(std::max<ssize_t>(pread(descriptor, status.text_.data(), capacity, 0), 0));
    if (status.text_.size() < capacity) return status;
  }
}

std::string_view ThreadStatus::get_text(std::string_view name) const {
  const std::string label = fmt::format("\n{}:", name);
  const size_t position = text_.find(label);
  if (position == std::string::npos) return {};
  const size_t start = position + label.size();
  const absl::string_view value = absl::StripAsciiWhitespace(
      absl::string_view(text_).substr(start, text_.find('\n', start) - start));
  return {value.data(), value.size()};
}

uint64_t ThreadStatus::get_number(std::string_view name, int base) const {
  const std::string_view text = get_text(name);
  uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, base);
  return number;
}

std::vector<gid_t> ThreadStatus::list_groups() const {
  const std::string_view text = get_text("Groups");
  const char* const end = text.data() + text.size();
  std::vector<gid_t> groups;
  for (const char* position = text.data(); position < end; ++position) {
    gid_t group = 0;
    const auto result = std::from_chars(position, end, group);
    if (result.ec == std::errc()) groups.push_back(group);
    position = result.ptr;
  }
  return groups;
}

bool is_waiting_for_page(pid_t thread_id) {
  const system::FileDescriptor file(
      open(fmt::format("/proc/{}/wchan", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 64> buffer{};
  const std::string_view function(
      buffer.data(), std::max<ssize_t>(read(file.get_number(), buffer.data(), buffer.size()), 0));
  return function.starts_with("folio_wait_") || function.starts_with("__folio_lock");
}

}  // namespace leasefs::fuse
