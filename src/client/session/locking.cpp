#include "client/session/locking.h"

namespace leasefs::client {

Task<Status> acquire_lock(SessionState& session, Handle& handle, pb::SetLock::Request request,
                          std::function<bool()> is_interrupted) {
  Layout& layout = handle.get_layout();
  Lease& lease = *layout.get_lease();
  CO_RETURN_IF_ERROR(co_await session.get_unlock_retrier().wait_for_unlocks(
      request, lease.get_options().operation_timeout));
  // Converting a lock may let another client in, as releasing it does.
  if (session.get_locks().has_locks(request.file_id(), request.lock()) &&
      (request.lock().type() == pb::LOCK_TYPE_SHARED || request.lock().is_flock())) {
    co_await handle.get_file()->commit_writes(kWholeFile);
  }
  const uint64_t close_count = layout.get_view().get_close_count();
  Result<pb::SetLock::Reply> reply = co_await lease.call<pb::SetLock>(request);
  while (request.wait() && has_error(reply, ErrorCode::kWouldBlock)) {
    if (is_interrupted && is_interrupted()) {
      co_return make_error(ErrorCode::kInterrupted, "interrupted while waiting for a lock");
    }
    reply = co_await lease.call<pb::SetLock>(request);
  }
  // The server refuses a client without a handle, which a revocation causes.
  if (has_error(reply, ErrorCode::kBadHandle)) CO_RETURN_IF_ERROR(co_await layout.refresh());
  if (lease.is_expired()) co_return make_error(ErrorCode::kExpired, "the lease has ended");
  // After a timeout the lock may be held, so a later unlock must reach the server.
  if (reply || reply.error().code == ErrorCode::kTimeout) {
    session.get_locks().apply_lock(request.file_id(), request.lock());
  }
  if (!reply) co_return tl::unexpected(std::move(reply.error()));
  layout.get_view().clear_unseen(close_count);
  layout.get_view().merge_view(*reply->mutable_view());
  if (reply->epoch() > layout.get_epoch()) layout.request_refresh(reply->epoch());
  co_return Status();
}

Task<Status> release_lock(SessionState& session, SharedFile& file, pb::SetLock::Request request) {
  co_await file.commit_writes(kWholeFile);
  if (!session.get_locks().has_locks(request.file_id(), request.lock())) co_return Status();
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Lease> lease, session.get_lease());
  const auto concurrent_locks = session.get_locks().begin_unlock(request.file_id(), request.lock());
  auto reply = co_await lease->call<pb::SetLock>(request);
  if (lease->is_expired()) co_return Status();  // The handles report the loss of the lock.
  if (has_error(reply, ErrorCode::kTimeout) && !request.lock().is_closing()) {
    session.get_unlock_retrier().repeat_unlock(lease, request);
  }
  if (!reply) co_return tl::unexpected(std::move(reply.error()));
  session.get_locks().finish_unlock(request.file_id(), request.lock(), *concurrent_locks);
  co_return Status();
}

}  // namespace leasefs::client
