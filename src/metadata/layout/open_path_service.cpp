#include "metadata/layout/open_path_service.h"

#include "protocol/open_request.h"

namespace leasefs::metadata {

Task<Result<pb::OpenPath::Reply>> OpenPathService::open_path(const Caller& caller,
                                                             const pb::OpenPath::Request& request) {
  pb::OpenPath::Reply reply;
  pb::Open::Request open = extract_open_request(request);
  const File* file = caller.outcome ? nullptr : find_file(caller, open);
  if (file != nullptr) {
    // The path may change while the OPEN waits.
    open.clear_location();
    open.mutable_location()->set_base_id(file->id);
  }
  if (file != nullptr || caller.outcome) {
    // After an error, the client's own OPEN reports it.
    if (auto opened = co_await layouts_.open_file(caller, open)) {
      *reply.mutable_open() = std::move(*opened);
    }
    co_await term_.wait_until_durable();
  }
  pb::StatPath::Request lookup;
  *lookup.mutable_location() = request.location();
  auto path = co_await paths_.stat_path(caller, lookup);
  if (!path && !reply.has_open()) co_return tl::unexpected(std::move(path.error()));
  if (path) *reply.mutable_path() = std::move(*path);
  co_return reply;
}

// Only the kernel can follow a symbolic link or "..".
const File* OpenPathService::find_file(const Caller& caller,
                                       const pb::Open::Request& request) const {
  bool is_plain_path = true;
  const auto check_step = [&](const ResolvedPath& step) {
    is_plain_path &= step.name != ".." && step.inode != nullptr && !step.inode->is_symlink();
  };
  const auto path = resolve_path(term_.state, caller.credentials, request.location(),
                                 /*follow_symlink=*/false, std::ref(check_step));
  if (!path || !is_plain_path || path->inode == nullptr) return nullptr;
  const File* file = term_.state.find_file(path->inode->get_id());
  if (file == nullptr || file->execution_count > 0) return nullptr;
  // Otherwise the client did not know which of its layouts to offer, but will by the file id.
  const bool may_open = layouts_.may_join_layout(caller, request, *file) ||
                        !has_writable_layout(caller.client_id, *file);
  return may_open ? file : nullptr;
}

bool OpenPathService::has_writable_layout(ClientId client_id, const File& file) const {
  const auto is_match = [&](LayoutId layout_id) {
    const Layout& layout = term_.state.layouts.at(layout_id);
    return layout.may_write && layout.client_id == client_id && layout.file_id == file.id;
  };
  const auto& client_layout_ids = term_.state.clients.at(client_id).layout_ids;
  return client_layout_ids.size() < file.layout_ids.size()
             ? std::ranges::any_of(client_layout_ids, is_match)
             : std::ranges::any_of(file.layout_ids, is_match);
}

}  // namespace leasefs::metadata
