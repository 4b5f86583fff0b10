#include "client/read/read_ahead.h"

#include "client/copy_limits.h"
#include "client/read/reader.h"

namespace leasefs::client {
namespace {

constexpr uint64_t kMaxPrefetchSize = 2 * kMiB;
// A stream that lags behind the others by less than its distance still shares their READs.
constexpr uint64_t kLaggingDistanceFactor = 2;
// Leaves room for that lag, and for buffers that have been read in part.
constexpr uint64_t kBudgetToDistanceRatio = 3;
// A stream that has stopped reading returns its share of the budget after this time, or after the
// second one if the budget is used up.
constexpr Duration kIdleTimeout = 2500ms;
constexpr Duration kShortageIdleTimeout = 100ms;

}  // namespace

void PrefetchBudget::Member::end_prefetching() {
  stream.discard_ranges();
  if (position_) budget_.members_.erase(*std::exchange(position_, std::nullopt));
}

void PrefetchBudget::add_member(Member& member) {
  if (!member.position_) member.position_ = members_.insert(members_.end(), &member);
  if (scope_.get_task_count() == 0) scope_.spawn(remove_idle_members_periodically());
}

void PrefetchBudget::remove_idle_members(Duration timeout) {
  const LocalTime min_time = runtime_.get_time() - timeout;
  for (auto position = members_.begin(); position != members_.end();) {
    Member& member = **position++;
    if (member.waiting_read_count_ == 0 && member.stream.get_last_read_time() < min_time) {
      member.end_prefetching();
    }
  }
}

Task<> PrefetchBudget::remove_idle_members_periodically() {
  while (!members_.empty()) {
    co_await sleep_for(runtime_, kIdleTimeout);
    remove_idle_members(kIdleTimeout);
  }
}

Task<Result<uint64_t>> ReadAhead::read(DescriptorReads& descriptor, ReadPiece piece) {
  if (layout_.get_view().is_incomplete()) {
    co_return co_await read_pieces(layout_, window_, {&piece, 1});
  }
  const uint64_t generation = layout_.get_view().get_generation();
  if (std::exchange(descriptor.source_, get_source()) != get_source()) descriptor.end_prefetching();
  std::vector<PrefetchedRange> parts = descriptor.stream.record_read(
      {piece.offset, piece.offset + piece.destination.size()}, layout_.get_runtime().get_time());
  if (descriptor.stream.is_prefetch_due()) start_prefetches(descriptor);

  size_t copied_count = co_await copy_prefetched_bytes(descriptor, std::move(parts), piece);
  if (layout_.get_view().get_generation() != generation) copied_count = 0;
  if (copied_count == piece.destination.size()) co_return copied_count;
  const ReadPiece rest{piece.offset + copied_count, piece.destination.subspan(copied_count)};
  CO_ASSIGN_OR_RETURN(const uint64_t read_count,
                      co_await read_pieces(layout_, window_, {&rest, 1}));
  if (copied_count == 0 || layout_.get_view().get_generation() == generation) {
    co_return copied_count + read_count;
  }
  co_return co_await read_pieces(layout_, window_, {&piece, 1});
}

void ReadAhead::authorize_stream(DescriptorReads& descriptor, LocalTime end_time) const {
  const FileView& view = layout_.get_view();
  if (descriptor.source_ == get_source() && !view.has_observed_later_version()) {
    descriptor.stream.authorize_reads(view, end_time);
  }
}

// The other streams of this file get their ranges up to the same offset as `descriptor`.
void ReadAhead::start_prefetches(DescriptorReads& descriptor) {
  budget_.add_member(descriptor);
  if (budget_.get_free_bytes() < budget_.capacity_ / kBudgetToDistanceRatio) {
    budget_.remove_idle_members(kShortageIdleTimeout);
  }
  const uint64_t file_size = layout_.get_view().get_size();
  const uint64_t max_distance =
      budget_.capacity_ / kBudgetToDistanceRatio / budget_.members_.size();
  std::vector<ReadStream*> streams{&descriptor.stream};
  std::vector<PlannedRange> ranges;
  uint64_t free_bytes = budget_.get_free_bytes();
  const auto add_prediction = [&](uint64_t end_offset, uint64_t distance_factor) {
    for (const ByteRange range :
         streams.back()->predict_ranges({end_offset, file_size}, max_distance, distance_factor)) {
      if (range.end - range.offset > free_bytes) break;
      free_bytes -= range.end - range.offset;
      ranges.push_back({range, streams.size() - 1});
    }
  };
  add_prediction(file_size, 1);
  if (ranges.empty()) return descriptor.stream.add_ranges({});
  const uint64_t end_offset = ranges.back().range.end;
  for (DescriptorReads* other : budget_.members_) {
    if (other == &descriptor || other->source_ != descriptor.source_) continue;
    streams.push_back(&other->stream);
    add_prediction(end_offset, kLaggingDistanceFactor);
  }
  std::ranges::sort(ranges, {}, [](const PlannedRange& entry) { return entry.range.offset; });

  std::vector<std::vector<PrefetchedRange>> results(streams.size());
  const uint64_t max_prefetch_size = std::max(
      kMaxPrefetchSize, ReadPlan::get_max_request_size(layout_.get_placement()->get_striping()));
  uint64_t byte_count = 0;
  for (size_t first = 0, index = 0; index < ranges.size(); ++index) {
    byte_count += ranges[index].range.end - ranges[index].range.offset;
    if (byte_count < max_prefetch_size && index + 1 < ranges.size()) continue;
    if (!start_prefetch(std::span(ranges).subspan(first, index + 1 - first), results)) break;
    first = index + 1;
    byte_count = 0;
  }
  for (size_t index = 0; index < streams.size(); ++index) {
    if (index == 0 || !results[index].empty()) streams[index]->add_ranges(results[index]);
  }
}

bool ReadAhead::start_prefetch(std::span<const PlannedRange> ranges,
                               std::span<std::vector<PrefetchedRange>> results) {
  ReadPlan plan(layout_.get_placement()->get_striping(), layout_.get_view().get_size());
  ByteRange merged;
  for (const PlannedRange& entry : ranges) {
    if (entry.range.offset > merged.end) {
      plan.add_range(merged.offset, merged.end - merged.offset, nullptr);
      merged = entry.range;
    }
    merged.end = std::max(merged.end, entry.range.end);
  }
  plan.add_range(merged.offset, merged.end - merged.offset, nullptr);
  auto reservation = MemoryReservation::try_create_optional(3 * plan.get_byte_count());
  if (!reservation) return false;
  const auto prefetch =
      std::make_shared<Prefetch>(layout_.get_runtime(), budget_.used_bytes_, plan.get_byte_count());
  for (const PlannedRange& entry : ranges) {
    results[entry.stream_index].push_back({entry.range, prefetch});
  }
  scope_.spawn(run_prefetch(prefetch, std::move(plan), std::move(reservation)));
  return true;
}

Task<> ReadAhead::run_prefetch(std::shared_ptr<Prefetch> prefetch, ReadPlan plan,
                               std::optional<MemoryReservation> /*reservation*/) {
  // After a failure, the read that needs the bytes repeats the attempt and reports the error.
  // The streams of other layouts do the same if this one's Handle is destroyed.
  std::span<const StripeRead> reads;
  const absl::Cleanup on_exit = [&] { prefetch->finish_reads(reads); };
  if (co_await execute_plan(layout_, window_, plan)) reads = plan.get_reads();
}

// Fills a prefix of `piece` and returns its length.
Task<size_t> ReadAhead::copy_prefetched_bytes(DescriptorReads& descriptor,
                                              std::vector<PrefetchedRange> parts, ReadPiece piece) {
  ++descriptor.waiting_read_count_;
  const absl::Cleanup on_exit = [&] { --descriptor.waiting_read_count_; };
  BufferList buffers;
  for (const PrefetchedRange& part : parts) {
    co_await part.prefetch->wait_until_finished();
    if (!part.prefetch->append_bytes(part.range, buffers)) break;
  }
  const size_t byte_count = get_total_size(buffers);
  auto copy_bytes = [buffers = std::move(buffers), piece] {
    copy_buffers(buffers, piece.destination.data());
  };
  if (byte_count < kMinParallelBytes) {
    copy_bytes();
  } else {
    co_await run_in_parallel(layout_.get_runtime(), std::move(copy_bytes));
  }
  co_return byte_count;
}

}  // namespace leasefs::client
