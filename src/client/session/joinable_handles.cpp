#include "client/session/joinable_handles.h"

namespace leasefs::client {
namespace {

// Thousands of open files in different directories may have one name.
constexpr size_t kMaxCandidateCount = 256;

}  // namespace

// A mount names one file by its parent in a create, and by a longer path in a later open.
JoinableHandles::Key JoinableHandles::make_key(const pb::Location& location) {
  const std::string& path = location.path();
  return path.empty() ? Key{location.base_id(), ""} : Key{0, path.substr(path.rfind('/') + 1)};
}

void JoinableHandles::add_handle(const std::shared_ptr<SharedHandle>& shared,
                                 const pb::Location& location) {
  const FileId file_id = shared->get_handle()->get_layout().get_file_id();
  positions_.emplace(shared.get(), handles_.emplace(Key{file_id, ""}, Entry{shared, file_id}));
  if (location.path().empty()) return;
  positions_.emplace(
      shared.get(),
      handles_.emplace(make_key(location), Entry{shared, location.base_id(), location.path()}));
}

void JoinableHandles::remove_handle(const SharedHandle& shared) {
  while (const auto entry = positions_.extract(&shared)) handles_.erase(entry.mapped());
}

SharedHandle::Use JoinableHandles::find_handle(const pb::Open::Request& request,
                                               const OpenOptions& options) const {
  if (!request.write() || request.must_create()) return {};
  const pb::Location& location = request.location();
  std::shared_ptr<SharedHandle> found;
  auto [first, end] = handles_.equal_range(make_key(location));
  for (size_t count = 0; end != first && count < kMaxCandidateCount; ++count) {
    const Entry& entry = (--end)->second;
    std::shared_ptr<SharedHandle> shared = entry.shared.lock();
    if (!shared || !shared->may_join(request, options)) continue;
    if (entry.base_id == location.base_id() && entry.path == location.path()) {
      return SharedHandle::Use(std::move(shared));
    }
    // Another path from the same base most likely names another file.
    if (!found && entry.base_id != location.base_id()) found = std::move(shared);
  }
  return SharedHandle::Use(std::move(found));
}

}  // namespace leasefs::client
