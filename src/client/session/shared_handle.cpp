#include "client/session/shared_handle.h"

#include "client/session/session_state.h"

namespace leasefs::client {
namespace {

constexpr Duration kReopenRetryDelay = 100ms;

pb::Open::Request make_reopen_request(pb::Open::Request request, const Layout& layout) {
  request.clear_location();
  request.mutable_location()->set_base_id(layout.get_file_id());
  request.clear_create();
  request.clear_must_create();
  request.clear_truncate();
  request.clear_shared_layout_id();
  request.set_first_layout_id(layout.get_id());
  return request;
}

// For a layout that has ended. False if the client or a migration has ended it.
bool is_taken_away(const Layout& layout) {
  return layout.get_lease()->is_expired() ||
         (Layout::is_revocation(layout.get_status().error()) && !layout.is_superseded());
}

bool is_opened_by_root(const pb::Open::Request& request) {
  return request.context().has_credentials() && request.context().credentials().user_id() == 0;
}

}  // namespace

SharedHandle::SharedHandle(SessionState& session, pb::Open::Request request, OpenOptions options,
                           std::shared_ptr<Handle> handle)
    : session_(session),
      reopen_request_(make_reopen_request(std::move(request), handle->get_layout())),
      options_(options),
      handle_(std::move(handle)),
      reopen_mutex_(session.get_runtime(), 1) {
  register_reopen_callback();
}

SharedHandle::~SharedHandle() {
  abandon();
}

// A descriptor that joined after a reopen would count as opened before the end of the first layout.
bool SharedHandle::may_join(const pb::Open::Request& request, const OpenOptions& options) const {
  return use_count_ > 0 && !previous_handle_ && handle_->get_layout().get_status() &&
         (reopen_request_.read() || !request.read()) && is_append() == request.append() &&
         options_.relaxed_ordering == options.relaxed_ordering &&
         is_opened_by_root(reopen_request_) == is_opened_by_root(request);
}

void SharedHandle::end_append() {
  reopen_request_.clear_append();
  handle_->set_append(false);
}

Task<Status> SharedHandle::reopen() {
  const uint64_t timeout_count = reopen_timeout_count_;
  const auto permit = co_await reopen_mutex_.acquire();
  if (use_count_ == 0) co_return make_error(ErrorCode::kBadHandle, "the handle is closed");
  if (handle_->get_layout().get_status()) co_return Status();
  // Otherwise the timeouts of all waiting calls would add up.
  if (reopen_timeout_count_ != timeout_count) co_return reopen_timeout_;
  const Status status = co_await replace_handle();
  if (has_error(status, ErrorCode::kTimeout)) {
    ++reopen_timeout_count_;
    reopen_timeout_ = status;
  }
  co_return status;
}

Task<Status> SharedHandle::replace_handle() {
  // The outcome of a running commit decides what the old layout reports.
  if (!co_await handle_->get_writer().commit()) co_await session_.delay_failure();
  pb::Open::Request request = reopen_request_;
  request.set_previous_ticket(handle_->get_layout().get_ticket());
  request.set_was_idle(handle_->get_layout().has_idle_state());
  auto opened = co_await session_.open_handle(std::move(request), options_);
  if (!opened) {
    const Error& error = opened.error();
    co_return make_error(error.code == ErrorCode::kNotFound ? ErrorCode::kStaleFile : error.code,
                         "cannot reopen file {}: {}", handle_->get_layout().get_file_id(),
                         error.message);
  }
  if (opened->has_foreign_change && is_taken_away(handle_->get_layout())) is_outdated_ = true;
  if (handle_->is_report_deferred()) unreported_handles_.push_back(handle_);
  remove_reopen_callback();
  previous_handle_ = std::exchange(handle_, std::move(opened->handle));
  reopen_attributes_ = std::move(opened->attributes);
  close_superseded_layout();
  register_reopen_callback();
  if (Layout& layout = handle_->get_layout();
      layout.has_idle_state() && handle_->get_file()->is_mapped) {
    std::ignore = co_await layout.announce_writes();  // After a failure, the write-back does it.
  }
  if (!ended_handle_ || !handle_->get_layout().get_status()) co_return Status();
  // A descriptor that has lost a lock writes no more, so the file may be incomplete.
  if (std::ranges::any_of(descriptors_, &Descriptor::has_lost_locks)) {
    unreported_handles_.push_back(std::exchange(ended_handle_, nullptr));
    co_return Status();
  }
  LossReporter& reporter = session_.get_loss_reporter();
  reporter.report_no_loss(std::exchange(ended_handle_, nullptr)->get_layout());
  co_return co_await reporter.wait_until_reported();
}

bool SharedHandle::has_usable_descriptor() const {
  return use_count_ > 0 && std::ranges::any_of(descriptors_, [](const Descriptor* descriptor) {
           return !descriptor->has_lost_writes() && !descriptor->has_lost_locks();
         });
}

void SharedHandle::close_superseded_layout() {
  if (const auto handle = std::exchange(superseded_handle_, nullptr)) {
    session_.start_superseded_close(handle->get_layout());
  }
}

void SharedHandle::register_reopen_callback() {
  handle_->set_superseded_callback([this] {
    superseded_handle_ = handle_;
    reopen_scope_.spawn(reopen_in_background());
  });
  if (!reopen_request_.write() || !handle_->get_layout().get_status()) return;
  session_.get_loss_reporter().set_reopen_callback(handle_->get_layout().get_id(),
                                                   [this](bool needs_empty_report) {
                                                     if (needs_empty_report)
                                                       ended_handle_ = handle_;
                                                     if (has_usable_descriptor())
                                                       reopen_scope_.spawn(reopen_in_background());
                                                   });
}

void SharedHandle::remove_reopen_callback() {
  handle_->set_superseded_callback({});
  session_.get_loss_reporter().remove_reopen_callback(handle_->get_layout().get_id());
}

// After a failure, the report of ended_handle_ is left to the next call or to close().
Task<> SharedHandle::reopen_in_background() {
  session_.get_loss_reporter().begin_reopen();
  const absl::Cleanup on_exit = [this] { session_.get_loss_reporter().finish_reopen(); };
  Status status;
  do {
    co_await sleep_for(session_.get_runtime(), status ? 0s : kReopenRetryDelay);
    if (handle_->get_layout().get_status() || !has_usable_descriptor()) co_return;
    status = co_await reopen();
  } while (status || has_error(status, ErrorCode::kTimeout));
}

Task<> SharedHandle::abort_unfinished_layout() {
  if (!co_await handle_->get_writer().commit()) co_return;
  pb::LayoutCommit::Request request;
  request.set_close(true);
  request.set_abort(true);
  request.set_has_saved_writes(true);
  Layout& layout = handle_->get_layout();
  if (co_await layout.call<pb::LayoutCommit>(std::move(request))) layout.mark_closed();
}

Task<> SharedHandle::close() {
  session_.get_joinable_handles().remove_handle(*this);
  const auto permit = co_await reopen_mutex_.acquire();
  if (is_unfinished_) co_await abort_unfinished_layout();
  const Status status = co_await handle_->get_writer().commit(Writer::CommitMode::kClose);
  if (!status) co_await session_.delay_failure();
  remove_reopen_callback();
  close_superseded_layout();
  co_await session_.wait_for_superseded_closes();
  if (ended_handle_) unreported_handles_.push_back(std::exchange(ended_handle_, nullptr));
  if (handle_->is_report_deferred()) unreported_handles_.push_back(handle_);
  for (const auto& handle : std::exchange(unreported_handles_, {})) {
    session_.get_loss_reporter().report_no_loss(handle->get_layout());
  }
  // Unlike a mount, a program may exit next, before it has reported that nothing was lost.
  const Layout& layout = handle_->get_layout();
  if (status && !layout.get_lease()->get_options().marks_lost_writes && !layout.is_closed() &&
      !has_error(layout.get_status(), ErrorCode::kTimeout)) {
    std::ignore = co_await session_.get_loss_reporter().wait_until_reported();
  }
}

// A descriptor that was not the last Use may still be waiting for its commit.
void SharedHandle::close_in_background(std::shared_ptr<SharedHandle> self) {
  if (reopen_request_.write()) {
    session_.start_close(std::move(self));
  } else {
    abandon();
  }
}

void SharedHandle::abandon() {
  session_.get_joinable_handles().remove_handle(*this);
  reopen_scope_.cancel_all();
  remove_reopen_callback();
  close_superseded_layout();
  handle_->get_layout().end({ErrorCode::kBadHandle, reopen_request_.write()
                                                        ? "the handle was released without close"
                                                        : "the handle is closed"});
}

}  // namespace leasefs::client
