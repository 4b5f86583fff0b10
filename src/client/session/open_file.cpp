#include "client/session/open_file.h"

#include "client/session/locking.h"
#include "client/staging/staging_lanes.h"

namespace leasefs::client {
namespace {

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

// Returns the part of `pieces` behind their first `byte_count` bytes.
std::vector<WritePiece> skip_bytes(std::span<const WritePiece> pieces, uint64_t byte_count) {
  std::vector<WritePiece> rest;
  for (WritePiece piece : pieces) {
    const uint64_t skipped_count = std::min<uint64_t>(byte_count, piece.bytes.size());
    byte_count -= skipped_count;
    piece.offset += skipped_count;
    piece.bytes.remove_prefix(skipped_count);
    if (!piece.bytes.empty()) rest.push_back(piece);
  }
  return rest;
}

using Cursor = Handle::Cursor;

class OpenFile final : public File, private SharedHandle::Descriptor {
 public:
  OpenFile(SessionState& session, pb::Open::Request request, OpenOptions options,
           ActivityLabel label, OpenResult opened)
      : session_(session),
        label_(std::move(label)),
        request_(std::move(request)),
        options_(options),
        attributes_(std::move(opened.attributes)),
        shared_(opened.use.get_shared()),
        cursor_(std::make_shared<Cursor>(shared_->get_handle())),
        file_(cursor_->handle->get_file()),
        lock_loss_count_(file_->lock_loss_count),
        write_loss_count_(file_->seen_write_loss_count),
        reads_(cursor_->handle->get_budgets().read_ahead),
        use_(std::move(opened.use)) {
    request_.clear_location();
    request_.mutable_location()->set_base_id(attributes_.file_id());
    request_.clear_must_create();
    request_.clear_truncate();
    if (options_.lock_owner) file_->has_lost_locks[*options_.lock_owner] = false;
    shared_->add_descriptor(*this);
  }
  ~OpenFile() override {
    shared_->remove_descriptor(*this);
    if (shared_->get_descriptor_count() == 0 && use_.hand_over_close()) shared_->abandon();
    if (options_.lock_owner) file_->has_lost_locks.erase(*options_.lock_owner);
  }

  [[nodiscard]] FileId get_file_id() const override { return attributes_.file_id(); }
  [[nodiscard]] uint64_t get_uncommitted_end() const override {
    return has_uncommitted_writes(*cursor_)
               ? cursor_->handle->get_writer().get_uncommitted_range().end
               : 0;
  }
  [[nodiscard]] bool is_only_writer() const override { return get_layout().is_only_writer(); }
  [[nodiscard]] uint64_t get_epoch() const override { return get_layout().get_epoch(); }
  [[nodiscard]] std::string get_ticket() const override { return get_layout().get_ticket(); }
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
    const LocalTime start_time = session_.get_runtime().get_time();
    failed_write_.reset();
    ActivityRecorder::Timer timer = start_timer(pb::CALL_WRITE);
    if (shared_->is_append()) CO_RETURN_IF_ERROR(co_await end_append());
    // A new layout is opened only if the buffered bytes are committed. Others may have overwritten
    // them since, so the call resumes behind them.
    uint64_t buffered_count = 0;
    std::vector<WritePiece> rest;
    Status status = co_await run_on_handle<Status>([&](Handle& handle, Cursor& cursor) {
      if (buffered_count > 0) rest = skip_bytes(pieces, buffered_count);
      const auto unwritten = buffered_count > 0 ? std::span<const WritePiece>(rest) : pieces;
      const ByteRange unwritten_range = buffered_count > 0 ? *get_hull(unwritten) : range;
      if (unwritten_range.is_empty()) return do_nothing();
      return shared_->is_outdated()
                 ? refuse_outdated_change()
                 : handle.write(cursor, unwritten, unwritten_range, return_time, buffered_count);
    });
    if (!status) {
      failed_write_ = {range.offset, start_time};
      // The abort of a layout that has ended reports its loss.
      const Layout& layout = get_layout();
      if (!layout.get_lease()->get_options().marks_lost_writes && layout.get_status() &&
          !has_error(status, ErrorCode::kInterrupted)) {
        session_.get_loss_reporter().report_unwritten_ranges(
            get_refusal_layout(), RangeSet({range}), LossEffect::kMayBeIncomplete,
            take_write_age(range));
        if (!has_error(status, ErrorCode::kTimeout)) co_await session_.delay_failure();
      }
      co_return status;
    }
    for (const WritePiece& piece : pieces) timer.add_bytes(piece.bytes.size());
    if (is_rate_limited()) co_await charge_bytes(timer);
    co_return status;
  }

  Task<std::shared_ptr<StagingBuffer>> authorize_buffer(const StagingRequest& request) override {
    const std::shared_ptr<Cursor> cursor = cursor_;
    if (!request_.write() || is_closed_) co_return nullptr;
    Writer& writer = cursor->handle->get_writer();
    // The request of another descriptor would renew the buffers that a refusal leaves attached.
    const auto release_if_refused = [&] {
      const bool is_refused = is_closed_ || has_lost_locks() || shared_->is_append() ||
                              shared_->is_outdated() || is_rate_limited();
      if (is_refused) writer.release_buffers(cursor->stream, std::nullopt);
      return is_refused;
    };
    if (release_if_refused()) co_return nullptr;
    ActivityRecorder& activity = session_.get_activity();
    cursor->stream.set_staged_call_observer(
        [&activity, label = label_](uint64_t call_count, uint64_t byte_count) {
          activity.record_calls(label, pb::CALL_WRITE, call_count, byte_count, 0s);
        });
    const LocalTime start_time = session_.get_runtime().get_time();
    auto buffer = co_await writer.authorize_buffer(cursor->stream, request);
    activity.record_calls(label_, pb::CALL_WRITE, 0, 0,
                          session_.get_runtime().get_time() - start_time);
    co_return release_if_refused() ? nullptr : buffer;
  }

  void release_buffer(size_t lane_index) override {
    cursor_->handle->get_writer().release_buffers(cursor_->stream, lane_index);
  }

  StagingLanes* get_staging_lanes() override { return staging_lanes_.get(); }

  Task<Result<ReservedStamps>> reserve_stamps(ByteRange range, size_t piece_count) override {
    CO_RETURN_IF_ERROR(check_access(pb::IOMODE_WRITE));
    if (shared_->is_append()) CO_RETURN_IF_ERROR(co_await end_append());
    co_return co_await run_on_handle<Result<ReservedStamps>>([&](Handle& handle) {
      return handle.get_writer().reserve_stamps(range.intersect(kWholeFile), piece_count);
    });
  }

  Task<Result<bool>> is_range_idle(ByteRange range) override {
    CO_RETURN_IF_ERROR(check_access(pb::IOMODE_WRITE));
    pb::CheckPendingWrites::Request request;
    *request.mutable_range() = encode_range(range);
    CO_ASSIGN_OR_RETURN(
        const auto reply,
        co_await run_on_handle<Result<pb::CheckPendingWrites::Reply>>([&](Handle& handle) {
          return handle.get_layout().call<pb::CheckPendingWrites>(request);
        }));
    co_return reply.is_range_idle();
  }

  Task<Status> write_with_stamps(std::span<const WritePiece> pieces,
                                 ReservedStamps stamps) override {
    CO_ASSIGN_OR_RETURN(const ByteRange range, get_hull(pieces));
    if (range.is_empty()) co_return Status();
    ActivityRecorder::Timer timer = start_timer(pb::CALL_WRITE);
    CO_RETURN_IF_ERROR(co_await run_on_handle<Status>([&](Handle& handle, Cursor& cursor) {
      return shared_->is_outdated() ? refuse_outdated_change()
                                    : handle.write_with_stamps(cursor, pieces, range, stamps);
    }));
    for (const WritePiece& piece : pieces) timer.add_bytes(piece.bytes.size());
    if (is_rate_limited()) co_await charge_bytes(timer);
    co_return Status();
  }

  Task<Result<uint64_t>> append(std::string_view bytes, AppendOptions options) override {
    CO_RETURN_IF_ERROR(check_access(pb::IOMODE_WRITE));
    if (has_refused_change_) co_return tl::unexpected(check_changes().error());
    ActivityRecorder::Timer timer = start_timer(pb::CALL_WRITE);
    auto offset = co_await run_on_handle<Result<uint64_t>>(
        [&](Handle& handle, Cursor& cursor) { return handle.append(cursor, bytes, options); });
    if (offset && options.required_offset.value_or(*offset) == *offset)
      timer.add_bytes(bytes.size());
    if (is_rate_limited()) co_await charge_bytes(timer);
    co_return offset;
  }

  Task<Result<uint64_t>> read(std::span<const ReadPiece> pieces) override {
    CO_RETURN_IF_ERROR(check_access(pb::IOMODE_READ));
    const ByteRange range = get_hull(pieces);
    if (range.is_empty()) co_return 0;
    LossReporter& reporter = session_.get_loss_reporter();
    if (reporter.has_pending_reports()) CO_RETURN_IF_ERROR(co_await reporter.wait_until_reported());
    record_stream_reads();
    ActivityRecorder::Timer timer = start_timer(pb::CALL_READ);
    auto byte_count = co_await run_on_handle<Result<uint64_t>>(
        [&](Handle& handle, Cursor& cursor) { return handle.read(cursor, reads_, pieces, range); });
    timer.add_bytes(byte_count.value_or(0));
    if (is_rate_limited()) {
      co_await charge_bytes(timer);
    } else if (byte_count && !is_closed_ && !has_lost_locks() && !reporter.has_pending_reports()) {
      cursor_->handle->authorize_stream(reads_);
    }
    co_return byte_count;
  }

  std::optional<BufferList> try_read(uint64_t offset, size_t length) override {
    return reads_.stream.try_read({offset, offset + length}, session_.get_runtime().get_time());
  }

  Task<Result<std::optional<uint64_t>>> seek(uint64_t offset, SeekTarget target) override {
    if (LossReporter& reporter = session_.get_loss_reporter(); reporter.has_pending_reports()) {
      CO_RETURN_IF_ERROR(co_await reporter.wait_until_reported());
    }
    const ActivityRecorder::Timer timer = start_timer(pb::CALL_METADATA);
    // A write-only ticket cannot ask for a map, and a file may always count as dense.
    if (!request_.read()) {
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
    CO_RETURN_IF_ERROR(co_await run_on_handle<Status>(
        [](Handle& handle, Cursor& cursor) { return handle.sync(cursor); }));
    co_return check_changes();
  }

  Task<Status> flush(CommitTiming timing) override {
    CO_RETURN_IF_ERROR(check_open());
    if (timing == CommitTiming::kAllDescriptors &&
        std::ranges::any_of(file_->handles, [this](const Handle* handle) {
          return handle->is_writable() && handle != cursor_->handle.get();
        })) {
      co_return make_error(ErrorCode::kWouldBlock, "file {} has another writable layout",
                           get_file_id());
    }
    if ((timing == CommitTiming::kWithOtherDescriptors ||
         timing == CommitTiming::kAllDescriptors) &&
        (has_uncommitted_writes(*cursor_) || cursor_->stream.get_last_transaction() > 0)) {
      session_.expect_other_closes(*cursor_->handle);
    }
    CO_RETURN_IF_ERROR(co_await commit_writes(cursor_, timing));
    co_return check_changes();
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

  Task<Result<std::shared_ptr<const SizePin>>> pin_size(SizePin::RecallHandler on_recall,
                                                        bool is_optional) override {
    CO_RETURN_IF_ERROR(check_access(pb::IOMODE_WRITE));
    auto pin = co_await run_on_handle<Result<std::shared_ptr<const SizePin>>>(
        [&](Handle& handle) { return handle.get_size_pinner().pin_size(on_recall, is_optional); });
    if (pin) pin_ = *pin;
    co_return pin;
  }

  Task<Status> truncate(uint64_t size, bool grow_only, const pb::RequestContext* context) override {
    pb::SetAttributes::Request request;
    request.set_size(size);
    request.set_grow_only(grow_only);
    if (context != nullptr) *request.mutable_context() = *context;
    return session_.run_with_origin(change_size(std::move(request)));
  }

  Task<Status> allocate_range(ByteRange range, bool keeps_size) override {
    pb::SetAttributes::Request request;
    request.set_allocation_offset(range.offset);
    request.set_size(range.end);
    request.set_grow_only(true);
    request.set_keeps_size(keeps_size);
    return session_.run_with_origin(change_size(std::move(request)));
  }

  Task<Status> change_size(pb::SetAttributes::Request request) {
    CO_RETURN_IF_ERROR(check_access(pb::IOMODE_WRITE));
    if (request.size() > kMaxFileSize) {
      co_return make_error(ErrorCode::kFileTooLarge, "size {} exceeds {}", request.size(),
                           kMaxFileSize);
    }
    if (!request.has_context()) *request.mutable_context() = request_.context();
    request.mutable_location()->set_base_id(get_file_id());
    const ActivityRecorder::Timer timer = start_timer(pb::CALL_METADATA);
    co_return co_await run_on_handle<Status>([&](Handle& handle, Cursor& cursor) {
      return shared_->is_outdated() ? refuse_outdated_change() : handle.truncate(cursor, request);
    });
  }

  Task<Status> close() override {
    CO_RETURN_IF_ERROR(check_open());
    is_closed_ = true;
    reads_.end_prefetching();
    record_stream_reads();
    if (!request_.write()) {
      shared_->remove_descriptor(*this);
      session_.close_read_only({std::move(use_), attributes_}, request_);
      co_return check_locks();
    }
    const std::shared_ptr<Cursor> cursor = cursor_;
    cursor->handle->get_writer().release_buffers(cursor->stream, std::nullopt);
    std::optional<ActivityRecorder::Timer> timer;
    if (has_uncommitted_writes(*cursor))
      timer.emplace(session_.get_activity(), label_, pb::CALL_COMMIT);
    // A lookup whose open never comes must not keep the layout beyond the last close.
    if (shared_->get_descriptor_count() == 1) {
      session_.get_idle_handles().close_writable_handles(get_file_id());
    }
    if (use_.hand_over_close()) co_await shared_->close();
    const Status status = co_await commit_stream(*cursor, CommitTiming::kWithOtherDescriptors);
    shared_->remove_descriptor(*this);
    cursor->handle->get_size_pinner().abandon_pin(pin_.get());
    if (!status) file_->seen_write_loss_count = file_->write_loss_count;
    co_return status ? check_changes() : status;
  }

  Task<Status> close_unfinished() override {
    if (request_.write() && co_await flush(CommitTiming::kImmediate)) shared_->mark_unfinished();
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
                                     /*age=*/0s, may_be_outdated ? &file_->page_stamps : nullptr);
  }

  Task<> report_refused_write(ByteRange range, bool ignores_errors, bool follows_loss) override {
    std::ignore = co_await report_ranges(
        RangeSet({range.intersect(kWholeFile)}),
        ignores_errors ? LossEffect::kHidesOlderBytes : LossEffect::kMayBeIncomplete, follows_loss,
        take_write_age(range));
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
    return run_on_handle<Status>([range](Handle& handle, Cursor& cursor) {
      return handle.return_range(cursor, range.intersect(kWholeFile));
    });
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
      const Status committed = co_await commit_writes(cursor_);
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

  // Moves to a new layout if the descriptor's has ended. Fails for good if it has lost writes.
  Task<Status> reopen_handle() {
    CO_RETURN_IF_ERROR(check_open());
    const std::shared_ptr<Cursor> cursor = cursor_;
    CO_RETURN_IF_ERROR(co_await commit_writes(cursor));
    CO_RETURN_IF_ERROR(check_locks());
    const Status status = co_await shared_->reopen();
    if (cursor_ == cursor && cursor->handle != shared_->get_handle()) {
      cursor_ = std::make_shared<Cursor>(shared_->get_handle());
      // The reply to an OPEN whose layout had ended has only the file id.
      if (attributes_.mode() == 0) attributes_ = shared_->get_reopen_attributes();
    }
    co_return status;
  }

 private:
  static Task<Status> do_nothing() { co_return Status(); }

  Task<Status> refuse_outdated_change() {
    has_refused_change_ = true;
    co_return check_changes();
  }

  // As after lost writes, the commits of the descriptor fail from its first refused change on.
  [[nodiscard]] Status check_changes() const {
    if (!has_refused_change_) return check_locks();
    return make_error(ErrorCode::kDataLost,
                      "another client has changed file {} since the eviction of this "
                      "descriptor; open the file again",
                      get_file_id());
  }

  // The refusal of an outdated descriptor's write belongs to its earlier layout, whose reports a
  // rewrite and a rename retire.
  [[nodiscard]] const Layout& get_refusal_layout() const {
    return shared_->is_outdated() ? shared_->get_previous_handle()->get_layout() : get_layout();
  }

  static bool has_uncommitted_writes(const Cursor& cursor) {
    return cursor.handle->get_writer().has_uncommitted_writes(cursor.stream);
  }

  [[nodiscard]] bool has_lost_writes() const override {
    return !cursor_->handle->get_layout().get_status() && has_uncommitted_writes(*cursor_);
  }

  [[nodiscard]] bool has_lost_locks() const override {
    return options_.lock_owner ? file_->has_lost_locks.at(*options_.lock_owner)
                               : file_->lock_loss_count != lock_loss_count_;
  }

  // A descriptor that has failed keeps the layout with which it did.
  [[nodiscard]] const Layout& get_layout() const {
    return (has_lost_writes() || has_lost_locks() ? cursor_->handle : shared_->get_handle())
        ->get_layout();
  }

  // Excludes the uncommitted writes of other descriptors, and all of them if there are such.
  [[nodiscard]] uint64_t get_own_size() const {
    Handle& handle = *cursor_->handle;
    const bool includes_writes = handle.get_layout().get_status() &&
                                 !handle.get_writer().has_foreign_writes(cursor_->stream);
    return std::max({file_->view.get_size(), file_->view.get_unseen_end(),
                     includes_writes ? get_uncommitted_end() : 0});
  }

  void record_stream_reads() {
    const auto [call_count, byte_count] = reads_.stream.take_call_totals();
    if (call_count == 0) return;
    session_.get_activity().record_calls(label_, pb::CALL_READ, call_count, byte_count, 0s);
  }

  // Its calls then use neither staging buffers nor the read stream, which cannot wait.
  [[nodiscard]] bool is_rate_limited() const { return session_.get_qos().is_limited(label_); }
  Task<> charge_bytes(const ActivityRecorder::Timer& call) {
    return session_.get_qos().charge_bytes(label_, call.get_byte_count());
  }
  ActivityRecorder::Timer start_timer(pb::CallKind kind) {
    return {session_.get_activity(), label_, kind};
  }

  // Returns the time since the start of the write() to `range` that has just failed, or else 0. It
  // may have waited since before a truncate that covers it.
  Duration take_write_age(ByteRange range) {
    const auto write = std::exchange(failed_write_, std::nullopt);
    return write && write->first == range.offset ? session_.get_runtime().get_time() - write->second
                                                 : 0s;
  }

  // The writes of a layout hide nothing from after its end. With `follows_loss`, that keeps them
  // from hiding what the next holder of a lost lock has written.
  Task<Status> report_ranges(RangeSet ranges, LossEffect effect, bool follows_loss, Duration age,
                             const PageStamps* pages = nullptr) {
    const Layout* layout = &get_refusal_layout();
    if (follows_loss && layout->get_status()) {
      const std::shared_ptr<Handle>& previous = shared_->get_previous_handle();
      if (previous && !previous->get_layout().get_ticket().empty()) {
        layout = &previous->get_layout();
      } else {
        effect = std::min(effect, LossEffect::kIsIncomplete);
      }
    }
    if (ranges.is_empty()) co_return Status();
    if (layout->get_ticket().empty()) co_return layout->get_status();
    session_.get_loss_reporter().report_unwritten_ranges(*layout, ranges, effect, age, pages);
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
    shared_->end_append();
    co_return Status();
  }

  Task<Status> commit_writes(std::shared_ptr<Cursor> cursor,
                             CommitTiming timing = CommitTiming::kImmediate) {
    std::optional<ActivityRecorder::Timer> timer;
    if (has_uncommitted_writes(*cursor))
      timer.emplace(session_.get_activity(), label_, pb::CALL_COMMIT);
    co_return co_await commit_stream(*cursor, timing);
  }

  // If writes are lost, returns once the file has its mark.
  Task<Status> commit_stream(Cursor& cursor, CommitTiming timing) {
    const Status status = co_await cursor.handle->get_writer().commit_stream(cursor.stream, timing);
    if (!status) co_await session_.delay_failure();
    co_return status;
  }

  template <typename M>
  [[nodiscard]] typename M::Request make_lock_request(pb::FileLock lock) const {
    typename M::Request request;
    *request.mutable_context() = request_.context();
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
    if (is_read ? request_.read() : request_.write()) return {};
    return make_error(ErrorCode::kBadHandle, "file {} is not open for {}", get_file_id(),
                      is_read ? "reading" : "writing");
  }

  [[nodiscard]] Status check_locks() const {
    if (!has_lost_locks()) return {};
    return make_error(ErrorCode::kDataLost, "locks on file {} ended with the client's lease",
                      get_file_id());
  }

  // Runs `operation`, and again on a new layout if it failed because its layout had ended. It takes
  // the Handle, and may take the Cursor too.
  template <typename Outcome, typename Operation>
  Task<Outcome> run_on_handle(Operation operation) {
    while (true) {
      if (!cursor_->handle->get_layout().get_status()) CO_RETURN_IF_ERROR(co_await reopen_handle());
      CO_RETURN_IF_ERROR(check_open());
      CO_RETURN_IF_ERROR(check_locks());
      const std::shared_ptr<Cursor> cursor = cursor_;
      cursor->handle->get_layout().set_share(session_.get_qos().get_share(label_));
      Outcome outcome = co_await start_operation(operation, *cursor);
      if (outcome || cursor->handle->get_layout().get_status()) co_return outcome;
      if (!Layout::is_revocation(outcome.error())) {
        std::ignore = co_await commit_writes(cursor);
        co_return outcome;
      }
    }
  }

  template <typename Operation>
  static auto start_operation(Operation& operation, Cursor& cursor) {
    if constexpr (std::is_invocable_v<Operation, Handle&>) {
      return operation(*cursor.handle);
    } else {
      return operation(*cursor.handle, cursor);
    }
  }

  SessionState& session_;
  ActivityLabel label_;
  pb::Open::Request request_;  // Names the file by its id.
  OpenOptions options_;
  pb::Attributes attributes_;
  std::shared_ptr<SharedHandle> shared_;
  std::shared_ptr<Cursor> cursor_;  // On the handle that the descriptor has used last.
  std::optional<std::pair<uint64_t, LocalTime>> failed_write_;  // Its offset and start time.
  std::shared_ptr<SharedFile> file_;
  std::shared_ptr<const SizePin> pin_;  // From the last pin_size().
  uint64_t lock_loss_count_;            // Of file_, at open.
  uint64_t write_loss_count_;           // Of file_, at the last take_write_loss().
  bool is_closed_ = false;
  bool has_refused_change_ = false;
  std::unique_ptr<StagingLanes> staging_lanes_ =
      request_.write() ? std::make_unique<StagingLanes>(session_.get_runtime()) : nullptr;
  DescriptorReads reads_;
  SharedHandle::Use use_;  // Empty once closed.
};

}  // namespace

Task<Result<std::shared_ptr<File>>> open_file(SessionState& session, pb::Open::Request request,
                                              OpenOptions options) {
  if (request.iomode() == pb::IOMODE_NONE) {
    request.set_iomode(request.write() ? pb::IOMODE_WRITE : pb::IOMODE_READ);
  }
  const ActivityLabel label = session.get_activity().take_label(*request.mutable_context());
  const ActivityRecorder::Timer timer(session.get_activity(), label, pb::CALL_METADATA);
  CO_ASSIGN_OR_RETURN(auto opened, co_await session.open_shared_handle(request, options));
  const bool has_layout_ended = !opened.get_layout().get_status();
  auto file =
      std::make_shared<OpenFile>(session, std::move(request), options, label, std::move(opened));
  // The OPEN has taken effect, so it succeeds. Each later call tries again and reports a failure.
  if (has_layout_ended) std::ignore = co_await file->reopen_handle();
  co_return file;
}

}  // namespace leasefs::client
