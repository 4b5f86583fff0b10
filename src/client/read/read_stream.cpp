#include "client/read/read_stream.h"

namespace leasefs::client {
namespace {

// How far prefetching runs ahead: an eighth of the run so far, within these limits. That bounds
// the bytes that a rank fetches in vain from the next rank's segment.
constexpr uint64_t kRunToDistanceRatio = 8;
constexpr uint64_t kMinDistance = 128 * kKiB;
constexpr uint64_t kMaxDistance = 24 * kMiB;
// A strided prefetch needs many records before one READ carries several. So the distance grows to
// this size at twice the run, until a stream has once prefetched in vain.
constexpr uint64_t kEagerStridedDistance = 4 * kMiB;
constexpr uint64_t kMaxRangeSize = 2 * kMiB;
constexpr size_t kMaxQueuedRangeCount = 8192;
// A read may start in one of this many ranges, as the reads of several threads do. One that skips
// more of them has another pattern.
constexpr size_t kMaxSearchedRangeCount = 8;
// The hits of a run end once this many reads in a row have followed another pattern.
constexpr uint64_t kMinNewPatternMatchCount = 4;

uint64_t get_length(ByteRange range) {
  return range.end - range.offset;
}

// False if a program that follows `patterns` goes back in the file.
bool is_ascending(const WritePatterns& patterns) {
  for (size_t index = 0; index < patterns.size(); ++index) {
    const uint64_t next_origin = index + 1 < patterns.size()
                                     ? patterns[index + 1].origin
                                     : patterns.front().origin + patterns.front().period;
    if (patterns[index].origin + patterns[index].get_block_length() > next_origin) return false;
  }
  return true;
}

bool have_same_shape(const WritePattern& left, const WritePattern& right) {
  return left.row_length == right.row_length && left.row_stride == right.row_stride &&
         left.row_count == right.row_count && left.period == right.period;
}

// Several patterns are the blocks of one period, so the lowest of their next ranges comes first.
ByteRange take_next_range(WritePatterns& patterns, uint64_t max_length) {
  ByteRange next;
  WritePattern* source = nullptr;
  for (WritePattern& pattern : patterns) {
    const ByteRange range = pattern.find_next_range(0);
    if (range.is_empty() || (source != nullptr && range.offset > next.offset)) continue;
    next = {range.offset, std::min(range.end, range.offset + max_length)};
    source = &pattern;
  }
  if (source != nullptr) source->window.offset = next.end;
  return next;
}

void advance_windows(WritePatterns& patterns, uint64_t offset) {
  for (WritePattern& pattern : patterns) {
    pattern.window.offset = std::max(pattern.window.offset, offset);
  }
}

}  // namespace

void Prefetch::finish_reads(std::span<const StripeRead> reads) {
  for (const StripeRead& read : reads) {
    size_t position = 0;
    for (int index = 0; index < read.request.offsets_size(); ++index) {
      const size_t length = read.request.lengths(index);
      fragments_.push_back({read.request.offsets(index), read.payload.get_slice(position, length)});
      position += length;
    }
  }
  std::ranges::sort(fragments_, {}, &Fragment::offset);
  is_finished_ = true;
  finished_.notify_all();
}

Task<> Prefetch::wait_until_finished() {
  while (!is_finished_) co_await finished_.wait();
}

bool Prefetch::append_bytes(ByteRange range, BufferList& buffers) const {
  if (!is_finished_ || fragments_.empty()) return false;
  auto fragment = std::ranges::upper_bound(fragments_, range.offset, {}, &Fragment::offset) - 1;
  for (; !range.is_empty(); ++fragment) {
    const uint64_t start = range.offset - fragment->offset;
    const uint64_t length = std::min(get_length(range), fragment->bytes.size() - start);
    buffers.push_back(fragment->bytes.get_slice(start, length));
    range.offset += length;
  }
  return true;
}

std::optional<BufferList> ReadStream::try_read(ByteRange range, LocalTime now) {
  const MutexLock guard(mutex_);
  if (now >= authorization_end_ || range.is_empty()) return std::nullopt;
  const std::optional<Match> match = find_match(range);
  if (!match || match->end_offset < range.end || match->end_position > prefetch_position_) {
    return std::nullopt;
  }
  BufferList buffers;
  for (size_t index = match->first_index; index < match->end_index; ++index) {
    const QueuedRange& entry = queue_[index];
    if (!entry.prefetch->append_bytes(entry.range.intersect(range), buffers)) {
      return std::nullopt;
    }
  }
  // A READ that finds a later version revokes the authorization before its Prefetch finishes.
  if (view_->get_revocation_count() != revocation_count_) return std::nullopt;
  skip_to_match(*match);
  record_range(range);
  last_read_time_ = now;
  ++call_totals_.call_count;
  call_totals_.byte_count += get_length(range);
  return buffers;
}

ReadStream::CallTotals ReadStream::take_call_totals() {
  const MutexLock guard(mutex_);
  return std::exchange(call_totals_, {});
}

void ReadStream::authorize_reads(const FileView& view, LocalTime end_time) {
  const MutexLock guard(mutex_);
  view_ = &view;
  revocation_count_ = view.get_revocation_count();
  authorization_end_ = end_time;
}

std::vector<PrefetchedRange> ReadStream::record_read(ByteRange range, LocalTime now) {
  const MutexLock guard(mutex_);
  last_read_time_ = now;
  std::vector<PrefetchedRange> parts;
  const std::optional<Match> match = find_match(range);
  if (match) {
    for (size_t index = match->first_index; index < match->end_index; ++index) {
      parts.push_back({queue_[index].range.intersect(range), queue_[index].prefetch});
    }
    skip_to_match(*match);
  }
  record_range(range);
  if (!match || match->end_offset < range.end) adopt_prediction(range);
  return parts;
}

std::optional<ReadStream::Match> ReadStream::find_match(ByteRange range) const {
  if (detector_.get_match_count() >= kMinNewPatternMatchCount &&
      !std::ranges::is_permutation(detector_.get_prediction(), patterns_, have_same_shape)) {
    return std::nullopt;
  }
  const size_t search_end = std::min(queue_.size(), kMaxSearchedRangeCount);
  size_t index = 0;
  while (index < search_end && queue_[index].range.end <= range.offset) ++index;
  if (index == search_end || queue_[index].range.offset > range.offset) return std::nullopt;
  Match match{.first_index = index, .end_offset = range.offset};
  for (; index < queue_.size() && match.end_offset < range.end &&
         queue_[index].range.offset <= match.end_offset;
       ++index) {
    const QueuedRange& entry = queue_[index];
    match.end_offset = std::min(entry.range.end, range.end);
    match.end_position = entry.end_position - (entry.range.end - match.end_offset);
  }
  match.end_index = index;
  return match;
}

void ReadStream::skip_to_match(const Match& match) {
  read_position_ = std::max(read_position_, match.end_position);
  // One passed range stays, for a read that another thread has overtaken.
  for (size_t index = 1; index < match.first_index; ++index) queue_.pop_front();
}

void ReadStream::record_range(ByteRange range) {
  detector_.record_range(range);
  read_length_ = get_length(range);
  run_bytes_ += read_length_;
}

// Called for a read that the queue does not cover.
void ReadStream::adopt_prediction(ByteRange range) {
  const bool has_unread_ranges = read_position_ < queued_bytes_;
  const WritePatterns& prediction = detector_.get_prediction();
  // The rows of a first tile look like a stride that continues. That does not recur.
  const bool has_found_tiles = !prediction.empty() && prediction.front().row_count > 1 &&
                               !patterns_.empty() && patterns_.front().row_count == 1;
  has_mispredicted_ = has_mispredicted_ || (has_unread_ranges && !has_found_tiles);
  if (has_unread_ranges || detector_.get_match_count() == 0) run_bytes_ = read_length_;
  clear_queue();
  if (!is_ascending(prediction)) return;
  patterns_ = prediction;
  advance_windows(patterns_, range.end);
}

void ReadStream::clear_queue() {
  queue_.clear();
  patterns_.clear();
  read_position_ = prefetch_position_ = queued_bytes_;
}

bool ReadStream::is_prefetch_due() const {
  const MutexLock guard(mutex_);
  return !patterns_.empty() && read_position_ >= prefetch_position_;
}

std::vector<ByteRange> ReadStream::predict_ranges(ByteRange limit, uint64_t max_distance,
                                                  uint64_t distance_factor) const {
  const MutexLock guard(mutex_);
  std::vector<ByteRange> ranges;
  if (patterns_.empty()) return ranges;
  uint64_t distance = std::clamp(run_bytes_ / kRunToDistanceRatio, kMinDistance, kMaxDistance);
  if (patterns_.front().row_length < kMaxFileSize && !has_mispredicted_) {
    distance = std::max(distance, std::min(2 * run_bytes_, kEagerStridedDistance));
  }
  distance = std::min(distance, max_distance);
  if (distance < read_length_) return ranges;
  // A sequential stream shares a READ only with one that reads the same bytes.
  const WritePattern& first = patterns_.front();
  if (distance_factor > 1 && first.row_length == kMaxFileSize &&
      first.window.offset + distance * distance_factor < limit.offset) {
    return ranges;
  }
  const uint64_t max_length = std::min(std::max(distance / 2, read_length_), kMaxRangeSize);
  WritePatterns patterns = patterns_;
  for (uint64_t byte_count = queued_bytes_ - read_position_;
       byte_count < distance * distance_factor &&
       queue_.size() + ranges.size() < kMaxQueuedRangeCount;
       byte_count += get_length(ranges.back())) {
    const ByteRange range = take_next_range(patterns, max_length);
    if (range.is_empty() || range.offset >= limit.offset) break;
    ranges.push_back({range.offset, std::min(range.end, limit.end)});
  }
  return ranges;
}

void ReadStream::add_ranges(std::span<PrefetchedRange> ranges) {
  const MutexLock guard(mutex_);
  for (PrefetchedRange& range : ranges) {
    queued_bytes_ += get_length(range.range);
    queue_.push_back({std::move(range), queued_bytes_});
  }
  if (!queue_.empty()) advance_windows(patterns_, queue_.back().range.end);
  prefetch_position_ =
      read_position_ + std::min((queued_bytes_ - read_position_) / 2, kMaxRangeSize);
}

void ReadStream::discard_ranges() {
  const MutexLock guard(mutex_);
  clear_queue();
  authorization_end_ = LocalTime::min();
}

LocalTime ReadStream::get_last_read_time() const {
  const MutexLock guard(mutex_);
  return last_read_time_;
}

uint64_t ReadStream::get_run_bytes() const {
  const MutexLock guard(mutex_);
  return run_bytes_;
}

}  // namespace leasefs::client
