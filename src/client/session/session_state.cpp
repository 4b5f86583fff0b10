#include "client/session/session_state.h"

#include <spdlog/spdlog.h>

namespace leasefs::client {
namespace {

// How long a callback waits for the reply to an OPEN that it may have overtaken.
constexpr Duration kOvertakenOpenTimeout = 50ms;

}  // namespace

SessionState::SessionState(Runtime& runtime, rpc::Network& network,
                           std::shared_ptr<DataServerPool> pool, SessionOptions options)
    : runtime_(runtime),
      network_(network),
      pool_(std::move(pool)),
      options_(std::move(options)),
      budgets_(runtime, options_.write_buffer_bytes, pool_->get_send_window()),
      open_finished_(runtime),
      loss_reporter_(runtime, options_, std::bind_front(&SessionState::apply_mark, this)),
      dispatcher_(std::in_place) {
  dispatcher_->add_handler(rpc::Role::kServer, this, &SessionState::serve_recall);
  dispatcher_->add_handler(rpc::Role::kServer, this, &SessionState::serve_change);
  dispatcher_->add_handler(rpc::Role::kServer, this, &SessionState::serve_flush);
  dispatcher_->add_handler(rpc::Role::kServer, this, &SessionState::serve_pending_writes);
  dispatcher_->add_handler(rpc::Role::kServer, this, &SessionState::serve_view_revocation);
  dispatcher_->add_handler(rpc::Role::kServer, this, &SessionState::serve_cache_revocation);
  dispatcher_->add_handler(rpc::Role::kServer, this, &SessionState::serve_space_recall);
  dispatcher_->add_handler(rpc::Role::kServer, this, &SessionState::serve_margin);
  dispatcher_->add_handler(rpc::Role::kServer, this, &SessionState::serve_trim);
  dispatcher_->add_handler(rpc::Role::kServer, &qos_, &QosPolicy::apply_rules);
  lease_ = create_lease();
}

SessionState::~SessionState() {
  dispatcher_.reset();  // Its tasks may hold the last references to handles, which use the rest.
}

std::shared_ptr<Lease> SessionState::create_lease() {
  qos_.set_rules({});
  return std::make_shared<Lease>(
      runtime_, network_, *pool_, options_, *dispatcher_, origin_clock_,
      Lease::Callbacks{std::bind_front(&SessionState::apply_renewal, this),
                       std::bind_front(&SessionState::handle_expiry, this),
                       std::bind_front(&SessionState::add_soft_tickets, this),
                       [this] { return activity_.take_report(); }});
}

Result<std::shared_ptr<Lease>> SessionState::get_lease() {
  if (is_disconnected_) return make_error(ErrorCode::kBadHandle, "the client is disconnected");
  if (lease_->is_expired()) lease_ = create_lease();
  return lease_;
}

Task<> SessionState::delay_failure() {
  co_await loss_reporter_.delay_failure();
  co_await lost_write_recorder_.wait_until_recorded();
}

Task<Status> SessionState::disconnect() {
  idle_handles_.close_writable_handles();  // The end of the lease would count them as lost.
  while (running_close_count_ > 0) co_await close_finished_.wait();
  co_await wait_for_superseded_closes();
  co_await lost_write_recorder_.wait_until_recorded();
  is_disconnected_ = true;
  const Status status = co_await lease_->disconnect();
  CO_RETURN_IF_ERROR(co_await loss_reporter_.wait_until_reported());
  co_return status;
}

void SessionState::apply_renewal(const Lease& lease, pb::Lease& state, LocalTime request_time) {
  if (&lease != lease_.get()) return;
  std::set<LayoutId> listed_layouts;
  for (pb::Layout& layout : *state.mutable_layouts()) {
    const LayoutId layout_id = layout.layout_id();
    listed_layouts.insert(layout_id);
    if (const auto handle = find_handle(layout_id)) {
      handle->get_layout().apply_state(layout);
    } else if (!discarding_layouts_.contains(layout_id)) {
      // The first listing may predate a close. A second means that an OPEN or a close timed out.
      const bool is_repeated = unknown_layouts_.contains(layout_id);
      if (!may_be_opening(layout_id) && is_repeated &&
          !deferred_opens_.has_open(layout.file_id())) {
        scope_.spawn(discard_layout(lease_, layout_id, true));
      }
    }
  }
  std::erase_if(unknown_layouts_,
                [&](const auto& entry) { return !listed_layouts.contains(entry.first); });
  std::vector<std::shared_ptr<Handle>> missing_handles;
  for (const auto& [layout_id, handle] : handles_) {
    if (!listed_layouts.contains(layout_id) && handle->get_open_time() < request_time) {
      missing_handles.push_back(handle->shared_from_this());
    }
  }
  for (const auto& handle : missing_handles) handle->get_layout().request_refresh();
}

// For a layout without a handle: true while an OPEN that began before its first mention is running.
bool SessionState::may_be_opening(LayoutId layout_id) {
  return has_open_below(unknown_layouts_.try_emplace(layout_id, next_open_number_).first->second);
}

bool SessionState::has_open_below(uint64_t open_number) const {
  return !outstanding_opens_.empty() && *outstanding_opens_.begin() < open_number;
}

void SessionState::handle_expiry(const Lease& lease) {
  for (const auto& [file_id, owners] : locks_.clear_locks()) {
    const auto file = find_file(file_id);
    if (!file) continue;
    ++file->lock_loss_count;
    for (const uint64_t owner : owners) {
      if (const auto entry = file->has_lost_locks.find(owner);
          entry != file->has_lost_locks.end()) {
        entry->second = true;
      }
    }
  }
  const Error cause{ErrorCode::kExpired,
                    fmt::format("the lease of client {} has ended", lease.get_client_id())};
  for (const auto& [layout_id, handle] : std::map(handles_)) handle->get_layout().end(cause);
}

std::shared_ptr<SharedFile> SessionState::find_file(FileId file_id) const {
  const auto found = files_.find(file_id);
  return found == files_.end() ? nullptr : found->second.lock();
}

bool SessionState::has_uncommitted_writes() const {
  return std::ranges::any_of(handles_, [](const auto& entry) {
    return !entry.second->get_writer().get_uncommitted_range().is_empty();
  });
}

std::shared_ptr<SharedFile> SessionState::share_file(FileId file_id) {
  if (auto file = find_file(file_id)) return file;
  std::shared_ptr<SharedFile> file(new SharedFile{FileView(close_count_)},
                                   [this, file_id](SharedFile* unused_file) {
                                     files_.erase(file_id);
                                     delete unused_file;
                                   });
  files_[file_id] = file;
  return file;
}

void SessionState::retire_handle(Handle& handle) {
  const Layout& layout = handle.get_layout();
  handles_.erase(layout.get_id());
  if (!outstanding_opens_.empty())
    retained_files_.emplace_back(next_open_number_, handle.get_file());
  // It keeps the file from being deleted until its replacement is open.
  if (layout.is_superseded() && handle.get_writer().get_uncommitted_range().is_empty()) {
    discarding_layouts_.insert(layout.get_id());
    Callback on_superseded = handle.take_superseded_callback();
    return on_superseded ? on_superseded() : start_superseded_close(layout);
  }
  loss_reporter_.report_loss(layout, handle.get_writer());
  const Error& cause = layout.get_status().error();
  const bool has_lost_writes = !handle.get_writer().get_uncommitted_range().is_empty();
  if (has_lost_writes) {
    ++handle.get_file()->write_loss_count;
    if (!is_disconnected_) loss_reporter_.request_reopen(layout);
  }
  // A handle that the program has given up, or left open at a disconnect, may have been unfinished.
  if (handle.is_writable() && !has_lost_writes && !layout.is_closed() && !is_disconnected_ &&
      cause.code != ErrorCode::kBadHandle && !layout.get_ticket().empty()) {
    // Stores that depend on a lost lock turn out to be lost only at their write-back.
    if (handle.get_file()->is_mapped && !locks_.list_lost_locks().empty()) {
      handle.defer_report();
    } else {
      loss_reporter_.report_no_loss(layout);
    }
  }
  if (Layout::is_revocation(cause)) {
    // The metadata server has set may_be_incomplete, but does not know how far a rewrite must
    // reach.
    if (has_lost_writes && !options_.marks_lost_writes && !handle.is_append()) {
      loss_reporter_.report_possible_loss(layout, handle.get_writer());
    }
    return;
  }
  if (has_lost_writes) {
    spdlog::warn("aborting uncommitted writes to file {}: {}", layout.get_file_id(), cause.message);
    if (!options_.marks_lost_writes) {
      unmarked_layouts_.emplace(layout.get_id(), handle.get_writer().get_uncommitted_range().end);
    }
  }
  scope_.spawn(discard_layout(layout.get_lease(), layout.get_id(), has_lost_writes));
}

void SessionState::apply_mark(LossReport report, pb::MarkIncomplete::Reply& reply) {
  const auto file = find_file(report.file_id);
  lost_write_recorder_.start_recording(std::move(report), reply);
  if (!file || !reply.has_view()) return;
  file->view.merge_view(*reply.mutable_view());
  for (Handle* handle : std::vector(file->handles)) {
    Layout& layout = handle->get_layout();
    if (reply.epoch() > layout.get_epoch()) layout.request_refresh(reply.epoch());
  }
}

Task<> SessionState::discard_layout(std::shared_ptr<Lease> lease, LayoutId layout_id,
                                    bool has_lost_writes) {
  discarding_layouts_.insert(layout_id);
  co_await sleep_for(runtime_, 0s);  // A Session that is destroyed with its Files sends nothing.
  co_await loss_reporter_.delay_failure();  // Others wait for the layout until the mark is set.
  pb::LayoutCommit::Request request;
  request.set_layout_id(layout_id);
  request.set_close(true);
  request.set_abort(has_lost_writes);
  const auto unmarked = unmarked_layouts_.find(layout_id);
  if (unmarked != unmarked_layouts_.end()) request.set_lost_end(unmarked->second);
  request.set_leaves_unreported_loss(unmarked != unmarked_layouts_.end() ||
                                     loss_reporter_.has_pending_reports());
  // After a failure, renewals keep listing the layout and it is discarded again.
  const auto reply = co_await lease->call<pb::LayoutCommit>(std::move(request));
  if (reply || Layout::is_revocation(reply.error())) unmarked_layouts_.erase(layout_id);
  discarding_layouts_.erase(layout_id);
}

void SessionState::start_superseded_close(const Layout& layout) {
  ++superseded_close_count_;
  scope_.spawn(close_superseded_layout(layout.get_lease(), layout.get_id()));
}

Task<> SessionState::close_superseded_layout(std::shared_ptr<Lease> lease, LayoutId layout_id) {
  co_await discard_layout(std::move(lease), layout_id, /*has_lost_writes=*/false);
  --superseded_close_count_;
  close_finished_.notify_all();
}

Task<> SessionState::wait_for_superseded_closes() {
  while (superseded_close_count_ > 0) co_await close_finished_.wait();
}

std::shared_ptr<Handle> SessionState::find_handle(LayoutId layout_id) const {
  const auto found = handles_.find(layout_id);
  return found == handles_.end() ? nullptr : found->second->shared_from_this();
}

Task<std::shared_ptr<Handle>> SessionState::wait_for_handle(LayoutId layout_id) {
  const LocalTime deadline = runtime_.get_time() + kOvertakenOpenTimeout;
  while (!handles_.contains(layout_id) && may_be_opening(layout_id) &&
         runtime_.get_time() < deadline) {
    co_await open_finished_.wait(deadline - runtime_.get_time());
  }
  co_return find_handle(layout_id);
}

Task<Result<rpc::Response<pb::LayoutRecall>>> SessionState::serve_recall(
    rpc::Call<pb::LayoutRecall> call) {
  const LayoutId layout_id = call.request.layout_id();
  if (const auto handle = co_await wait_for_handle(layout_id)) {
    co_await handle->accept_recall(std::move(call.request));
    co_return pb::LayoutRecall::Reply();
  }
  if (may_be_opening(layout_id) || discarding_layouts_.contains(layout_id)) {
    co_return make_error(ErrorCode::kRetryLater, "layout {} may be opening or closing", layout_id);
  }
  co_return make_error(ErrorCode::kNoMatchingLayout, "layout {} is unknown", layout_id);
}

Task<Result<rpc::Response<pb::LayoutChanged>>> SessionState::serve_change(
    rpc::Call<pb::LayoutChanged> call) {
  if (const auto handle = co_await wait_for_handle(call.request.layout_id())) {
    if (call.request.has_layout()) {
      handle->get_layout().apply_state(*call.request.mutable_layout());
    } else {
      handle->get_layout().request_refresh(call.request.epoch());
    }
  }
  co_return pb::LayoutChanged::Reply();
}

Task<Result<rpc::Response<pb::LayoutFlush>>> SessionState::serve_flush(
    rpc::Call<pb::LayoutFlush> call) {
  if (const auto handle = find_handle(call.request.layout_id())) {
    co_await handle->flush_range(decode_range(call.request.range()));
  }
  // A rename would take a reply for a commit. The abort ends the flush instead.
  if (unmarked_layouts_.contains(call.request.layout_id())) {
    co_return make_error(ErrorCode::kRetryLater, "layout {} is aborting", call.request.layout_id());
  }
  CO_RETURN_IF_ERROR(co_await loss_reporter_.wait_until_reported());
  co_return pb::LayoutFlush::Reply();
}

Task<Result<rpc::Response<pb::ListPendingWrites>>> SessionState::serve_pending_writes(
    rpc::Call<pb::ListPendingWrites> call) {
  const LayoutId layout_id = call.request.layout_id();
  const auto handle = co_await wait_for_handle(layout_id);
  if (!handle || !handle->get_layout().get_status()) {
    co_return make_error(ErrorCode::kNoMatchingLayout, "layout {} is unknown or has ended",
                         layout_id);
  }
  pb::ListPendingWrites::Reply reply;
  const RangeSet ranges = handle->get_writer().get_pending_ranges();
  ranges.intersect(decode_range(call.request.range())).encode_ranges(*reply.mutable_ranges());
  // The metadata server must have the mark of a refused write before this reply.
  CO_RETURN_IF_ERROR(co_await loss_reporter_.wait_until_reported());
  co_return reply;
}

Task<Result<rpc::Response<pb::RevokeView>>> SessionState::serve_view_revocation(
    rpc::Call<pb::RevokeView> call) {
  lease_->count_view_revocation();
  std::vector<std::shared_ptr<Handle>> handles;
  if (const auto file = find_file(call.request.file_id())) {
    for (Handle* handle : file->handles) handles.push_back(handle->shared_from_this());
  }
  for (const auto& handle : handles) {
    handle->get_file()->view.revoke_stream_reads();
    co_await handle->get_layout().return_view_lease();
  }
  co_return pb::RevokeView::Reply();
}

Task<Result<rpc::Response<pb::RevokeCache>>> SessionState::serve_cache_revocation(
    rpc::Call<pb::RevokeCache> call) {
  name_leases_.apply_revocations(call.request.lease());
  co_await deferred_opens_.complete_revoked_opens();
  co_return pb::RevokeCache::Reply();
}

Task<Result<rpc::Response<pb::SpaceRecall>>> SessionState::serve_space_recall(
    rpc::Call<pb::SpaceRecall> call) {
  lease_->get_space_grants().handle_recall(call.request);
  co_return pb::SpaceRecall::Reply();
}

Task<Result<rpc::Response<pb::SetStampMargin>>> SessionState::serve_margin(
    rpc::Call<pb::SetStampMargin> call) {
  const LayoutId layout_id = call.request.layout_id();
  if (const auto handle = co_await wait_for_handle(layout_id)) {
    handle->get_layout().adopt_stamp_margin(call.request.margin());
    co_await handle->get_writer().wait_for_last_stamp();
  } else if (may_be_opening(layout_id)) {
    co_return make_error(ErrorCode::kRetryLater, "layout {} may be opening", layout_id);
  }
  co_return pb::SetStampMargin::Reply();
}

Task<Result<rpc::Response<pb::TrimStampLease>>> SessionState::serve_trim(
    rpc::Call<pb::TrimStampLease> call) {
  if (const auto handle = find_handle(call.request.layout_id())) {
    handle->get_writer().get_stamp_lease().trim_lease(call.request.offset());
  }
  co_return pb::TrimStampLease::Reply();
}

}  // namespace leasefs::client
