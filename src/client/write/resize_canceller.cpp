#include "client/write/resize_canceller.h"

#include "common/task_group.h"

namespace leasefs::client {

void ResizeCanceller::record_timeout(const pb::SetAttributes::Request& request) {
  context_ = request.context();
  ++timeout_count_;
}

Task<Status> ResizeCanceller::cancel_resizes() {
  // A spawned task does not inherit the Precondition, which belongs to the caller's write.
  TaskGroup group(layout_.get_runtime());
  group.spawn_task(send_cancellation());
  co_return co_await group.finish();
}

// A SETATTRIBUTES without attributes counts as a change of the file, so the metadata server then
// refuses every request with an earlier caller_deadline. `completed_below` would not suffice: an
// older outstanding request, such as a background commit, keeps it low.
Task<Status> ResizeCanceller::send_cancellation() {
  const uint64_t timeout_count = timeout_count_;
  pb::SetAttributes::Request request;
  *request.mutable_context() = context_;
  request.mutable_location()->set_base_id(layout_.get_file_id());
  CO_RETURN_IF_ERROR(co_await layout_.call<pb::SetAttributes>(std::move(request)));
  CO_RETURN_IF_ERROR(co_await layout_.refresh());
  cancelled_count_ = std::max(cancelled_count_, timeout_count);
  co_return Status();
}

}  // namespace leasefs::client
