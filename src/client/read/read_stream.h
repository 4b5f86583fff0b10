// The reads of one descriptor: their pattern, and the ranges that are prefetched for them.
#pragma once

#include <atomic>
#include <deque>

#include "client/read/read_plan.h"
#include "client/session/file_view.h"
#include "client/write/pattern_detector.h"
#include "common/async.h"
#include "common/mutex.h"

namespace leasefs::client {

// The READs for ranges of one or more streams. The bytes stay in the buffers in which they were
// received, and count in `used_bytes` until the last stream has passed them.
class Prefetch {
 public:
  Prefetch(Runtime& runtime, std::atomic<uint64_t>& used_bytes, uint64_t byte_count)
      : finished_(runtime), used_bytes_(used_bytes), byte_count_(byte_count) {
    used_bytes_ += byte_count_;
  }
  Prefetch(const Prefetch&) = delete;
  ~Prefetch() { used_bytes_ -= byte_count_; }

  // Takes the payloads of `reads`, which are empty after a failure.
  void finish_reads(std::span<const StripeRead> reads);
  Task<> wait_until_finished();
  // Thread-safe. `range` must have been requested. Returns false until the READs have succeeded.
  bool append_bytes(ByteRange range, BufferList& buffers) const;

 private:
  struct Fragment {
    uint64_t offset;
    Buffer bytes;
  };

  Condition finished_;
  std::atomic<uint64_t>& used_bytes_;
  uint64_t byte_count_;
  std::vector<Fragment> fragments_;  // By ascending offset. Constant once `is_finished_` is set.
  std::atomic<bool> is_finished_ = false;
};

struct PrefetchedRange {
  ByteRange range;
  std::shared_ptr<Prefetch> prefetch;
};

// Thread-safe. The Runtime decides what to prefetch, and may authorize the stream to answer reads
// by itself. Whatever could outdate the prefetched bytes first revokes that through the FileView.
class ReadStream {
 public:
  struct CallTotals {
    uint64_t call_count = 0;
    uint64_t byte_count = 0;
  };

  // Returns the bytes of `range` if they have arrived, the authorization holds at `now`, and no
  // further prefetch is due. Otherwise changes nothing.
  std::optional<BufferList> try_read(ByteRange range, LocalTime now);
  // Returns the totals of try_read() since the last call.
  CallTotals take_call_totals();

  // The remaining functions are for the Runtime.

  // `view` must outlive the stream. The authorization ends at `end_time`, or with its revocation.
  void authorize_reads(const FileView& view, LocalTime end_time);
  // Records a read, and returns the queued ranges that make up a prefix of it.
  std::vector<PrefetchedRange> record_read(ByteRange range, LocalTime now);
  [[nodiscard]] bool is_prefetch_due() const;
  // Returns the next ranges of the pattern that start before `limit.offset`, cut off at
  // `limit.end`. With the queued ones they total about the stream's distance, at most
  // `max_distance`, times `distance_factor`. Pass them to add_ranges(), without a suspension in
  // between.
  std::vector<ByteRange> predict_ranges(ByteRange limit, uint64_t max_distance,
                                        uint64_t distance_factor) const;
  // Also postpones the next prefetch, even if `ranges` is empty.
  void add_ranges(std::span<PrefetchedRange> ranges);
  // Also revokes the authorization.
  void discard_ranges();

  [[nodiscard]] LocalTime get_last_read_time() const;
  // The bytes that were read in accordance with the current pattern.
  [[nodiscard]] uint64_t get_run_bytes() const;

 private:
  struct QueuedRange : PrefetchedRange {
    uint64_t end_position = 0;  // The value of `queued_bytes_` after it was added.
  };
  // The consecutive entries of `queue_` that make up a prefix of a read.
  struct Match {
    size_t first_index = 0;
    size_t end_index = 0;
    uint64_t end_offset = 0;
    uint64_t end_position = 0;
  };

  [[nodiscard]] std::optional<Match> find_match(ByteRange range) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void skip_to_match(const Match& match) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void record_range(ByteRange range) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void adopt_prediction(ByteRange range) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void clear_queue() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  PatternCache known_patterns_ ABSL_GUARDED_BY(mutex_);
  PatternDetector detector_ ABSL_GUARDED_BY(mutex_){known_patterns_};
  // The pattern of the run. Its windows start after the last range that was read or queued.
  WritePatterns patterns_ ABSL_GUARDED_BY(mutex_);
  uint64_t run_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t read_length_ ABSL_GUARDED_BY(mutex_) = 0;  // Of the last read.
  LocalTime last_read_time_ ABSL_GUARDED_BY(mutex_);
  bool has_mispredicted_ ABSL_GUARDED_BY(mutex_) = false;

  std::deque<QueuedRange> queue_ ABSL_GUARDED_BY(mutex_);  // Disjoint, by ascending offset.
  // The following three are positions in the concatenation of all ranges that were ever queued.
  uint64_t queued_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t read_position_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t prefetch_position_ ABSL_GUARDED_BY(mutex_) = 0;  // A prefetch is due from there on.

  const FileView* view_ ABSL_GUARDED_BY(mutex_) = nullptr;
  uint64_t revocation_count_ ABSL_GUARDED_BY(mutex_) = 0;
  LocalTime authorization_end_ ABSL_GUARDED_BY(mutex_) = LocalTime::min();
  CallTotals call_totals_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::client
