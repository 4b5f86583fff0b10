// The part of SessionState that looks up names.
#include "client/session/session_state.h"
#include "protocol/open_request.h"

namespace leasefs::client {

Task<Result<pb::StatPath::Reply>> SessionState::stat_path(pb::StatPath::Request request) {
  request.set_needs_leases(request.needs_leases() && options_.caches_names);
  if (request.needs_leases()) {
    if (auto cached = co_await name_leases_.find_path(request)) co_return std::move(*cached);
  }
  co_return co_await look_up_path(std::move(request));
}

Task<Result<SessionState::PathLookup>> SessionState::send_lookup(
    const pb::StatPath::Request& request) {
  const absl::Cleanup on_exit = [this, open_number = begin_open()] { finish_open(open_number); };
  Attempt attempt;
  CO_ASSIGN_OR_RETURN(auto reply, co_await send_request<pb::StatPath>(request, &attempt));
  name_leases_.store_path(*attempt.lease, request, reply, attempt.view_request.time);
  if (!reply.has_layout() || reply.steps().empty()) co_return PathLookup{std::move(reply)};
  pb::Open::Request open_request;
  *open_request.mutable_context() = request.context();
  open_request.set_read(true);
  open_request.set_iomode(pb::IOMODE_READ);
  pb::Open::Reply opened;
  opened.mutable_layout()->Swap(reply.mutable_layout());
  reply.mutable_layout()->set_layout_id(opened.layout().layout_id());
  *opened.mutable_attributes() = *reply.steps().rbegin();
  CO_ASSIGN_OR_RETURN(OpenResult result, accept_prefetched_open(attempt, open_request, opened, {}));
  co_return PathLookup{std::move(reply), std::move(result)};
}

Task<Result<SessionState::PathLookup>> SessionState::send_lookup(pb::OpenPath::Request request) {
  SharedHandle::Use offered = joinable_handles_.find_handle(extract_open_request(request), {});
  if (offered.get_shared()) {
    request.set_shared_layout_id(offered.get_shared()->get_handle()->get_layout().get_id());
  }
  const absl::Cleanup on_exit = [this, open_number = begin_open()] { finish_open(open_number); };
  Attempt attempt;
  CO_ASSIGN_OR_RETURN(auto reply, co_await send_request<pb::OpenPath>(request, &attempt));
  PathLookup lookup{std::move(*reply.mutable_path())};
  if (!reply.open().has_layout()) co_return lookup;
  lookup.reply.mutable_layout()->set_layout_id(reply.open().layout().layout_id());
  CO_ASSIGN_OR_RETURN(lookup.opened,
                      accept_prefetched_open(attempt, extract_open_request(request),
                                             *reply.mutable_open(), std::move(offered)));
  co_return lookup;
}

Result<OpenResult> SessionState::accept_prefetched_open(const Attempt& attempt,
                                                        const pb::Open::Request& request,
                                                        pb::Open::Reply& reply,
                                                        SharedHandle::Use offered) {
  OpenResult opened{std::move(offered), reply.attributes()};
  if (!has_joined_layout(request, reply)) {
    ASSIGN_OR_RETURN(auto handle,
                     create_handle(attempt, reply.attributes().file_id(), &reply, request, {}));
    opened.use = share_handle(request, {}, std::move(handle));
  } else if (opened.get_layout().get_id() == request.shared_layout_id()) {
    apply_open_reply(attempt, opened.get_layout(), reply);
  }
  return opened;
}

const pb::Attributes* SessionState::find_leased_file(const pb::Location& location) const {
  if (!location.path().empty() || lease_->is_expired()) return nullptr;
  return lease_->get_name_cache().find_valid_file(location.base_id());
}

}  // namespace leasefs::client
