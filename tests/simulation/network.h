// A simulated network with the failure modes of TCP, and optional reordering and duplication.
#pragma once

#include <map>
#include <set>

#include "rpc/network.h"
#include "simulation/simulator.h"

namespace leasefs::simulation {

struct NetworkOptions {
  DurationRange delay{20us, 200us};
  // With this probability a frame, and those behind it on its connection, get `spike_delay`.
  double spike_probability = 0;
  DurationRange spike_delay{1ms, 100ms};
  // With this probability a frame gets `spike_delay` while later frames overtake it.
  double reorder_probability = 0;
  double duplicate_probability = 0;
  // The probability that closing a connection discards the frames that it has in flight.
  double discard_on_close_probability = 0;
  // As with fair queueing, a frame without a payload waits only for those of its own connection.
  bool queues_only_payloads = false;
};

struct FrameEvent {
  const Node& source;
  const Node& destination;
  uint64_t connection_id;
  const rpc::Frame& frame;
};

// Returns a copy of each part of the payload.
BufferList split_payload(const rpc::Frame& frame);

enum class FrameAction { kDeliver, kHold, kDrop };

class SimulatedNetwork {
 public:
  using FrameFilter = std::function<FrameAction(const FrameEvent&)>;
  using FrameObserver = std::function<void(const FrameEvent&)>;

  explicit SimulatedNetwork(Simulator& simulator, NetworkOptions options = {});
  ~SimulatedNetwork();

  // Returns a network interface of `node` whose connections authenticate as `role` and `user_id`.
  // Any string is a valid listen address; the suffix ":0" is replaced by a unique port.
  rpc::Network& attach_node(Node& node, rpc::Role role,
                            std::optional<uint32_t> user_id = std::nullopt);
  void set_options(NetworkOptions options) { options_ = options; }
  // Payloads for `destination` pass one unbounded queue at this rate; 0 removes the limit.
  void set_link_rate(const Node& destination, uint64_t bytes_per_second);

  // Traffic on a blocked path, connects and closes included, arrives after it is unblocked.
  // Blocks one direction only.
  void set_blocked(const Node& source, const Node& destination, bool is_blocked);
  // Blocks both directions between `node` and every other node.
  void set_isolated(const Node& node, bool is_isolated);
  void heal_partitions();
  // Resets each connection of `node` with `probability`. Frames in flight may still arrive.
  void break_connections(const Node& node, double probability = 1);
  // Call one of the following before destroying a process, so that its destructors send nothing.
  // As SIGKILL: peers see each connection close.
  void close_connections(const Node& node);
  // As a power loss: peers are reset only when they send.
  void abandon_connections(const Node& node);

  // `filter` decides on each frame as it is sent. Later frames overtake a held one.
  void set_frame_filter(FrameFilter filter) { filter_ = std::move(filter); }
  void release_held_frames();
  [[nodiscard]] size_t get_held_frame_count() const { return held_frames_.size(); }
  // Each observer is invoked as a frame is sent, before the filter.
  void add_send_observer(FrameObserver observer) { send_observers_.push_back(std::move(observer)); }
  // Each observer is invoked just before a process receives a frame.
  void add_receive_observer(FrameObserver observer) {
    receive_observers_.push_back(std::move(observer));
  }

 private:
  class Interface;
  class SimulatedConnection;
  class SimulatedListener;
  struct Link;

  // One end of a connection.
  struct Socket {
    std::shared_ptr<Link> link;
    int side = 0;  // 0 for the end that connected.

    [[nodiscard]] Socket get_remote() const { return {link, 1 - side}; }
    [[nodiscard]] auto& get_state() const;
  };
  struct LinkQueue {
    uint64_t bytes_per_second = 0;
    SimulatedTime end_time{};  // When its last payload has passed.
  };
  struct Packet {
    enum class Kind { kConnect, kFrame, kClose };
    Kind kind;
    Socket source;
    rpc::Frame frame;
  };

  std::unique_ptr<rpc::Connection> open_connection(Node& node, const rpc::Peer& identity,
                                                   const std::string& address);
  Result<std::unique_ptr<rpc::Listener>> add_listener(Node& node, std::string address,
                                                      rpc::Network::AcceptCallback on_accept);
  std::vector<Socket> find_sockets(const Node& node);
  void send_frame(const Socket& socket, rpc::Frame frame);
  void close_socket(const Socket& socket);
  void transmit_packet(Packet packet, bool is_ordered = true);
  void route_packet(Packet packet);
  void receive_packet(Packet packet);
  void accept_connection(const Socket& socket);
  void reset_socket(const Socket& socket);
  void retry_blocked_packets();

  Simulator& simulator_;
  NetworkOptions options_;
  std::vector<std::unique_ptr<Interface>> interfaces_;
  std::map<std::string, Node*> address_owners_;
  std::map<std::string, rpc::Network::AcceptCallback> listeners_;
  std::map<uint64_t, std::weak_ptr<Link>> links_;
  uint64_t next_id_ = 1;
  std::set<std::pair<uint32_t, uint32_t>> blocked_paths_;
  std::set<uint32_t> isolated_nodes_;
  std::map<uint32_t, LinkQueue> link_queues_;  // By the index of the destination.
  std::vector<Packet> blocked_packets_;
  std::vector<Packet> held_frames_;
  FrameFilter filter_;
  std::vector<FrameObserver> send_observers_;
  std::vector<FrameObserver> receive_observers_;
};

}  // namespace leasefs::simulation
