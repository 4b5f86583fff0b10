#include "client/session/idle_handles.h"

#include "protocol/open_request.h"

namespace leasefs::client {
namespace {

bool is_unchanged(const OpenResult& opened) {
  Layout& layout = opened.get_layout();
  const pb::Attributes* current =
      layout.get_lease()->get_name_cache().find_valid_file(layout.get_file_id());
  return current != nullptr && current->change_time_ns() == opened.attributes.change_time_ns() &&
         current->mode() == opened.attributes.mode() &&
         current->user_id() == opened.attributes.user_id() &&
         current->group_id() == opened.attributes.group_id() &&
         current->change_count() == layout.get_view().get_change_count();
}

bool is_writable(const OpenResult& opened) {
  return opened.use.get_shared()->get_handle()->is_writable();
}

bool can_serve(const OpenResult& opened, const pb::Open::Request& request) {
  const SharedHandle& shared = *opened.use.get_shared();
  return is_writable(opened) ? request.write() && shared.may_join(request, {})
                             : is_read_only(request);
}

}  // namespace

void IdleHandles::add_handle(OpenResult opened, const pb::Credentials& credentials) {
  const Layout& layout = opened.get_layout();
  const std::tuple key(layout.get_file_id(), layout.get_id(), ++added_count_);
  const Duration timeout = is_writable(opened) ? kWritableTimeout : kTimeout;
  entries_.emplace(
      key, Entry{std::move(opened), credentials.SerializeAsString(),
                 Timer(runtime_, timeout, [this, key] { entries_.erase(std::tuple(key)); })});
}

void IdleHandles::close_writable_handles(std::optional<FileId> file_id) {
  auto position = entries_.lower_bound({file_id.value_or(0), 0, 0});
  while (position != entries_.end() && (!file_id || std::get<0>(position->first) == *file_id)) {
    position =
        is_writable(position->second.opened) ? entries_.erase(position) : std::next(position);
  }
}

bool IdleHandles::has_handle(FileId file_id) const {
  const auto position = entries_.lower_bound({file_id, 0, 0});
  return position != entries_.end() && std::get<0>(position->first) == file_id;
}

std::optional<OpenResult> IdleHandles::take_handle(const pb::Open::Request& request,
                                                   LayoutId prefetched_layout_id) {
  const FileId file_id = request.location().base_id();
  const std::string credentials = request.context().credentials().SerializeAsString();
  for (auto position = entries_.lower_bound({file_id, prefetched_layout_id, 0});
       position != entries_.end() && std::get<0>(position->first) == file_id; ++position) {
    Entry& entry = position->second;
    if (entry.credentials == credentials && can_serve(entry.opened, request) &&
        entry.opened.get_layout().get_status() &&
        (prefetched_layout_id != 0 ? std::get<1>(position->first) == prefetched_layout_id
                                   : is_unchanged(entry.opened))) {
      return std::move(entries_.extract(position).mapped().opened);
    }
  }
  return std::nullopt;
}

}  // namespace leasefs::client
