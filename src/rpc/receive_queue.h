// Carries frames from the sockets of one I/O thread to the runtime's mutex.
#pragma once

#include <asio/io_context.hpp>

#include "common/runtime.h"
#include "rpc/network.h"

namespace leasefs::rpc {

class TcpStream;
struct TcpEnvironment;

// Frames that arrive while earlier ones wait for the mutex are delivered in the same callback,
// which prefetches their receivers so that the cache misses overlap. Obtain the queue with
// asio::use_service(), and use it only on its I/O thread. See journal/fixed-cost.md.
class ReceiveQueue final : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit ReceiveQueue(asio::io_context& context) : service(context) {}

  // Both take effect under the mutex, in the order of the calls.
  void submit_frames(const TcpEnvironment& environment, TcpStream& stream, std::span<Frame> frames);
  void submit_callback(const TcpEnvironment& environment, Callback callback);

 private:
  class Batch;

  void shutdown() override {}

  std::weak_ptr<Batch> last_batch_;  // Empty if another callback has followed it.
};

}  // namespace leasefs::rpc
