#include "client/write/space_grant.h"

#include <algorithm>
#include <numeric>

#include "client/session/layout.h"
#include "client/write/batch_builder.h"
#include "client/write/write_stream.h"
#include "common/arithmetic.h"

namespace leasefs::client {
namespace {

// An extent's entry in a descriptor.
constexpr uint64_t kBytesPerExtent = 32;
// A chunk's checksum, in a descriptor and in a snapshot.
constexpr uint64_t kDataBytesPerChecksumByte = 512;
constexpr uint64_t kBytesPerBatch = SpaceGrant::kBytesPerBatch;

constexpr uint64_t kMinPredictedBytes = 64 * kKiB;
// A sequential writer is expected to write this multiple of its bytes so far.
constexpr uint64_t kSequentialGrowthFactor = 8;
constexpr uint64_t kMinSequentialBytes = 8 * kMiB;
constexpr size_t kMaxCachedRowCount = 4096;  // For each pattern of one prediction.
constexpr Duration kMaxRetryDelay = 100ms;
// A smaller backlog delays no request, and a smaller grant is not returned without a recall.
constexpr uint64_t kMinManagedBytes = 256 * kKiB;
constexpr Duration kMaxBacklogWait = 10s;
// That wait also ends if no byte becomes durable for this long, as when a server hangs.
constexpr Duration kBacklogProgressTimeout = 2s;
constexpr Duration kIdleInterval = 3s;
// A delayed request is repeated this often even if no notification arrives.
constexpr int kMinRetriesPerLease = 4;

// A shard has its part of the bytes, and the whole descriptor.
uint64_t compute_log_bytes(Striping striping, uint64_t length, uint64_t extent_count) {
  return (length + striping.data_shard_count - 1) / striping.data_shard_count +
         length / kDataBytesPerChecksumByte + extent_count * kBytesPerExtent;
}

// Includes the batches that the bytes may start.
uint64_t add_batch_bytes(Striping striping, uint64_t byte_count) {
  return byte_count + (byte_count * striping.data_shard_count / kBatchSize + 1) * kBytesPerBatch;
}

void add_range(Striping striping, uint64_t offset, uint64_t length, StripeBytes& requirement) {
  const auto add_bytes = [&](uint32_t stripe, uint64_t byte_count) {
    if (!requirement.empty() && requirement.back().first == stripe) {
      requirement.back().second += byte_count;
    } else {
      requirement.emplace_back(stripe, byte_count);
    }
  };
  const uint64_t round_length = uint64_t{striping.stripe_unit} * striping.stripe_count;
  if (length >= round_length) {
    const uint64_t round_count = length / round_length;
    for (uint32_t stripe = 0; stripe < striping.stripe_count; ++stripe) {
      add_bytes(stripe,
                compute_log_bytes(striping, round_count * striping.stripe_unit, round_count + 1));
    }
    length %= round_length;
  }
  while (length > 0) {
    const uint64_t part_length = striping.get_length_in_unit(offset, length);
    add_bytes(striping.get_stripe(offset), compute_log_bytes(striping, part_length, 1));
    offset += part_length;
    length -= part_length;
  }
}

// Each call may find its stripe's batch sealed, and need another.
void add_separate_calls(const StripeBytes& parts, StripeBytes& requirement) {
  for (const auto& [stripe, byte_count] : parts) {
    requirement.emplace_back(stripe, byte_count + kBytesPerBatch);
  }
}

// Adds up to `max_bytes` of the rows that an earlier handle may have written from `offset` on.
void add_cached_rows(Striping striping, const PatternCache::Entry& entry, uint64_t offset,
                     uint64_t max_bytes, StripeBytes& requirement) {
  const uint64_t max_length = 2 * std::min(entry.length, kMaxFileSize / 2);
  StripeBytes parts;
  for (WritePattern pattern : entry.patterns) {
    pattern.window = {std::max(offset, pattern.origin),
                      std::min(pattern.origin + max_length, kMaxFileSize)};
    uint64_t remaining_bytes = max_bytes / entry.patterns.size();
    for (size_t row_count = 0; row_count < kMaxCachedRowCount && remaining_bytes > 0; ++row_count) {
      const ByteRange row = pattern.find_next_range(0);
      if (row.is_empty()) break;
      const uint64_t length = std::min(row.end - row.offset, remaining_bytes);
      add_range(striping, row.offset, length, parts);
      remaining_bytes -= length;
      pattern.window.offset = row.end;
    }
  }
  add_separate_calls(parts, requirement);
}

void merge_stripes(StripeBytes& requirement) {
  if (requirement.size() < 2) return;
  std::ranges::sort(requirement);
  size_t last = 0;
  for (size_t index = 1; index < requirement.size(); ++index) {
    if (requirement[index].first == requirement[last].first) {
      requirement[last].second += requirement[index].second;
    } else {
      requirement[++last] = requirement[index];
    }
  }
  requirement.resize(last + 1);
}

void add_stripe(pb::SpaceAmount& amount, uint32_t stripe, uint64_t byte_count) {
  if (byte_count == 0) return;
  amount.add_stripes(stripe);
  amount.add_extra_bytes(byte_count);
}

void encode_requirement(Striping striping, const StripeBytes& requirement,
                        pb::SpaceAmount& amount) {
  for (const auto& [stripe, byte_count] : requirement) {
    add_stripe(amount, stripe, add_batch_bytes(striping, byte_count));
  }
}

}  // namespace

SpaceRequirement compute_space_requirement(Striping striping, std::span<const WritePiece> pieces) {
  SpaceRequirement requirement;
  for (const WritePiece& piece : pieces) {
    add_range(striping, piece.offset, piece.bytes.size(), requirement.stripe_bytes);
    requirement.byte_count += piece.bytes.size();
    requirement.range =
        requirement.range.get_hull({piece.offset, piece.offset + piece.bytes.size()});
  }
  merge_stripes(requirement.stripe_bytes);
  return requirement;
}

SpaceRequirement compute_space_requirement(Striping striping, ByteRange range) {
  SpaceRequirement requirement{.byte_count = range.end - range.offset, .range = range};
  add_range(striping, range.offset, requirement.byte_count, requirement.stripe_bytes);
  merge_stripes(requirement.stripe_bytes);
  return requirement;
}

void SpaceForecast::add_call(ByteRange range) {
  const ByteRange previous = std::exchange(last_call_, range);
  if (previous.is_empty()) return;
  history_.add_call(previous);
  if (previous.offset != sequential_range_.end) sequential_range_.offset = previous.offset;
  sequential_range_.end = previous.end;
}

// A large first call is presumed to start a sequential run. Without the other
// prediction, a strided writer would ask for every record once the base grant is smaller than that.
void SpaceForecast::add_later_calls(Striping striping, uint64_t max_bytes,
                                    StripeBytes& requirement) const {
  const ByteRange range = last_call_;
  if (range.is_empty()) return;
  if (range.offset == sequential_range_.end ||
      (!has_earlier_calls() && range.end - range.offset >= kBatchSize / 2)) {
    const uint64_t run_length = sequential_range_.end - sequential_range_.offset;
    add_range(
        striping, range.end,
        std::min(max_bytes, std::max(std::min(run_length, max_bytes) * kSequentialGrowthFactor,
                                     kMinSequentialBytes)),
        requirement);
    return;
  }
  StripeBytes parts;
  for (const ByteRange call : history_.predict_calls(range, max_bytes)) {
    add_range(striping, call.offset, call.end - call.offset, parts);
  }
  add_separate_calls(parts, requirement);
}

void SpaceGrant::Charge::add_bytes(uint64_t byte_count) {
  *held_bytes_ += byte_count;
  byte_count_ += byte_count;
}

void SpaceGrant::Charge::add_extent(Striping striping, uint64_t length) {
  add_bytes(compute_log_bytes(striping, length, 1));
}

SpaceGrant::SpaceGrant(Layout& layout, Callback send_batches,
                       std::function<bool()> has_sent_batches,
                       std::function<void(Callback)> start_commit)
    : layout_(layout),
      send_batches_(std::move(send_batches)),
      has_sent_batches_(std::move(has_sent_batches)),
      start_commit_(std::move(start_commit)),
      request_mutex_(layout.get_runtime(), 1),
      retry_due_(layout.get_runtime()) {}

SpaceGrant::~SpaceGrant() {
  if (is_limited_) layout_.get_lease()->get_space_grants().remove_grant(layout_.get_id());
}

void SpaceGrant::set_initial_grant(const pb::SpaceGrant& grant) {
  is_limited_ = true;
  layout_.get_lease()->get_space_grants().add_grant(layout_.get_id(), *this);
  apply_grant(grant);
}

void SpaceGrant::apply_grant(const pb::SpaceGrant& grant) {
  // The CONNECT of a later term has not mentioned it.
  if (grant.term() < layout_.get_lease()->get_space_grants().get_term()) return;
  layout_.revoke_authorization();
  quota_.apply_grant(grant);
  const pb::SpaceAmount& amount = grant.amount();
  base_bytes_ = amount.base_bytes();
  const int count = std::min(amount.stripes_size(), amount.extra_bytes_size());
  for (int index = 0; index < count; ++index) {
    stripes_[amount.stripes(index)].extra_bytes = amount.extra_bytes(index);
  }
  if (count > 0 && idle_scope_.get_task_count() == 0) idle_scope_.spawn(return_idle_space());
}

uint64_t SpaceGrant::sum_stripe_bytes(uint64_t StripeSpace::* field) const {
  uint64_t byte_count = 0;
  for (const auto& entry : stripes_) byte_count += entry.second.*field;
  return byte_count;
}

Task<> SpaceGrant::return_idle_space() {
  // Until one of the client's layouts finds space scarce, a layout whose batches are becoming
  // durable is not idle. It would otherwise send a request whenever its backlog has halved.
  const SpaceGrantTable& grants = layout_.get_lease()->get_space_grants();
  const uint64_t shortage_count = grants.get_shortage_count();
  while (layout_.get_status() && sum_stripe_bytes(&StripeSpace::extra_bytes) >= kMinManagedBytes) {
    const std::pair usage(sequence_, sum_stripe_bytes(&StripeSpace::used_bytes));
    const uint64_t previous_held_bytes = sum_stripe_bytes(&StripeSpace::held_bytes);
    co_await sleep_for(layout_.get_runtime(), kIdleInterval);
    const uint64_t held_bytes = sum_stripe_bytes(&StripeSpace::held_bytes);
    const bool is_scarce = is_space_scarce_ || grants.get_shortage_count() != shortage_count;
    if (usage == std::pair(sequence_, sum_stripe_bytes(&StripeSpace::used_bytes)) &&
        (is_scarce || held_bytes == previous_held_bytes) &&
        held_bytes <= sum_stripe_bytes(&StripeSpace::extra_bytes) / 2 &&
        request_mutex_.can_acquire(1)) {
      co_await return_unused_space();
    }
  }
}

Task<> SpaceGrant::wait_for_backlog() {
  uint64_t held_bytes = sum_stripe_bytes(&StripeSpace::held_bytes);
  // Partial batches are not worth waiting for, and sending them early would waste space.
  const uint64_t target_bytes = std::max(held_bytes / 2, kMinManagedBytes);
  Runtime& runtime = layout_.get_runtime();
  Backoff backoff(runtime, 1ms, kMaxRetryDelay, kMaxBacklogWait);
  LocalTime progress_time = runtime.get_time();
  while (held_bytes > target_bytes && has_sent_batches_() && !has_unanswered_recall_ &&
         !(is_recalled_ && is_return_due()) && layout_.get_status() && !backoff.has_timed_out() &&
         runtime.get_time() - progress_time < kBacklogProgressTimeout) {
    co_await sleep_for(runtime, backoff.get_next_delay());
    const uint64_t previous_bytes =
        std::exchange(held_bytes, sum_stripe_bytes(&StripeSpace::held_bytes));
    if (held_bytes < previous_bytes) progress_time = runtime.get_time();
  }
}

uint64_t SpaceGrant::compute_quota_bytes(const SpaceRequirement& requirement) const {
  return quota_.compute_requirement(requirement.range, requirement.byte_count, layout_.get_epoch());
}

bool SpaceGrant::covers(const SpaceRequirement& requirement) const {
  if (!quota_.covers(compute_quota_bytes(requirement))) return false;
  const Striping striping = layout_.get_placement()->get_striping();
  return !is_limited_ || std::ranges::all_of(requirement.stripe_bytes, [&](const auto& entry) {
    const auto found = stripes_.find(entry.first);
    const StripeSpace space = found != stripes_.end() ? found->second : StripeSpace();
    return space.used_bytes + add_batch_bytes(striping, entry.second) <=
           base_bytes_ + space.extra_bytes;
  });
}

std::vector<int64_t> SpaceGrant::list_unused_bytes(uint32_t stripe_count) const {
  std::vector<int64_t> byte_counts(stripe_count, is_limited_ ? base_bytes_ : kMaxFileSize);
  for (const auto& [stripe, space] : stripes_) {
    if (stripe >= stripe_count) break;
    byte_counts[stripe] += static_cast<int64_t>(space.extra_bytes - space.used_bytes);
  }
  return byte_counts;
}

SpaceGrant::Charges SpaceGrant::charge_call(const SpaceRequirement& requirement) {
  quota_.use_bytes(compute_quota_bytes(requirement));
  Charges charges;
  for (const auto& [stripe, byte_count] : requirement.stripe_bytes) {
    StripeSpace& space = stripes_[stripe];
    space.used_bytes += byte_count;
    charges.emplace_back(space.held_bytes).add_bytes(byte_count);
  }
  return charges;
}

SpaceGrant::Charge SpaceGrant::charge_batch(uint32_t stripe) {
  StripeSpace& space = stripes_[stripe];
  space.used_bytes += kBytesPerBatch;
  Charge charge(space.held_bytes);
  charge.add_bytes(kBytesPerBatch);
  return charge;
}

// A request returns the unused space of all descriptors, so it asks for all of them.
StripeBytes SpaceGrant::predict_requirement(const SpaceForecast& own_forecast,
                                            const WriteStreamSet& streams) const {
  const Striping striping = layout_.get_placement()->get_striping();
  std::vector<uint64_t> byte_counts(striping.stripe_count);
  for (const SpaceForecast* forecast : streams.list_forecasts()) {
    StripeBytes parts;
    const ByteRange call = forecast->get_last_call();
    // One call shows no stride, but a rank writes its shared files alike.
    const PatternCache::Entry* entry =
        forecast->has_earlier_calls() || layout_.is_only_writer()
            ? nullptr
            : layout_.get_lease()->get_pattern_cache().find_entry(call);
    if (entry != nullptr) {
      add_cached_rows(striping, *entry, call.end, max_predicted_bytes_, parts);
    } else {
      forecast->add_later_calls(striping, max_predicted_bytes_, parts);
    }
    // That call may be waiting for space too.
    if (forecast != &own_forecast) add_range(striping, call.offset, call.end - call.offset, parts);
    for (const auto& [stripe, byte_count] : parts) byte_counts[stripe] += byte_count;
  }
  StripeBytes requirement;
  for (uint32_t stripe = 0; stripe < striping.stripe_count; ++stripe) {
    if (byte_counts[stripe] > 0) requirement.emplace_back(stripe, byte_counts[stripe]);
  }
  return requirement;
}

Task<Status> SpaceGrant::request_space(SpaceRequirement requirement, const SpaceForecast& forecast,
                                       const WriteStreamSet& streams) {
  const auto permit = co_await request_mutex_.acquire();
  Backoff backoff = layout_.create_backoff();
  while (!covers(requirement)) {
    if (is_space_scarce_ && !backoff.has_started()) co_await wait_for_backlog();
    // Further attempts for a caller that has left would evict the holders of the space.
    if (Precondition* precondition = co_await get_precondition(); is_abandoned(precondition)) {
      CO_RETURN_IF_ERROR(check_precondition(precondition));
    }
    is_recalled_ = false;
    pb::GetSpace::Request request = release_unused_space();
    *request.mutable_write_range() = encode_range(requirement.range);
    request.set_write_bytes(requirement.byte_count);
    const Striping striping = layout_.get_placement()->get_striping();
    encode_requirement(striping, requirement.stripe_bytes, *request.mutable_required());
    encode_requirement(striping, predict_requirement(forecast, streams),
                       *request.mutable_desired());
    CO_ASSIGN_OR_RETURN(const auto reply, co_await send_request(request));
    is_space_scarce_ = true;
    if (reply.has_grant()) adapt_prediction(request, reply.grant().amount());
    if (is_space_scarce_) layout_.get_lease()->get_space_grants().record_shortage();
    if (reply.has_grant() || !is_limited_) continue;
    if (!layout_.may_keep_waiting(backoff, "space", reply.delay_reason())) {
      co_return make_error(ErrorCode::kNoSpace, "no space became available for file {}: {}",
                           layout_.get_file_id(), reply.delay_reason());
    }
    send_batches_();
    if (!backoff.has_started()) backoff.restart_timeout();
    co_await wait_for_retry();
  }
  co_return Status();
}

Task<> SpaceGrant::wait_for_retry() {
  Runtime& runtime = layout_.get_runtime();
  const SpaceGrantTable& grants = layout_.get_lease()->get_space_grants();
  const uint64_t term = grants.get_term();
  const Duration timeout = layout_.get_lease()->get_duration() / kMinRetriesPerLease;
  Backoff backoff(runtime, 1ms, kMaxRetryDelay, timeout);
  while (!is_retry_due_) {
    co_await retry_due_.wait(backoff.get_next_delay());
    if (backoff.has_timed_out() || !layout_.get_status() || grants.get_term() != term ||
        is_return_due()) {
      break;
    }
  }
}

uint64_t SpaceGrant::get_returnable_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [stripe, space] : stripes_) {
    byte_count += subtract_saturating(space.extra_bytes, space.held_bytes);
  }
  return byte_count;
}

// Each such request at least halves the charge, so a grant causes only a few of them.
bool SpaceGrant::is_return_due() const {
  if (base_bytes_ > 0 || is_release_unconfirmed_) return true;
  const uint64_t held_bytes = sum_stripe_bytes(&StripeSpace::held_bytes);
  return get_returnable_bytes() >= (held_bytes == 0 ? 1 : std::max(held_bytes, kMinManagedBytes));
}

void SpaceGrant::handle_shortage() {
  if (!layout_.get_status()) return;
  layout_.revoke_authorization();
  send_batches_();
  is_recalled_ = is_retry_due_ = true;
  retry_due_.notify_all();
  if (recall_scope_.get_task_count() == 0) recall_scope_.spawn(return_recalled_space());
}

Task<> SpaceGrant::return_recalled_space() {
  Runtime& runtime = layout_.get_runtime();
  Backoff backoff(runtime, 1ms, kMaxRetryDelay);
  uint64_t held_bytes = 0;
  LocalTime progress_time = runtime.get_time();
  while (is_recalled_ && layout_.get_status() &&
         (is_return_due() || sum_stripe_bytes(&StripeSpace::extra_bytes) > 0)) {
    if (const uint64_t count = sum_stripe_bytes(&StripeSpace::held_bytes); count != held_bytes) {
      held_bytes = count;
      progress_time = runtime.get_time();
    }
    const bool is_stalled = runtime.get_time() - progress_time >= kBacklogProgressTimeout;
    if (request_mutex_.can_acquire(1) &&
        (is_return_due() || (is_stalled && get_returnable_bytes() > 0))) {
      co_await return_unused_space();
    }
    co_await sleep_for(runtime, backoff.get_next_delay());
  }
}

// With too little room, the metadata server grants the same fraction of each stripe's desired
// bytes. Less than one call for each of many stripes is useless, so the next request predicts fewer
// calls.
void SpaceGrant::adapt_prediction(const pb::GetSpace::Request& request,
                                  const pb::SpaceAmount& granted) {
  const auto sum_bytes = [](const pb::SpaceAmount& amount) {
    return std::reduce(amount.extra_bytes().begin(), amount.extra_bytes().end());
  };
  const uint64_t desired_bytes = sum_bytes(request.desired());
  const uint64_t granted_bytes = subtract_saturating(
      sum_bytes(granted), sum_bytes(request.held()) + sum_bytes(request.required()));
  is_space_scarce_ = granted_bytes < desired_bytes / 2;
  // A recall grants nothing, and says nothing about the room.
  if (granted_bytes == 0) return;
  const uint64_t byte_count =
      granted_bytes < desired_bytes
          ? std::min(granted_bytes * layout_.get_placement()->scheme.data_shard_count,
                     max_predicted_bytes_) /
                2
          : max_predicted_bytes_ / 2 * 3;
  max_predicted_bytes_ = std::clamp(byte_count, kMinPredictedBytes, kMaxPredictedBytes);
}

pb::GetSpace::Request SpaceGrant::release_unused_space() {
  layout_.revoke_authorization();
  unreported_stored_bytes_ = get_max_stored_bytes();
  base_bytes_ = 0;
  has_unanswered_recall_ = is_retry_due_ = false;
  is_release_unconfirmed_ = true;
  pb::GetSpace::Request request;
  request.set_sequence(++sequence_);
  request.set_commit_round_time(finished_round_time_);
  request.set_held_quota_bytes(quota_.release_unused_bytes());
  request.set_max_stored_bytes(unreported_stored_bytes_);
  for (auto& [stripe, space] : stripes_) {
    space.extra_bytes = space.used_bytes = space.held_bytes;
    add_stripe(*request.mutable_held(), stripe, space.held_bytes);
  }
  return request;
}

Task<Result<pb::GetSpace::Reply>> SpaceGrant::send_request(pb::GetSpace::Request request) {
  auto reply = co_await layout_.call<pb::GetSpace>(std::move(request));
  if (reply || has_error(reply, ErrorCode::kNoSpace) ||
      has_error(reply, ErrorCode::kQuotaExceeded)) {
    unreported_stored_bytes_ = 0;
    is_release_unconfirmed_ = false;
  }
  if (reply && reply->has_grant()) apply_grant(reply->grant());
  co_return reply;
}

void SpaceGrant::handle_recall(ClusterTime commit_round_time) {
  if (!layout_.get_status()) return;
  layout_.revoke_authorization();
  if (commit_round_time > finished_round_time_) {
    if (started_round_time_ > finished_round_time_) return;
    started_round_time_ = commit_round_time;
    return start_commit_([this] { handle_recall(finished_round_time_ = started_round_time_); });
  }
  send_batches_();
  has_unanswered_recall_ = is_retry_due_ = true;
  retry_due_.notify_all();
  // A running request has returned the space, or is about to; otherwise the recall is repeated.
  if (request_mutex_.can_acquire(1)) scope_.spawn(return_unused_space());
}

Task<> SpaceGrant::return_unused_space() {
  const auto permit = co_await request_mutex_.acquire();
  std::ignore = co_await send_request(release_unused_space());
}

void SpaceGrant::encode_reclaim(pb::ReclaimedSpace& message) const {
  message.set_layout_id(layout_.get_id());
  message.set_max_stored_bytes(unreported_stored_bytes_);
  quota_.encode_reclaim(message);
  message.mutable_amount()->set_base_bytes(base_bytes_);
  for (const auto& [stripe, space] : stripes_) {
    add_stripe(*message.mutable_amount(), stripe, space.extra_bytes);
  }
}

uint64_t SpaceGrant::get_max_stored_bytes() const {
  uint64_t max_bytes = 0;
  for (const auto& [stripe, space] : stripes_) {
    max_bytes = std::max(max_bytes, subtract_saturating(space.used_bytes, space.held_bytes));
  }
  return unreported_stored_bytes_ + max_bytes;
}

}  // namespace leasefs::client
