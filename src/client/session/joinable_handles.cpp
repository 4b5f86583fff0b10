#include "client/session/joinable_handles.h"

namespace leasefs::client {

void JoinableHandles::add_handle(const std::shared_ptr<SharedHandle>& shared,
                                 const pb::Location& location) {
  const auto add_entry = [&](Key key) {
    positions_.emplace(shared.get(), handles_.emplace(std::move(key), shared));
  };
  add_entry({shared->get_handle()->get_layout().get_file_id(), ""});
  if (!location.path().empty()) add_entry({location.base_id(), location.path()});
}

void JoinableHandles::remove_handle(const SharedHandle& shared) {
  while (const auto entry = positions_.extract(&shared)) handles_.erase(entry.mapped());
}

SharedHandle::Use JoinableHandles::find_handle(const pb::Open::Request& request,
                                               const OpenOptions& options) const {
  if (!request.write() || request.must_create()) return {};
  auto [first, end] =
      handles_.equal_range({request.location().base_id(), request.location().path()});
  while (end != first) {
    std::shared_ptr<SharedHandle> shared = (--end)->second.lock();
    if (shared && shared->may_join(request, options)) return SharedHandle::Use(std::move(shared));
  }
  return {};
}

}  // namespace leasefs::client
