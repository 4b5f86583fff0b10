// Dates the calls of one Session by its last renewal. See journal/late-calls.md.
#pragma once

#include <functional>

#include "common/call_origin.h"
#include "common/mutex.h"
#include "common/precondition.h"
#include "protocol/layout.pb.h"

namespace leasefs::client {

// Thread-safe.
class OriginClock {
 public:
  // A time without a valid lease, which a reply of the metadata server has ended.
  struct Lapse {
    CallOrigin origin;  // Of a call that began during it.
    LocalTime end_time;
  };

  // The request for `lease` has left at `request_time`, and its reply has arrived by `now`.
  void record_renewal(const pb::Lease& lease, LocalTime request_time, LocalTime now);
  // Call it once the metadata server has said that the lease of `client_id` has ended.
  void record_lease_end(uint64_t client_id, LocalTime now);
  // A call that begins after the expiry gets the time of the expiry: its program knows no later
  // state, and a paused mount cannot tell how long the request has been queued.
  [[nodiscard]] CallOrigin get_origin(LocalTime now) const;
  // True if the client may have fallen silent or been evicted since `origin`.
  [[nodiscard]] bool may_be_late(const CallOrigin& origin, LocalTime now) const;
  // Its origin has no client id if there has been none.
  [[nodiscard]] Lapse get_last_lapse() const;
  // `callback` runs at the end of each lapse, and must not use this object. It may be empty.
  void set_lapse_callback(std::function<void()> callback);

 private:
  void end_any_lapse(LocalTime now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  Lapse last_lapse_ ABSL_GUARDED_BY(mutex_);
  std::function<void()> on_lapse_end_ ABSL_GUARDED_BY(mutex_);
  CallOrigin renewal_ ABSL_GUARDED_BY(mutex_);
  LocalTime reply_time_ ABSL_GUARDED_BY(mutex_);
  int64_t expiry_ ABSL_GUARDED_BY(mutex_) = 0;
};

// Adds `origin` to a Precondition that has none. That may be null.
class OriginPrecondition final : public Precondition {
 public:
  OriginPrecondition(Precondition* precondition, CallOrigin origin)
      : precondition_(precondition), origin_(origin) {}

  Status check_attempt(bool is_resend) override {
    return check_precondition(precondition_, is_resend);
  }
  bool hold_caller(Duration duration) override {
    return precondition_ != nullptr && precondition_->hold_caller(duration);
  }
  [[nodiscard]] bool is_abandoned() const override {
    return precondition_ != nullptr && precondition_->is_abandoned();
  }
  [[nodiscard]] const CallOrigin* get_origin() const override {
    const CallOrigin* origin = precondition_ != nullptr ? precondition_->get_origin() : nullptr;
    return origin != nullptr ? origin : &origin_;
  }

 private:
  Precondition* precondition_;
  CallOrigin origin_;
};

}  // namespace leasefs::client
