// Authenticated, framed connections, behind an interface so that the simulator can replace TCP.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "common/buffer.h"
#include "common/units.h"

namespace leasefs::rpc {

inline constexpr size_t kMaxBodySize = 32 * kMiB;
inline constexpr size_t kMaxPayloadSize = 16 * kMiB;
inline constexpr size_t kMaxPayloadPartCount = 255;

// Each role has the rights of those before it.
enum class Role : uint8_t { kClient = 1, kOperator = 2, kServer = 3 };

constexpr std::string_view get_role_name(Role role) {
  if (role == Role::kServer) return "server";
  return role == Role::kOperator ? "operator" : "client";
}

struct Peer {
  Role role = Role::kClient;
  std::optional<uint32_t> user_id;  // Set if the peer's key may act only as this user.
  std::string address;
  bool is_local = false;    // Of an accepted connection: it comes from this machine.
  uint16_t key_serial = 0;  // As in Key.
};

enum class FrameKind : uint8_t { kRequest = 1, kReply = 2, kError = 3 };

struct Frame {
  FrameKind kind = FrameKind::kRequest;
  uint16_t method = 0;
  uint64_t call_id = 0;
  std::string body;    // A Protocol Buffers message.
  BufferList payload;  // File data. On receipt: one buffer per part, as from Buffer::allocate().
  std::vector<uint32_t> part_sizes;  // They divide the payload. Without them it is one part.

  // For clock probes; a Connection may ignore both. If `departure_time` is set, it is advanced to
  // a time before the frame leaves. `arrival_time` is a time after the frame reached this machine.
  std::shared_ptr<LocalTime> departure_time;
  std::optional<LocalTime> arrival_time;

  // On receipt of a request: the chunk checksums of each part in turn, as it arrived.
  std::vector<uint32_t> payload_checksums;
  std::shared_ptr<void> decoded_request;  // See Network::set_request_decoder().
  // When `payload` began to arrive; unset if the frame arrived in one piece.
  std::optional<LocalTime> payload_start_time;
};

// How the payloads of a connection's requests advance, if they take more than a fraction of a
// second.
struct SendProgress {
  LocalTime progress_time = LocalTime::min();    // When the peer last acknowledged bytes of one.
  LocalTime congestion_time = LocalTime::min();  // The same, of one that was queued seconds ago.
  Duration queue_delay{};                        // The age of the oldest incomplete one.
};

// Destroying a Connection closes it, may drop unsent frames, and ends its callbacks. It may be
// destroyed from its own callbacks. No callback is invoked from within one of its methods.
class Connection {
 public:
  struct Callbacks {
    std::function<void(Frame)> on_frame;
    std::function<void(Error)> on_close;         // Invoked at most once, and last.
    std::span<const std::byte> receiver_memory;  // What `on_frame` reads first; a prefetch hint.
  };

  virtual ~Connection() = default;

  // Must be called once, in the callback that obtained the Connection.
  virtual void start(Callbacks callbacks) = 0;
  // Never blocks. The payload must not change until its last reference is released.
  virtual void send(Frame frame) = 0;
  [[nodiscard]] virtual const Peer& get_peer() const = 0;
  [[nodiscard]] virtual SendProgress get_send_progress() const { return {}; }
};

// Destroying a Listener stops accepting; established connections stay open.
class Listener {
 public:
  virtual ~Listener() = default;
  // The bound "host:port", with the chosen port if port 0 was requested.
  [[nodiscard]] virtual std::string get_address() const = 0;
};

class Network {
 public:
  using AcceptCallback = std::function<void(std::unique_ptr<Connection>)>;
  using RequestDecoder = std::function<std::shared_ptr<void>(Frame&)>;

  virtual ~Network() = default;

  // Returns at once. Frames are queued until the connection is established; a failure is reported
  // through on_close. The peer of an outgoing connection always has Role::kServer.
  virtual std::unique_ptr<Connection> connect(const std::string& address) = 0;
  // Like connect(), for a connection that carries no file data. Its frames get arrival times. See
  // enable_priorities().
  virtual std::unique_ptr<Connection> connect_with_priority(const std::string& address) {
    return connect(address);
  }
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                                   AcceptCallback on_accept) = 0;
  // Lets the frames of connect_with_priority() and of accepted peers with Role::kServer overtake a
  // backlog of other work. Must be called at most once, before any connection or Listener exists.
  virtual void enable_priorities() {}
  // Gives the frames of accepted peers arrival times. Must be called before any Listener exists.
  virtual void enable_arrival_times() {}
  // Lets the network invoke `decode` for received requests with `method`, in parallel with the
  // Runtime's callbacks. It may take the frame's payload, and returns the frame's decoded_request
  // or null. Must be called at most once, before any connection or Listener exists.
  virtual void set_request_decoder(uint16_t /*method*/, const RequestDecoder& /*decode*/) {}
  // Stops counting the received payload that contains `address`, whose release may never come.
  virtual void release_receive_budget(const char* /*address*/) {}
  // The TCP segments that have reached this machine out of order or twice: signs of
  // retransmissions.
  [[nodiscard]] virtual uint64_t count_irregular_segments() const { return 0; }
};

}  // namespace leasefs::rpc
