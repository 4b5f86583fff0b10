#include "client/write_buffer.h"

namespace leasefs::client {
namespace {

constexpr Duration kMaxPartialBatchAge = 100ms;

}  // namespace

WriteBuffer::Reservation::Reservation(WriteBuffer& buffer, Callback seal)
    : buffer_(buffer),
      seal_(std::move(seal)),
      creation_time_(buffer.runtime_.get_time()),
      position_(buffer.partial_batches_.insert(buffer.partial_batches_.end(), this)) {
  if (!buffer.age_timer_) {
    buffer.age_timer_.emplace(buffer.runtime_, kMaxPartialBatchAge,
                              [&buffer] { buffer.seal_aged_batches(); });
  }
}

WriteBuffer::Reservation::~Reservation() {
  mark_sealed();
  buffer_.used_bytes_ -= byte_count_;
  if (buffer_.has_room()) buffer_.room_available_.notify_all();
}

void WriteBuffer::Reservation::add_bytes(uint64_t byte_count) {
  byte_count_ += byte_count;
  buffer_.used_bytes_ += byte_count;
  if (position_) buffer_.partial_bytes_ += byte_count;
}

void WriteBuffer::Reservation::mark_sealed() {
  if (!position_) return;
  buffer_.partial_batches_.erase(*position_);
  buffer_.partial_bytes_ -= byte_count_;
  position_.reset();
}

void WriteBuffer::seal_excess_batches() {
  while (partial_bytes_ > capacity_ / 2) seal_oldest_batch();
}

void WriteBuffer::seal_oldest_batch() {
  Callback seal = std::move(partial_batches_.front()->seal_);
  seal();
}

void WriteBuffer::seal_aged_batches() {
  age_timer_.reset();
  const LocalTime now = runtime_.get_time();
  while (!partial_batches_.empty()) {
    const Duration age = now - partial_batches_.front()->creation_time_;
    // Batches that are nearly due go out too, which bounds the rate of timers.
    if (age < kMaxPartialBatchAge * 3 / 4) {
      age_timer_.emplace(runtime_, kMaxPartialBatchAge - age, [this] { seal_aged_batches(); });
      return;
    }
    seal_oldest_batch();
  }
}

}  // namespace leasefs::client
