#include "client/read/read_ahead.h"

#include <cstring>

#include "client/copy_limits.h"
#include "client/read/reader.h"
#include "common/memory_reserve.h"

namespace leasefs::client {
namespace {

// How far prefetching runs ahead: an eighth of the run so far, within these limits. That bounds
// the bytes that a rank fetches in vain from the next rank's segment.
constexpr uint64_t kRunToDistanceRatio = 8;
constexpr uint64_t kMinDistance = 128 * kKiB;
constexpr uint64_t kMaxDistance = 24 * kMiB;
// A strided prefetch needs many records before one READ carries several. So the distance grows to
// this size at twice the run, until a handle has once prefetched in vain.
constexpr uint64_t kEagerStridedDistance = 4 * kMiB;
constexpr uint64_t kMaxPrefetchSize = 2 * kMiB;
constexpr uint64_t kMaxRecordsPerPrefetch = 4096;
constexpr size_t kMaxPrefetchCount = 24;
// A handle that has stopped reading returns its share of the budget after this time.
constexpr Duration kIdleTimeout = 5s;

}  // namespace

// `record_count` records from `offset`. They stay in the buffers in which they were received.
struct ReadAhead::Prefetch {
  struct Fragment {
    uint64_t offset;
    std::string_view bytes;
  };

  uint64_t offset;
  Pattern pattern;
  uint64_t record_count;
  ReadPlan plan;
  Condition finished;
  std::optional<MemoryReservation> reservation;  // Until the bytes have arrived.
  Semaphore::Permit permit;
  std::vector<Fragment> fragments;  // By ascending offset; empty after a failure.
  bool is_finished = false;

  [[nodiscard]] uint64_t get_end() const { return offset + record_count * pattern.stride; }
  [[nodiscard]] bool contains(uint64_t position) const {
    return position >= offset && position < get_end() &&
           (position - offset) % pattern.stride < pattern.length;
  }
  // Returns the bytes from `position`, which the Prefetch contains, to the end of their fragment.
  [[nodiscard]] std::string_view get_bytes(uint64_t position) const {
    const Fragment& fragment =
        *std::prev(std::ranges::upper_bound(fragments, position, {}, &Fragment::offset));
    return fragment.bytes.substr(position - fragment.offset);
  }
  void index_fragments() {
    for (const StripeRead& read : plan.get_reads()) {
      std::string_view bytes = read.payload.get_view();
      for (int index = 0; index < read.request.offsets_size(); ++index) {
        fragments.push_back(
            {read.request.offsets(index), bytes.substr(0, read.request.lengths(index))});
        bytes.remove_prefix(read.request.lengths(index));
      }
    }
    std::ranges::sort(fragments, {}, &Fragment::offset);
  }
};

Task<Result<uint64_t>> ReadAhead::read(ReadPiece piece) {
  if (layout_.get_view().is_incomplete()) {
    co_return co_await read_pieces(layout_, window_, {&piece, 1});
  }
  const uint64_t generation = layout_.get_view().get_generation();
  if (std::exchange(generation_, generation) != generation) end_run();
  const ByteRange range{piece.offset, piece.offset + piece.destination.size()};
  observe_read(range);
  start_prefetches(range);

  size_t copied_count = co_await copy_prefetched_bytes(piece);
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

void ReadAhead::end_run() {
  prefetches_.clear();
  run_bytes_ = 0;
  next_offset_ = 0;
}

void ReadAhead::observe_read(ByteRange range) {
  const uint64_t length = range.end - range.offset;
  const ByteRange previous = std::exchange(previous_range_, range);
  // A hit continues the run even out of order, as with the reads of several threads.
  const bool is_hit = find_prefetch(range.offset) != nullptr;
  Pattern pattern;
  if (range.offset == previous.end && !previous.is_empty()) {
    pattern = {1, 1};
  } else if (range.offset > previous.end && length == previous.end - previous.offset) {
    pattern = {length, range.offset - previous.offset};
  }
  const bool is_repeated =
      pattern.stride != 0 && pattern.stride == pattern_.stride && pattern.length == pattern_.length;
  if (is_hit || is_repeated) {
    run_bytes_ += length;
    while (prefetches_.size() > 1 && (*std::next(prefetches_.begin()))->get_end() <= range.offset) {
      prefetches_.pop_front();
    }
    return;
  }
  pattern_ = pattern;
  has_mispredicted_ = has_mispredicted_ || !prefetches_.empty();
  end_run();
}

void ReadAhead::start_prefetches(ByteRange range) {
  if (run_bytes_ == 0 || pattern_.stride == 0) return;
  const bool is_sequential = pattern_.stride == pattern_.length;
  next_offset_ = std::max(next_offset_, is_sequential ? range.end : range.offset + pattern_.stride);
  uint64_t distance = std::clamp(run_bytes_ / kRunToDistanceRatio, kMinDistance, kMaxDistance);
  if (!is_sequential && !has_mispredicted_) {
    distance = std::max(distance, std::min(2 * run_bytes_, kEagerStridedDistance));
  }
  if (distance < range.end - range.offset) return;
  const uint64_t size =
      std::min(std::max(distance / 2, range.end - range.offset), kMaxPrefetchSize);
  const uint64_t file_size = layout_.get_view().get_size();
  while (next_offset_ < file_size && prefetches_.size() < kMaxPrefetchCount &&
         (next_offset_ - range.end) / pattern_.stride * pattern_.length < distance) {
    const uint64_t remaining = file_size - next_offset_;
    Pattern pattern = pattern_;
    if (is_sequential) pattern.length = pattern.stride = std::min(size, remaining);
    if (remaining < pattern.length) return;
    const uint64_t record_count =
        std::min({std::max<uint64_t>(1, size / pattern.length), kMaxRecordsPerPrefetch,
                  (remaining - pattern.length) / pattern.stride + 1});
    if (!budget_.can_acquire(record_count * pattern.length)) return;
    auto reservation = MemoryReservation::try_create_optional(3 * record_count * pattern.length);
    if (!reservation) return;
    prefetches_.push_back(std::make_shared<Prefetch>(
        Prefetch{next_offset_, pattern, record_count,
                 ReadPlan(layout_.get_placement()->get_striping(), file_size),
                 Condition(layout_.get_runtime()), std::move(reservation)}));
    next_offset_ = prefetches_.back()->get_end();
    idle_timer_ = Timer(layout_.get_runtime(), kIdleTimeout, [this] { end_run(); });
    scope_.spawn(run_prefetch(prefetches_.back()));
  }
}

Task<> ReadAhead::run_prefetch(std::shared_ptr<Prefetch> prefetch) {
  for (uint64_t index = 0; index < prefetch->record_count; ++index) {
    prefetch->plan.add_range(prefetch->offset + index * prefetch->pattern.stride,
                             prefetch->pattern.length, nullptr);
  }
  prefetch->permit = co_await budget_.acquire(prefetch->plan.get_byte_count());
  // After a failure, the read that needs the bytes repeats the attempt and reports the error.
  if (co_await execute_plan(layout_, window_, prefetch->plan)) prefetch->index_fragments();
  prefetch->reservation.reset();
  prefetch->is_finished = true;
  prefetch->finished.notify_all();
}

std::shared_ptr<ReadAhead::Prefetch> ReadAhead::find_prefetch(uint64_t offset) const {
  const auto found = std::ranges::find_if(
      prefetches_, [&](const auto& prefetch) { return prefetch->contains(offset); });
  return found == prefetches_.end() ? nullptr : *found;
}

// Fills a prefix of `piece` and returns its length.
Task<size_t> ReadAhead::copy_prefetched_bytes(ReadPiece piece) {
  size_t copied_count = 0;
  while (copied_count < piece.destination.size()) {
    const auto prefetch = find_prefetch(piece.offset + copied_count);
    if (!prefetch) break;
    while (!prefetch->is_finished) co_await prefetch->finished.wait();
    if (prefetch->fragments.empty()) break;
    const std::string_view bytes = prefetch->get_bytes(piece.offset + copied_count)
                                       .substr(0, piece.destination.size() - copied_count);
    char* destination = piece.destination.data() + copied_count;
    auto copy_bytes = [=] { std::memcpy(destination, bytes.data(), bytes.size()); };
    if (bytes.size() < kMinParallelBytes) {
      copy_bytes();
    } else {
      co_await run_in_parallel(layout_.get_runtime(), copy_bytes);
    }
    copied_count += bytes.size();
  }
  co_return copied_count;
}

}  // namespace leasefs::client
