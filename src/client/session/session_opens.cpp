// The part of SessionState that opens and closes handles.
#include <sys/stat.h>

#include "client/session/session_state.h"
#include "protocol/open_request.h"

namespace leasefs::client {
namespace {

// False if a second execution could have another outcome than the first, or needs its own layout.
bool may_share_open(const pb::Open::Request& request) {
  constexpr uint32_t kOwnerAccess = S_IRUSR | S_IWUSR;
  return (request.read() || request.write()) && !request.execute() && !request.must_create() &&
         (!request.create() || (request.mode() & ~request.umask() & kOwnerAccess) == kOwnerAccess);
}

}  // namespace

Task<Result<OpenResult>> SessionState::open_shared_handle(pb::Open::Request request,
                                                          OpenOptions options) {
  name_leases_.record_open();
  std::optional<OpenResult> opened = co_await take_idle_handle(request, options);
  if (!opened) {
    if (!may_share_open(request)) co_return co_await open_or_join(std::move(request), options);
    bool has_sent_request = false;
    Result<OpenResult> result = co_await open_sharer_.run_request(
        request.SerializeAsString() + (options.relaxed_ordering ? 'r' : 'o'), [&] {
          has_sent_request = true;
          return open_or_join(request, options);
        });
    if (has_sent_request || !result) co_return result;
    opened = std::move(*result);
  }
  CO_RETURN_IF_ERROR(check_precondition(co_await get_precondition()));
  co_return std::move(*opened);
}

Task<std::optional<OpenResult>> SessionState::take_idle_handle(const pb::Open::Request& request,
                                                               const OpenOptions& options) {
  if (request.truncate() || !may_share_open(request) || !request.location().path().empty() ||
      loss_reporter_.has_pending_reports()) {
    co_return std::nullopt;
  }
  std::optional<OpenResult> opened;
  if (options.prefetched_layout_id != 0) {
    opened = idle_handles_.take_handle(request, options.prefetched_layout_id);
  }
  if (!opened && is_read_only(request) && idle_handles_.has_handle(request.location().base_id()) &&
      co_await name_leases_.confirm_file(request.location().base_id())) {
    opened = idle_handles_.take_handle(request, 0);
  }
  co_return opened;
}

Task<Result<OpenResult>> SessionState::open_or_join(pb::Open::Request request,
                                                    OpenOptions options) {
  SharedHandle::Use use = joinable_handles_.find_handle(request, options);
  const std::shared_ptr<Handle> joined =
      use.get_shared() ? use.get_shared()->get_handle() : nullptr;
  CO_ASSIGN_OR_RETURN(OpenedHandle opened, co_await open_handle(request, options, joined));
  if (opened.handle != joined) use = share_handle(request, options, std::move(opened.handle));
  // The call may have prefetched this layout and then lost track of it.
  if (joined && use.get_shared()->get_handle() == joined) {
    idle_handles_.take_handle(request, joined->get_layout().get_id());
  }
  co_return OpenResult{std::move(use), std::move(opened.attributes)};
}

SharedHandle::Use SessionState::share_handle(const pb::Open::Request& request, OpenOptions options,
                                             std::shared_ptr<Handle> handle) {
  auto shared = std::make_shared<SharedHandle>(*this, request, options, std::move(handle));
  if (request.write()) joinable_handles_.add_handle(shared, request.location());
  return SharedHandle::Use(std::move(shared));
}

Task<Result<OpenedHandle>> SessionState::open_handle(pb::Open::Request request, OpenOptions options,
                                                     std::shared_ptr<Handle> joined) {
  if (joined) request.set_shared_layout_id(joined->get_layout().get_id());
  const absl::Cleanup on_exit = [this, open_number = begin_open()] { finish_open(open_number); };
  Attempt attempt;
  Result<pb::Open::Reply> reply;
  do {
    reply = co_await send_request<pb::Open>(request, &attempt);
  } while (has_error(reply, ErrorCode::kBadStateid) && is_repeatable(request));
  if (!reply) co_return tl::unexpected(std::move(reply.error()));

  if (has_joined_layout(request, *reply)) {
    apply_open_reply(attempt, joined->get_layout(), *reply);
    co_return OpenedHandle{std::move(joined), std::move(*reply->mutable_attributes())};
  }
  // The OPEN has taken effect, so it is not repeated; the File reopens by id.
  const bool has_ended = !reply->has_layout() && !is_repeatable(request);
  CO_ASSIGN_OR_RETURN(auto handle, create_handle(attempt, reply->attributes().file_id(),
                                                 has_ended ? nullptr : &*reply, request, options));
  co_return OpenedHandle{std::move(handle), std::move(*reply->mutable_attributes()),
                         reply->has_foreign_change()};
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

void SessionState::apply_open_reply(const Attempt& attempt, Layout& layout,
                                    pb::Open::Reply& reply) {
  layout.get_view().clear_unseen(attempt.close_count);
  layout.accept_view_lease(reply.layout(), attempt.view_request);
  layout.apply_state(*reply.mutable_layout());
}

Result<std::shared_ptr<Handle>> SessionState::create_handle(const Attempt& attempt, FileId file_id,
                                                            pb::Open::Reply* reply,
                                                            const pb::Open::Request& request,
                                                            OpenOptions options) {
  const LayoutId layout_id = reply == nullptr ? 0 : reply->layout().layout_id();
  if (reply != nullptr && (handles_.contains(layout_id) || !reply->layout().has_view())) {
    return make_error(ErrorCode::kIo, "malformed layout {} for file {}", layout_id, file_id);
  }
  auto handle = std::make_shared<Handle>(
      Handle::Parameters{runtime_, *pool_, budgets_, attempt.lease, share_file(file_id),
                         options_.operation_timeout, request.read(), request.write(), options,
                         std::bind_front(&SessionState::retire_handle, this)},
      file_id, layout_id);
  Layout& layout = handle->get_layout();
  if (reply != nullptr) {
    handles_.emplace(layout_id, handle.get());
    if (reply->has_space_grant()) {
      handle->get_writer().get_space_grant().set_initial_grant(reply->space_grant());
    }
    apply_open_reply(attempt, layout, *reply);
    if (!layout.is_superseded()) RETURN_IF_ERROR(layout.get_status());
  }
  if (reply == nullptr || attempt.lease->is_expired()) {
    layout.end({ErrorCode::kExpired, "the layout ended during OPEN"});
  }
  handle->set_append(request.append());
  return handle;
}

// A checkpoint closes its shared files in a row, and would wait for one commit after the other.
void SessionState::expect_other_closes(Handle& handle) {
  if (handle.get_layout().is_only_writer()) return;
  std::vector<std::shared_ptr<Handle>> others;
  for (const auto& [layout_id, other] : handles_) {
    if (other != &handle && other->is_writable() && !other->get_layout().is_only_writer()) {
      others.push_back(other->shared_from_this());
    }
  }
  for (const auto& other : others) other->get_writer().expect_close();
}

void SessionState::start_close(std::shared_ptr<SharedHandle> shared) {
  ++running_close_count_;
  close_scope_.spawn(run_close(std::move(shared)));
}

Task<> SessionState::run_close(std::shared_ptr<SharedHandle> shared) {
  co_await sleep_for(runtime_, 0s);  // A Session that is destroyed with its Files sends nothing.
  co_await shared->close();
  --running_close_count_;
  close_finished_.notify_all();
}

void SessionState::close_read_only(OpenResult opened, const pb::Open::Request& request) {
  // A later open would use the handle without telling the metadata server.
  if (request.keeps_access_time()) return;
  if (!is_read_only(request) || find_leased_file(request.location()) == nullptr) return;
  if (const Layout& layout = opened.get_layout(); is_soft_layout_id(layout.get_id()) &&
                                                  layout.get_lease() == lease_ &&
                                                  !layout.get_ticket().empty()) {
    deferred_opens_.record_ticket(*lease_, layout.get_file_id(), layout.get_ticket());
  }
  if (!idle_handles_.is_full())
    idle_handles_.add_handle(std::move(opened), request.context().credentials());
}

void SessionState::add_soft_tickets(const Lease& lease, pb::Connect::Request& request) const {
  if (&lease == lease_.get()) deferred_opens_.add_tickets(request);
  for (const auto& [layout_id, handle] : handles_) {
    const Layout& layout = handle->get_layout();
    if (is_soft_layout_id(layout_id) && layout.get_lease().get() == &lease) {
      request.add_soft_layout_tickets(layout.get_ticket());
    }
  }
}

}  // namespace leasefs::client
