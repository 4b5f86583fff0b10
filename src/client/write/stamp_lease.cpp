#include "client/write/stamp_lease.h"

#include <algorithm>
#include <utility>

#include "client/write/pattern_union.h"

namespace leasefs::client {
namespace {

// A call with more pieces uses no lease, because its one ordering wait costs little per piece.
constexpr size_t kMaxPieceCount = 64;
// The requested window is this multiple of the length over which the pattern has matched so far.
constexpr uint64_t kWindowFactor = 32;
// A request counts as useful once this many calls have been covered after it.
constexpr uint64_t kUsefulCallCount = 8;
constexpr uint64_t kMaxRequiredMatchCount = 256;
// A stream needs one match for two unpredicted ranges, up to this many. The pieces of an
// unstructured mesh match now and then by chance, and a lease would make all other pieces wait for
// the margin.
constexpr uint64_t kMaxMatchCountForMisses = 16;
// Calls of this size ask for a lease only beyond that many per second and client. Fewer wait for
// the data servers rather than for the clock, and a request costs about as much as the waits that
// it saves.
constexpr uint64_t kMinLargeCallBytes = 256 * kKiB;
constexpr double kMinLargeCallRate = 8;
// 4,000 clients together repeat at most 200,000 useless requests per second, and then half as many.
// A request for several streams costs the server more, and counts once for each of its patterns.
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

bool StampLease::Stream::covers(ByteRange range) const {
  return std::ranges::any_of(granted_,
                             [&](const WritePattern& pattern) { return pattern.contains(range); });
}

void StampLease::Stream::record_range(ByteRange range) {
  detector_.record_range(range);
  if (detector_.get_match_count() > 0) return;
  required_match_count_ =
      std::max(required_match_count_, std::min(miss_count_++ / 2, kMaxMatchCountForMisses));
}

void StampLease::Stream::record_coverage(bool is_covered) {
  was_last_call_covered_ = is_covered;
  if (is_covered && ++covered_call_count_ == kUsefulCallCount) {
    request_interval_ = 0s;
    required_match_count_ = kMinMatchCount;
    miss_count_ = 0;
  }
}

bool StampLease::Stream::has_evidence() const {
  // After a useful lease, a new prediction is most likely the same loop on the next variable.
  return !detector_.get_prediction().empty() &&
         (covered_call_count_ >= kUsefulCallCount ||
          detector_.get_match_count() >= required_match_count_);
}

bool StampLease::Stream::is_window_running_out() const {
  return std::ranges::any_of(detector_.get_prediction(), [&](const WritePattern& pattern) {
    const WritePattern* desired = find_same_rows(desired_, pattern);
    if (desired == nullptr) return true;
    const ByteRange window = desired->window;
    return window.end != trim_offset_ && window.end < kMaxFileSize &&
           pattern.window.offset > window.offset + (window.end - window.offset) / 4;
  });
}

// Until the reply, calls use only the bytes that are both granted and desired.
void StampLease::Stream::select_desired_patterns(bool is_needed) {
  desired_.clear();
  WritePatterns held;
  bool is_trimmed = false;
  for (WritePattern pattern : is_needed ? detector_.get_prediction() : WritePatterns()) {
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
    if (window.is_empty()) continue;
    desired_.push_back(pattern);
    const WritePattern* granted = find_same_rows(granted_, pattern);
    const bool is_held = granted != nullptr && granted->window.offset <= window.offset;
    window.end = is_held ? std::min(window.end, granted->window.end) : 0;
    held.push_back(pattern);
  }
  if (!is_trimmed) trim_offset_.reset();
  granted_ = std::move(held);
}

std::shared_ptr<StampLease::Stream> StampLease::add_stream() {
  std::erase_if(streams_, [](const auto& stream) { return stream.expired(); });
  auto stream = std::make_shared<Stream>(layout_.get_lease()->get_pattern_cache());
  streams_.push_back(stream);
  return stream;
}

std::vector<std::shared_ptr<StampLease::Stream>> StampLease::list_streams() {
  std::vector<std::shared_ptr<Stream>> streams;
  for (const auto& reference : streams_) {
    if (auto stream = reference.lock()) streams.push_back(std::move(stream));
  }
  return streams;
}

std::optional<Stamp> StampLease::take_stamps(Stream& stream, std::span<const WritePiece> pieces) {
  const auto is_covered = [&](const WritePiece& piece) {
    return piece.bytes.empty() || stream.covers(get_range(piece));
  };
  std::optional<Stamp> first;
  if (pieces.size() <= kMaxPieceCount && std::ranges::all_of(pieces, is_covered)) {
    first = layout_.take_leased_stamps(pieces.size(), bounds_);
  }
  stream.record_coverage(first.has_value());
  if (first) record_stamp(first->advance_by(pieces.size() - 1));
  return first;
}

void StampLease::record_call(Stream& stream, std::span<const WritePiece> pieces) {
  if (pieces.size() > kMaxPieceCount) return;
  uint64_t byte_count = 0;
  for (const WritePiece& piece : pieces) {
    if (!piece.bytes.empty()) stream.record_range(get_range(piece));
    byte_count += piece.bytes.size();
  }
  // The calls of all handles count, because a mount's extending writes wait for each other.
  if (byte_count >= kMinLargeCallBytes &&
      layout_.get_lease()->get_clock().count_large_call() < kMinLargeCallRate) {
    return;
  }
  update_lease(stream);
}

void StampLease::update_lease(Stream& stream) {
  if (!needs_request(stream)) return;
  const bool has_pattern_changed =
      !stream.desired_.empty() &&
      find_same_rows(stream.desired_, stream.detector_.get_prediction().front()) == nullptr;
  if (has_pattern_changed && stream.covered_call_count_ < kUsefulCallCount) {
    stream.required_match_count_ =
        std::min(2 * stream.required_match_count_, kMaxRequiredMatchCount);
  }
  stream.request_interval_ = std::min(
      std::max(2 * stream.request_interval_, get_min_request_interval()), kMaxRequestInterval);
  request_time_ = stream.request_time_ = layout_.get_runtime().get_time();
  stream.covered_call_count_ = 0;
  stream.is_requesting_ = true;
  scope_.spawn(send_requests());
}

void StampLease::trim_lease(uint64_t offset) {
  // The joined window ends at `offset` only if that of each member does.
  for (const Member& member : members_) {
    const std::shared_ptr<Stream> stream = member.stream.lock();
    if (!stream || !requested_patterns_[member.request_index].contains({offset, offset + 1}))
      continue;
    const WritePattern& desired = stream->desired_[member.pattern_index];
    const ByteRange next = desired.find_next_range(offset);
    if (!next.is_empty() && offset >= desired.window.offset) stream->trim_offset_ = next.offset;
  }
  is_trim_pending_ = true;
  if (scope_.get_task_count() == 0) scope_.spawn(send_requests());
}

bool StampLease::is_valid() const {
  return layout_.get_lease()->get_clock().is_before(bounds_.term, bounds_.expiry);
}

Duration StampLease::get_min_request_interval() const {
  const int64_t weight = streams_.size() > 1 ? std::ssize(requested_patterns_) + 1 : 1;
  return weight * std::max<Duration>(kMinRequestInterval,
                                     layout_.get_lease()->get_clock().get_client_count() *
                                         kRequestIntervalPerClient);
}

bool StampLease::needs_request(const Stream& stream) const {
  if (scope_.get_task_count() > 0 || !stream.has_evidence()) return false;
  const LocalTime now = layout_.get_runtime().get_time();
  if (now < stream.request_time_ + stream.request_interval_) return false;
  // Streams that start one after the other share their requests.
  if (request_time_ != stream.request_time_ && now < request_time_ + get_min_request_interval()) {
    return false;
  }
  return !stream.was_last_call_covered_ || now >= renewal_time_ || stream.is_window_running_out();
}

pb::LeaseStamps::Request StampLease::release_undesired_bytes() {
  layout_.revoke_authorization();
  const bool is_lease_valid = is_valid();
  std::vector<UnionCandidate> candidates;
  std::vector<Member> members;
  for (const auto& stream : list_streams()) {
    if (!is_lease_valid) stream->granted_.clear();
    const WritePatterns& prediction = stream->detector_.get_prediction();
    const bool is_unchanged =
        !prediction.empty() && find_same_rows(stream->desired_, prediction.front()) != nullptr;
    if (!is_unchanged) stream->may_join_equal_rows_ = true;
    stream->select_desired_patterns(std::exchange(stream->is_requesting_, false) || is_unchanged ||
                                    stream->has_evidence());
    for (size_t index = 0; index < stream->desired_.size(); ++index) {
      candidates.push_back({stream->desired_[index], stream->may_join_equal_rows_});
      members.push_back({stream, index});
    }
  }
  pb::LeaseStamps::Request request;
  requested_patterns_.clear();
  members_.clear();
  for (const PatternUnion& joined : join_patterns(candidates)) {
    const bool is_omitted = requested_patterns_.size() == kMaxLeasePatternCount;
    uint64_t held_end = 0;
    for (const size_t index : joined.member_indexes) {
      const Member& member = members[index];
      uint64_t& end = member.stream.lock()->granted_[member.pattern_index].window.end;
      if (is_omitted) end = 0;
      held_end = std::max(held_end, end);
      if (!is_omitted)
        members_.push_back({member.stream, member.pattern_index, requested_patterns_.size()});
    }
    if (is_omitted) continue;
    requested_patterns_.push_back(joined.pattern);
    *request.add_patterns() = encode_pattern(joined.pattern);
    request.add_held_ends(held_end);
  }
  request.set_sequence(++sequence_);
  return request;
}

Task<> StampLease::send_requests() {
  StampClock& clock = layout_.get_lease()->get_clock();
  Runtime& runtime = layout_.get_runtime();
  do {
    // Each neighbouring rank may ask for a trim, and one request answers them all.
    if (is_trim_pending_ && streams_.size() > 1) {
      const Duration delay = request_time_ + get_min_request_interval() - runtime.get_time();
      if (delay > 0s) co_await sleep_for(runtime, delay);
      request_time_ = runtime.get_time();
    }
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
  layout_.revoke_authorization();
  layout_.adopt_stamp_margin(reply.file_margin());
  if (reply.ends().empty() || std::cmp_not_equal(reply.ends_size(), requested_patterns_.size()))
    return;
  for (const Member& member : members_) {
    const std::shared_ptr<Stream> stream = member.stream.lock();
    if (!stream) continue;
    const ByteRange desired = stream->desired_[member.pattern_index].window;
    const uint64_t end = reply.ends(static_cast<int>(member.request_index));
    stream->granted_[member.pattern_index].window.end = std::min(desired.end, end);
    const ByteRange joined = requested_patterns_[member.request_index].window;
    if (end <= desired.offset && joined.offset < desired.offset)
      stream->may_join_equal_rows_ = false;
  }
  bounds_ = {reply.file_margin().term(), reply.start(), reply.expiry(),
             Duration(reply.margin_ns())};
  renewal_time_ = layout_.get_runtime().get_time() + Duration(reply.expiry() - reply.start()) / 2;
}

}  // namespace leasefs::client
