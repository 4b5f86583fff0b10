// Carries frames from the runtime's mutex to the sockets of one I/O thread.
#pragma once

#include <asio/io_context.hpp>

#include "common/mutex.h"
#include "common/real_runtime.h"
#include "rpc/network.h"

namespace leasefs::rpc {

class TcpStream;

// Only the I/O thread accesses a stream's send state, so the holder of the mutex has no cache miss
// on it. Obtain the queue with asio::use_service(). See journal/fixed-cost.md.
class SendQueue final : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit SendQueue(asio::io_context& context) : service(context) {}

  // Both are called under the mutex of `runtime`, and take effect in the order of the calls.
  // `stream` must exist until it is passed to add_close().
  void add_frame(RealRuntime& runtime, TcpStream& stream, Frame frame);
  void add_close(RealRuntime& runtime, std::shared_ptr<TcpStream> stream);

 private:
  struct Batch {
    std::vector<std::pair<TcpStream*, Frame>> frames;
    std::vector<std::shared_ptr<TcpStream>> closed_streams;

    [[nodiscard]] size_t get_size() const { return frames.size() + closed_streams.size(); }
  };

  void shutdown() override {
    const MutexLock lock(mutex_);
    queued_ = {};
  }
  void wake_thread(RealRuntime& runtime, size_t entry_count);
  void send_batch();

  Mutex mutex_;
  Batch queued_ ABSL_GUARDED_BY(mutex_);
  Batch sending_;  // Used only by the I/O thread.
};

}  // namespace leasefs::rpc
