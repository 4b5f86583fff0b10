#include "client/write/write_stream.h"

#include <algorithm>

namespace leasefs::client {
namespace {

// A stream without a call for this long has stopped writing. A rank on a busy machine can wait a
// few time slices between two calls.
constexpr Duration kStreamIdleTime = 10ms;
// Also the pause that ends a burst.
constexpr Duration kMaxCommitDelay = 1s;

}  // namespace

WriteStream::WriteStream(WriteStreamSet& streams) : streams_(streams) {
  streams_.streams_.push_back(this);
}

WriteStream::~WriteStream() {
  streams_.on_stream_end_(*this);
  std::erase(streams_.streams_, this);
  streams_.last_orphaned_transaction_ =
      std::max(streams_.last_orphaned_transaction_, last_transaction_);
}

void WriteStream::begin_call() {
  const LocalTime now = streams_.runtime_.get_time();
  if (!burst_ || (running_call_count_ == 0 && now - burst_->end_time > kMaxCommitDelay)) {
    burst_ = {now, now};
  }
  ++running_call_count_;
}

void WriteStream::finish_call() {
  --running_call_count_;
  if (burst_) burst_->end_time = streams_.runtime_.get_time();
}

StampLease::Stream& WriteStream::get_lease_stream(StampLease& lease, size_t lane_index) {
  std::shared_ptr<StampLease::Stream>& stream = lease_streams_[lane_index];
  if (!stream) stream = lease.add_stream();
  return *stream;
}

size_t WriteStream::get_set_size() const {
  return streams_.streams_.size();
}

void WriteStream::record_staged_calls(uint64_t call_count, uint64_t byte_count) {
  begin_call();
  finish_call();
  if (on_staged_calls_) on_staged_calls_(call_count, byte_count);
}

bool WriteStreamSet::has_other_writes_after(const WriteStream& stream, uint64_t number) const {
  return last_orphaned_transaction_ > number ||
         std::ranges::any_of(streams_, [&](const WriteStream* other) {
           return other != &stream && other->last_transaction_ > number;
         });
}

std::vector<const SpaceForecast*> WriteStreamSet::list_forecasts() const {
  std::vector<const SpaceForecast*> forecasts;
  const LocalTime min_end_time = runtime_.get_time() - kMaxCommitDelay;
  for (const WriteStream* stream : streams_) {
    if (stream->running_call_count_ > 0 ||
        (stream->burst_ && stream->burst_->end_time >= min_end_time)) {
      forecasts.push_back(&stream->space_forecast_);
    }
  }
  return forecasts;
}

LocalTime WriteStreamSet::find_last_write_time() const {
  LocalTime last_time = LocalTime::min();
  for (const WriteStream* stream : streams_) {
    if (!stream->burst_) continue;
    if (stream->running_call_count_ > 0) return runtime_.get_time();
    last_time = std::max(last_time, stream->burst_->end_time);
  }
  return last_time;
}

Task<> WriteStreamSet::wait_for_other_streams(WriteStream& stream,
                                              absl::FunctionRef<bool()> is_sealed) {
  const std::optional<WriteStream::Burst> burst = std::exchange(stream.burst_, std::nullopt);
  if (!burst) co_return;
  const LocalTime deadline =
      runtime_.get_time() + std::min((burst->end_time - burst->start_time) / 2, kMaxCommitDelay);
  while (!is_sealed()) {
    const LocalTime end_time = std::min(deadline, find_last_write_time() + kStreamIdleTime);
    const LocalTime now = runtime_.get_time();
    if (end_time <= now) break;
    co_await sealed_.wait(end_time - now);
  }
}

}  // namespace leasefs::client
