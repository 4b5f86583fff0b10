#include "client/write/stamp_lease.h"

#include <algorithm>
#include <utility>

namespace leasefs::client {
namespace {

// A call with more pieces uses no lease, because its one ordering wait costs little per piece.
constexpr size_t kMaxPieceCount = 64;
// The requested window is this multiple of the length over which the pattern has matched so far.
constexpr uint64_t kWindowFactor = 32;
// A request counts as useful once this many calls have been covered after it.
constexpr uint64_t kUsefulCallCount = 8;
constexpr uint64_t kMaxRequiredMatchCount = 256;
// Calls of this size ask for a lease only beyond that many per second and client. Fewer wait for
// the data servers rather than for the clock, and a request costs about as much as the waits that
// it saves.
constexpr uint64_t kMinLargeCallBytes = 256 * kKiB;
constexpr double kMinLargeCallRate = 8;
// 4,000 clients together repeat at most 200,000 useless requests per second, and then half as many.
constexpr Duration kRequestIntervalPerClient = 5us;
constexpr Duration kMinRequestInterval = 200us;
constexpr Duration kMaxRequestInterval = 1s;

ByteRange get_range(const WritePiece& piece) {
  return {piece.offset, piece.offset + piece.bytes.size()};
}

const WritePattern* find_same_rows(const WritePatterns& patterns, const WritePattern& pattern) {
  const auto* position = std::ranges::find_if(
      patterns, [&](const WritePattern& candidate) { return candidate.has_same_rows(pattern); });
  return position == patterns.end() ? nullptr : position;
}

}  // namespace

std::optional<Stamp> StampLease::take_stamps(std::span<const WritePiece> pieces) {
  const auto is_covered = [this](const WritePiece& piece) {
    return piece.bytes.empty() || std::ranges::any_of(granted_, [&](const WritePattern& pattern) {
             return pattern.contains(get_range(piece));
           });
  };
  std::optional<Stamp> first;
  if (pieces.size() <= kMaxPieceCount && std::ranges::all_of(pieces, is_covered)) {
    first = layout_.take_leased_stamps(pieces.size(), bounds_);
  }
  was_last_call_covered_ = first.has_value();
  if (!first) return std::nullopt;
  last_stamp_ = first->advance_by(pieces.size() - 1);
  if (++covered_call_count_ == kUsefulCallCount) {
    request_interval_ = 0s;
    required_match_count_ = kMinMatchCount;
  }
  return first;
}

void StampLease::record_call(std::span<const WritePiece> pieces) {
  if (pieces.size() > kMaxPieceCount) return;
  uint64_t byte_count = 0;
  for (const WritePiece& piece : pieces) {
    if (!piece.bytes.empty()) detector_.record_range(get_range(piece));
    byte_count += piece.bytes.size();
  }
  // The calls of all handles count, because a mount's extending writes wait for each other.
  if (byte_count >= kMinLargeCallBytes &&
      layout_.get_lease()->get_clock().count_large_call() < kMinLargeCallRate) {
    return;
  }
  if (needs_request()) start_request();
}

void StampLease::trim_lease(uint64_t offset) {
  trim_offset_ = offset;
  is_trim_pending_ = true;
  if (scope_.get_task_count() == 0) scope_.spawn(send_requests());
}

bool StampLease::is_valid() const {
  return layout_.get_lease()->get_clock().is_before(bounds_.term, bounds_.expiry);
}

bool StampLease::needs_request() const {
  const WritePatterns& prediction = detector_.get_prediction();
  if (prediction.empty() || scope_.get_task_count() > 0) return false;
  // After a useful lease, a new prediction is most likely the same loop on the next variable.
  const bool is_trusted = covered_call_count_ >= kUsefulCallCount;
  if (!is_trusted && detector_.get_match_count() < required_match_count_) return false;
  const LocalTime now = layout_.get_runtime().get_time();
  if (now < request_time_ + request_interval_) return false;
  if (!was_last_call_covered_ || now >= renewal_time_) return true;
  return std::ranges::any_of(prediction, [&](const WritePattern& pattern) {
    const WritePattern* desired = find_same_rows(desired_, pattern);
    if (desired == nullptr) return true;
    const ByteRange window = desired->window;
    return window.end != trim_offset_ && window.end < kMaxFileSize &&
           pattern.window.offset > window.offset + (window.end - window.offset) / 4;
  });
}

void StampLease::start_request() {
  const bool has_pattern_changed =
      !desired_.empty() && find_same_rows(desired_, detector_.get_prediction().front()) == nullptr;
  if (has_pattern_changed && covered_call_count_ < kUsefulCallCount) {
    required_match_count_ = std::min(2 * required_match_count_, kMaxRequiredMatchCount);
  }
  const Duration min_interval =
      std::max<Duration>(kMinRequestInterval, layout_.get_lease()->get_clock().get_client_count() *
                                                  kRequestIntervalPerClient);
  request_interval_ = std::min(std::max(2 * request_interval_, min_interval), kMaxRequestInterval);
  request_time_ = layout_.get_runtime().get_time();
  covered_call_count_ = 0;
  scope_.spawn(send_requests());
}

WritePatterns StampLease::select_desired_patterns() {
  WritePatterns patterns;
  bool is_trimmed = false;
  for (WritePattern pattern : detector_.get_prediction()) {
    ByteRange& window = pattern.window;
    const uint64_t progress =
        std::min(window.offset - pattern.origin, kMaxFileSize / kWindowFactor);
    window.end = std::min(std::max(window.offset + kWindowFactor * progress,
                                   pattern.origin + detector_.get_expected_length()),
                          kMaxFileSize);
    if (trim_offset_ && *trim_offset_ > window.offset &&
        pattern.contains({*trim_offset_, *trim_offset_ + 1})) {
      window.end = *trim_offset_;
      is_trimmed = true;
    }
    if (!window.is_empty()) patterns.push_back(pattern);
  }
  if (!is_trimmed) trim_offset_.reset();
  return patterns;
}

// Until the reply, calls use only the bytes that are both granted and desired.
pb::LeaseStamps::Request StampLease::release_undesired_bytes() {
  if (!is_valid()) granted_.clear();
  desired_ = select_desired_patterns();
  pb::LeaseStamps::Request request;
  WritePatterns held;
  for (WritePattern pattern : desired_) {
    *request.add_patterns() = encode_pattern(pattern);
    const WritePattern* granted = find_same_rows(granted_, pattern);
    const bool is_held = granted != nullptr && granted->window.offset <= pattern.window.offset;
    pattern.window.end = is_held ? std::min(pattern.window.end, granted->window.end) : 0;
    request.add_held_ends(pattern.window.end);
    held.push_back(pattern);
  }
  granted_ = std::move(held);
  request.set_sequence(++sequence_);
  return request;
}

Task<> StampLease::send_requests() {
  StampClock& clock = layout_.get_lease()->get_clock();
  do {
    is_trim_pending_ = false;
    pb::LeaseStamps::Request request = release_undesired_bytes();
    // The stamps of the next holder of the released bytes exceed only the time of its grant.
    co_await clock.wait_until_passed(last_stamp_);
    const uint64_t term = layout_.get_version().term;
    request.set_margin_ns(clock.select_margin(term).count());
    const auto reply = co_await layout_.call<pb::LeaseStamps>(std::move(request));
    if (reply) apply_reply(*reply);
  } while (is_trim_pending_);
}

void StampLease::apply_reply(const pb::LeaseStamps::Reply& reply) {
  layout_.adopt_stamp_margin(reply.file_margin());
  if (reply.ends().empty() || std::cmp_not_equal(reply.ends_size(), desired_.size())) return;
  granted_ = desired_;
  for (int index = 0; index < reply.ends_size(); ++index) {
    ByteRange& window = granted_[index].window;
    window.end = std::min(window.end, reply.ends(index));
  }
  bounds_ = {reply.file_margin().term(), reply.start(), reply.expiry(),
             Duration(reply.margin_ns())};
  renewal_time_ = layout_.get_runtime().get_time() + Duration(reply.expiry() - reply.start()) / 2;
}

}  // namespace leasefs::client
