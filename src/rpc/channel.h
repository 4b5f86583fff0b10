// Calls in both directions over one connection.
//
// A method is a Protocol Buffers message M with the nested messages M::Request and M::Reply and the
// enum value M::ID, which is unique across all methods.
#pragma once

#include <absl/container/btree_map.h>
#include <google/protobuf/message_lite.h>

#include <map>

#include "common/async.h"
#include "rpc/network.h"

namespace leasefs::pb {
class ErrorReply;
}

namespace leasefs::rpc {

class Channel;
using ChannelPointer = std::shared_ptr<Channel>;

pb::ErrorReply encode_error_reply(const Error& error);
Error decode_error_reply(const pb::ErrorReply& reply);

// A reply together with its file data. A plain M::Reply converts to it.
template <typename M>
struct Response {
  Response() = default;
  Response(typename M::Reply message, BufferList data = {})  // NOLINT: implicit by design.
      : reply(std::move(message)), payload(std::move(data)) {}

  typename M::Reply reply;
  BufferList payload;  // On receipt: empty, or one buffer.
};

template <typename M>
struct Call {
  typename M::Request request;
  BufferList payload;  // One buffer per part. Counts against the receive budget until released.
  std::vector<uint32_t> payload_checksums;  // Computed on receipt.
  std::shared_ptr<void> decoded_request;    // If set, it replaces the three fields above.
  ChannelPointer channel;
  LocalTime payload_start_time;  // When its first byte arrived.
};

// The serialized reply to one request.
struct PendingReply {
  ChannelPointer channel;
  Frame frame;
  LocalTime request_time;

  // Must be called at most once.
  void send() &&;
};

// Decides when a reply is sent. It is invoked straight after the handler has returned. Unlike a
// handler that waits, a reply that waits here keeps no request, messages or coroutine frames.
using ReplyGate = std::function<void(PendingReply)>;

// The request handlers of one endpoint. A handler runs to completion even if its channel closes,
// and is cancelled only when the Dispatcher is destroyed. Channels that outlive it refuse requests.
class Dispatcher {
 public:
  template <typename M>
  using Handler = std::function<Task<Result<Response<M>>>(Call<M>)>;

  // Registers `handler` for peers with at least `role`. Without a `gate`, replies are sent at once.
  template <typename M>
  void add_handler(Role role, Handler<M> handler, ReplyGate gate = {}) {
    add_entry(M::ID, {role, [handler = std::move(handler), gate = std::move(gate)](
                                ChannelPointer channel, Frame frame) {
                        return serve_request<M>(handler, gate, std::move(channel),
                                                std::move(frame));
                      }});
  }

  // Registers the member function `Task<Result<Response<M>>> Object::function(Call<M>)`.
  template <typename M, typename Object>
  void add_handler(Role role, Object* object,
                   Task<Result<Response<M>>> (Object::*function)(Call<M>)) {
    add_handler<M>(role, [=](Call<M> call) { return (object->*function)(std::move(call)); });
  }

  // Replaces kNotSupported as the answer to methods without a handler.
  void set_unknown_method_error(Error error) { unknown_method_error_ = std::move(error); }

  [[nodiscard]] size_t get_running_count() const { return scope_.get_task_count(); }

 private:
  friend class Channel;
  struct Entry {
    Role role;
    std::function<Task<>(ChannelPointer, Frame)> serve;
  };

  template <typename M>
  static Task<> serve_request(const Handler<M>& handler, const ReplyGate& gate,
                              ChannelPointer channel, Frame frame);
  void add_entry(uint16_t method, Entry entry) {
    LEASEFS_CHECK(entries_.emplace(method, std::move(entry)).second);
  }

  std::map<uint16_t, Entry> entries_;
  std::optional<Error> unknown_method_error_;
  TaskScope scope_;
  std::shared_ptr<Dispatcher*> self_ = std::make_shared<Dispatcher*>(this);
};

// The connection closes when close() is called or the last ChannelPointer is released.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  // Requests beyond this many unanswered ones on one channel get kRetryLater.
  static constexpr size_t kMaxRunningRequests = 65536;

  // `dispatcher` serves the peer's requests and may be null.
  static ChannelPointer create(Runtime& runtime, std::unique_ptr<Connection> connection,
                               Dispatcher* dispatcher);
  Channel(Runtime& runtime, std::unique_ptr<Connection> connection, Dispatcher* dispatcher);
  ~Channel() { close(); }

  // Sends `request` at once. Fails with the handler's error, kTimeout, kDisconnected or
  // kUnauthenticated.
  template <typename M>
  Future<Result<Response<M>>> call(const typename M::Request& request, Duration timeout,
                                   BufferList payload = {}, std::vector<uint32_t> part_sizes = {}) {
    Promise<Result<Response<M>>> promise(runtime_);
    send_request(
        M::ID, request, std::move(payload), std::move(part_sizes), timeout,
        [promise](Result<Frame> frame) { promise.set_value(parse_response<M>(std::move(frame))); });
    return promise.get_future();
  }

  // Sends `request` at once. The peer does not answer it, and no failure is reported.
  template <typename M>
  void send_notification(const typename M::Request& request) {
    if (!is_open()) return;
    connection_->send(
        {FrameKind::kRequest, M::ID, kNotificationCallId, request.SerializeAsString()});
  }

  // A machine that has lost power closes no connection, and after its reboot resets only those that
  // send. So the channel sends an empty notification whenever calls have waited `interval` without
  // any frame.
  void set_keepalive_interval(Duration interval) { keepalive_interval_ = interval; }

  // Fails pending calls with kDisconnected. Does not invoke the close callback.
  void close();
  [[nodiscard]] bool is_open() const { return connection_ != nullptr; }
  // `callback` is invoked if the peer or the network closes the connection.
  void set_close_callback(Callback callback) { on_close_ = std::move(callback); }

  [[nodiscard]] const Peer& get_peer() const { return peer_; }
  [[nodiscard]] size_t get_pending_call_count() const { return pending_calls_.size(); }
  // The time of the last received frame, or of the creation of the channel.
  [[nodiscard]] LocalTime get_last_receive_time() const { return last_receive_time_; }
  // The time of the last reply or error frame. Only those show that the peer receives frames.
  [[nodiscard]] LocalTime get_last_reply_time() const { return last_reply_time_; }
  // Keeps its last value after the channel has closed.
  [[nodiscard]] SendProgress get_send_progress() const {
    return is_open() ? connection_->get_send_progress() : final_send_progress_;
  }

  // The following two exclude the time that frames spend waiting for threads, for clock probes.
  // Returns a time before the next request leaves. Read it after the reply has arrived.
  std::shared_ptr<const LocalTime> measure_next_departure();
  // Returns a time after every received frame arrived.
  [[nodiscard]] LocalTime get_last_arrival_time() const { return last_arrival_time_; }

  // For the owner's use: the client or server that this channel is bound to; 0 if none.
  [[nodiscard]] uint64_t get_owner_id() const { return owner_id_; }
  void set_owner_id(uint64_t owner_id) { owner_id_ = owner_id; }

 private:
  friend class Dispatcher;
  friend struct PendingReply;
  static constexpr uint64_t kNotificationCallId = 0;
  static constexpr uint16_t kKeepaliveMethod = 0;  // It has no handler.
  using ReplyCallback = absl::AnyInvocable<void(Result<Frame>)>;
  struct PendingCall {
    ReplyCallback on_reply;
    Timer timer;
  };

  template <typename M>
  static Result<Response<M>> parse_response(Result<Frame> frame) {
    if (!frame) return tl::unexpected(std::move(frame.error()));
    Response<M> response;
    if (!response.reply.ParseFromString(frame->body)) {
      return make_error(ErrorCode::kInvalidArgument, "malformed reply to method {}", +M::ID);
    }
    response.payload = std::move(frame->payload);
    return response;
  }

  void send_request(uint16_t method, const google::protobuf::MessageLite& request,
                    BufferList payload, std::vector<uint32_t> part_sizes, Duration timeout,
                    ReplyCallback on_reply);
  static Frame encode_reply(uint64_t call_id, const google::protobuf::MessageLite& reply,
                            BufferList payload);
  static Frame encode_error(uint64_t call_id, const Error& error);
  void send_reply(Frame frame);
  void send_error(uint64_t call_id, const Error& error);
  void schedule_keepalive(Duration delay);
  void send_keepalive();
  void receive_frame(Frame frame);
  void dispatch_request(Frame frame);
  void complete_call(uint64_t call_id, Result<Frame> result);
  void fail_channel(Error error);

  Runtime& runtime_;
  std::unique_ptr<Connection> connection_;
  std::weak_ptr<Dispatcher*> dispatcher_;
  Peer peer_;
  Error close_reason_;
  Callback on_close_;
  absl::btree_map<uint64_t, PendingCall> pending_calls_;
  uint64_t next_call_id_ = 1;
  size_t running_request_count_ = 0;
  LocalTime last_receive_time_;
  LocalTime last_reply_time_ = LocalTime::min();
  LocalTime last_arrival_time_;
  std::shared_ptr<LocalTime> next_departure_time_;
  uint64_t owner_id_ = 0;
  SendProgress final_send_progress_;
  Duration keepalive_interval_ = 3s;
  std::optional<Timer> keepalive_timer_;
};

template <typename M>
Task<> Dispatcher::serve_request(const Handler<M>& handler, const ReplyGate& gate,
                                 ChannelPointer channel, Frame frame) {
  const LocalTime request_time = channel->get_last_receive_time();
  Call<M> call{.channel = channel,
               .payload_start_time = frame.payload_start_time.value_or(request_time)};
  if (!frame.decoded_request && !call.request.ParseFromString(frame.body)) {
    channel->send_error(frame.call_id, {ErrorCode::kInvalidArgument,
                                        fmt::format("malformed request for method {}", +M::ID)});
    co_return;
  }
  call.payload = std::move(frame.payload);
  call.decoded_request = std::move(frame.decoded_request);
  call.payload_checksums = std::move(frame.payload_checksums);
  Result<Response<M>> response = co_await handler(std::move(call));
  PendingReply reply{
      std::move(channel),
      response ? Channel::encode_reply(frame.call_id, response->reply, std::move(response->payload))
               : Channel::encode_error(frame.call_id, response.error()),
      request_time};
  if (gate) {
    gate(std::move(reply));
  } else {
    std::move(reply).send();
  }
}

}  // namespace leasefs::rpc
