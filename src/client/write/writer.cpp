#include "client/write/writer.h"

#include "common/precondition.h"

namespace leasefs::client {
namespace {

// A write call copies this much at a time, so that its first batches leave while it goes on.
constexpr size_t kCopySliceSize = 2 * kMiB;
// An urgent commit splits only a write call that has been running for this long.
constexpr Duration kMinTimeBeforeSplit = 100ms;
// By this many sealed batches, an append may exceed the write buffer during an urgent commit.
constexpr size_t kMaxExcessBatchCount = 8;
constexpr size_t kMaxTrackedRangeCount = 128;  // Of Transaction::ranges.
constexpr Duration kRecordPollInterval = 200us;

}  // namespace

// The progress of one write() or append().
struct Writer::WriteCall {
  WriteStream& stream;
  std::span<const WritePiece> pieces;
  ByteRange range;
  LocalTime* return_time = nullptr;
  WritePiece* appended_piece = nullptr;  // Gets its offset on admission.
  AppendOptions append_options;
  const ReservedStamps* reserved_stamps = nullptr;
  std::optional<Stamp> first_stamp;    // Piece `i` has this stamp plus `i`.
  Stamp return_stamp;                  // Once it has passed, any later write outranks the call.
  uint64_t clock_violation_count = 0;  // When the stamps were taken.
  bool has_stamp_lease = false;
  ClusterTime merge_floor = 0;
  SpaceRequirement space_requirement;
  bool lacks_space = false;  // The last try_admit_call() failed for lack of granted space.
  SpaceGrant::Charges space_charges;
  size_t piece_index = 0;
  size_t piece_offset = 0;
  PayloadSlice slice;

  [[nodiscard]] bool is_complete() const { return piece_index == pieces.size(); }
};

Writer::Writer(Layout& layout, WriteBuffer& buffer, OpenOptions options, Callback on_commit_end)
    : layout_(layout),
      buffer_(buffer),
      options_(options),
      on_commit_end_(std::move(on_commit_end)),
      open_(std::make_shared<Transaction>(Transaction{.number = 1})),
      changed_(layout.get_runtime()),
      commit_ended_(layout.get_runtime()),
      streams_(layout.get_runtime(),
               [this](const WriteStream& stream) { release_buffers(stream, std::nullopt); }),
      append_mutex_(layout.get_runtime(), 1),
      sender_(layout) {
  if (layout.get_lease()->get_options().commits_by_age) {
    scheduler_.emplace(layout.get_runtime(), std::bind_front(&Writer::is_busy, this),
                       std::bind_front(&Writer::commit_in_background, this));
  }
}

Task<Status> Writer::write(WriteStream& stream, std::span<const WritePiece> pieces, ByteRange range,
                           LocalTime* return_time, uint64_t& buffered_count) {
  WriteCall call{.stream = stream, .pieces = pieces, .range = range, .return_time = return_time};
  const Status status = co_await run_call(call);
  for (const WritePiece& piece : pieces.first(call.piece_index))
    buffered_count += piece.bytes.size();
  buffered_count += call.piece_offset;
  co_return status;
}

Task<Result<ReservedStamps>> Writer::reserve_stamps(ByteRange range, size_t count) {
  Backoff backoff = layout_.create_backoff();
  std::optional<Stamp> first;
  while (true) {
    take_staged_writes();
    if (layout_.permits(range, pb::IOMODE_WRITE)) first = layout_.take_stamps(count);
    if (first) break;
    CO_RETURN_IF_ERROR(
        co_await layout_.request_segment(range, kWholeFile, pb::IOMODE_WRITE, backoff));
  }
  StampClock& clock = layout_.get_lease()->get_clock();
  const ReservedStamps stamps{.layout_id = layout_.get_id(),
                              .term = first->term,
                              .first_time = first->time,
                              .count = count,
                              .clock_violation_count = clock.get_violation_count(),
                              .depends_on_clock = !layout_.is_only_writer(),
                              .range = std::make_shared<const ByteRange>(range)};
  std::erase_if(reserved_ranges_, [](const auto& reserved) { return reserved.expired(); });
  reserved_ranges_.push_back(stamps.range);
  last_call_time_ = first->advance_by(count - 1).advance_by(layout_.get_stamp_margin().count());
  last_stamp_ = std::max(last_stamp_, last_call_time_);
  only_writer_version_.reset();  // A merge must not raise an earlier write above these stamps.
  if (stamps.depends_on_clock) co_await clock.wait_until_passed(last_call_time_);
  co_return stamps;
}

Task<Status> Writer::write_with_stamps(WriteStream& stream, std::span<const WritePiece> pieces,
                                       ByteRange range, ReservedStamps stamps) {
  LEASEFS_CHECK(pieces.size() <= stamps.count);
  if (stamps.layout_id != layout_.get_id()) {
    co_return make_error(ErrorCode::kWouldBlock, "layout {} of the reserved stamps has ended",
                         stamps.layout_id);
  }
  WriteCall call{.stream = stream, .pieces = pieces, .range = range, .reserved_stamps = &stamps};
  co_return co_await run_call(call);
}

Task<Result<uint64_t>> Writer::append(WriteStream& stream, std::string_view bytes,
                                      AppendOptions options) {
  const auto permit = co_await append_mutex_.acquire();
  // After an eviction, others may have changed the size.
  if (layout_.permits(kWholeFile, pb::IOMODE_WRITE)) {
    CO_RETURN_IF_ERROR(co_await layout_.confirm_view());
  }
  WritePiece piece{.bytes = bytes};
  WriteCall call{.stream = stream,
                 .pieces = {&piece, 1},
                 .range = kWholeFile,
                 .appended_piece = &piece,
                 .append_options = std::move(options)};
  CO_RETURN_IF_ERROR(co_await run_call(call));
  co_return piece.offset;
}

Task<> Writer::wait_for_appended_record() {
  Runtime& runtime = layout_.get_runtime();
  const LocalTime deadline = runtime.get_time() + layout_.get_lease()->get_duration() / 2;
  ++record_waiter_count_;
  while (may_append_continue_ && may_append_continue_() && runtime.get_time() < deadline) {
    co_await changed_.wait(kRecordPollInterval);
  }
  may_append_continue_ = nullptr;
  if (--record_waiter_count_ == 0) changed_.notify_all();
}

// True if an append would start a new record although a recall waits for the end of the last one.
bool Writer::must_append_yield() const {
  return record_waiter_count_ > 0 && !(may_append_continue_ && may_append_continue_());
}

Task<Status> Writer::run_call(WriteCall& call) {
  call.stream.begin_call();
  running_calls_.push_back(&call);
  const absl::Cleanup on_exit = [this, &call] {
    std::erase(running_calls_, &call);
    call.stream.finish_call();
  };
  while (!call.is_complete()) {
    if (!try_admit_call(call)) {
      const pb::WriteWaitReason reason = call.lacks_space ? pb::WAIT_SPACE : pb::WAIT_LAYOUT;
      const LocalTime start_time = layout_.get_runtime().get_time();
      CO_RETURN_IF_ERROR(co_await admit_call(call));
      get_waits().record_wait_since(reason, start_time);
    }
    // After a split, the rest of the call may follow another program's truncate.
    const bool has_begun = call.piece_index > 0 || call.piece_offset > 0;
    CO_RETURN_IF_ERROR(check_precondition(co_await get_precondition(), has_begun));
    if (WritePiece* piece = call.appended_piece) {
      if (piece->offset != call.append_options.required_offset.value_or(piece->offset)) {
        co_return Status();
      }
      may_append_continue_ = call.append_options.may_continue;
      if (piece->bytes.size() > kMaxFileSize - piece->offset) {
        co_return make_error(ErrorCode::kFileTooLarge, "appending {} bytes at offset {} exceeds {}",
                             piece->bytes.size(), piece->offset, kMaxFileSize);
      }
    }
    co_await buffer_pieces(call);
  }
  call.space_charges.clear();
  if (!options_.relaxed_ordering && !layout_.is_only_writer()) {
    StampClock& clock = layout_.get_lease()->get_clock();
    const Duration delay = clock.get_ordering_delay(call.return_stamp);
    get_waits().record_waits(call.has_stamp_lease ? pb::WAIT_LEASED_ORDERING : pb::WAIT_ORDERING,
                             delay);
    if (call.return_time != nullptr) {
      *call.return_time = layout_.get_runtime().get_time() + delay;
    } else if (delay > 0s) {
      co_await sleep_for(layout_.get_runtime(), delay);
      co_await clock.wait_until_passed(call.return_stamp);
    }
  }
  // A commit may have included this call before the layout ended.
  if (!layout_.get_status()) co_return co_await commit_stream(call.stream);
  co_return Status();
}

// Returns true if `call` has the layout and the stamps that it needs, and may proceed now.
bool Writer::try_admit_call(WriteCall& call) {
  take_staged_writes();
  call.lacks_space = false;
  if (pause_count_ > 0 || !layout_.permits(call.range, pb::IOMODE_WRITE)) return false;
  if (resize_canceller_.has_pending_resizes()) return false;
  if (call.appended_piece != nullptr &&
      (must_append_yield() ||
       (!layout_.is_only_writer() && !layout_.permits(kWholeFile, pb::IOMODE_EXCLUSIVE)))) {
    return false;
  }
  const ReservedStamps* reserved = call.reserved_stamps;
  if (!call.first_stamp) {
    if (!has_space(call) || !take_stamps(call)) return false;
    call.space_charges = space_grant_.charge_call(call.space_requirement);
    call.clock_violation_count = reserved != nullptr
                                     ? reserved->clock_violation_count
                                     : layout_.get_lease()->get_clock().get_violation_count();
    call.merge_floor = find_merge_floor(call.first_stamp->time).value_or(call.first_stamp->time);
    if (reserved != nullptr) {
      only_writer_version_.reset();
      call.merge_floor = call.first_stamp->time;
    }
  } else {
    only_writer_version_.reset();
  }
  if (!layout_.is_only_writer() || (reserved != nullptr && reserved->depends_on_clock)) {
    open_->depend_on_clock(call.clock_violation_count);
  }
  return true;
}

bool Writer::take_stamps(WriteCall& call) {
  if (const ReservedStamps* reserved = call.reserved_stamps) {
    call.first_stamp = Stamp{reserved->term, reserved->first_time};
    call.return_stamp = call.first_stamp->advance_by(reserved->count - 1);
    return true;
  }
  const bool may_use_lease =
      !options_.relaxed_ordering && !layout_.is_only_writer() && call.appended_piece == nullptr;
  if (may_use_lease) {
    call.first_stamp =
        stamp_lease_.take_stamps(call.stream.get_lease_stream(stamp_lease_), call.pieces);
  }
  call.has_stamp_lease = call.first_stamp.has_value();
  if (!call.has_stamp_lease) call.first_stamp = layout_.take_stamps(call.pieces.size());
  if (!call.first_stamp) return false;
  const Stamp last_stamp = call.first_stamp->advance_by(call.pieces.size() - 1);
  last_call_time_ = last_stamp.advance_by(layout_.get_stamp_margin().count());
  call.return_stamp = call.has_stamp_lease ? last_stamp : last_call_time_;
  last_stamp_ = std::max(last_stamp_, call.return_stamp);
  // A relaxed call does not wait, and yet the client's other handles must outrank it.
  if (options_.relaxed_ordering) {
    layout_.get_lease()->get_clock().raise_leased_stamp_floor(last_stamp.time);
  }
  if (may_use_lease) {
    stamp_lease_.record_call(call.stream.get_lease_stream(stamp_lease_), call.pieces);
  }
  return true;
}

// The whole call is checked at once, so that one which fails for lack of space has no effect.
bool Writer::has_space(WriteCall& call) {
  if (WritePiece* piece = call.appended_piece) {
    piece->offset =
        std::max({layout_.get_view().get_size(), get_uncommitted_range().end, admitted_end_});
  }
  const bool is_first_check = call.space_requirement.range.is_empty();
  call.space_requirement =
      compute_space_requirement(layout_.get_placement()->get_striping(), call.pieces);
  if (is_first_check) call.stream.get_space_forecast().add_call(call.space_requirement.range);
  call.lacks_space = !space_grant_.covers(call.space_requirement);
  return !call.lacks_space;
}

Task<Status> Writer::admit_call(WriteCall& call) {
  Backoff backoff = layout_.create_backoff();
  do {
    CO_RETURN_IF_ERROR(layout_.get_status());
    if (pause_count_ > 0 || (call.appended_piece != nullptr && must_append_yield())) {
      co_await changed_.wait();
      continue;
    }
    if (resize_canceller_.has_pending_resizes()) {
      CO_RETURN_IF_ERROR(co_await resize_canceller_.cancel_resizes());
      continue;
    }
    if (call.lacks_space) {
      CO_RETURN_IF_ERROR(co_await space_grant_.request_space(
          call.space_requirement, call.stream.get_space_forecast(), streams_));
      continue;
    }
    const bool needs_exclusive = call.appended_piece != nullptr && !layout_.is_only_writer();
    CO_RETURN_IF_ERROR(co_await layout_.request_segment(
        call.range, kWholeFile, needs_exclusive ? pb::IOMODE_EXCLUSIVE : pb::IOMODE_WRITE, backoff,
        /*accepts_only_writer=*/needs_exclusive));
  } while (!try_admit_call(call));
  co_return Status();
}

// Returns the lowest stamp that may be raised to one from `first_stamp` on without changing which
// write wins, or nullopt if no earlier one may.
std::optional<ClusterTime> Writer::find_merge_floor(ClusterTime first_stamp) {
  if (!layout_.is_only_writer() || admitted_call_count_ > 0 || urgent_commit_count_ > 0) {
    only_writer_version_.reset();
    return std::nullopt;
  }
  if (only_writer_version_ != layout_.get_version()) {
    only_writer_version_ = layout_.get_version();
    only_writer_stamp_ = first_stamp;
  }
  return only_writer_stamp_;
}

// Returns when `call` is complete, the layout has ended, or an urgent commit splits the call.
Task<> Writer::buffer_pieces(WriteCall& call) {
  ++admitted_call_count_;
  admitted_end_ = std::max(admitted_end_, call.space_requirement.range.end);
  const absl::Cleanup on_exit = [this] {
    if (--admitted_call_count_ > 0) return;
    admitted_end_ = 0;
    if (pause_count_ > 0) changed_.notify_all();
  };
  Runtime& runtime = layout_.get_runtime();
  // A call that a commit splits counts in both transactions.
  add_quota_bytes(call.space_requirement);
  buffer_.select_file(layout_.get_file_id(), on_file_change_);
  std::optional<LocalTime> split_time;
  while (true) {
    reserve_fragments(call);
    if (call.slice.get_size() < kMinParallelBytes) {
      call.slice.run_copies();
    } else {
      co_await run_in_parallel(runtime, [&call] { call.slice.run_copies(); });
    }
    call.slice.finish_copies();
    if (scheduler_) scheduler_->record_write();
    if (call.is_complete()) co_return;
    if (!split_time) split_time = runtime.get_time() + kMinTimeBeforeSplit;
    if (!may_buffer(call)) {
      const LocalTime start_time = runtime.get_time();
      co_await buffer_.wait_for_room(kMinTimeBeforeSplit);
      get_waits().record_wait_since(pb::WAIT_BUFFER, start_time);
    }
    if (!layout_.get_status() || (urgent_commit_count_ > 0 && call.appended_piece == nullptr &&
                                  runtime.get_time() >= *split_time)) {
      co_return;
    }
  }
}

// A recall cannot split an append, and must not wait for the files that fill the buffer.
bool Writer::may_buffer(const WriteCall& call) const {
  return buffer_.has_room(layout_.get_file_id()) ||
         (call.appended_piece != nullptr && urgent_commit_count_ > 0 &&
          open_->unacknowledged_count < kMaxExcessBatchCount);
}

void Writer::reserve_fragments(WriteCall& call) {
  const Striping striping = layout_.get_placement()->get_striping();
  while (!call.is_complete() && call.slice.get_size() < kCopySliceSize && may_buffer(call)) {
    const WritePiece& piece = call.pieces[call.piece_index];
    const uint64_t offset = piece.offset + call.piece_offset;
    const size_t length = striping.get_length_in_unit(
        offset, std::min(piece.bytes.size() - call.piece_offset, kBatchSize));
    if (length > 0) {
      const ClusterTime stamp = call.first_stamp->advance_by(call.piece_index).time;
      reserve_fragment(call.slice,
                       {offset, piece.bytes.substr(call.piece_offset, length), piece.owner}, stamp,
                       call.merge_floor);
      call.stream.record_transaction(open_->number);
      record_range({offset, offset + length}, stamp, call.merge_floor);
      buffer_.seal_excess_batches();
    }
    call.piece_offset += length;
    if (call.piece_offset == piece.bytes.size()) {
      ++call.piece_index;
      call.piece_offset = 0;
    }
  }
}

// `fragment` lies within one stripe unit.
void Writer::reserve_fragment(PayloadSlice& slice, WritePiece fragment, ClusterTime stamp,
                              ClusterTime merge_floor) {
  const Striping striping = layout_.get_placement()->get_striping();
  const uint32_t stripe = striping.get_stripe(fragment.offset);
  std::shared_ptr<PendingBatch>& batch = open_->stripes[stripe].partial_batch;
  if (!batch) {
    batch = std::make_shared<PendingBatch>(
        layout_.get_runtime(), buffer_,
        [this, stripe] { sender_.send_partial_batch(open_, stripe); }, striping.data_shard_count);
    batch->space_charge = space_grant_.charge_batch(stripe);
    stager_.charge_batch(stripe);
  }
  batch->space_charge.add_extent(layout_.get_placement()->get_striping(), fragment.bytes.size());
  // No extent may span two units.
  const bool starts_unit = fragment.offset % striping.stripe_unit == 0;
  slice.add_extent(batch, fragment, stamp, starts_unit ? stamp + 1 : merge_floor);
  if (batch->builder.is_full()) sender_.send_partial_batch(open_, stripe);
}

void Writer::record_range(ByteRange range, ClusterTime stamp, ClusterTime merge_floor) {
  open_->written_range = open_->written_range.get_hull(range);
  open_->ranges.add_range(range);
  // The slack amortizes the cost of a reduction.
  if (open_->ranges.get_ranges().size() >= 2 * kMaxTrackedRangeCount) {
    open_->ranges.fill_shortest_gaps(kMaxTrackedRangeCount);
  }
  if (!layout_.get_lease()->get_options().marks_lost_writes) return;
  std::deque<LostWrite>& writes = open_->writes;
  // From `merge_floor` on, no other write lies between two stamps.
  if (!writes.empty() && writes.back().range.end == range.offset &&
      writes.back().stamp >= merge_floor && writes.back().stamp <= stamp) {
    writes.back().range.end = range.end;
  } else {
    writes.push_back({range, stamp});
  }
}

void Writer::add_quota_bytes(const SpaceRequirement& requirement) {
  const uint64_t quota_bytes = space_grant_.compute_quota_bytes(requirement);
  open_->quota_bytes += quota_bytes;
  space_grant_.get_quota().add_uncommitted_bytes(quota_bytes);
}

void Writer::send_partial_batches() {
  for (const auto& [stripe, writes] : open_->stripes) sender_.send_partial_batch(open_, stripe);
}

ByteRange Writer::get_uncommitted_range() const {
  take_staged_writes();
  return open_->written_range.get_hull(committing_ ? committing_->written_range : ByteRange{});
}

RangeSet Writer::get_uncommitted_ranges() const {
  take_staged_writes();
  RangeSet ranges = committing_ ? committing_->ranges : RangeSet();
  for (const ByteRange range : open_->ranges.get_ranges()) ranges.add_range(range);
  return ranges;
}

RangeSet Writer::get_pending_ranges() const {
  RangeSet ranges = get_uncommitted_ranges();
  // The rest of a call that a commit has split keeps its stamps, also without a segment.
  for (const WriteCall* call : running_calls_) {
    if (call->first_stamp) ranges.add_range(call->range);
  }
  for (const std::weak_ptr<const ByteRange>& reserved : reserved_ranges_) {
    if (const auto range = reserved.lock()) ranges.add_range(*range);
  }
  return ranges;
}

std::vector<LostWrite> Writer::list_uncommitted_writes() const {
  take_staged_writes();
  std::vector<LostWrite> writes;
  if (committing_) writes.assign(committing_->writes.begin(), committing_->writes.end());
  writes.insert(writes.end(), open_->writes.begin(), open_->writes.end());
  return writes;
}

void Writer::handle_layout_change() {
  sender_.handle_layout_change();
  if (layout_.get_status()) return;
  send_partial_batches();
  changed_.notify_all();
  streams_.notify_waiters();
}

}  // namespace leasefs::client
