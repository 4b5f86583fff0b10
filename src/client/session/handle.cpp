#include "client/session/handle.h"

#include "client/read/atomic_read.h"
#include "client/read/cached_read.h"
#include "client/read/reader.h"
#include "protocol/segment_limit.h"

namespace leasefs::client {
namespace {

constexpr uint64_t kMinReadBudget = 4 * kMiB;
constexpr uint64_t kMaxReadBudget = 32 * kMiB;
// The reads of a longer regular run in a large file are unlikely to be repeated.
constexpr uint64_t kMaxCachedRunBytes = 64 * kKiB;

template <typename T, typename Destination>
Task<Status> store_result(Task<T> task, Destination& result) {
  result = co_await task;
  co_return Status();
}

// Ends the idle state of the file's layouts. One that ends meanwhile does so when it is replaced.
Task<Status> announce_stores(std::shared_ptr<SharedFile> file) {
  std::vector<std::shared_ptr<Handle>> idle_handles;
  for (Handle* handle : file->handles) {
    if (handle->get_layout().has_idle_state()) idle_handles.push_back(handle->shared_from_this());
  }
  for (const auto& handle : idle_handles) {
    const Status status = co_await handle->get_layout().announce_writes();
    if (handle->get_layout().get_status()) CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

}  // namespace

uint64_t SharedFile::get_size() const {
  return std::max({view.get_size(), view.get_unseen_end(), get_uncommitted_end()});
}

uint64_t SharedFile::get_uncommitted_end() const {
  uint64_t end = 0;
  for (Handle* handle : handles) {
    end = std::max(end, handle->get_writer().get_uncommitted_range().end);
  }
  return end;
}

bool SharedFile::has_uncommitted_writes(ByteRange range) const {
  return std::ranges::any_of(handles, [&](Handle* handle) {
    return handle->get_writer().get_uncommitted_range().overlaps(range);
  });
}

Task<> SharedFile::commit_writes(ByteRange range) const {
  std::vector<std::shared_ptr<Handle>> writers;
  for (Handle* handle : handles) {
    if (handle->get_writer().get_uncommitted_range().overlaps(range)) {
      writers.push_back(handle->shared_from_this());
    }
  }
  for (const auto& handle : writers) std::ignore = co_await handle->get_writer().commit();
}

MemoryBudgets::MemoryBudgets(Runtime& runtime, uint64_t write_buffer_bytes, SendWindow& send_window)
    : write_buffer(runtime, write_buffer_bytes, send_window),
      read_window(runtime, std::clamp(write_buffer_bytes / 2, kMinReadBudget, kMaxReadBudget)),
      read_ahead(runtime, write_buffer_bytes / 2),
      own_writes(std::min(write_buffer_bytes / 4, kMaxReadBudget)) {}

Handle::Cursor::Cursor(std::shared_ptr<Handle> owner)
    : handle(std::move(owner)), stream(handle->writer_.get_streams()) {}

Handle::Handle(Parameters parameters, FileId file_id, LayoutId layout_id)
    : file_(std::move(parameters.file)),
      budgets_(parameters.budgets),
      is_readable_(parameters.is_readable),
      is_writable_(parameters.is_writable),
      on_retired_(std::move(parameters.on_retired)),
      open_time_(parameters.runtime.get_time()),
      layout_(parameters.runtime, parameters.pool, std::move(parameters.lease), file_->view,
              parameters.operation_timeout, file_id, layout_id),
      writer_(layout_, budgets_.write_buffer, parameters.options, [this] { retire_if_finished(); }),
      own_writes_(layout_, writer_, budgets_.own_writes) {
  file_->handles.push_back(this);
  if (is_writable_) file_->view.revoke_stream_reads();
  if (is_readable_)
    writer_.set_record_observer(std::bind_front(&OwnWrites::add_records, &own_writes_));
  layout_.set_change_callback([this] { handle_layout_change(); });
  layout_.set_idle_predicate([this] { return writer_.get_uncommitted_range().is_empty(); });
}

Handle::~Handle() {
  layout_.end({ErrorCode::kBadHandle, "the handle was released without close"});
  retire();
}

void Handle::handle_layout_change() {
  if (!layout_.get_status()) {
    file_->view.revoke_stream_reads();
    size_pinner_.record_layout_end();
  }
  writer_.handle_layout_change();
  retire_if_finished();
}

// Readers must keep waiting for a running commit: it may succeed although the layout has ended.
void Handle::retire_if_finished() {
  if (!layout_.get_status() && !writer_.is_commit_running()) retire();
}

void Handle::retire() {
  if (std::erase(file_->handles, this) > 0) on_retired_(*this);
}

Task<Result<uint64_t>> Handle::read(Cursor& cursor, DescriptorReads& reads,
                                    std::span<const ReadPiece> pieces, ByteRange range) {
  if (!pieces.front().must_be_committed) {
    return read_range(cursor, reads, pieces, range, /*is_comparison=*/false);
  }
  return read_pages(cursor, reads, pieces, range);
}

Task<Result<uint64_t>> Handle::read_pages(Cursor& cursor, DescriptorReads& reads,
                                          std::span<const ReadPiece> pieces, ByteRange range) {
  // Any writable descriptor may store into a cached page without a call.
  CO_RETURN_IF_ERROR(co_await announce_stores(file_));
  co_await file_->commit_writes(range);
  // A write-back has reserved stamps for the pages that it compares, and shows them to nobody.
  const bool is_comparison = std::ranges::equal(
      writer_.get_pending_ranges().intersect(range).get_ranges(), std::array{range});
  CO_ASSIGN_OR_RETURN(const uint64_t byte_count,
                      co_await read_range(cursor, reads, pieces, range, is_comparison));
  if (!is_comparison && std::ranges::any_of(file_->handles, &Handle::is_writable)) {
    ClusterTime stamp = 0;
    for (Handle* handle : file_->handles)
      stamp = std::max(stamp, handle->layout_.get_stamp_floor());
    file_->page_stamps.record_range(range, stamp + 1);
  }
  co_return byte_count;
}

Task<Result<uint64_t>> Handle::read_range(Cursor& cursor, DescriptorReads& reads,
                                          std::span<const ReadPiece> pieces, ByteRange range,
                                          bool is_comparison) {
  if (own_writes_.is_file_private() && !pieces.front().must_be_committed) {
    CO_ASSIGN_OR_RETURN(const auto byte_count, co_await read_without_commit(cursor, reads, pieces));
    if (byte_count) co_return *byte_count;
  }
  // Writes beyond the range decide whether its tail is a hole or the end of the file.
  const ByteRange dependency{range.offset,
                             range.end > file_->view.get_size() ? kMaxFileSize : range.end};
  if (file_->has_uncommitted_writes(dependency)) co_await file_->commit_writes(dependency);
  CO_RETURN_IF_ERROR(layout_.get_status());
  if (file_->view.get_unseen_end() > 0) CO_RETURN_IF_ERROR(co_await layout_.refresh());
  if (!is_writable_) co_return co_await read_current_view(reads, pieces);
  if (!co_await confirm_any_view_lease()) {
    CO_RETURN_IF_ERROR(co_await layout_.synchronize_view(range, !is_comparison));
  }
  co_return co_await read_committed(reads, pieces);
}

Task<Result<uint64_t>> Handle::read_current_view(DescriptorReads& reads,
                                                 std::span<const ReadPiece> pieces) {
  const uint64_t change_count = file_->view.get_change_count();
  const auto is_view_unchanged = [&] { return file_->view.get_change_count() == change_count; };
  Lease& lease = *layout_.get_lease();
  std::optional<Result<uint64_t>> result;
  if (use_any_view_lease()) {
    if (layout_.get_runtime().is_clock_trusted()) co_return co_await read_committed(reads, pieces);
    // The view must be current at some time during the call, so the probe runs beside the read.
    const auto is_valid = [&] { return is_view_unchanged() && use_any_view_lease(); };
    bool is_confirmed = false;
    std::vector<Task<Status>> tasks;
    tasks.push_back(store_result(read_committed(reads, pieces), result));
    tasks.push_back(store_result(lease.confirm_validity(is_valid), is_confirmed));
    CO_RETURN_IF_ERROR(co_await wait_for_all(layout_.get_runtime(), std::move(tasks)));
    if (is_confirmed && is_view_unchanged()) co_return std::move(*result);
  }
  // The view is fetched beside the read, unless it is likely to have changed.
  std::vector<Task<Status>> tasks;
  tasks.push_back(layout_.refresh_for_read());
  if (!result && !was_view_outdated_)
    tasks.push_back(store_result(read_committed(reads, pieces), result));
  CO_RETURN_IF_ERROR(co_await wait_for_all(layout_.get_runtime(), std::move(tasks)));
  was_view_outdated_ = !is_view_unchanged();
  if (result && !was_view_outdated_) co_return std::move(*result);
  co_return co_await read_committed(reads, pieces);
}

void Handle::authorize_stream(DescriptorReads& reads) {
  if (layout_.get_runtime().is_clock_trusted() && layout_.get_status() &&
      file_->view.get_unseen_end() == 0 && !is_cached_whole(layout_) &&
      std::ranges::none_of(file_->handles, &Handle::is_writable)) {
    read_ahead_.authorize_stream(reads, layout_.get_view_check_time());
  }
}

Task<bool> Handle::confirm_any_view_lease() {
  co_return co_await layout_.get_lease()->confirm_validity([this] { return use_any_view_lease(); });
}

// Returns true if the handle's own view lease, that of this client's only writer or a directory
// lease shows that the view is current.
bool Handle::use_any_view_lease() {
  if (is_writable_) return own_writes_.is_file_private() && layout_.use_view_lease();
  if (layout_.use_view_lease()) return true;
  const pb::Attributes* attributes =
      layout_.get_lease()->get_name_cache().find_valid_file(layout_.get_file_id());
  if (attributes != nullptr) return attributes->change_count() == file_->view.get_change_count();
  const auto writer = std::ranges::find_if(
      file_->handles, [](const Handle* handle) { return handle->own_writes_.is_file_private(); });
  if (writer == file_->handles.end()) return false;
  Layout& writable_layout = (*writer)->layout_;
  if (writable_layout.use_view_lease()) return true;
  writable_layout.request_refresh();
  return false;
}

// Reads at the current view or a later one.
Task<Result<uint64_t>> Handle::read_committed(DescriptorReads& reads,
                                              std::span<const ReadPiece> pieces) {
  const bool uses_read_ahead =
      pieces.size() == 1 && pieces.front().destination.size() <= ReadAhead::kMaxReadSize;
  const auto read_once = [&] {
    return uses_read_ahead ? read_ahead_.read(reads, pieces.front())
                           : read_pieces(layout_, budgets_.read_window, pieces);
  };
  // A writer's commits would soon outdate the cached bytes.
  if (is_writable_ || pieces.size() > 1 ||
      (reads.stream.get_run_bytes() > kMaxCachedRunBytes && !is_cached_whole(layout_))) {
    co_return co_await read_atomically(layout_, pieces, read_once);
  }
  const ReadPiece& piece = pieces.front();
  if (const auto byte_count = read_from_data_cache(layout_, piece)) co_return *byte_count;
  const uint64_t generation = file_->view.get_generation();
  CO_ASSIGN_OR_RETURN(const uint64_t byte_count,
                      co_await read_atomically(layout_, pieces, read_once));
  if (file_->view.get_generation() == generation) store_in_data_cache(layout_, piece);
  co_return byte_count;
}

// For the only writer. Returns nothing if the read needs a commit after all, as it does for another
// descriptor's writes, which may yet be lost.
Task<Result<std::optional<uint64_t>>> Handle::read_without_commit(
    Cursor& cursor, DescriptorReads& reads, std::span<const ReadPiece> pieces) {
  // The view lease rules out an eviction, after which others may have written.
  CO_RETURN_IF_ERROR(co_await layout_.confirm_view());
  const auto can_serve = [&] {
    // A handle whose layout has ended may still wait for the outcome of a commit.
    return std::ranges::none_of(file_->handles,
                                [&](Handle* other) {
                                  return other != this &&
                                         !other->writer_.get_uncommitted_range().is_empty();
                                }) &&
           !writer_.has_foreign_writes(cursor.stream) && own_writes_.can_serve(pieces);
  };
  if (!layout_.use_view_lease() || !can_serve()) co_return std::nullopt;
  if (!own_writes_.covers_committed_part(pieces)) {
    const uint64_t generation = file_->view.get_generation();
    CO_RETURN_IF_ERROR(co_await read_committed(reads, pieces));
    if (file_->view.get_generation() != generation || !can_serve()) co_return std::nullopt;
  }
  co_return own_writes_.complete_read(pieces);
}

Task<Status> Handle::write(Cursor& cursor, std::span<const WritePiece> pieces, ByteRange range,
                           LocalTime* return_time, uint64_t& buffered_count) {
  return is_readable_ ? write_and_keep_copy(cursor, pieces, range, return_time, buffered_count)
                      : writer_.write(cursor.stream, pieces, range, return_time, buffered_count);
}

Task<Status> Handle::write_and_keep_copy(Cursor& cursor, std::span<const WritePiece> pieces,
                                         ByteRange range, LocalTime* return_time,
                                         uint64_t& buffered_count) {
  const OwnWrites::Change change = own_writes_.begin_change();
  const Status status =
      co_await writer_.write(cursor.stream, pieces, range, return_time, buffered_count);
  if (status) {
    own_writes_.finish_write(change, pieces);
  } else {
    own_writes_.finish_unknown_change();
  }
  co_return status;
}

Task<Status> Handle::write_with_stamps(Cursor& cursor, std::span<const WritePiece> pieces,
                                       ByteRange range, ReservedStamps stamps) {
  own_writes_.begin_change();
  const Status status = co_await writer_.write_with_stamps(cursor.stream, pieces, range, stamps);
  const ClusterTime end_stamp = stamps.first_time + static_cast<ClusterTime>(stamps.count);
  for (const WritePiece& piece : status ? pieces : pieces.first(0)) {
    file_->page_stamps.record_range({piece.offset, piece.offset + piece.bytes.size()}, end_stamp);
  }
  own_writes_.finish_unknown_change();  // An earlier call may outrank this one.
  co_return status;
}

Task<Result<uint64_t>> Handle::append(Cursor& cursor, std::string_view bytes,
                                      AppendOptions options) {
  const OwnWrites::Change change = own_writes_.begin_change();
  const std::optional<uint64_t> required_offset = options.required_offset;
  const Result<uint64_t> offset = co_await writer_.append(cursor.stream, bytes, std::move(options));
  if (offset && *offset == required_offset.value_or(*offset)) {
    own_writes_.finish_write(change, std::array{WritePiece{*offset, bytes}});
  } else {
    own_writes_.finish_unknown_change();
  }
  co_return offset;
}

Task<Result<std::optional<uint64_t>>> Handle::seek(uint64_t offset, SeekTarget target) {
  co_await file_->commit_writes(kWholeFile);
  CO_RETURN_IF_ERROR(layout_.get_status());
  if (is_writable_) {
    CO_RETURN_IF_ERROR(co_await layout_.synchronize_view(kWholeFile));
  } else if (file_->view.get_unseen_end() > 0 || !co_await confirm_any_view_lease()) {
    CO_RETURN_IF_ERROR(co_await layout_.refresh());
  }
  co_return co_await hole_finder_.seek(offset, target);
}

Task<Status> Handle::sync(Cursor& cursor) {
  const bool sends_commit = writer_.has_unsealed_writes(cursor.stream);
  CO_RETURN_IF_ERROR(
      co_await writer_.commit_stream(cursor.stream, CommitTiming::kWithOtherDescriptors));
  if (sends_commit && file_->view.get_unseen_end() == 0) co_return Status();
  co_return co_await layout_.refresh();
}

Task<Status> Handle::truncate(Cursor& cursor, pb::SetAttributes::Request request) {
  own_writes_.begin_change();
  const Status status = co_await commit_and_truncate(cursor, std::move(request));
  // After a timeout it may still take effect, without a recall of this layout.
  if (!has_error(status, ErrorCode::kTimeout)) own_writes_.finish_unknown_change();
  co_return status;
}

Task<Status> Handle::commit_and_truncate(Cursor& cursor, pb::SetAttributes::Request request) {
  // A growth commutes with writes, and may wait for a recall whose SizePin handler needs to write.
  std::optional<Writer::Pause> pause;
  if (!request.grow_only()) pause.emplace(writer_);
  CO_RETURN_IF_ERROR(select_error(cursor, co_await writer_.commit()));
  // A truncate removes only committed bytes.
  if (!request.grow_only()) co_await file_->commit_writes({request.size(), kMaxFileSize});
  const auto reply = co_await layout_.call<pb::SetAttributes>(request);
  if (has_error(reply, ErrorCode::kTimeout)) writer_.get_resize_canceller().record_timeout(request);
  CO_RETURN_IF_ERROR(reply);
  if (reply->attributes().change_count() > file_->view.get_change_count() ||
      reply->attributes().size() != file_->get_size()) {
    // The truncate has happened. If the layout has ended, the next one brings the new view.
    if (Status status = co_await layout_.refresh(); !status) layout_.end(std::move(status.error()));
  }
  co_return Status();
}

Task<Status> Handle::return_range(Cursor& cursor, ByteRange range) {
  co_return select_error(cursor, co_await release_rights({range, pb::IOMODE_NONE, false}));
}

// The loss of other descriptors' writes is only the end of the layout for this one.
Status Handle::select_error(const Cursor& cursor, Status status) const {
  return status || writer_.has_uncommitted_writes(cursor.stream) ? status : layout_.get_status();
}

Task<> Handle::accept_recall(pb::LayoutRecall::Request recall) {
  co_await layout_.raise_barrier({recall.term(), recall.seqid()});
  recall_scope_.spawn(complete_recall(
      {decode_range(recall.range()), recall.retained_iomode(), recall.recall_only_writer()}));
}

Task<> Handle::complete_recall(LayoutRelease release) {
  co_await writer_.wait_for_appended_record();
  // A return of the whole file adds no segment.
  if (!release.range.is_empty() &&
      layout_.is_near_segment_limit(layout_.get_runtime().get_size_limit(kSegmentCountLimit))) {
    release.range = kWholeFile;
    release.retained_iomode = pb::IOMODE_NONE;
  }
  // A failure ends the layout, which the next call on the handle reports.
  std::ignore = co_await release_rights(release);
}

Task<Status> Handle::release_rights(LayoutRelease release) {
  co_await size_pinner_.prepare_release(release);
  layout_.begin_release(release);
  if (release.includes_only_writer) writer_.require_clock_verification();
  if (!release.range.is_empty()) {
    CO_RETURN_IF_ERROR(co_await writer_.commit(Writer::CommitMode::kUrgent));
  }
  co_await writer_.wait_for_last_stamp();
  co_return co_await layout_.finish_release(release);
}

Task<> Handle::flush_range(ByteRange range) {
  if (writer_.get_uncommitted_range().overlaps(range)) {
    std::ignore = co_await writer_.commit(Writer::CommitMode::kUrgent);
  }
}

}  // namespace leasefs::client
