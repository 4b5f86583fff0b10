#include "client/session/open_file.h"

#include "client/session/locking.h"

namespace leasefs::client {
namespace {

constexpr Duration kReopenRetryDelay = 100ms;

Result<ByteRange> get_hull(std::span<const WritePiece> pieces) {
  ByteRange hull;
  for (const WritePiece& piece : pieces) {
    if (piece.bytes.empty()) continue;
    if (piece.offset > kMaxFileSize || piece.bytes.size() > kMaxFileSize - piece.offset) {
      return make_error(ErrorCode::kFileTooLarge, "writing {} bytes at offset {} exceeds {}",
                        piece.bytes.size(), piece.offset, kMaxFileSize);
    }
    hull = hull.get_hull({piece.offset, piece.offset + piece.bytes.size()});
  }
  return hull;
}

ByteRange get_hull(std::span<const ReadPiece> pieces) {
  ByteRange hull;
  for (const ReadPiece& piece : pieces) {
    if (piece.offset >= kMaxFileSize) continue;
    hull = hull.get_hull(
        kWholeFile.intersect({piece.offset, piece.offset + piece.destination.size()}));
  }
  return hull;
}

pb::Open::Request make_reopen_request(pb::Open::Request request, FileId file_id) {
  request.clear_location();
  request.mutable_location()->set_base_id(file_id);
  request.clear_create();
  request.clear_must_create();
  request.clear_truncate();
  return request;
}

class OpenFile final : public File {
 public:
  OpenFile(SessionState& session, pb::Open::Request request, OpenOptions options,
           ActivityLabel label, OpenResult opened)
      : session_(session),
        label_(std::move(label)),
        reopen_request_(make_reopen_request(std::move(request), opened.attributes.file_id())),
        options_(options),
        attributes_(std::move(opened.attributes)),
        handle_(std::move(opened.handle)),
        file_(handle_->get_file()),
        lock_loss_count_(file_->lock_loss_count),
        write_loss_count_(file_->seen_write_loss_count),
        reopen_mutex_(session.get_runtime(), 1) {
    reopen_request_.set_first_layout_id(handle_->get_layout().get_id());
    if (options_.lock_owner) file_->has_lost_locks[*options_.lock_owner] = false;
    register_reopen_callback();
  }
  ~OpenFile() override {
    reopen_scope_.cancel_all();
    remove_reopen_callback();
    if (options_.lock_owner) file_->has_lost_locks.erase(*options_.lock_owner);
    if (is_closed_ && !reopen_request_.write()) return;  // The handle may be in use again.
    handle_->get_layout().end({ErrorCode::kBadHandle, "the handle was released without close"});
  }

  [[nodiscard]] FileId get_file_id() const override { return attributes_.file_id(); }
  [[nodiscard]] uint64_t get_uncommitted_end() const override {
    return handle_->get_writer().get_uncommitted_range().end;
  }
  [[nodiscard]] bool is_only_writer() const override {
    return handle_->get_layout().is_only_writer();
  }
  [[nodiscard]] uint64_t get_epoch() const override { return handle_->get_layout().get_epoch(); }
  [[nodiscard]] std::string get_ticket() const override {
    return handle_->get_layout().get_ticket();
  }
  [[nodiscard]] pb::Attributes get_attributes() const override {
    pb::Attributes attributes = attributes_;
    attributes.set_size(file_->get_size());
    if (file_->view.get_change_count() != attributes.change_count() ||
        file_->get_uncommitted_end() > 0) {
      attributes.clear_hole_bytes();
    }
    attributes.set_change_count(file_->view.get_change_count());
    attributes.set_is_incomplete(file_->view.is_incomplete());
    return attributes;
  }

  Task<pb::Attributes> commit_and_get_attributes() override {
    co_await file_->commit_writes({get_own_size(), kMaxFileSize});
    pb::Attributes attributes = get_attributes();
    attributes.set_size(get_own_size());
    co_return attributes;
  }

  Task<Status> write(std::span<const WritePiece> pieces, LocalTime* return_time) override {
    CO_RETURN_IF_ERROR(check_access(pb::IOMODE_WRITE));
    CO_ASSIGN_OR_RETURN(const ByteRange range, get_hull(pieces));
    ActivityRecorder::Timer timer = start_timer(pb::CALL_WRITE);
    if (reopen_request_.append()) CO_RETURN_IF_ERROR(co_await end_append());
    Status status = co_await run_on_handle<Status>([&](Handle& handle) {
      if (range.is_empty()) return do_nothing();
      return reopen_request_.read() ? handle.write(pieces, range, return_time)
                                    : handle.get_writer().write(pieces, range, return_time);
    });
    if (!status) {
      // The abort of a layout that has ended reports its loss.
      const Layout& layout = handle_->get_layout();
      if (!layout.get_lease()->get_options().marks_lost_writes && layout.get_status() &&
          !has_error(status, ErrorCode::kInterrupted)) {
        session_.get_loss_reporter().report_unwritten_ranges(layout, RangeSet({range}),
                                                             LossEffect::kMayBeIncomplete);
        if (!has_error(status, ErrorCode::kTimeout)) co_await session_.delay_failure();
      }
      co_return status;
    }
    for (const WritePiece& piece : pieces) timer.add_bytes(piece.bytes.size());
    co_return status;
  }

  Task<Result<ReservedStamps>> reserve_stamps(ByteRange range, size_t piece_count) override {
    CO_RETURN_IF_ERROR(check_access(pb::IOMODE_WRITE));
    if (reopen_request_.append()) CO_RETURN_IF_ERROR(co_await end_append());
    co_return co_await run_on_handle<Result<ReservedStamps>>([&](Handle& handle) {
      return handle.get_writer().reserve_stamps(range.intersect(kWholeFile), piece_count);
    });
  }

  Task<Status> write_with_stamps(std::span<const WritePiece> pieces,
                                 ReservedStamps stamps) override {
    CO_ASSIGN_OR_RETURN(const ByteRange range, get_hull(pieces));
    if (range.is_empty()) co_return Status();
    ActivityRecorder::Timer timer = start_timer(pb::CALL_WRITE);
    CO_RETURN_IF_ERROR(co_await run_on_handle<Status>(
        [&](Handle& handle) { return handle.write_with_stamps(pieces, range, stamps); }));
    for (const WritePiece& piece : pieces) timer.add_bytes(piece.bytes.size());
    co_return Status();
  }

  Task<Result<uint64_t>> append(std::string_view bytes, AppendOptions options) override {
    CO_RETURN_IF_ERROR(check_access(pb::IOMODE_WRITE));
    ActivityRecorder::Timer timer = start_timer(pb::CALL_WRITE);
    auto offset = co_await run_on_handle<Result<uint64_t>>(
        [&](Handle& handle) { return handle.append(bytes, options); });
    if (offset && options.required_offset.value_or(*offset) == *offset)
      timer.add_bytes(bytes.size());
    co_return offset;
  }

  Task<Result<uint64_t>> read(std::span<const ReadPiece> pieces) override {
    CO_RETURN_IF_ERROR(check_access(pb::IOMODE_READ));
    const ByteRange range = get_hull(pieces);
    if (range.is_empty()) co_return 0;
    if (LossReporter& reporter = session_.get_loss_reporter(); reporter.has_pending_reports()) {
      CO_RETURN_IF_ERROR(co_await reporter.wait_until_reported());
    }
    ActivityRecorder::Timer timer = start_timer(pb::CALL_READ);
    auto byte_count = co_await run_on_handle<Result<uint64_t>>(
        [&](Handle& handle) { return handle.read(pieces, range); });
    timer.add_bytes(byte_count.value_or(0));
    co_return byte_count;
  }

  Task<Result<std::optional<uint64_t>>> seek(uint64_t offset, SeekTarget target) override {
    if (LossReporter& reporter = session_.get_loss_reporter(); reporter.has_pending_reports()) {
      CO_RETURN_IF_ERROR(co_await reporter.wait_until_reported());
    }
    const ActivityRecorder::Timer timer = start_timer(pb::CALL_METADATA);
    // A write-only ticket cannot ask for a map, and a file may always count as dense.
    if (!reopen_request_.read()) {
      CO_RETURN_IF_ERROR(co_await sync());
      if (offset >= file_->get_size()) co_return std::nullopt;
      co_return target == SeekTarget::kData ? offset : file_->get_size();
    }
    co_return co_await run_on_handle<Result<std::optional<uint64_t>>>(
        [&](Handle& handle) { return handle.seek(offset, target); });
  }

  Task<Status> sync() override {
    const ActivityRecorder::Timer timer =
        start_timer(get_uncommitted_end() > 0 ? pb::CALL_COMMIT : pb::CALL_METADATA);
    co_return co_await run_on_handle<Status>([](Handle& handle) { return handle.sync(); });
  }

  Task<Status> flush() override {
    CO_RETURN_IF_ERROR(check_open());
    CO_RETURN_IF_ERROR(co_await commit_handle(handle_));
    co_return check_locks();
  }

  void record_mapping() override { file_->is_mapped = true; }

  Status take_write_loss() override {
    file_->seen_write_loss_count = file_->write_loss_count;
    if (write_loss_count_ == file_->write_loss_count) return {};
    write_loss_count_ = file_->write_loss_count;
    if (!file_->view.is_incomplete() && !session_.get_loss_reporter().has_pending_reports()) {
      return {};
    }
    return make_error(ErrorCode::kDataLost, "another descriptor has lost writes to file {}",
                      get_file_id());
  }

  Task<Result<std::shared_ptr<const SizePin>>> pin_size(SizePin::RecallHandler on_recall) override {
    CO_RETURN_IF_ERROR(check_access(pb::IOMODE_WRITE));
    co_return co_await run_on_handle<Result<std::shared_ptr<const SizePin>>>(
        [&](Handle& handle) { return handle.get_size_pinner().pin_size(on_recall); });
  }

  Task<Status> truncate(uint64_t size, bool grow_only, const pb::RequestContext* context) override {
    pb::SetAttributes::Request request;
    request.set_size(size);
    request.set_grow_only(grow_only);
    if (context != nullptr) *request.mutable_context() = *context;
    return change_size(std::move(request));
  }

  Task<Status> allocate_range(ByteRange range, bool keeps_size) override {
    pb::SetAttributes::Request request;
    request.set_allocation_offset(range.offset);
    request.set_size(range.end);
    request.set_grow_only(true);
    request.set_keeps_size(keeps_size);
    return change_size(std::move(request));
  }

  Task<Status> change_size(pb::SetAttributes::Request request) {
    CO_RETURN_IF_ERROR(check_access(pb::IOMODE_WRITE));
    if (request.size() > kMaxFileSize) {
      co_return make_error(ErrorCode::kFileTooLarge, "size {} exceeds {}", request.size(),
                           kMaxFileSize);
    }
    if (!request.has_context()) *request.mutable_context() = reopen_request_.context();
    request.mutable_location()->set_base_id(get_file_id());
    const ActivityRecorder::Timer timer = start_timer(pb::CALL_METADATA);
    co_return co_await run_on_handle<Status>(
        [&](Handle& handle) { return handle.truncate(request); });
  }

  Task<Status> close() override {
    CO_RETURN_IF_ERROR(check_open());
    is_closed_ = true;
    const auto permit = co_await reopen_mutex_.acquire();
    if (reopen_request_.write()) {
      const Status status = co_await commit_handle(handle_, Writer::CommitMode::kClose);
      remove_reopen_callback();
      if (ended_handle_) unreported_handles_.push_back(std::exchange(ended_handle_, nullptr));
      if (handle_->is_report_deferred()) unreported_handles_.push_back(handle_);
      for (const auto& handle : std::exchange(unreported_handles_, {})) {
        session_.get_loss_reporter().report_no_loss(handle->get_layout());
      }
      if (!status) file_->seen_write_loss_count = file_->write_loss_count;
      CO_RETURN_IF_ERROR(status);
      // Unlike a mount, a program may exit next, before it has reported that nothing was lost.
      const Layout& layout = handle_->get_layout();
      if (!layout.get_lease()->get_options().marks_lost_writes && !layout.is_closed() &&
          !has_error(layout.get_status(), ErrorCode::kTimeout)) {
        std::ignore = co_await session_.get_loss_reporter().wait_until_reported();
      }
    } else {
      session_.close_read_only({handle_, attributes_}, reopen_request_);
    }
    co_return check_locks();
  }

  Task<Status> close_unfinished() override {
    const std::shared_ptr<Handle> handle = handle_;
    if (reopen_request_.write() && co_await flush()) {
      pb::LayoutCommit::Request request;
      request.set_close(true);
      request.set_abort(true);
      request.set_has_saved_writes(true);
      Layout& layout = handle->get_layout();
      if (co_await layout.call<pb::LayoutCommit>(std::move(request))) layout.mark_closed();
    }
    co_return co_await close();
  }

  Task<Status> report_lost_writes(std::span<const WritePiece> pieces,
                                  bool may_be_outdated) override {
    CO_RETURN_IF_ERROR(check_access(pb::IOMODE_WRITE));
    CO_RETURN_IF_ERROR(get_hull(pieces));
    RangeSet ranges;
    for (const WritePiece& piece : pieces) {
      ranges.add_range({piece.offset, piece.offset + piece.bytes.size()});
    }
    const bool follows_loss = !session_.get_locks().list_lost_locks().empty();
    co_return co_await report_ranges(std::move(ranges), LossEffect::kHidesOlderBytes, follows_loss,
                                     may_be_outdated ? open_time_ : INT64_MAX);
  }

  Task<> report_refused_write(ByteRange range, bool ignores_errors, bool follows_loss) override {
    std::ignore = co_await report_ranges(
        RangeSet({range.intersect(kWholeFile)}),
        ignores_errors ? LossEffect::kHidesOlderBytes : LossEffect::kMayBeIncomplete, follows_loss);
  }

  Task<Status> acquire_layout(ByteRange range, pb::Iomode iomode) override {
    range = range.intersect(kWholeFile);
    if (range.is_empty() || iomode < pb::IOMODE_READ || iomode > pb::IOMODE_EXCLUSIVE) {
      co_return make_error(ErrorCode::kInvalidArgument, "invalid iomode {} or range {} to {}",
                           +iomode, range.offset, range.end);
    }
    if (iomode != pb::IOMODE_READ) CO_RETURN_IF_ERROR(check_access(pb::IOMODE_WRITE));
    co_return co_await run_on_handle<Status>(
        [&](Handle& handle) { return handle.get_layout().acquire_segment(range, range, iomode); });
  }

  Task<Status> return_layout(ByteRange range) override {
    return run_on_handle<Status>(
        [range](Handle& handle) { return handle.return_range(range.intersect(kWholeFile)); });
  }

  Task<Status> set_lock(pb::FileLock lock, bool wait,
                        std::function<bool()> is_interrupted) override {
    pb::SetLock::Request request = make_lock_request<pb::SetLock>(std::move(lock));
    if (request.lock().type() == pb::LOCK_TYPE_UNLOCKED) {
      // At the end, because the lease can end during the release.
      const absl::Cleanup on_exit = [this, unlock = request.lock()] {
        session_.get_locks().release_lost_locks(get_file_id(), unlock);
      };
      const bool has_locks = session_.get_locks().has_locks(get_file_id(), request.lock());
      const Status committed = co_await commit_handle(handle_);
      if (has_locks) {
        CO_RETURN_IF_ERROR(co_await release_lock(session_, *file_, std::move(request)));
      } else if (has_error(committed, ErrorCode::kTimeout)) {
        // Programs repeat an unlock that has timed out, and this handle's commits fail for good.
        co_return make_error(ErrorCode::kDataLost, "{}", committed.error().message);
      }
      co_return committed ? check_locks() : committed;
    }
    request.set_wait(wait);
    co_return co_await run_on_handle<Status>(
        [&](Handle& handle) { return acquire_lock(session_, handle, request, is_interrupted); });
  }

  Task<Result<std::optional<pb::FileLock>>> test_lock(pb::FileLock lock) override {
    CO_ASSIGN_OR_RETURN(auto reply, co_await session_.call<pb::TestLock>(
                                        make_lock_request<pb::TestLock>(std::move(lock))));
    if (!reply.has_conflict()) co_return std::nullopt;
    // On this machine, the id from another one would name an unrelated process.
    if (!session_.get_locks().has_locks(get_file_id(), reply.conflict())) {
      reply.mutable_conflict()->clear_process_id();
    }
    co_return std::move(*reply.mutable_conflict());
  }

  // Replaces the handle if its layout has ended. Fails for good if that has lost writes.
  Task<Status> reopen_handle() {
    const auto permit = co_await reopen_mutex_.acquire();
    CO_RETURN_IF_ERROR(check_open());
    if (handle_->get_layout().get_status()) co_return Status();
    CO_RETURN_IF_ERROR(co_await commit_handle(handle_));
    CO_RETURN_IF_ERROR(check_locks());
    pb::Open::Request request = reopen_request_;
    request.set_previous_ticket(handle_->get_layout().get_ticket());
    auto opened = co_await session_.open_handle(std::move(request), options_);
    if (!opened) {
      const Error& error = opened.error();
      co_return make_error(error.code == ErrorCode::kNotFound ? ErrorCode::kStaleFile : error.code,
                           "cannot reopen file {}: {}", get_file_id(), error.message);
    }
    if (handle_->is_report_deferred()) unreported_handles_.push_back(handle_);
    remove_reopen_callback();
    previous_handle_ = std::exchange(handle_, std::move(opened->handle));
    register_reopen_callback();
    // The reply to an OPEN whose layout had ended has only the file id.
    if (attributes_.mode() == 0) attributes_ = std::move(opened->attributes);
    if (ended_handle_ && handle_->get_layout().get_status()) {
      LossReporter& reporter = session_.get_loss_reporter();
      reporter.report_no_loss(std::exchange(ended_handle_, nullptr)->get_layout());
      co_return co_await reporter.wait_until_reported();
    }
    co_return Status();
  }

 private:
  static Task<Status> do_nothing() { co_return Status(); }

  void register_reopen_callback() {
    if (!reopen_request_.write() || !handle_->get_layout().get_status()) return;
    session_.get_loss_reporter().set_reopen_callback(handle_->get_layout().get_id(), [this] {
      ended_handle_ = handle_;
      reopen_scope_.spawn(reopen_in_background());
    });
  }

  void remove_reopen_callback() {
    session_.get_loss_reporter().remove_reopen_callback(handle_->get_layout().get_id());
  }

  // After a failure, the report of ended_handle_ is left to the next call or to close().
  Task<> reopen_in_background() {
    session_.get_loss_reporter().begin_reopen();
    const absl::Cleanup on_exit = [this] { session_.get_loss_reporter().finish_reopen(); };
    Status status;
    do {
      co_await sleep_for(session_.get_runtime(), status ? 0s : kReopenRetryDelay);
      if (!ended_handle_ || is_closed_) co_return;
      status = co_await reopen_handle();
    } while (status || has_error(status, ErrorCode::kTimeout));
  }

  // Excludes the uncommitted writes of other handles.
  [[nodiscard]] uint64_t get_own_size() const {
    return std::max({file_->view.get_size(), file_->view.get_unseen_end(),
                     handle_->get_layout().get_status() ? get_uncommitted_end() : 0});
  }

  ActivityRecorder::Timer start_timer(pb::CallKind kind) {
    return {session_.get_activity(), label_, kind};
  }

  // The metadata server takes the end of a layout for the time of its writes. With `follows_loss`,
  // they must hide nothing that the next holder of a lost lock has written.
  Task<Status> report_ranges(RangeSet ranges, LossEffect effect, bool follows_loss,
                             ClusterTime max_stamp = INT64_MAX) {
    const Layout* layout = &handle_->get_layout();
    if (follows_loss && layout->get_status()) {
      if (previous_handle_ && !previous_handle_->get_layout().get_ticket().empty()) {
        layout = &previous_handle_->get_layout();
      } else {
        effect = std::min(effect, LossEffect::kIsIncomplete);
      }
    }
    if (ranges.is_empty()) co_return Status();
    if (layout->get_ticket().empty()) co_return layout->get_status();
    session_.get_loss_reporter().report_unwritten_ranges(*layout, ranges, effect, max_stamp);
    co_await session_.delay_failure();
    co_return Status();
  }

  // From now on, the end of the layout without a close sets may_be_incomplete.
  Task<Status> end_append() {
    CO_RETURN_IF_ERROR(co_await run_on_handle<Result<pb::LayoutGet::Reply>>([](Handle& handle) {
      pb::LayoutGet::Request request;
      request.set_known_epoch(handle.get_layout().get_epoch());
      request.set_ends_append(true);
      return handle.get_layout().call<pb::LayoutGet>(std::move(request));
    }));
    reopen_request_.clear_append();
    handle_->set_append(false);
    co_return Status();
  }

  // If writes are lost, returns once the file has its mark.
  Task<Status> commit_handle(std::shared_ptr<Handle> handle,
                             Writer::CommitMode mode = Writer::CommitMode::kNormal) {
    std::optional<ActivityRecorder::Timer> timer;
    if (!handle->get_writer().get_uncommitted_range().is_empty()) {
      timer.emplace(session_.get_activity(), label_, pb::CALL_COMMIT);
    }
    const Status status = co_await handle->get_writer().commit(mode);
    if (!status) co_await session_.delay_failure();
    co_return status;
  }

  template <typename M>
  [[nodiscard]] typename M::Request make_lock_request(pb::FileLock lock) const {
    typename M::Request request;
    *request.mutable_context() = reopen_request_.context();
    request.set_file_id(get_file_id());
    *request.mutable_lock() = std::move(lock);
    return request;
  }

  [[nodiscard]] Status check_open() const {
    if (!is_closed_) return {};
    return make_error(ErrorCode::kBadHandle, "the handle of file {} is closed", get_file_id());
  }

  [[nodiscard]] Status check_access(pb::Iomode iomode) const {
    const bool is_read = iomode == pb::IOMODE_READ;
    if (is_read ? reopen_request_.read() : reopen_request_.write()) return {};
    return make_error(ErrorCode::kBadHandle, "file {} is not open for {}", get_file_id(),
                      is_read ? "reading" : "writing");
  }

  [[nodiscard]] Status check_locks() const {
    const bool has_lost_locks = options_.lock_owner ? file_->has_lost_locks.at(*options_.lock_owner)
                                                    : file_->lock_loss_count != lock_loss_count_;
    if (!has_lost_locks) return {};
    return make_error(ErrorCode::kDataLost, "locks on file {} ended with the client's lease",
                      get_file_id());
  }

  // Runs `operation`, and again on a new layout if it failed because its layout had ended.
  template <typename Outcome, typename Operation>
  Task<Outcome> run_on_handle(Operation operation) {
    while (true) {
      if (!handle_->get_layout().get_status()) CO_RETURN_IF_ERROR(co_await reopen_handle());
      CO_RETURN_IF_ERROR(check_open());
      CO_RETURN_IF_ERROR(check_locks());
      const std::shared_ptr<Handle> handle = handle_;
      Outcome outcome = co_await operation(*handle);
      if (outcome || handle->get_layout().get_status()) co_return outcome;
      if (!Layout::is_revocation(outcome.error())) {
        std::ignore = co_await commit_handle(handle);
        co_return outcome;
      }
    }
  }

  SessionState& session_;
  ActivityLabel label_;
  pb::Open::Request reopen_request_;
  OpenOptions options_;
  pb::Attributes attributes_;
  std::shared_ptr<Handle> handle_;
  ClusterTime open_time_ = handle_->get_layout().get_stamp_floor();
  std::shared_ptr<Handle> previous_handle_;  // That which handle_ has replaced, or null.
  std::vector<std::shared_ptr<Handle>> unreported_handles_;  // Earlier ones, with deferred reports.
  std::shared_ptr<Handle> ended_handle_;  // Its empty report waits for a new layout.
  std::shared_ptr<SharedFile> file_;
  uint64_t lock_loss_count_;   // Of file_, at open.
  uint64_t write_loss_count_;  // Of file_, at the last take_write_loss().
  bool is_closed_ = false;
  Semaphore reopen_mutex_;
  TaskScope reopen_scope_;
};

}  // namespace

Task<Result<std::shared_ptr<File>>> open_file(SessionState& session, pb::Open::Request request,
                                              OpenOptions options) {
  if (request.iomode() == pb::IOMODE_NONE) {
    request.set_iomode(request.write() ? pb::IOMODE_WRITE : pb::IOMODE_READ);
  }
  const ActivityLabel label = session.get_activity().take_label(*request.mutable_context());
  const ActivityRecorder::Timer timer(session.get_activity(), label, pb::CALL_METADATA);
  CO_ASSIGN_OR_RETURN(auto opened, co_await session.open_handle(request, options));
  const bool has_layout_ended = !opened.handle->get_layout().get_status();
  auto file =
      std::make_shared<OpenFile>(session, std::move(request), options, label, std::move(opened));
  // The OPEN has taken effect, so it succeeds. Each later call tries again and reports a failure.
  if (has_layout_ended) std::ignore = co_await file->reopen_handle();
  co_return file;
}

}  // namespace leasefs::client
