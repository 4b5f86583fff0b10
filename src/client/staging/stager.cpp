#include "client/staging/stager.h"

#include <algorithm>

namespace leasefs::client {
namespace {

// A ring is released after this time without a record.
constexpr Duration kIdleRingTimeout = 100ms;
// The end of the layout does not interrupt a wait for the write buffer.
constexpr Duration kRoomWaitTimeout = kIdleRingTimeout / 2;

// The ring is empty after a failure. Another process gets its own credits, so that it can write to
// nothing that orders or admits the records of other buffers.
StagingMemory allocate_ring(size_t size, const Buffer& credits, const StagingRequest& request) {
  constexpr size_t kHeaderSize = LEASEFS_STAGING_HEADER_SIZE;
  if (!request.allocate_memory)
    return {Buffer::allocate(kHeaderSize), Buffer::allocate(size), credits};
  const Buffer memory = request.allocate_memory(kHeaderSize + size + credits.size());
  if (memory.empty()) return {};
  return {memory.get_slice(0, kHeaderSize), memory.get_slice(kHeaderSize, size),
          memory.get_slice(kHeaderSize + size, credits.size()), /*is_shared=*/true};
}

}  // namespace

Stager::Stager(Layout& layout, WriteBuffer& write_buffer, SpaceGrant& space_grant,
               StampLease& stamp_lease, Target& target)
    : layout_(layout),
      write_buffer_(write_buffer),
      space_grant_(space_grant),
      stamp_lease_(stamp_lease),
      target_(target),
      drained_(layout.get_runtime()),
      copier_(layout.get_runtime()) {
  layout_.set_revocation_callback([this] { revoke_authorization(); });
}

Stager::~Stager() {
  layout_.set_revocation_callback(nullptr);
  detach_sources([](const Source&) { return true; });
}

Task<std::shared_ptr<StagingBuffer>> Stager::authorize_buffer(WriteStream& stream,
                                                              const StagingRequest& request) {
  const size_t length = request.range.end - request.range.offset;
  while (true) {
    // A new authorization recovers the credit that failed calls have taken.
    if (rule_ && (rule_->is_outdated() || !loan_->has_credit(request.range)))
      revoke_authorization();
    if (!target_.may_stage() || is_memory_scarce()) co_return nullptr;
    const Source* source = attach_source(stream, request);
    if (source == nullptr) co_return nullptr;
    const std::shared_ptr<StagingBuffer> buffer = source->buffer;
    if (length > leasefs_get_max_record_length(buffer->get_ring_size())) co_return nullptr;
    // A revocation drains without room, so only a new authorization can bound the memory.
    if ((!rule_ || !buffer->will_have_room(length)) &&
        !write_buffer_.has_room(layout_.get_file_id())) {
      const LocalTime start_time = layout_.get_runtime().get_time();
      co_await write_buffer_.wait_for_room(kRoomWaitTimeout);
      layout_.get_lease()->get_write_waits().record_wait_since(pb::WAIT_BUFFER, start_time);
    } else if (!buffer->will_have_room(length)) {
      // Only a caller that has overwritten the ring can still lack room after a revocation.
      drain_buffers(/*ends_authorization=*/false);
      if (!buffer->will_have_room(length)) revoke_authorization();
    } else if (!buffer->has_room(length)) {
      co_await copier_.wait_for_release();
    } else {
      break;
    }
  }
  if (!rule_ && !begin_authorization()) co_return nullptr;
  Source* source = find_source(stream, request.lane_index);
  if (source == nullptr) co_return nullptr;
  if (!source->buffer->is_authorized()) authorize_source(*source);
  if (!loan_->has_credit(request.range)) co_return nullptr;
  if (source->buffer->is_shared()) {
    loan_->refill_share(*source->buffer->get_credits(), count_credit_shares(), request.range);
  }
  co_return source->buffer;
}

Stager::Source* Stager::find_source(const WriteStream& stream, size_t lane_index) {
  const auto position = std::ranges::find_if(sources_, [&](const Source& source) {
    return source.stream == &stream && source.lane_index == lane_index;
  });
  return position == sources_.end() ? nullptr : &*position;
}

Stager::Source* Stager::attach_source(WriteStream& stream, const StagingRequest& request) {
  const LocalTime now = layout_.get_runtime().get_time();
  if (Source* source = find_source(stream, request.lane_index)) {
    source->use_time = now;
    return source;
  }
  const uint64_t size = write_buffer_.select_ring_size(request.range.end - request.range.offset,
                                                       stream.get_set_size());
  if (size == 0) return nullptr;
  auto reservation = MemoryReservation::try_create_optional(2 * size);
  if (!reservation) return nullptr;
  const Striping striping = layout_.get_placement()->get_striping();
  if (!loan_) loan_.emplace(space_grant_, striping);
  StagingMemory memory = allocate_ring(size, loan_->get_memory(), request);
  if (memory.ring.empty()) return nullptr;
  const auto on_drain_request = [this, &stream, index = request.lane_index] {
    if (find_source(stream, index)->buffer->needs_drain()) drain_if_possible();
  };
  auto buffer = std::make_shared<StagingBuffer>(std::move(memory), striping, on_drain_request);
  if (scope_.get_task_count() == 0) scope_.spawn(finish_drains());
  write_buffer_.add_ring(buffer->get_ring_size());
  sources_.push_back({std::move(buffer), &stream, request.lane_index, now,
                      request.on_malformed_buffer, std::move(*reservation)});
  if (!rule_) schedule_timer();
  return &sources_.back();
}

void Stager::release_buffers(const WriteStream& stream, std::optional<size_t> lane_index) {
  const auto is_released = [&](const Source& source) {
    return source.stream == &stream && source.lane_index == lane_index.value_or(source.lane_index);
  };
  if (std::ranges::none_of(sources_, is_released)) return;
  revoke_authorization();
  detach_sources(is_released);
}

void Stager::detach_sources(absl::FunctionRef<bool(const Source&)> predicate) {
  std::erase_if(sources_, [&](const Source& source) {
    if (!predicate(source)) return false;
    source.buffer->revoke_authorization();
    source.buffer->mark_detached();
    if (source.buffer->is_malformed() && source.on_malformed_buffer) source.on_malformed_buffer();
    write_buffer_.remove_ring(source.buffer->get_ring_size());
    return true;
  });
}

bool Stager::begin_authorization() {
  if (!loan_->lend_unused_space()) return false;
  rule_ = StampRule::create(layout_, stamp_lease_.get_bounds());
  if (!rule_) return false;
  clock_borrower_ =
      layout_.get_lease()->get_clock().add_borrower([this] { revoke_authorization(); });
  for (Source& source : sources_) authorize_source(source);
  schedule_timer();
  return true;
}

void Stager::authorize_source(Source& source) {
  if (!rule_ || !loan_) return;
  leasefs_staging_authorization authorization{.max_file_size = kMaxFileSize,
                                              .max_position = loan_->get_max_position()};
  rule_->fill_authorization(
      source.stream->get_lease_stream(stamp_lease_, source.lane_index).get_granted_patterns(),
      authorization);
  if (source.buffer->is_shared())
    loan_->assign_share(*source.buffer->get_credits(), count_credit_shares());
  source.buffer->grant_authorization(authorization);
}

// At least half of the credits remain for refills, batches and the client's own buffers.
int64_t Stager::count_credit_shares() const {
  return 2 * std::ssize(sources_);
}

void Stager::drain_if_possible() {
  if (rule_ && write_buffer_.has_room(layout_.get_file_id()))
    drain_buffers(/*ends_authorization=*/false);
}

void Stager::drain_buffers(bool ends_authorization) {
  // The target may ask for its uncommitted writes during a drain.
  if (!rule_ || std::exchange(is_draining_, true)) return;
  if (!ends_authorization && !rule_->is_outdated()) drain_records();
  if (ends_authorization || rule_->is_outdated() || loan_->is_overdrawn() || is_memory_scarce()) {
    for (const Source& source : sources_) source.buffer->revoke_authorization();
    drain_records();
    rule_.reset();
    clock_borrower_ = {};
  }
  is_draining_ = false;
  detach_sources([](const Source& source) { return source.buffer->is_malformed(); });
}

Task<> Stager::finish_drains() {
  while (true) {
    while (!std::exchange(has_unfinished_drain_, false)) co_await drained_.wait();
    // A request revokes the authorization, which may detach sources.
    for (size_t index = 0; index < sources_.size(); ++index) {  // NOLINT(modernize-loop-convert)
      Source& source = sources_[index];
      if (!std::exchange(source.has_new_records, false)) continue;
      stamp_lease_.update_lease(source.stream->get_lease_stream(stamp_lease_, source.lane_index));
    }
    target_.finish_drain();
  }
}

void Stager::drain_records() {
  // A record below `end` began before the scan, so those that preceded it are collected too.
  const LocalTime now = layout_.get_runtime().get_time();
  const RecordOrder end{now, loan_->read_position()};
  std::vector<StagedRecord> records;
  std::vector<DrainCopier::RingRelease> releases;
  for (Source& source : sources_) {
    const size_t first_index = records.size();
    source.buffer->collect_records(end, records);
    if (records.size() == first_index) continue;
    source.use_time = now;
    releases.push_back({source.buffer, source.buffer->get_drained_position()});
    learn_from_records(source, std::span(records).subspan(first_index));
  }
  if (records.empty() || !rule_) return;
  resolve_overlaps(records);
  const DrainStamps stamps = rule_->assign_stamps(records);
  stamp_lease_.record_stamp(stamps.last_leased);
  copier_.start_copies(target_.add_records(records, stamps), std::move(releases));
  has_unfinished_drain_ = true;
  drained_.notify_all();
  layout_.get_runtime().reach_fault_point("staging_buffers_drained");
}

void Stager::learn_from_records(Source& source, std::span<const StagedRecord> records) {
  WriteStream& stream = *source.stream;
  StampLease::Stream& lease_stream = stream.get_lease_stream(stamp_lease_, source.lane_index);
  source.has_new_records = rule_ && !rule_->is_only_writer();
  uint64_t byte_count = 0;
  for (const StagedRecord& record : records) {
    byte_count += record.length;
    stream.get_space_forecast().add_call(record.get_range());
    if (!source.has_new_records) continue;
    lease_stream.record_coverage(record.is_leased);
    lease_stream.record_range(record.get_range());
  }
  stream.record_staged_calls(records.size(), byte_count);
  target_.record_stream(stream);
}

void Stager::schedule_timer() {
  Runtime& runtime = layout_.get_runtime();
  const Duration delay = rule_ ? rule_->get_expiry() - runtime.get_time() : kIdleRingTimeout;
  timer_ = Timer(runtime, delay, [this] { handle_timer(); });
}

void Stager::handle_timer() {
  revoke_authorization();
  const LocalTime now = layout_.get_runtime().get_time();
  detach_sources([&](const Source& source) { return now - source.use_time >= kIdleRingTimeout; });
  if (!sources_.empty()) schedule_timer();
}

}  // namespace leasefs::client
