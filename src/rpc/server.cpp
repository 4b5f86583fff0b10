#include "rpc/server.h"

namespace leasefs::rpc {

Server::Server(Runtime& runtime, Dispatcher& dispatcher, std::function<void(Channel&)> on_close)
    : runtime_(runtime), dispatcher_(dispatcher), on_close_(std::move(on_close)) {}

Server::~Server() {
  close_channels();
}

Result<std::string> Server::listen(Network& network, const std::string& address) {
  ASSIGN_OR_RETURN(listener_,
                   network.listen(address, std::bind_front(&Server::accept_connection, this)));
  return listener_->get_address();
}

void Server::close_channels() {
  for (const auto& [channel_id, channel] : std::exchange(channels_, {})) channel->close();
}

void Server::accept_connection(std::unique_ptr<Connection> connection) {
  // Channels that the owner closed give no callback.
  if (channels_.size() >= prune_threshold_) {
    std::erase_if(channels_, [](const auto& entry) { return !entry.second->is_open(); });
    prune_threshold_ = 2 * channels_.size() + 64;
  }
  const uint64_t channel_id = next_channel_id_++;
  ChannelPointer channel = Channel::create(runtime_, std::move(connection), &dispatcher_);
  channel->set_close_callback([this, channel_id] {
    const auto node = channels_.extract(channel_id);
    if (node && on_close_) on_close_(*node.mapped());
  });
  channels_.emplace(channel_id, std::move(channel));
}

}  // namespace leasefs::rpc
