#include "simulation/network.h"

#include "common/checksum.h"

namespace leasefs::simulation {

struct SimulatedNetwork::Link {
  struct End {
    Node* node = nullptr;  // Null for the remote end of a connection to an unknown address.
    rpc::Peer peer;
    bool is_open = false;
    bool discards_sent_frames = false;
    std::shared_ptr<rpc::Connection::Callbacks> callbacks;
    SimulatedTime last_arrival_time{};  // Of the ordered packets that this end has sent.
  };

  uint64_t id = 0;
  SimulatedTime connect_arrival_time{};
  std::array<End, 2> ends;
};

auto& SimulatedNetwork::Socket::get_state() const {
  return link->ends[side];
}

class SimulatedNetwork::SimulatedConnection : public rpc::Connection {
 public:
  SimulatedConnection(SimulatedNetwork& network, Socket socket)
      : network_(network), socket_(std::move(socket)) {
    socket_.get_state().is_open = true;
  }
  ~SimulatedConnection() override { network_.close_socket(socket_); }

  void start(Callbacks callbacks) override {
    socket_.get_state().callbacks = std::make_shared<Callbacks>(std::move(callbacks));
  }
  void send(rpc::Frame frame) override { network_.send_frame(socket_, std::move(frame)); }
  [[nodiscard]] const rpc::Peer& get_peer() const override { return socket_.get_state().peer; }

 private:
  SimulatedNetwork& network_;
  Socket socket_;
};

class SimulatedNetwork::SimulatedListener : public rpc::Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, std::string address)
      : network_(network), address_(std::move(address)) {}
  ~SimulatedListener() override { network_.listeners_.erase(address_); }

  [[nodiscard]] std::string get_address() const override { return address_; }

 private:
  SimulatedNetwork& network_;
  std::string address_;
};

class SimulatedNetwork::Interface : public rpc::Network {
 public:
  Interface(SimulatedNetwork& network, Node& node, rpc::Peer identity)
      : network_(network), node_(node), identity_(std::move(identity)) {}

  std::unique_ptr<rpc::Connection> connect(const std::string& address) override {
    return network_.open_connection(node_, identity_, address);
  }
  Result<std::unique_ptr<rpc::Listener>> listen(const std::string& address,
                                                AcceptCallback on_accept) override {
    return network_.add_listener(node_, address, std::move(on_accept));
  }

 private:
  SimulatedNetwork& network_;
  Node& node_;
  rpc::Peer identity_;
};

SimulatedNetwork::SimulatedNetwork(Simulator& simulator, NetworkOptions options)
    : simulator_(simulator), options_(options) {}

SimulatedNetwork::~SimulatedNetwork() = default;

rpc::Network& SimulatedNetwork::attach_node(Node& node, rpc::Role role,
                                            std::optional<uint32_t> user_id) {
  return *interfaces_.emplace_back(
      std::make_unique<Interface>(*this, node, rpc::Peer{role, user_id, node.get_name()}));
}

void SimulatedNetwork::set_blocked(const Node& source, const Node& destination, bool is_blocked) {
  const std::pair path{source.get_index(), destination.get_index()};
  if (is_blocked) {
    blocked_paths_.insert(path);
  } else if (blocked_paths_.erase(path) > 0) {
    retry_blocked_packets();
  }
}

void SimulatedNetwork::set_isolated(const Node& node, bool is_isolated) {
  if (is_isolated) {
    isolated_nodes_.insert(node.get_index());
  } else if (isolated_nodes_.erase(node.get_index()) > 0) {
    retry_blocked_packets();
  }
}

void SimulatedNetwork::heal_partitions() {
  blocked_paths_.clear();
  isolated_nodes_.clear();
  retry_blocked_packets();
}

void SimulatedNetwork::break_connections(const Node& node, double probability) {
  for (const Socket& socket : find_sockets(node)) {
    if (!simulator_.get_random().draw_boolean(probability)) continue;
    socket.get_state().node->post([this, socket] { reset_socket(socket); });
  }
}

void SimulatedNetwork::close_connections(const Node& node) {
  for (const Socket& socket : find_sockets(node)) close_socket(socket);
}

void SimulatedNetwork::abandon_connections(const Node& node) {
  for (const Socket& socket : find_sockets(node)) socket.get_state().is_open = false;
}

void SimulatedNetwork::release_held_frames() {
  for (Packet& packet : std::exchange(held_frames_, {})) transmit_packet(std::move(packet));
}

std::unique_ptr<rpc::Connection> SimulatedNetwork::open_connection(Node& node,
                                                                   const rpc::Peer& identity,
                                                                   const std::string& address) {
  const Socket socket{std::make_shared<Link>(), 0};
  Link& link = *socket.link;
  link.id = next_id_++;
  link.ends[0] = {.node = &node, .peer = {rpc::Role::kServer, std::nullopt, address}};
  link.ends[1].peer = identity;
  links_[link.id] = socket.link;
  if (auto owner = address_owners_.find(address); owner != address_owners_.end()) {
    link.ends[1].node = owner->second;
    transmit_packet({Packet::Kind::kConnect, socket});
    link.connect_arrival_time = link.ends[0].last_arrival_time;
  } else {
    node.schedule_timer(options_.delay.max, [this, socket] { reset_socket(socket); });
  }
  return std::make_unique<SimulatedConnection>(*this, socket);
}

Result<std::unique_ptr<rpc::Listener>> SimulatedNetwork::add_listener(
    Node& node, std::string address, rpc::Network::AcceptCallback on_accept) {
  if (address.ends_with(":0")) address.replace(address.size() - 1, 1, std::to_string(next_id_++));
  if (!listeners_.emplace(address, std::move(on_accept)).second) {
    return make_error(ErrorCode::kExists, "address {} is in use", address);
  }
  address_owners_[address] = &node;
  return std::make_unique<SimulatedListener>(*this, address);
}

std::vector<SimulatedNetwork::Socket> SimulatedNetwork::find_sockets(const Node& node) {
  std::erase_if(links_, [](const auto& entry) { return entry.second.expired(); });
  std::vector<Socket> sockets;
  for (const auto& [id, link] : links_) {
    for (int side : {0, 1}) {
      const Socket socket{link.lock(), side};
      if (socket.get_state().node == &node && socket.get_state().is_open) sockets.push_back(socket);
    }
  }
  return sockets;
}

void SimulatedNetwork::send_frame(const Socket& socket, rpc::Frame frame) {
  LEASEFS_CHECK(frame.body.size() <= rpc::kMaxBodySize);
  LEASEFS_CHECK(get_total_size(frame.payload) <= rpc::kMaxPayloadSize);
  const Node* destination = socket.get_remote().get_state().node;
  if (!socket.get_state().is_open || destination == nullptr) return;
  simulator_.add_to_trace(compute_crc32c(frame.body, frame.method));

  const FrameEvent event{*socket.get_state().node, *destination, socket.link->id, frame};
  for (const auto& observer : send_observers_) observer(event);
  const FrameAction action = filter_ ? filter_(event) : FrameAction::kDeliver;
  Packet packet{Packet::Kind::kFrame, socket, std::move(frame)};
  if (action == FrameAction::kHold) {
    held_frames_.push_back(std::move(packet));
  } else if (action == FrameAction::kDeliver) {
    Random& random = simulator_.get_random();
    if (random.draw_boolean(options_.duplicate_probability)) transmit_packet(packet, false);
    transmit_packet(std::move(packet), !random.draw_boolean(options_.reorder_probability));
  }
}

void SimulatedNetwork::close_socket(const Socket& socket) {
  auto& state = socket.get_state();
  const auto callbacks = std::move(state.callbacks);
  if (!std::exchange(state.is_open, false)) return;
  state.discards_sent_frames =
      simulator_.get_random().draw_boolean(options_.discard_on_close_probability);
  if (socket.get_remote().get_state().node != nullptr) {
    transmit_packet({Packet::Kind::kClose, socket});
  }
}

void SimulatedNetwork::set_link_rate(const Node& destination, uint64_t bytes_per_second) {
  link_queues_[destination.get_index()].bytes_per_second = bytes_per_second;
}

void SimulatedNetwork::transmit_packet(Packet packet, bool is_ordered) {
  Random& random = simulator_.get_random();
  const bool has_spike = !is_ordered || random.draw_boolean(options_.spike_probability);
  const SimulatedTime now = simulator_.get_time();
  SimulatedTime arrival_time =
      std::max(now + random.draw_duration(has_spike ? options_.spike_delay : options_.delay),
               packet.source.link->connect_arrival_time);
  const Node* destination = packet.source.get_remote().get_state().node;
  const auto position =
      destination != nullptr ? link_queues_.find(destination->get_index()) : link_queues_.end();
  if (position != link_queues_.end() && position->second.bytes_per_second > 0 &&
      !(options_.queues_only_payloads && packet.frame.payload.empty())) {
    LinkQueue& queue = position->second;
    arrival_time = queue.end_time =
        std::max(arrival_time, queue.end_time) +
        Duration(1s) * get_total_size(packet.frame.payload) / queue.bytes_per_second;
  }
  if (is_ordered) {
    SimulatedTime& last_arrival_time = packet.source.get_state().last_arrival_time;
    arrival_time = last_arrival_time = std::max(arrival_time, last_arrival_time);
  }
  simulator_.schedule_event(arrival_time - now, [this, packet = std::move(packet)]() mutable {
    route_packet(std::move(packet));
  });
}

void SimulatedNetwork::route_packet(Packet packet) {
  if (packet.kind == Packet::Kind::kFrame && packet.source.get_state().discards_sent_frames) return;
  const uint32_t source_index = packet.source.get_state().node->get_index();
  Node& destination = *packet.source.get_remote().get_state().node;
  if (blocked_paths_.contains({source_index, destination.get_index()}) ||
      isolated_nodes_.contains(source_index) || isolated_nodes_.contains(destination.get_index())) {
    blocked_packets_.push_back(std::move(packet));
    return;
  }
  if (destination.has_request_cost()) packet.frame.arrival_time = destination.get_time();
  const bool has_priority = packet.source.get_remote().get_state().peer.role == rpc::Role::kServer;
  Callback callback = [this, packet = std::move(packet)]() mutable {
    receive_packet(std::move(packet));
  };
  if (has_priority) return destination.post(std::move(callback));
  destination.post_input(std::move(callback));
}

BufferList split_payload(const rpc::Frame& frame) {
  if (get_total_size(frame.payload) == 0) return {};
  if (frame.part_sizes.empty()) return {concatenate_buffers(frame.payload)};
  const Buffer bytes = make_contiguous(frame.payload);
  std::string_view rest = bytes.get_view();
  BufferList parts;
  for (const size_t size : frame.part_sizes) {
    parts.push_back(Buffer::copy_from(rest.substr(0, size)));
    rest.remove_prefix(size);
  }
  return parts;
}

void SimulatedNetwork::receive_packet(Packet packet) {
  const Socket socket = packet.source.get_remote();
  if (packet.kind == Packet::Kind::kConnect) return accept_connection(socket);
  if (packet.kind == Packet::Kind::kClose) return reset_socket(socket);
  if (!socket.get_state().is_open) return transmit_packet({Packet::Kind::kClose, socket});

  rpc::Frame& frame = packet.frame;
  frame.payload = split_payload(frame);
  const FrameEvent event{*packet.source.get_state().node, *socket.get_state().node, socket.link->id,
                         frame};
  for (const auto& observer : receive_observers_) observer(event);
  if (frame.kind == rpc::FrameKind::kRequest) {
    for (const Buffer& part : frame.payload) {
      std::ranges::copy(compute_chunk_checksums({part}),
                        std::back_inserter(frame.payload_checksums));
    }
  }
  // The copy keeps the callbacks alive if they destroy the connection.
  const auto callbacks = socket.get_state().callbacks;
  LEASEFS_CHECK(callbacks != nullptr);
  callbacks->on_frame(std::move(frame));
}

void SimulatedNetwork::accept_connection(const Socket& socket) {
  auto listener = listeners_.find(socket.get_remote().get_state().peer.address);
  if (listener == listeners_.end()) return transmit_packet({Packet::Kind::kClose, socket});
  const auto on_accept = listener->second;
  on_accept(std::make_unique<SimulatedConnection>(*this, socket));
}

void SimulatedNetwork::reset_socket(const Socket& socket) {
  const auto& state = socket.get_state();
  if (!state.is_open) return;
  const auto callbacks = state.callbacks;
  close_socket(socket);
  if (callbacks == nullptr || !callbacks->on_close) return;
  callbacks->on_close(
      {ErrorCode::kDisconnected, fmt::format("connection with {} was closed", state.peer.address)});
}

void SimulatedNetwork::retry_blocked_packets() {
  for (Packet& packet : std::exchange(blocked_packets_, {})) route_packet(std::move(packet));
}

}  // namespace leasefs::simulation
