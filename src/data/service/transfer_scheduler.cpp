#include "data/service/transfer_scheduler.h"

#include <algorithm>

#include "protocol/flow_control.h"

namespace leasefs::data {
namespace {

// However small the window is, the link has another grant to carry while one makes its round trip.
constexpr size_t kMinGrantCount = 2;
// Below the network's receive budget, so that no granted payload waits in a socket.
constexpr uint64_t kMemoryLimit = 192 * kMiB;
// Bounds how long a paused or unreachable client holds a part of that limit.
constexpr Duration kOverdueTimeout = 2s;
constexpr uint64_t kGrowthSmoothingFactor = 8;
constexpr uint64_t kMaxSmallReadBytes = 256 * kKiB;
constexpr Duration kSmallReadMemory = 10s;
// Clients wait for a grant without a timeout, so a server that makes no progress must tell them.
constexpr Duration kTransferStallTimeout = 10s;

// From half to one and a half times the bytes. Without the part that differs between requests, all
// servers would wait for the same few client machines at the same time.
uint64_t draw_virtual_duration(Runtime& runtime, const pb::Reserve::Request& request) {
  const uint64_t byte_count = request.byte_count();
  const uint64_t jitter = runtime.generate_random() % byte_count;
  if (!request.has_queue_offset()) return byte_count / 2 + jitter;
  const uint64_t offset = byte_count * request.queue_offset() / UINT32_MAX;
  return byte_count / 2 + (2 * offset + jitter) / 3;
}

}  // namespace

Future<Status> TransferScheduler::reserve_bytes(const pb::Reserve::Request& request,
                                                const rpc::ChannelPointer& channel) {
  const Promise<Status> promise(runtime_);
  const uint64_t id = request.reservation_id();
  const auto [position, is_new] =
      reservations_.try_emplace(id, Reservation{.promise = promise,
                                                .channel = channel,
                                                .requested_bytes = request.byte_count(),
                                                .byte_count = request.byte_count()});
  if (!is_new) {
    promise.set_value({});
    return promise.get_future();
  }
  if (reservations_.size() == 1) busy_start_time_ = runtime_.get_time();
  position->second.queue_position =
      queue_.add_transfer(id, request.share(), draw_virtual_duration(runtime_, request));
  if (request.is_urgent()) queue_.expedite_transfer(position->second.queue_position);
  waiting_bytes_ += request.byte_count();
  issue_grants();
  if (!queue_.is_empty() && scope_.get_task_count() == 0) {
    scope_.spawn(refuse_reservations_when_stalled());
  }
  return promise.get_future();
}

void TransferScheduler::expedite_reservation(uint64_t id) {
  const auto position = reservations_.find(id);
  if (position == reservations_.end() || position->second.state != State::kWaiting) return;
  queue_.expedite_transfer(position->second.queue_position);
}

void TransferScheduler::release_reservation(uint64_t id) {
  if (!reservations_.contains(id)) return;
  remove_reservation(id, {});
  issue_grants();
}

void TransferScheduler::record_arrival(uint64_t id, LocalTime first_byte_time,
                                       uint64_t byte_count) {
  arrived_bytes_ += byte_count;
  const auto position = reservations_.find(id);
  if (position == reservations_.end() || position->second.state == State::kWaiting) return;
  const Reservation& reservation = position->second;
  const Duration first_byte_delay =
      std::max<Duration>(first_byte_time - reservation.grant_time, 0s);
  byte_count = std::max(byte_count, reservation.requested_bytes);
  queue_.charge_job(reservation.queue_position.job_id, byte_count - reservation.requested_bytes);
  if (reservation.requested_bytes < kLargeWriteCost) {
    mean_growth_bytes_ = ((kGrowthSmoothingFactor - 1) * mean_growth_bytes_ + byte_count -
                          reservation.requested_bytes) /
                         kGrowthSmoothingFactor;
  }
  window_.add_sample({.byte_count = byte_count,
                      .first_byte_time = reservation.grant_time + first_byte_delay,
                      .first_byte_delay = first_byte_delay,
                      .last_byte_delay = runtime_.get_time() - reservation.grant_time,
                      .is_window_limited = window_limited_time_ >= reservation.grant_time,
                      .has_small_reads = runtime_.get_time() < small_reads_until_});
  release_reservation(id);
}

void TransferScheduler::record_completion() {
  progress_time_ = runtime_.get_time();
  issue_grants();
}

bool TransferScheduler::admit_unscheduled_reply(uint64_t byte_count) {
  if (byte_count < kMinBatchCost) return true;
  const LocalTime now = runtime_.get_time();
  if (byte_count > kMaxUnscheduledReplyBytes ||
      unscheduled_bytes_.get_sum(now) + byte_count > get_window_size() / 2.0) {
    return false;
  }
  unscheduled_bytes_.add_value(byte_count, now);
  return true;
}

void TransferScheduler::record_read(uint64_t byte_count) {
  if (byte_count <= kMaxSmallReadBytes) small_reads_until_ = runtime_.get_time() + kSmallReadMemory;
}

uint64_t TransferScheduler::get_unreserved_bytes() const {
  if (runtime_.get_time() < congested_until_ || is_backlog_limit_reached()) return 0;
  return std::max<uint64_t>(1, get_window_size() / load_->get_channel_count());
}

Duration TransferScheduler::get_busy_time() const {
  return busy_time_ + (reservations_.empty() ? 0ns : runtime_.get_time() - busy_start_time_);
}

uint64_t TransferScheduler::get_window_size() const {
  return path_ == Path::kLink ? window_.get_size() : TransferWindow::kMaxSize;
}

bool TransferScheduler::is_backlog_limit_reached() const {
  if (load_ == nullptr) return false;
  const uint64_t backlog_bytes = granted_bytes_ + load_->get_backlog_bytes();
  return backlog_bytes >= load_->get_backlog_limit() ||
         backlog_bytes + overdue_bytes_ >= kMemoryLimit;
}

void TransferScheduler::issue_grants() {
  const LocalTime now = runtime_.get_time();
  while (!queue_.is_empty()) {
    const uint64_t id = queue_.get_next_transfer_id();
    Reservation& reservation = reservations_.at(id);
    if (const rpc::ChannelPointer channel = reservation.channel.lock();
        !channel || !channel->is_open()) {
      remove_reservation(id, {});
      continue;
    }
    const bool is_backlog_full = is_backlog_limit_reached();
    const bool is_window_full =
        granted_count_ >= kMinGrantCount && granted_bytes_ >= get_window_size();
    if (is_backlog_full || is_window_full) {
      if (!is_backlog_full) window_limited_time_ = now;
      congested_until_ = now + kUnreservedBytesLifetime;
      return;
    }
    grant_reservation(id, reservation);
  }
}

void TransferScheduler::grant_reservation(uint64_t id, Reservation& reservation) {
  queue_.grant_transfer(reservation.queue_position, reservation.requested_bytes);
  waiting_bytes_ -= reservation.byte_count;
  if (reservation.requested_bytes < kLargeWriteCost) reservation.byte_count += mean_growth_bytes_;
  granted_bytes_ += reservation.byte_count;
  ++granted_count_;
  reservation.state = State::kGranted;
  reservation.grant_time = progress_time_ = runtime_.get_time();
  reservation.timer =
      Timer(runtime_, window_.get_grant_timeout(), [this, id] { mark_overdue(id); });
  reservation.promise.set_value({});
}

void TransferScheduler::mark_overdue(uint64_t id) {
  Reservation& reservation = reservations_.at(id);
  granted_bytes_ -= reservation.byte_count;
  --granted_count_;
  overdue_bytes_ += reservation.byte_count;
  reservation.state = State::kOverdue;
  reservation.timer = Timer(runtime_, kOverdueTimeout, [this, id] { release_reservation(id); });
  issue_grants();
}

void TransferScheduler::remove_reservation(uint64_t id, Status outcome) {
  const auto node = reservations_.extract(id);
  if (reservations_.empty()) busy_time_ += runtime_.get_time() - busy_start_time_;
  const Reservation& reservation = node.mapped();
  switch (reservation.state) {
    case State::kWaiting:
      queue_.remove_transfer(reservation.queue_position);
      waiting_bytes_ -= reservation.byte_count;
      return reservation.promise.set_value(std::move(outcome));
    case State::kGranted:
      granted_bytes_ -= reservation.byte_count;
      --granted_count_;
      return;
    case State::kOverdue:
      overdue_bytes_ -= reservation.byte_count;
      return;
  }
}

Task<> TransferScheduler::refuse_reservations_when_stalled() {
  while (!queue_.is_empty()) {
    const LocalTime start_time = runtime_.get_time();
    co_await sleep_for(runtime_, kTransferStallTimeout);
    while (progress_time_ < start_time && !queue_.is_empty()) {
      remove_reservation(queue_.get_next_transfer_id(),
                         make_error(ErrorCode::kNotReady, "no write has become durable for {} s",
                                    convert_to_seconds(kTransferStallTimeout)));
    }
  }
}

}  // namespace leasefs::data
