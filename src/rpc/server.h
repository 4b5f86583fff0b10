// Accepts connections and keeps their channels until they close.
#pragma once

#include "rpc/channel.h"

namespace leasefs::rpc {

// Destroying the Server closes the listener and every channel.
class Server {
 public:
  // `on_close` is invoked for each channel that the peer or the network closes; it may be empty.
  Server(Runtime& runtime, Dispatcher& dispatcher, std::function<void(Channel&)> on_close = {});
  ~Server();

  // Returns the bound address.
  Result<std::string> listen(Network& network, const std::string& address);
  // Closes every accepted channel, without invoking `on_close`, and keeps listening.
  void close_channels();

 private:
  void accept_connection(std::unique_ptr<Connection> connection);

  Runtime& runtime_;
  Dispatcher& dispatcher_;
  std::function<void(Channel&)> on_close_;
  std::map<uint64_t, ChannelPointer> channels_;
  uint64_t next_channel_id_ = 0;
  size_t prune_threshold_ = 64;
  std::unique_ptr<Listener> listener_;
};

}  // namespace leasefs::rpc
