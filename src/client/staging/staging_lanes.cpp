#include "client/staging/staging_lanes.h"

#include "common/precondition.h"

namespace leasefs::client {
namespace {

// Beyond it, a second copy costs more than the Runtime's mutex.
constexpr size_t kMaxStagedCallSize = 128 * kKiB;
// A buffer pays only for a series of calls, which these two recognize.
constexpr SizeLimit kSmallCallCountLimit{"small_calls_before_staging", 3};
constexpr Duration kMaxCallInterval = 100ms;

bool is_small(WritePiece piece) {
  return !piece.bytes.empty() && piece.bytes.size() <= kMaxStagedCallSize &&
         piece.offset <= kMaxFileSize - kMaxStagedCallSize;
}

}  // namespace

size_t StagingLanes::select_lane(uint64_t caller_id) {
  for (size_t index = 0; index < kLaneCount; ++index) {
    uint64_t id = caller_ids_[index].load(std::memory_order_relaxed);
    if (id == caller_id || (id == 0 && caller_ids_[index].compare_exchange_strong(id, caller_id))) {
      return index;
    }
  }
  return caller_id % (kLaneCount - 1);
}

StagingLanes::Call::Call(File& file, uint64_t caller_id, WritePiece piece)
    : file_(file), piece_(piece) {
  StagingLanes* lanes = file.get_staging_lanes();
  if (lanes == nullptr) return;
  lane_index_ = lanes->select_lane(caller_id);
  LaneState& lane = lanes->lanes_[lane_index_];
  if (lane.is_busy.exchange(true, std::memory_order_acquire)) return;
  lane_ = &lane;
  runtime_ = &lanes->runtime_;
  // The precondition that write_piece() has checked was another caller's.
  if (std::exchange(lane.caller_id, caller_id) != caller_id) lane.buffer.reset();
  const LocalTime now = runtime_->get_time();
  if (now - std::exchange(lane.call_time, now) > kMaxCallInterval) lane.small_call_count = 0;
  if (is_small(piece)) buffer_ = lane.buffer.lock();
}

StagingLanes::Call::~Call() {
  if (lane_ != nullptr) lane_->is_busy.store(false, std::memory_order_release);
}

bool StagingLanes::Call::prepare_record() {
  return buffer_ &&
         leasefs_prepare_record(buffer_->get_header(), buffer_->get_ring(), buffer_->get_credits(),
                                piece_.offset, piece_.bytes.data(), piece_.bytes.size(),
                                lane_->call_time.time_since_epoch().count(), &record_);
}

bool StagingLanes::Call::publish_record() {
  if (!leasefs_publish_record(buffer_->get_header(), &record_)) return false;
  const LocalTime time = record_.wait.delay > 0 ? runtime_->get_time() : lane_->call_time;
  const LocalTime end(Duration(leasefs_get_return_time(&record_, time.time_since_epoch().count())));
  if (end > time) return_time_ = end;
  return true;
}

Callback StagingLanes::Call::take_drain_request() {
  if (!std::exchange(record_.requests_drain, false)) return nullptr;
  return [buffer = buffer_] { buffer->request_drain(); };
}

Task<Status> StagingLanes::Call::write_piece() {
  if (lane_ != nullptr)
    lane_->small_call_count = is_small(piece_) ? lane_->small_call_count + 1 : 0;
  if (lane_ != nullptr &&
      lane_->small_call_count >= runtime_->get_size_limit(kSmallCallCountLimit)) {
    const StagingRequest request{lane_index_, {piece_.offset, piece_.offset + piece_.bytes.size()}};
    buffer_ = co_await file_.authorize_buffer(request);
    lane_->call_time = runtime_->get_time();
    // The copy runs under the mutex, so that no revocation can come first.
    const bool is_admitted = buffer_ && check_precondition(co_await get_precondition());
    lane_->buffer = is_admitted ? buffer_ : nullptr;
    if (is_admitted && prepare_record() && publish_record()) {
      if (Callback request = take_drain_request()) runtime_->post(std::move(request));
      co_return Status();
    }
  }
  record_.requests_drain = false;
  co_return co_await file_.write({&piece_, 1}, &return_time_);
}

}  // namespace leasefs::client
