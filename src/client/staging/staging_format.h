// The memory of a staging buffer, and the caller's side of its protocol. It is C, has no pointers
// and takes no lock, so the caller may be a thread of the client or another process. See
// journal/staging-buffers.md.
//
// A buffer is a header and a ring of records. It has one caller at a time, and one *owner*, the
// client's logic. A write call is:
//
//   if (leasefs_prepare_record(..., read_clock(), &call) && leasefs_publish_record(..., &call)) {
//     if (call.requests_drain) ask the owner to drain, without waiting for it;
//     wait until leasefs_get_return_time(&call, read_clock());
//   } else {
//     nothing was written: ask the owner for an authorization, or pass it the write;
//   }
//
// The owner orders records by `time`, and those with equal times by `position`. It ignores the
// positions of another process, whose calls must therefore not return until the clock has advanced.
//
// All times are nanoseconds of read_machine_clock().
#pragma once

// NOLINTBEGIN(modernize-*, readability-identifier-naming, readability-implicit-bool-conversion)
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

enum {
  LEASEFS_STAGING_HEADER_SIZE = 1024,  // In shared memory, the ring starts at this offset.
  LEASEFS_STAGING_MAX_RING_SIZE = 4 << 20,
  LEASEFS_STAGING_MAX_PATTERN_COUNT = 8,
  // The fields of leasefs_staging_header::state.
  LEASEFS_STAGING_HEAD_MASK = (1 << 24) - 1,
  LEASEFS_STAGING_AUTHORIZED = 1 << 24,
  LEASEFS_STAGING_GENERATION_SHIFT = 25,
};

// As WritePattern.
struct leasefs_staging_pattern {
  uint64_t origin, row_length, row_stride, row_count, period, window_offset, window_end;
};

// A call returns `delay` after its publication, and not before `min_time`.
struct leasefs_staging_wait {
  int64_t delay;
  int64_t min_time;
};

// The owner changes it only while LEASEFS_STAGING_AUTHORIZED is clear.
struct leasefs_staging_authorization {
  int64_t expiry;          // Calls start before it.
  uint64_t max_file_size;  // Records end at or below it.
  uint64_t max_position;   // Of leasefs_staging_credits::position, by the file's quotas.
  struct leasefs_staging_wait ordinary_wait;
  struct leasefs_staging_wait leased_wait;  // For a record within one row of one of `patterns`.
  uint64_t pattern_count;
  struct leasefs_staging_pattern patterns[LEASEFS_STAGING_MAX_PATTERN_COUNT];
};

// Head, drained and released positions count the ring's bytes modulo 2^24.
struct leasefs_staging_header {
  // The head, the flag and the generation of the authorization. One compare-and-swap both publishes
  // a record and proves that its authorization has not been revoked since the call began.
  uint64_t state;
  uint64_t waiting_call_count;  // Of consecutive calls with an ordinary wait.
  uint64_t caller_padding[6];
  // The owner writes the rest, and never reads it.
  uint64_t ring_size;  // A power of two. It and the next three never change.
  uint64_t stripe_unit;
  uint64_t stripe_count;
  uint64_t data_shard_count;  // 1 for mirrors.
  uint64_t drained_position;
  uint64_t released_position;  // The caller may overwrite the records before it.
  struct leasefs_staging_authorization authorization;
};

// Followed by its payload, which starts at the beginning of the ring if it would cross the end.
struct leasefs_staging_record {
  uint64_t offset;
  uint64_t length;
  uint64_t position;  // From the credits.
  int64_t time;       // Within the call. The owner derives the stamp from it.
};

// The client's own buffers of one layout share them. A buffer in shared memory has its own,
// directly after its ring. They are followed by one int64_t per stripe: the bytes of the space
// grant that records may still use.
struct leasefs_staging_credits {
  uint64_t position;  // Rises by the length of each record that is prepared.
  uint64_t position_padding[7];
};

// Private to the caller.
struct leasefs_staging_call {
  uint64_t state;
  uint64_t next_state;
  char* payload;  // The caller fills it if it has passed no `bytes`.
  struct leasefs_staging_wait wait;
  bool has_ordinary_wait;
  bool requests_drain;
};

// A caller whose authorization has been revoked may read one that is being rewritten.
#define LEASEFS_STAGING_LOAD(field) __atomic_load_n(&(field), __ATOMIC_RELAXED)

static inline int64_t* leasefs_get_stripe_credits(struct leasefs_staging_credits* credits) {
  return (int64_t*)(credits + 1);
}

// An upper bound of one replica's log bytes for `length` bytes within one stripe unit.
static inline uint64_t leasefs_compute_record_cost(uint64_t length, uint64_t data_shard_count) {
  return length / data_shard_count + length / 64 + 40;
}

static inline uint64_t leasefs_get_ring_distance(uint64_t from, uint64_t to) {
  return (to - from) & LEASEFS_STAGING_HEAD_MASK;
}

// Returns the position of the payload of the record at `head`.
static inline uint64_t leasefs_locate_payload(uint64_t ring_size, uint64_t head, uint64_t length) {
  const uint64_t position = head + sizeof(struct leasefs_staging_record);
  const uint64_t contiguous_size = ring_size - (position & (ring_size - 1));
  return length <= contiguous_size ? position : position + contiguous_size;
}

// Returns the head after the record at `head`.
static inline uint64_t leasefs_advance_head(uint64_t ring_size, uint64_t head, uint64_t length) {
  const uint64_t mask = sizeof(struct leasefs_staging_record) - 1;
  return (leasefs_locate_payload(ring_size, head, length) + length + mask) & ~mask &
         LEASEFS_STAGING_HEAD_MASK;
}

static inline uint64_t leasefs_get_max_record_length(uint64_t ring_size) {
  return ring_size / 4;
}

static inline bool leasefs_is_range_leased(
    const struct leasefs_staging_authorization* authorization, uint64_t offset, uint64_t length) {
  const uint64_t count = LEASEFS_STAGING_LOAD(authorization->pattern_count);
  for (uint64_t index = 0; index < count && index < LEASEFS_STAGING_MAX_PATTERN_COUNT; ++index) {
    const struct leasefs_staging_pattern* pattern = &authorization->patterns[index];
    const uint64_t period = LEASEFS_STAGING_LOAD(pattern->period);
    const uint64_t row_stride = LEASEFS_STAGING_LOAD(pattern->row_stride);
    if (offset < LEASEFS_STAGING_LOAD(pattern->window_offset) ||
        offset + length > LEASEFS_STAGING_LOAD(pattern->window_end) || period == 0 ||
        row_stride == 0) {
      continue;
    }
    const uint64_t block_offset = (offset - LEASEFS_STAGING_LOAD(pattern->origin)) % period;
    if (block_offset / row_stride < LEASEFS_STAGING_LOAD(pattern->row_count) &&
        block_offset % row_stride + length <= LEASEFS_STAGING_LOAD(pattern->row_length)) {
      return true;
    }
  }
  return false;
}

// Credit is never given back: the next authorization recovers what failed calls have taken.
static inline bool leasefs_take_stripe_credits(const struct leasefs_staging_header* header,
                                               struct leasefs_staging_credits* credits,
                                               uint64_t offset, uint64_t length) {
  while (length > 0) {
    const uint64_t unit = offset / header->stripe_unit;
    const uint64_t unit_rest = (unit + 1) * header->stripe_unit - offset;
    const uint64_t part_length = length < unit_rest ? length : unit_rest;
    int64_t* credit = leasefs_get_stripe_credits(credits) + unit % header->stripe_count;
    const int64_t cost =
        (int64_t)leasefs_compute_record_cost(part_length, header->data_shard_count);
    if (__atomic_sub_fetch(credit, cost, __ATOMIC_RELAXED) < 0) return false;
    offset += part_length;
    length -= part_length;
  }
  return true;
}

// Copies a write into the ring, where it has no effect yet. `time` was read during the call.
// Returns false if the authorization, the credits or the free part of the ring do not cover it.
static inline bool leasefs_prepare_record(struct leasefs_staging_header* header, char* ring,
                                          struct leasefs_staging_credits* credits, uint64_t offset,
                                          const void* bytes, uint64_t length, int64_t time,
                                          struct leasefs_staging_call* call) {
  const struct leasefs_staging_authorization* authorization = &header->authorization;
  const uint64_t ring_size = header->ring_size;
  call->state = __atomic_load_n(&header->state, __ATOMIC_ACQUIRE);
  const uint64_t max_file_size = LEASEFS_STAGING_LOAD(authorization->max_file_size);
  if ((call->state & LEASEFS_STAGING_AUTHORIZED) == 0 ||
      time >= LEASEFS_STAGING_LOAD(authorization->expiry) || length == 0 ||
      length > leasefs_get_max_record_length(ring_size) || offset > max_file_size ||
      length > max_file_size - offset) {
    return false;
  }
  const uint64_t head = call->state & LEASEFS_STAGING_HEAD_MASK;
  const uint64_t next_head = leasefs_advance_head(ring_size, head, length);
  const uint64_t released = __atomic_load_n(&header->released_position, __ATOMIC_ACQUIRE);
  if (leasefs_get_ring_distance(released, next_head) > ring_size ||
      !leasefs_take_stripe_credits(header, credits, offset, length)) {
    return false;
  }
  const uint64_t position = __atomic_fetch_add(&credits->position, length, __ATOMIC_SEQ_CST);
  if (position + length > LEASEFS_STAGING_LOAD(authorization->max_position)) return false;

  const struct leasefs_staging_record record = {offset, length, position, time};
  memcpy(ring + (head & (ring_size - 1)), &record, sizeof(record));
  call->payload = ring + (leasefs_locate_payload(ring_size, head, length) & (ring_size - 1));
  if (bytes != NULL) memcpy(call->payload, bytes, length);

  const bool is_leased = leasefs_is_range_leased(authorization, offset, length);
  const struct leasefs_staging_wait* wait =
      is_leased ? &authorization->leased_wait : &authorization->ordinary_wait;
  call->wait.delay = LEASEFS_STAGING_LOAD(wait->delay);
  call->wait.min_time = LEASEFS_STAGING_LOAD(wait->min_time);
  call->has_ordinary_wait = !is_leased && call->wait.delay > 0;
  call->next_state = call->state - head + next_head;
  const uint64_t drained = LEASEFS_STAGING_LOAD(header->drained_position);
  call->requests_drain = leasefs_get_ring_distance(drained, head) < ring_size / 2 &&
                         leasefs_get_ring_distance(drained, next_head) >= ring_size / 2;
  return true;
}

// Returns true if the write has taken effect. Otherwise its authorization was revoked, and the
// owner will never read the record.
static inline bool leasefs_publish_record(struct leasefs_staging_header* header,
                                          struct leasefs_staging_call* call) {
  if (!__atomic_compare_exchange_n(&header->state, &call->state, call->next_state, false,
                                   __ATOMIC_SEQ_CST, __ATOMIC_RELAXED)) {
    return false;
  }
  // The owner learns patterns only when it drains. Calls that follow none ask less and less often.
  const uint64_t count =
      call->has_ordinary_wait ? LEASEFS_STAGING_LOAD(header->waiting_call_count) + 1 : 0;
  __atomic_store_n(&header->waiting_call_count, count, __ATOMIC_RELAXED);
  if (count > 0 && (count <= 16 || (count & (count - 1)) == 0)) call->requests_drain = true;
  return true;
}

// `time` was read after the publication.
static inline int64_t leasefs_get_return_time(const struct leasefs_staging_call* call,
                                              int64_t time) {
  return time + call->wait.delay > call->wait.min_time ? time + call->wait.delay
                                                       : call->wait.min_time;
}
// NOLINTEND(modernize-*, readability-identifier-naming, readability-implicit-bool-conversion)
