#include "intercept/staged_write.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "intercept/descriptor_history.h"
#include "intercept/readable_memory.h"
#include "intercept/regions.h"

enum {
  // A revocation can follow each authorization, so a call finally uses its system call.
  kMaxAuthorizationCount = 3,
  kTimerSlackNs = 50000,  // The default, by which the kernel prolongs a sleep.
};

enum Outcome {
  kStaged,
  kNeedsSystemCall,
  kInterrupted,
  kRegionEnded,
};

// The progress of one call.
struct WriteState {
  const struct WriteCall* call;
  struct OpenFile file;
  uint64_t offset;
  uint64_t length;
  int64_t start_time;  // Of `record`.
  struct leasefs_staging_call record;
};

// Returns 0 unless the call is short enough.
static uint64_t compute_length(const struct WriteCall* call) {
  struct PageRange verified = {0, 0};
  if (call->buffer_count <= 0 || call->buffer_count > IOV_MAX ||
      (call->is_vectored &&
       !is_readable(call->buffers, call->buffer_count * sizeof(struct iovec), &verified))) {
    return 0;
  }
  uint64_t length = 0;
  for (int index = 0; index < call->buffer_count; ++index) {
    if (call->buffers[index].iov_len > LEASEFS_INTERCEPT_MAX_LENGTH - length) return 0;
    length += call->buffers[index].iov_len;
  }
  return length;
}

static bool are_buffers_readable(const struct WriteCall* call) {
  struct PageRange verified = {0, 0};
  for (int index = 0; index < call->buffer_count; ++index) {
    const struct iovec buffer = call->buffers[index];
    if (!is_readable(buffer.iov_base, buffer.iov_len, &verified)) return false;
  }
  return true;
}

static void copy_buffers(const struct WriteState* state) {
  uint64_t copied_size = 0;
  for (int index = 0; index < state->call->buffer_count; ++index) {
    const struct iovec buffer = state->call->buffers[index];
    const uint64_t rest = state->length - copied_size;
    const uint64_t size = buffer.iov_len < rest ? buffer.iov_len : rest;
    if (size > 0) memcpy(state->record.payload + copied_size, buffer.iov_base, size);
    copied_size += size;
  }
}

static int read_status_flags(int descriptor) {
  return (int)syscall(SYS_fcntl, descriptor, F_GETFL);
}

// Another process can change the flags and the limit, so no call relies on an earlier one.
static bool is_plain_write(const struct WriteState* state) {
  const struct WriteCall* call = state->call;
  const int flags = read_status_flags(call->descriptor);
  if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY ||
      (flags & (O_APPEND | O_DIRECT | O_SYNC)) != 0) {
    return false;
  }
  struct rlimit limit;
  return call->offset >= 0 && syscall(SYS_getrlimit, RLIMIT_FSIZE, &limit) == 0 &&
         state->offset + state->length <= limit.rlim_cur && are_buffers_readable(call);
}

static bool is_extending(const struct WriteState* state) {
  return state->offset + state->length > state->file.cached_size;
}

static struct leasefs_intercept_request make_request(const struct WriteState* state) {
  return (struct leasefs_intercept_request){.file_id = state->file.inode_number,
                                            .offset = state->offset,
                                            .length = state->length,
                                            .is_extending = is_extending(state)};
}

static bool stage_record(struct Region* region, struct WriteState* state) {
  if (is_extending(state) && !region->may_extend) return false;
  char* ring = (char*)region->header + LEASEFS_STAGING_HEADER_SIZE;
  struct leasefs_staging_credits* credits = (void*)(ring + region->header->ring_size);
  state->start_time = read_clock();
  if (!leasefs_prepare_record(region->header, ring, credits, state->offset, NULL, state->length,
                              state->start_time, &state->record)) {
    return false;
  }
  copy_buffers(state);
  if (!leasefs_publish_record(region->header, &state->record)) return false;
  if (is_extending(state)) record_staged_extension(&state->file, state->offset + state->length);
  if (state->record.requests_drain) {
    struct leasefs_intercept_request request = {.operation = LEASEFS_INTERCEPT_DRAIN,
                                                .region_id = region->id};
    send_request(state->file.descriptor, &request);
  }
  return true;
}

static enum Outcome write_to_region(struct Region* region, struct WriteState* state) {
  if (!allocate_record_pages(region, state->length)) return kNeedsSystemCall;
  for (int count = 0; !stage_record(region, state); ++count) {
    const bool lacks_permission = is_extending(state) && !region->may_extend;
    if (count == kMaxAuthorizationCount || (lacks_permission && !is_request_due(&state->file))) {
      return kNeedsSystemCall;
    }
    struct leasefs_intercept_request request = make_request(state);
    request.operation = LEASEFS_INTERCEPT_AUTHORIZE;
    request.region_id = region->id;
    request.may_extend = region->may_extend;
    const int error_number = send_request(state->file.descriptor, &request);
    if (error_number == EINTR) return kInterrupted;
    if (error_number != 0) return error_number == EAGAIN ? kNeedsSystemCall : kRegionEnded;
    region->may_extend = request.may_extend != 0;
  }
  return kStaged;
}

static enum Outcome stage_write(struct WriteState* state) {
  if (state->call->uses_file_offset || state->call->flags != 0 || state->file.has_set_id_bits) {
    return kNeedsSystemCall;
  }
  state->offset = (uint64_t)state->call->offset;
  state->length = compute_length(state->call);
  if (state->length == 0) return kNeedsSystemCall;
  struct Region* region = acquire_region(&state->file, state->length);
  if (region == NULL && !is_request_due(&state->file)) return kNeedsSystemCall;
  if (!is_plain_write(state)) {
    if (region != NULL) release_region(region);
    return kNeedsSystemCall;
  }
  if (region == NULL) {
    struct leasefs_intercept_request request = make_request(state);
    int error_number = 0;
    region = attach_region(&state->file, &request, &error_number);
    if (error_number == ENOTTY) record_foreign_file(&state->file);
    if (region == NULL) return error_number == EINTR ? kInterrupted : kNeedsSystemCall;
    record_granted_request(&state->file);
  }
  const enum Outcome outcome = write_to_region(region, state);
  (outcome == kRegionEnded ? discard_region : release_region)(region);
  return outcome;
}

// Afterwards any later write outranks this one, on every machine.
static void wait_for_ordering(const struct WriteState* state) {
  int64_t time = read_clock();
  const int64_t return_time = leasefs_get_return_time(&state->record, time);
  for (; time < return_time || time <= state->start_time; time = read_clock()) {
    const int64_t delay = return_time - time - kTimerSlackNs;
    if (delay > 0) {
      const struct timespec duration = {delay / 1000000000, delay % 1000000000};
      syscall(SYS_nanosleep, &duration, NULL);
    } else {
      syscall(SYS_sched_yield);
    }
  }
}

// The kernel places an append at its cached size, which any descriptor may have left outdated. The
// mount may take another write there for an append too.
static bool uses_cached_size(const struct WriteState* state) {
  const struct WriteCall* call = state->call;
  if ((call->flags & RWF_APPEND) != 0 || (read_status_flags(call->descriptor) & O_APPEND) != 0) {
    return true;
  }
  if (!has_staged_extension(&state->file)) return false;
  const off_t offset =
      call->uses_file_offset ? syscall(SYS_lseek, call->descriptor, 0L, SEEK_CUR) : call->offset;
  return (uint64_t)offset == state->file.cached_size;
}

static enum Outcome prepare_system_call(const struct WriteState* state) {
  if (!uses_cached_size(state)) return kNeedsSystemCall;
  const int error_number = update_cached_size(state->file.descriptor);
  if (error_number == EINTR) return kInterrupted;
  if (error_number == ENOTTY) record_foreign_file(&state->file);
  record_staged_extension(&state->file, 0);  // The file may have been truncated.
  return kNeedsSystemCall;
}

bool try_staged_sync(int descriptor, int* result) {
  const int saved_errno = errno;
  struct OpenFile file;
  struct Region* region = identify_file(descriptor, &file) ? acquire_region(&file, 1) : NULL;
  int error_number = ENOTTY;
  if (region != NULL) {
    discard_region(region);  // Either request ends it.
    pthread_testcancel();
    struct leasefs_intercept_request request = {.operation = LEASEFS_INTERCEPT_SYNC};
    error_number = send_request(descriptor, &request);
  }
  const bool has_ended = error_number != EAGAIN && error_number != ENOTTY;
  *result = error_number == 0 ? 0 : -1;
  errno = has_ended && error_number != 0 ? error_number : saved_errno;
  return has_ended;
}

bool try_staged_write(const struct WriteCall* call, ssize_t* result) {
  const int saved_errno = errno;
  struct WriteState state = {.call = call};
  enum Outcome outcome = kNeedsSystemCall;
  if (identify_file(call->descriptor, &state.file) && !is_foreign_file(&state.file)) {
    pthread_testcancel();
    outcome = stage_write(&state);
    if (outcome != kStaged && outcome != kInterrupted) outcome = prepare_system_call(&state);
  }
  if (outcome == kStaged) wait_for_ordering(&state);
  *result = outcome == kStaged ? (ssize_t)state.length : -1;
  errno = outcome == kInterrupted ? EINTR : saved_errno;
  return outcome != kNeedsSystemCall;
}
