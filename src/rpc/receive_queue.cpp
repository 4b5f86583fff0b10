#include "rpc/receive_queue.h"

#include "common/mutex.h"
#include "common/prefetch.h"
#include "rpc/tcp_stream.h"

namespace leasefs::rpc {
namespace {

// Bounds the time for which a batch delays timers and callbacks with priority.
constexpr size_t kFullBatchFrameCount = 16;
constexpr size_t kMaxPrefetchedBodySize = 256;

}  // namespace

class ReceiveQueue::Batch {
 public:
  // Moves `frames` into the batch, unless it is full or its delivery has started.
  bool try_add_frames(TcpStream& stream, std::span<Frame> frames) {
    const MutexLock lock(mutex_);
    if (is_delivered_ || entries_.size() >= kFullBatchFrameCount) return false;
    for (Frame& frame : frames) entries_.emplace_back(stream.shared_from_this(), std::move(frame));
    return true;
  }

  void deliver_frames() {
    MutexLock lock(mutex_);
    is_delivered_ = true;
    auto entries = std::move(entries_);
    lock.unlock();
    prefetch_memory(std::as_bytes(std::span(entries)));
    for (const auto& [stream, frame] : entries) {
      stream->prefetch_callbacks();
      prefetch_memory(std::as_bytes(std::span(frame.body))
                          .first(std::min(frame.body.size(), kMaxPrefetchedBodySize)));
    }
    for (const auto& entry : entries) entry.first->prefetch_receiver();
    for (auto& [stream, frame] : entries) stream->deliver_frame(std::move(frame));
  }

 private:
  Mutex mutex_;
  std::vector<std::pair<std::shared_ptr<TcpStream>, Frame>> entries_ ABSL_GUARDED_BY(mutex_);
  bool is_delivered_ ABSL_GUARDED_BY(mutex_) = false;
};

void ReceiveQueue::submit_frames(const TcpEnvironment& environment, TcpStream& stream,
                                 std::span<Frame> frames) {
  if (const auto batch = last_batch_.lock(); batch && batch->try_add_frames(stream, frames)) return;
  const auto batch = std::make_shared<Batch>();
  batch->try_add_frames(stream, frames);
  submit_callback(environment, [batch] { batch->deliver_frames(); });
  last_batch_ = batch;
}

void ReceiveQueue::submit_callback(const TcpEnvironment& environment, Callback callback) {
  last_batch_.reset();
  if (&get_io_context() == environment.priority_context) {
    environment.runtime.submit_priority_callback(std::move(callback));
  } else {
    environment.runtime.submit_callback(std::move(callback));
  }
}

}  // namespace leasefs::rpc
