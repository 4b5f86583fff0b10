// Length-prefixed messages on a blocking stream socket.
#pragma once

#include <google/protobuf/message_lite.h>

#include <utility>

#include "common/units.h"

namespace leasefs::bench {

class MessageSocket {
 public:
  static constexpr uint32_t kMaxMessageSize = 256 * kMiB;

  static Result<std::pair<MessageSocket, MessageSocket>> create_pair();
  // Listens on the port of `address` ("host:port"), on the loopback interface if the host is
  // "localhost" or a numeric loopback address, and otherwise on every interface.
  static Result<MessageSocket> listen(const std::string& address);
  static Result<MessageSocket> connect(const std::string& address);

  MessageSocket() = default;
  MessageSocket(MessageSocket&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  MessageSocket& operator=(MessageSocket&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~MessageSocket();

  [[nodiscard]] Result<MessageSocket> accept() const;
  [[nodiscard]] Status send(const google::protobuf::MessageLite& message) const;
  [[nodiscard]] Status receive(google::protobuf::MessageLite& message) const;
  // Bounds each receive() and accept(); 0 removes the bound.
  void set_receive_timeout(Duration timeout) const;
  [[nodiscard]] int get_descriptor() const { return descriptor_; }

 private:
  explicit MessageSocket(int descriptor) : descriptor_(descriptor) {}
  void set_option(int level, int name, int value) const;
  void configure_tcp() const;
  Status receive_bytes(void* destination, size_t size) const;

  int descriptor_ = -1;
};

}  // namespace leasefs::bench
