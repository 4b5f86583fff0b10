// The offset up to which calls of this machine may be raising the kernel's cached size. A
// write-back that the kernel has ended below it lacks no valid store, because the call had not
// returned, unless another machine had extended the file before that call.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <memory>
#include <string_view>

#include "common/mutex.h"
#include "common/units.h"
#include "protocol/segments.h"

namespace leasefs::fuse {

// Thread-safe.
class LocalEnd {
 public:
  // Counts `end` until the result is destroyed. The result may outlive this object, which a RELEASE
  // can destroy as soon as the request has its reply.
  [[nodiscard]] auto begin_request(uint64_t end) {
    const MutexLock lock(state_->mutex);
    state_->request_ends.push_back(end);
    return absl::Cleanup([state = state_, end] { finish_request(*state, end); });
  }
  // For a reply that the kernel is certain to get, but may use much later.
  void extend_to(uint64_t end) {
    const MutexLock lock(state_->mutex);
    if (end < state_->reply_end) return;
    state_->reply_end = end;
    state_->reply_time = std::chrono::steady_clock::now();
  }
  // The file had `size` at some time after `fetch_time`, so a truncate may have undone those calls.
  void limit_to(uint64_t size, LocalTime fetch_time = LocalTime::max()) {
    const MutexLock lock(state_->mutex);
    if (fetch_time <= state_->reply_time) return;
    state_->reply_end = std::min(state_->reply_end, size);
    state_->remote_end = std::min(state_->remote_end, size);
  }
  // Call it before each direct write, with the range of its request.
  void record_write(ByteRange range) {
    const MutexLock lock(state_->mutex);
    if (range.offset > state_->reply_end) {
      state_->gap = {state_->reply_end, range.offset};
    } else if (range.overlaps(state_->gap)) {
      state_->gap.end = range.offset;
    }
  }
  // The file had at least `size` before the running call, and not by a call of this machine.
  void record_remote_size(uint64_t size) {
    const MutexLock lock(state_->mutex);
    state_->remote_end = std::max(state_->remote_end, size);
  }

  [[nodiscard]] bool is_below(uint64_t end) const {
    const MutexLock lock(state_->mutex);
    return state_->reply_end < end &&
           std::ranges::all_of(state_->request_ends, [end](uint64_t other) { return other < end; });
  }
  [[nodiscard]] uint64_t get_remote_size() const {
    const MutexLock lock(state_->mutex);
    return state_->remote_end;
  }
  // `tail` holds the file's bytes from `cached_size` on. Returns those at its start that no call of
  // this machine can have written.
  [[nodiscard]] std::string_view get_unwritten_prefix(uint64_t cached_size,
                                                      std::string_view tail) const {
    if (is_below(cached_size + 1)) return tail;
    const MutexLock lock(state_->mutex);
    if (!state_->gap.overlaps({cached_size, cached_size + 1})) return {};
    return tail.substr(0, state_->gap.end - cached_size);
  }

 private:
  struct State {
    Mutex mutex;
    absl::InlinedVector<uint64_t, 4> request_ends ABSL_GUARDED_BY(mutex);
    uint64_t reply_end ABSL_GUARDED_BY(mutex) = 0;
    LocalTime reply_time ABSL_GUARDED_BY(mutex);
    uint64_t remote_end ABSL_GUARDED_BY(mutex) = 0;
    ByteRange gap
        ABSL_GUARDED_BY(mutex);  // The latest range past `reply_end` that a write skipped.
  };

  static void finish_request(State& state, uint64_t end) {
    const MutexLock lock(state.mutex);
    state.request_ends.erase(std::ranges::find(state.request_ends, end));
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace leasefs::fuse
