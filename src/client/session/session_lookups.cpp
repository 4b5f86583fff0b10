// The part of SessionState that opens handles and looks up names.
#include "client/session/session_state.h"
#include "protocol/open_request.h"

namespace leasefs::client {
namespace {

template <typename Request>
const pb::Credentials& get_credentials(const Request& request, const SessionOptions& options) {
  return request.context().has_credentials() ? request.context().credentials()
                                             : options.credentials;
}

}  // namespace

Task<Result<OpenResult>> SessionState::open_handle(pb::Open::Request request, OpenOptions options) {
  if (is_read_only(request) && request.location().path().empty() &&
      !loss_reporter_.has_pending_reports()) {
    std::optional<OpenResult> opened;
    if (options.prefetched_layout_id != 0) {
      opened = idle_handles_.take_handle(request, options.prefetched_layout_id);
    }
    if (!opened && idle_handles_.has_handle(request.location().base_id()) &&
        co_await stat_leased_file(request.location())) {
      opened = idle_handles_.take_handle(request, 0);
    }
    if (opened) {
      CO_RETURN_IF_ERROR(check_precondition(co_await get_precondition()));
      co_return std::move(*opened);
    }
  }
  const absl::Cleanup on_exit = [this, open_number = begin_open()] { finish_open(open_number); };
  Attempt attempt;
  Result<pb::Open::Reply> reply;
  do {
    reply = co_await send_request<pb::Open>(request, &attempt);
  } while (has_error(reply, ErrorCode::kBadStateid) && is_repeatable(request));
  if (!reply) co_return tl::unexpected(std::move(reply.error()));

  // The OPEN has taken effect, so it is not repeated; the File reopens by id.
  const bool has_ended = !reply->has_layout() && !is_repeatable(request);
  CO_ASSIGN_OR_RETURN(auto handle,
                      create_handle(attempt, reply->attributes().file_id(),
                                    has_ended ? nullptr : &*reply, request.write(), options));
  handle->set_append(request.append());
  co_return OpenResult{std::move(handle), std::move(*reply->mutable_attributes())};
}

uint64_t SessionState::begin_open() {
  outstanding_opens_.insert(next_open_number_);
  return next_open_number_++;
}

void SessionState::finish_open(uint64_t open_number) {
  outstanding_opens_.erase(open_number);
  while (!retained_files_.empty() && !has_open_below(retained_files_.front().first)) {
    retained_files_.pop_front();
  }
  open_finished_.notify_all();
}

Result<std::shared_ptr<Handle>> SessionState::create_handle(const Attempt& attempt, FileId file_id,
                                                            pb::Open::Reply* reply,
                                                            bool is_writable, OpenOptions options) {
  const LayoutId layout_id = reply == nullptr ? 0 : reply->layout().layout_id();
  if (reply != nullptr && (handles_.contains(layout_id) || !reply->layout().has_view())) {
    return make_error(ErrorCode::kIo, "malformed layout {} for file {}", layout_id, file_id);
  }
  auto handle = std::make_shared<Handle>(
      Handle::Parameters{runtime_, *pool_, budgets_, attempt.lease, share_file(file_id),
                         options_.operation_timeout, is_writable, options,
                         std::bind_front(&SessionState::retire_handle, this)},
      file_id, layout_id);
  Layout& layout = handle->get_layout();
  if (reply != nullptr) {
    handles_.emplace(layout_id, handle.get());
    if (reply->has_space_grant()) {
      handle->get_writer().get_space_grant().set_initial_grant(reply->space_grant());
    }
    layout.get_view().clear_unseen(attempt.close_count);
    layout.accept_view_lease(reply->layout(), attempt.view_request);
    layout.apply_state(*reply->mutable_layout());
    RETURN_IF_ERROR(layout.get_status());
  }
  if (reply == nullptr || attempt.lease->is_expired()) {
    layout.end({ErrorCode::kExpired, "the layout ended during OPEN"});
  }
  return handle;
}

void SessionState::close_read_only(OpenResult opened, const pb::Open::Request& request) {
  if (is_read_only(request) && !idle_handles_.is_full() &&
      find_leased_file(request.location()) != nullptr) {
    idle_handles_.add_handle(std::move(opened), request.context().credentials());
  } else {
    opened.handle->get_layout().end({ErrorCode::kBadHandle, "the handle is closed"});
  }
}

void SessionState::add_soft_tickets(const Lease& lease, pb::Connect::Request& request) const {
  for (const auto& [layout_id, handle] : handles_) {
    const Layout& layout = handle->get_layout();
    if (is_soft_layout_id(layout_id) && layout.get_lease().get() == &lease) {
      request.add_soft_layout_tickets(layout.get_ticket());
    }
  }
}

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
  const absl::Cleanup on_exit = [this, open_number = begin_open()] { finish_open(open_number); };
  Attempt attempt;
  CO_ASSIGN_OR_RETURN(auto reply, co_await call<pb::StatPath>(request, &attempt));
  if (attempt.are_leases_valid()) {
    attempt.lease->get_name_cache().store_path(user_id, request.location(), reply,
                                               attempt.view_request.time);
  }
  if (!reply.has_layout() || reply.steps().empty()) co_return reply;
  const pb::Attributes& attributes = *reply.steps().rbegin();
  pb::Open::Reply opened;
  opened.mutable_layout()->Swap(reply.mutable_layout());
  reply.mutable_layout()->set_layout_id(opened.layout().layout_id());
  CO_ASSIGN_OR_RETURN(auto handle,
                      create_handle(attempt, attributes.file_id(), &opened, false, {}));
  idle_handles_.add_handle({std::move(handle), attributes}, request.context().credentials());
  co_return reply;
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
