#include "rpc/send_queue.h"

#include <asio/post.hpp>

#include "rpc/tcp_stream.h"

namespace leasefs::rpc {
namespace {

// The I/O thread starts on a long burst while it is still being produced.
constexpr size_t kImmediateWakeupCount = 32;
constexpr size_t kMaxRetainedFrameCapacity = 4096;

}  // namespace

void SendQueue::add_frame(RealRuntime& runtime, TcpStream& stream, Frame frame) {
  MutexLock lock(mutex_);
  queued_.frames.emplace_back(&stream, std::move(frame));
  const size_t entry_count = queued_.get_size();
  lock.unlock();
  wake_thread(runtime, entry_count);
}

void SendQueue::add_close(RealRuntime& runtime, std::shared_ptr<TcpStream> stream) {
  MutexLock lock(mutex_);
  queued_.closed_streams.push_back(std::move(stream));
  const size_t entry_count = queued_.get_size();
  lock.unlock();
  wake_thread(runtime, entry_count);
}

void SendQueue::wake_thread(RealRuntime& runtime, size_t entry_count) {
  const auto post_batch = [this] { asio::post(get_io_context(), [this] { send_batch(); }); };
  if (entry_count == 1) runtime.defer_wakeup(post_batch);
  if (entry_count == kImmediateWakeupCount) post_batch();
}

void SendQueue::send_batch() {
  {
    const MutexLock lock(mutex_);
    std::swap(queued_, sending_);
  }
  // In two passes, so that the frames of one stream share a system call.
  for (auto& [stream, frame] : sending_.frames) stream->queue_frame(std::move(frame));
  for (const auto& entry : sending_.frames) entry.first->start_flush();
  for (const auto& stream : sending_.closed_streams) stream->close_socket();
  sending_.frames.clear();
  sending_.closed_streams.clear();
  if (sending_.frames.capacity() > kMaxRetainedFrameCapacity) sending_.frames.shrink_to_fit();
}

}  // namespace leasefs::rpc
