#include "client/session/origin_clock.h"

#include "common/cluster_clock.h"

namespace leasefs::client {

void OriginClock::record_renewal(const pb::Lease& lease, LocalTime request_time, LocalTime now) {
  const Duration duration(lease.duration_ns());
  const MutexLock lock(mutex_);
  end_any_lapse(now);
  renewal_ = {lease.client_id(), lease.expiry() - duration.count(),
              request_time + duration - get_max_drift(duration)};
  reply_time_ = now;
  expiry_ = lease.expiry();
}

void OriginClock::record_lease_end(uint64_t client_id, LocalTime now) {
  const MutexLock lock(mutex_);
  if (renewal_.client_id != client_id) return;
  end_any_lapse(now);
  renewal_ = {};
}

void OriginClock::end_any_lapse(LocalTime now) {
  if (renewal_.client_id == 0 || now < renewal_.lease_end) return;
  // The reply to a renewal from before the lapse extends the lease only into it.
  const bool continues_lapse = renewal_.lease_end <= last_lapse_.end_time;
  if (!continues_lapse) last_lapse_.origin = {renewal_.client_id, expiry_, renewal_.lease_end};
  last_lapse_.end_time = now;
  if (on_lapse_end_) on_lapse_end_();
}

OriginClock::Lapse OriginClock::get_last_lapse() const {
  const MutexLock lock(mutex_);
  return last_lapse_;
}

void OriginClock::set_lapse_callback(std::function<void()> callback) {
  const MutexLock lock(mutex_);
  on_lapse_end_ = std::move(callback);
}

CallOrigin OriginClock::get_origin(LocalTime now) const {
  const MutexLock lock(mutex_);
  CallOrigin origin = renewal_;
  const Duration age = std::max(now - reply_time_, 0ns);
  origin.time = std::min(origin.time + (age - get_max_drift(age)).count(), expiry_);
  return origin;
}

bool OriginClock::may_be_late(const CallOrigin& origin, LocalTime now) const {
  const MutexLock lock(mutex_);
  return origin.client_id != 0 &&
         (now >= origin.lease_end || origin.client_id != renewal_.client_id);
}

}  // namespace leasefs::client
