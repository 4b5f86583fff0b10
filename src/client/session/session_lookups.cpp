// The part of SessionState that looks up names.
#include "client/session/session_state.h"

namespace leasefs::client {
namespace {

template <typename Request>
const pb::Credentials& get_credentials(const Request& request, const SessionOptions& options) {
  return request.context().has_credentials() ? request.context().credentials()
                                             : options.credentials;
}

}  // namespace

Task<Result<pb::StatPath::Reply>> SessionState::stat_path(pb::StatPath::Request request) {
  const uint32_t user_id = get_credentials(request, options_).user_id();
  request.set_needs_leases(request.needs_leases() && options_.caches_names);
  if (request.needs_leases()) {
    const std::shared_ptr<Lease> lease = lease_;
    std::optional<pb::StatPath::Reply> cached;
    const bool is_confirmed = co_await lease->confirm_validity([&] {
      cached = lease->get_name_cache().find_path(user_id, request.location());
      return cached.has_value();
    });
    if (is_confirmed && cached) co_return std::move(*cached);
  }
  const ActivityLabel label = take_label(request);
  const ActivityRecorder::Timer timer(activity_, label, pb::CALL_METADATA);
  CO_ASSIGN_OR_RETURN(PathLookup lookup,
                      co_await path_sharer_.run_request(request.SerializeAsString(),
                                                        [&] { return send_stat_path(request); }));
  if (lookup.use.get_shared()) {
    idle_handles_.add_handle({std::move(lookup.use), *lookup.reply.steps().rbegin()},
                             request.context().credentials());
  }
  co_return std::move(lookup.reply);
}

Task<Result<SessionState::PathLookup>> SessionState::send_stat_path(
    const pb::StatPath::Request& request) {
  const absl::Cleanup on_exit = [this, open_number = begin_open()] { finish_open(open_number); };
  Attempt attempt;
  CO_ASSIGN_OR_RETURN(auto reply, co_await send_request<pb::StatPath>(request, &attempt));
  if (attempt.are_leases_valid()) {
    attempt.lease->get_name_cache().store_path(get_credentials(request, options_).user_id(),
                                               request.location(), reply,
                                               attempt.view_request.time);
  }
  if (!reply.has_layout() || reply.steps().empty()) co_return PathLookup{std::move(reply)};
  pb::Open::Request open_request;
  *open_request.mutable_context() = request.context();
  open_request.set_read(true);
  open_request.set_iomode(pb::IOMODE_READ);
  pb::Open::Reply opened;
  opened.mutable_layout()->Swap(reply.mutable_layout());
  reply.mutable_layout()->set_layout_id(opened.layout().layout_id());
  CO_ASSIGN_OR_RETURN(auto handle, create_handle(attempt, reply.steps().rbegin()->file_id(),
                                                 &opened, open_request, {}));
  co_return PathLookup{std::move(reply), share_handle(open_request, {}, std::move(handle))};
}

Task<Result<pb::ReadDirectory::Reply>> SessionState::read_directory(
    pb::ReadDirectory::Request request) {
  const uint32_t user_id = get_credentials(request, options_).user_id();
  request.set_needs_lease(options_.caches_names);
  Attempt attempt;
  CO_ASSIGN_OR_RETURN(auto reply, co_await call<pb::ReadDirectory>(std::move(request), &attempt));
  if (attempt.are_leases_valid()) {
    attempt.lease->get_name_cache().store_listing(user_id, reply, attempt.view_request.time);
  }
  co_return reply;
}

Task<std::optional<pb::Stat::Reply>> SessionState::stat_leased_file(const pb::Location& location) {
  const std::shared_ptr<Lease> lease = lease_;
  if (!co_await lease->confirm_validity([&] { return find_leased_file(location) != nullptr; })) {
    co_return std::nullopt;
  }
  pb::Stat::Reply reply;
  *reply.mutable_attributes() = *find_leased_file(location);
  co_return reply;
}

const pb::Attributes* SessionState::find_leased_file(const pb::Location& location) const {
  if (!location.path().empty() || lease_->is_expired()) return nullptr;
  return lease_->get_name_cache().find_file(location.base_id());
}

}  // namespace leasefs::client
