#include "client/session/unlock_retrier.h"

namespace leasefs::client {

UnlockRetrier::Key UnlockRetrier::make_key(const pb::SetLock::Request& request) {
  return {request.file_id(), request.lock().owner(), request.lock().is_flock()};
}

void UnlockRetrier::repeat_unlock(std::shared_ptr<Lease> lease, pb::SetLock::Request request) {
  pending_keys_.insert(make_key(request));
  scope_.spawn(send_unlock(std::move(lease), std::move(request)));
}

Task<> UnlockRetrier::send_unlock(std::shared_ptr<Lease> lease, pb::SetLock::Request request) {
  while (!lease->is_expired()) {
    const auto concurrent_locks = locks_.begin_unlock(request.file_id(), request.lock());
    const auto reply = co_await lease->call<pb::SetLock>(request);
    if (reply && !lease->is_expired()) {
      locks_.finish_unlock(request.file_id(), request.lock(), *concurrent_locks);
    }
    if (!has_error(reply, ErrorCode::kTimeout)) break;
  }
  locks_.release_lost_locks(request.file_id(), request.lock());
  pending_keys_.erase(pending_keys_.find(make_key(request)));
  finished_.notify_all();
}

Task<Status> UnlockRetrier::wait_for_unlocks(const pb::SetLock::Request& request,
                                             Duration timeout) {
  const LocalTime deadline = runtime_.get_time() + timeout;
  while (pending_keys_.contains(make_key(request))) {
    if (!co_await finished_.wait(deadline - runtime_.get_time())) {
      co_return make_error(ErrorCode::kTimeout, "an earlier unlock of file {} has not completed",
                           request.file_id());
    }
  }
  co_return Status();
}

}  // namespace leasefs::client
