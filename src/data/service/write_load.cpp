#include "data/service/write_load.h"

namespace leasefs::data {
namespace {

constexpr Duration kWindowDuration = 500ms;
// A long queue makes each sync cover more writes. See journal/group-commit.md.
constexpr Duration kMaxBacklogDuration = 500ms;
constexpr uint64_t kMinBacklogLimit = 4 * kMiB;
// At a lower mean latency the clients, not the disk, limit the throughput.
constexpr Duration kSaturatedLatency = 100ms;

// Clients count as writing until this long after their last write.
constexpr Duration kQuietDelay = 250ms;
constexpr double kBackgroundShare = 0.04;
constexpr double kMinBackgroundRate = 4 * kMiB;
constexpr Duration kMaxPacingSleep = 50ms;

}  // namespace

WriteLoad::WriteLoad(Runtime& runtime) : runtime_(runtime), durable_bytes_(kMaxBacklogDuration) {}

void WriteLoad::start_write(rpc::Channel& channel, uint64_t byte_count) {
  advance_time();
  backlog_bytes_ += byte_count;
  if (channel.get_owner_id() == window_.number) return;
  channel.set_owner_id(window_.number);
  ++window_.channel_count;
}

void WriteLoad::cancel_write(uint64_t byte_count) {
  advance_time();
  backlog_bytes_ -= byte_count;
}

void WriteLoad::finish_write(uint64_t byte_count, Duration latency) {
  cancel_write(byte_count);
  durable_bytes_.add_value(byte_count, runtime_.get_time());
  ++window_.write_count;
  window_.written_bytes += byte_count;
  window_.total_latency += latency;
}

void WriteLoad::advance_time() {
  const LocalTime now = runtime_.get_time();
  if (backlog_bytes_ > 0) {
    window_.busy_time += now - last_event_time_;
    busy_time_ += now - last_event_time_;
  }
  last_event_time_ = now;
  if (window_.number > 0 && now - window_start_time_ < kWindowDuration) return;
  update_throughput();
  previous_window_ = std::exchange(window_, {.number = window_.number + 1});
  window_start_time_ = now;
}

void WriteLoad::update_throughput() {
  if (window_.write_count == 0 || window_.busy_time < kWindowDuration / 2) return;
  const double measured = window_.written_bytes / convert_to_seconds(window_.busy_time);
  if (measured > bytes_per_second_ ||
      window_.total_latency / window_.write_count >= kSaturatedLatency) {
    bytes_per_second_ = (bytes_per_second_ + measured) / 2;
  }
}

uint64_t WriteLoad::get_channel_count() const {
  return std::max({window_.channel_count, previous_window_.channel_count, uint64_t{1}});
}

uint64_t WriteLoad::get_backlog_limit() const {
  return kMinBacklogLimit + static_cast<uint64_t>(durable_bytes_.get_sum(runtime_.get_time()));
}

Duration WriteLoad::get_busy_time() const {
  return busy_time_ + (backlog_bytes_ > 0 ? runtime_.get_time() - last_event_time_ : 0ns);
}

double WriteLoad::get_background_rate(double limit) const {
  const bool is_writing =
      window_.number > 0 &&
      (backlog_bytes_ > 0 || runtime_.get_time() - last_event_time_ < kQuietDelay);
  if (!is_writing) return limit;
  const double share = std::max(bytes_per_second_ * kBackgroundShare, kMinBackgroundRate);
  return limit == 0 ? share : std::min(share, limit);
}

Task<> WriteLoad::pace_maintenance(uint64_t byte_count) {
  return wait_for_tokens(maintenance_bucket_, byte_count, [] { return false; });
}

bool WriteLoad::try_admit_copy_read(uint64_t byte_count) {
  return take_tokens(copy_read_bucket_, byte_count) == 0s;
}

Task<> WriteLoad::pace_scrub(uint64_t byte_count) {
  co_await wait_for_tokens(scrub_bucket_, byte_count, [] { return false; });
  co_await pace_maintenance(byte_count);
}

Task<> WriteLoad::pace_copy(uint64_t byte_count, std::function<bool()> is_urgent) {
  return wait_for_tokens(copy_bucket_, byte_count, std::move(is_urgent));
}

Duration WriteLoad::take_tokens(TokenBucket& bucket, uint64_t byte_count) {
  const double rate = get_background_rate(bucket.rate_limit);
  const LocalTime now = runtime_.get_time();
  bucket.byte_count -= rate * convert_to_seconds(now - std::exchange(bucket.time, now));
  if (rate == 0 || bucket.byte_count <= 0) {
    bucket.byte_count = rate == 0 ? 0 : byte_count;
    return 0s;
  }
  const std::chrono::duration<double> delay(bucket.byte_count / rate);
  return delay < kMaxPacingSleep ? std::chrono::ceil<Duration>(delay) + 1us : kMaxPacingSleep;
}

Task<> WriteLoad::wait_for_tokens(TokenBucket& bucket, uint64_t byte_count,
                                  std::function<bool()> is_urgent) {
  while (!is_urgent()) {
    const Duration delay = take_tokens(bucket, byte_count);
    if (delay == 0s) co_return;
    co_await sleep_for(runtime_, delay);
  }
}

}  // namespace leasefs::data
