#include "metadata/namespace/path_service.h"

#include <unistd.h>

#include <algorithm>

#include "metadata/layout/soft_layout_service.h"
#include "metadata/namespace/permissions.h"
#include "metadata/namespace/read_guard.h"

namespace leasefs::metadata {

Task<Result<pb::StatPath::Reply>> PathService::stat_path(const Caller& caller,
                                                         const pb::StatPath::Request& request) {
  std::vector<ResolvedPath> steps;
  bool has_ended = false;
  const auto add_step = [&](const ResolvedPath& step) {
    has_ended = has_ended || step.name == "." || step.name == "..";
    if (has_ended) return;
    steps.push_back(step);
    has_ended = step.inode == nullptr || step.inode->is_symlink();
  };
  const auto resolved =
      resolve_path(term_.state, caller.credentials, request.location(), false, std::ref(add_step));
  if (steps.empty()) {
    co_await term_.wait_until_durable();
    co_return tl::unexpected(resolved.error());
  }
  const PendingChanges* changes = term_.find_pending_changes();
  bool is_durable = changes != nullptr && std::ranges::all_of(steps, [&](const ResolvedPath& step) {
                      return changes->is_step_durable(step);
                    });
  pb::StatPath::Reply reply;
  for (const ResolvedPath& step : steps) {
    if (step.inode == nullptr) {
      reply.set_is_missing(true);
    } else {
      *reply.add_steps() = is_durable ? changes->encode_durable_attributes(*step.inode)
                                      : encode_attributes(term_.state, *step.inode);
    }
  }
  const bool is_complete = resolved && !has_ended;
  if (request.needs_leases()) directory_leases_.lease_path(caller, reply);
  const File* file = is_complete ? term_.state.find_file(resolved->inode->get_id()) : nullptr;
  if (request.opens_last_step() && file != nullptr && sessions_.check_caller(caller) &&
      !may_lack_writes(*file) && !needs_read_check(term_.state, *file) &&
      check_access(caller.credentials, *resolved->inode, R_OK)) {
    if (const Layout* layout = grant_soft_layout(term_, *resolved->inode, caller.client_id)) {
      encoder_.encode_layout(*layout, 0, *reply.mutable_layout());
      reply.mutable_steps()->rbegin()->set_access_time_ns(
          resolved->inode->attributes.access_time_ns());
      is_durable = is_durable && changes->is_file_durable(layout->file_id);
    }
  }
  if (!is_durable) co_await term_.wait_until_durable();
  co_return reply;
}

}  // namespace leasefs::metadata
