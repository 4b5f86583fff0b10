#include "client/write/write_buffer.h"

#include <algorithm>
#include <bit>

namespace leasefs::client {
namespace {

constexpr Duration kAgeCheckInterval = 50ms;
// A commit sends this little quickly, whereas many small batches cost the servers much more than a
// few large ones. Below it, partial batches may grow for longer. See journal/write-batching.md.
constexpr uint64_t kMinBytesToSendEarly = 2 * kMiB;
constexpr Duration kMaxPartialBatchAge = 500ms;
// See has_many_tiny_batches().
constexpr size_t kMaxTinyBatchCountToSendEarly = 16;
constexpr uint64_t kTinyFragmentSize = 32 * kKiB;
// Bounds the time for which the links are idle. See journal/fragment-cost.md.
constexpr uint64_t kMaxTinyFragmentBytes = 32 * kMiB;
constexpr SizeLimit kRingSizeLimit{"staging_ring_size", kMiB, 256};
constexpr uint64_t kMinRingSize = 64 * kKiB;

}  // namespace

WriteBuffer::Reservation::Reservation(WriteBuffer& buffer, Callback seal, uint32_t data_shard_count)
    : buffer_(buffer),
      seal_(std::move(seal)),
      creation_time_(buffer.runtime_.get_time()),
      tiny_size_(data_shard_count > 1 ? data_shard_count * kTinyFragmentSize : kMinBatchCost),
      position_(buffer.partial_batches_.insert(buffer.partial_batches_.end(), this)) {
  buffer.total_tiny_size_ += tiny_size_;
  if (!buffer.age_timer_) {
    buffer.age_timer_.emplace(buffer.runtime_, kAgeCheckInterval,
                              [&buffer] { buffer.handle_age_timer(); });
  }
}

WriteBuffer::Reservation::~Reservation() {
  mark_sealed();
  buffer_.used_bytes_ -= byte_count_;
  if (is_straggling_) buffer_.window_.remove_straggler(byte_count_);
  if (stalled_file_id_ != 0) {
    buffer_.stalled_bytes_ -= byte_count_;
    buffer_.window_.remove_stalled_batch(byte_count_);
    auto& counts = buffer_.stalled_batch_counts_;
    if (--counts[stalled_file_id_] == 0) counts.erase(stalled_file_id_);
  }
  buffer_.window_.remove_backlog(byte_count_);
  if (buffer_.has_room()) buffer_.room_available_.notify_all();
}

void WriteBuffer::Reservation::add_bytes(uint64_t byte_count) {
  byte_count_ += byte_count;
  buffer_.used_bytes_ += byte_count;
  buffer_.partial_bytes_ += byte_count;
}

void WriteBuffer::Reservation::mark_sealed() {
  if (!position_) return;
  if (byte_count_ < kMinBatchCost) add_bytes(kMinBatchCost - byte_count_);
  buffer_.window_.add_backlog(byte_count_);
  buffer_.partial_batches_.erase(*position_);
  buffer_.partial_bytes_ -= byte_count_;
  buffer_.total_tiny_size_ -= tiny_size_;
  position_.reset();
}

void WriteBuffer::Reservation::mark_straggling() {
  if (std::exchange(is_straggling_, true)) return;
  buffer_.window_.add_straggler(byte_count_);
  if (buffer_.has_room()) buffer_.room_available_.notify_all();
}

void WriteBuffer::Reservation::mark_stalled(FileId file_id) {
  if (std::exchange(stalled_file_id_, file_id) != 0) return;
  buffer_.stalled_bytes_ += byte_count_;
  buffer_.window_.add_stalled_batch(byte_count_);
  ++buffer_.stalled_batch_counts_[file_id];
  if (buffer_.has_room()) buffer_.room_available_.notify_all();
}

bool WriteBuffer::has_room(FileId file_id) const {
  const bool is_stalled = stalled_bytes_ > 0 && stalled_batch_counts_.contains(file_id);
  const uint64_t omitted_bytes = is_stalled ? 0 : stalled_bytes_;
  const uint64_t counted_bytes = used_bytes_ - std::min(omitted_bytes, capacity_);
  if (counted_bytes > 0 && counted_bytes >= capacity_) return false;
  // Only the release of one of its own batches resumes a Session that waits.
  return get_sealed_bytes() == omitted_bytes ||
         window_.get_backlog_bytes(/*omits_stalled=*/!is_stalled) < window_.get_size();
}

bool WriteBuffer::has_many_tiny_batches() const {
  return partial_batches_.size() > kMaxTinyBatchCountToSendEarly &&
         partial_bytes_ < std::max(partial_batches_.size() * kMinBatchCost,
                                   std::min(total_tiny_size_, kMaxTinyFragmentBytes));
}

void WriteBuffer::select_file(FileId file_id, const std::shared_ptr<Callback>& seal_batches) {
  if (std::exchange(selected_file_id_, file_id) == file_id) return;
  const auto seal_previous = std::exchange(seal_selected_file_, seal_batches).lock();
  if (has_many_tiny_batches()) return;
  if (seal_previous && *seal_previous) std::exchange(*seal_previous, nullptr)();
}

// Rings get half of their share, which leaves room for those of the next files.
uint64_t WriteBuffer::select_ring_size(uint64_t record_size, size_t expected_count) const {
  const uint64_t budget = capacity_ / 2;
  const uint64_t share = budget / 2 / std::max(expected_count, ring_count_ + 1);
  const uint64_t size = std::max(std::bit_floor(std::min(std::max(share, kMinRingSize),
                                                         runtime_.get_size_limit(kRingSizeLimit))),
                                 std::bit_ceil(4 * record_size));
  return ring_bytes_ + size <= budget ? size : 0;
}

void WriteBuffer::seal_excess_batches() {
  while (partial_bytes_ > capacity_ / 2) seal_oldest_batch();
}

void WriteBuffer::seal_oldest_batch() {
  Callback seal = std::move(partial_batches_.front()->seal_);
  seal();
}

// Behind half of the send window a sealed batch would only wait, whereas a partial one can grow.
void WriteBuffer::seal_older_batches(Duration min_age) {
  const LocalTime limit = runtime_.get_time() - min_age;
  while (!partial_batches_.empty() && partial_batches_.front()->creation_time_ <= limit &&
         window_.get_backlog_bytes() < window_.get_size() / 2) {
    seal_oldest_batch();
  }
}

void WriteBuffer::handle_age_timer() {
  age_timer_.reset();
  if (!has_many_tiny_batches()) {
    seal_older_batches(partial_bytes_ < kMinBytesToSendEarly ? kMaxPartialBatchAge
                                                             : kAgeCheckInterval);
  }
  if (!partial_batches_.empty()) {
    age_timer_.emplace(runtime_, kAgeCheckInterval, [this] { handle_age_timer(); });
  }
}

}  // namespace leasefs::client
