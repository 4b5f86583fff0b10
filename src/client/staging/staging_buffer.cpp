#include "client/staging/staging_buffer.h"

#include <algorithm>
#include <array>
#include <bit>

namespace leasefs::client {
namespace {

static_assert(sizeof(leasefs_staging_header) <= LEASEFS_STAGING_HEADER_SIZE);
static_assert(std::has_single_bit(sizeof(leasefs_staging_record)));
static_assert(2 * LEASEFS_STAGING_MAX_RING_SIZE <= LEASEFS_STAGING_HEAD_MASK);

template <typename T>
using Words = std::array<uint64_t, sizeof(T) / sizeof(uint64_t)>;

// Reads each word exactly once, so the result cannot change after it has been validated.
leasefs_staging_record load_record(const char* address) {
  Words<leasefs_staging_record> words{};
  const auto* source = reinterpret_cast<const uint64_t*>(address);
  for (uint64_t& word : words) word = __atomic_load_n(source++, __ATOMIC_RELAXED);
  return std::bit_cast<leasefs_staging_record>(words);
}

}  // namespace

StagingBuffer::StagingBuffer(StagingMemory memory, Striping striping, Callback on_drain_request)
    : header_(std::move(memory.header)),
      ring_(std::move(memory.ring)),
      credits_(std::move(memory.credits)),
      is_shared_(memory.is_shared),
      ring_size_(ring_.size()),
      on_drain_request_(std::move(on_drain_request)) {
  LEASEFS_CHECK(std::has_single_bit(ring_size_) && ring_size_ <= LEASEFS_STAGING_MAX_RING_SIZE);
  *get_header() = {.ring_size = ring_size_,
                   .stripe_unit = striping.stripe_unit,
                   .stripe_count = striping.stripe_count,
                   .data_shard_count = striping.data_shard_count};
}

void StagingBuffer::grant_authorization(const leasefs_staging_authorization& authorization) {
  LEASEFS_CHECK(!is_authorized_ && revoked_head_ == drained_position_);
  is_authorized_ = true;
  authorization_ = authorization;
  auto* destination = reinterpret_cast<uint64_t*>(&get_header()->authorization);
  for (const uint64_t word : std::bit_cast<Words<leasefs_staging_authorization>>(authorization)) {
    __atomic_store_n(destination++, word, __ATOMIC_RELAXED);
  }
  const uint64_t state = ++generation_ << LEASEFS_STAGING_GENERATION_SHIFT |
                         LEASEFS_STAGING_AUTHORIZED | drained_position_;
  __atomic_store_n(&get_header()->state, state, __ATOMIC_RELEASE);
}

void StagingBuffer::revoke_authorization() {
  if (!std::exchange(is_authorized_, false)) return;
  // An exchange, because an AND with a result would be a loop that the caller could prolong.
  revoked_head_ =
      __atomic_exchange_n(&get_header()->state, 0, __ATOMIC_SEQ_CST) & LEASEFS_STAGING_HEAD_MASK;
}

uint64_t StagingBuffer::read_head() const {
  if (!is_authorized_) return revoked_head_;
  return __atomic_load_n(&get_header()->state, __ATOMIC_SEQ_CST) & LEASEFS_STAGING_HEAD_MASK;
}

void StagingBuffer::collect_records(RecordOrder end, std::vector<StagedRecord>& records) {
  const uint64_t head = read_head();
  const uint64_t used_size = leasefs_get_ring_distance(released_position_, head);
  bool is_valid = used_size <= ring_size_ &&
                  used_size >= leasefs_get_ring_distance(released_position_, drained_position_);
  const char* ring = ring_.data();
  const uint64_t mask = ring_size_ - 1;
  while (is_valid && drained_position_ != head) {
    const leasefs_staging_record record = load_record(ring + (drained_position_ & mask));
    const uint64_t next = leasefs_advance_head(ring_size_, drained_position_, record.length);
    is_valid = record.length > 0 && record.length <= leasefs_get_max_record_length(ring_size_) &&
               record.offset <= authorization_.max_file_size - record.length &&
               leasefs_get_ring_distance(drained_position_, next) <=
                   leasefs_get_ring_distance(drained_position_, head);
    const RecordOrder order{LocalTime(Duration(record.time)),
                            is_shared_ ? UINT64_MAX : record.position};
    if (!is_valid || (is_authorized_ && order >= end)) break;
    __builtin_prefetch(ring + (next & mask));
    const uint64_t payload = leasefs_locate_payload(ring_size_, drained_position_, record.length);
    records.push_back(
        {.offset = record.offset,
         .bytes = ring + (payload & mask),
         .order = order,
         .length = static_cast<uint32_t>(record.length),
         .is_leased = leasefs_is_range_leased(&authorization_, record.offset, record.length)});
    drained_position_ = next;
  }
  if (!is_valid) {
    revoke_authorization();
    revoked_head_ = drained_position_;
    is_malformed_ = true;
  }
  __atomic_store_n(&get_header()->drained_position, drained_position_, __ATOMIC_RELAXED);
}

void StagingBuffer::release_records(uint64_t position) {
  released_position_ = position;
  __atomic_store_n(&get_header()->released_position, position, __ATOMIC_RELEASE);
}

bool StagingBuffer::fits_after(uint64_t position, size_t length) const {
  const uint64_t next_head = leasefs_advance_head(ring_size_, read_head(), length);
  return leasefs_get_ring_distance(position, next_head) <= ring_size_;
}

bool StagingBuffer::needs_drain() const {
  const uint64_t size = leasefs_get_ring_distance(drained_position_, read_head());
  return size >= ring_size_ / 2 ||
         (size > 0 && LEASEFS_STAGING_LOAD(get_header()->waiting_call_count) > 0);
}

}  // namespace leasefs::client
