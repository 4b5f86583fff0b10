#include "rpc/channel.h"

#include "protocol/types.pb.h"

namespace leasefs::rpc {
namespace {

Status check_frame_size(const Frame& frame) {
  const size_t payload_size = get_total_size(frame.payload);
  if (frame.body.size() <= kMaxBodySize && payload_size <= kMaxPayloadSize) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "message too large: body_size={} (limit {}), payload_size={} (limit {})",
                    frame.body.size(), kMaxBodySize, payload_size, kMaxPayloadSize);
}

Error decode_error(const std::string& body) {
  pb::ErrorReply reply;
  if (!reply.ParseFromString(body)) return {ErrorCode::kInvalidArgument, "malformed error reply"};
  return decode_error_reply(reply);
}

}  // namespace

pb::ErrorReply encode_error_reply(const Error& error) {
  pb::ErrorReply reply;
  reply.set_code(static_cast<uint32_t>(error.code));
  reply.set_message(error.message);
  reply.set_is_progressing(error.is_progressing);
  return reply;
}

Error decode_error_reply(const pb::ErrorReply& reply) {
  return {static_cast<ErrorCode>(reply.code()), reply.message(), reply.is_progressing()};
}

ChannelPointer Channel::create(Runtime& runtime, std::unique_ptr<Connection> connection,
                               Dispatcher* dispatcher) {
  auto channel = std::make_shared<Channel>(runtime, std::move(connection), dispatcher);
  // The channel owns the connection, whose destruction ends these callbacks.
  channel->connection_->start({
      .on_frame = [self = channel.get()](
                      Frame frame) { self->shared_from_this()->receive_frame(std::move(frame)); },
      .on_close = [self = channel.get()](
                      Error error) { self->shared_from_this()->fail_channel(std::move(error)); },
      .receiver_memory = std::as_bytes(std::span(channel.get(), 1)),
  });
  return channel;
}

Channel::Channel(Runtime& runtime, std::unique_ptr<Connection> connection, Dispatcher* dispatcher)
    : runtime_(runtime),
      connection_(std::move(connection)),
      peer_(connection_->get_peer()),
      close_reason_{ErrorCode::kDisconnected, "connection closed"},
      last_receive_time_(runtime.get_time()) {
  if (dispatcher != nullptr) dispatcher_ = dispatcher->self_;
}

void Channel::close() {
  final_send_progress_ = get_send_progress();
  connection_.reset();
  keepalive_timer_.reset();
  for (auto& [call_id, call] : std::exchange(pending_calls_, {}))
    call.on_reply(tl::unexpected(close_reason_));
}

void Channel::fail_channel(Error error) {
  close_reason_ = std::move(error);
  close();
  if (on_close_) std::exchange(on_close_, nullptr)();
}

std::shared_ptr<const LocalTime> Channel::measure_next_departure() {
  return next_departure_time_ = std::make_shared<LocalTime>(runtime_.get_time());
}

void Channel::send_request(uint16_t method, const google::protobuf::MessageLite& request,
                           BufferList payload, std::vector<uint32_t> part_sizes, Duration timeout,
                           ReplyCallback on_reply) {
  LEASEFS_CHECK(part_sizes.size() <= kMaxPayloadPartCount);
  if (!is_open()) return on_reply(tl::unexpected(close_reason_));
  const uint64_t call_id = next_call_id_++;
  Frame frame{FrameKind::kRequest,
              method,
              call_id,
              request.SerializeAsString(),
              std::move(payload),
              std::move(part_sizes),
              std::move(next_departure_time_)};
  if (Status status = check_frame_size(frame); !status)
    return on_reply(tl::unexpected(status.error()));
  Timer timer(runtime_, timeout, [this, call_id, timeout] {
    complete_call(call_id, make_error(ErrorCode::kTimeout, "no reply from {} within {:.3g} s",
                                      peer_.address, convert_to_seconds(timeout)));
  });
  pending_calls_.emplace(call_id, PendingCall{std::move(on_reply), std::move(timer)});
  if (!keepalive_timer_) schedule_keepalive(keepalive_interval_);
  connection_->send(std::move(frame));
}

void Channel::schedule_keepalive(Duration delay) {
  keepalive_timer_.emplace(runtime_, delay, [this] { send_keepalive(); });
}

void Channel::send_keepalive() {
  if (pending_calls_.empty()) return keepalive_timer_.reset();
  const Duration silence = runtime_.get_time() - last_receive_time_;
  if (silence < keepalive_interval_) return schedule_keepalive(keepalive_interval_ - silence);
  connection_->send({FrameKind::kRequest, kKeepaliveMethod, kNotificationCallId});
  schedule_keepalive(keepalive_interval_);
}

Frame Channel::encode_reply(uint64_t call_id, const google::protobuf::MessageLite& reply,
                            BufferList payload) {
  Frame frame{FrameKind::kReply, 0, call_id, reply.SerializeAsString(), std::move(payload)};
  if (Status status = check_frame_size(frame); !status)
    return encode_error(call_id, status.error());
  return frame;
}

Frame Channel::encode_error(uint64_t call_id, const Error& error) {
  return {FrameKind::kError, 0, call_id, encode_error_reply(error).SerializeAsString()};
}

void Channel::send_reply(Frame frame) {
  --running_request_count_;
  if (is_open() && frame.call_id != kNotificationCallId) connection_->send(std::move(frame));
}

void Channel::send_error(uint64_t call_id, const Error& error) {
  send_reply(encode_error(call_id, error));
}

void PendingReply::send() && {
  channel->send_reply(std::move(frame));
}

void Channel::receive_frame(Frame frame) {
  last_receive_time_ = runtime_.get_time();
  last_arrival_time_ = frame.arrival_time.value_or(last_receive_time_);
  if (frame.kind != FrameKind::kRequest) last_reply_time_ = last_receive_time_;
  const uint64_t call_id = frame.call_id;
  switch (frame.kind) {
    case FrameKind::kRequest:
      return dispatch_request(std::move(frame));
    case FrameKind::kReply:
      return complete_call(call_id, std::move(frame));
    case FrameKind::kError:
      return complete_call(call_id, tl::unexpected(decode_error(frame.body)));
  }
}

void Channel::dispatch_request(Frame frame) {
  if (++running_request_count_ > kMaxRunningRequests) {
    return send_error(
        frame.call_id,
        {ErrorCode::kRetryLater,
         fmt::format("more than {} unanswered requests on one connection", kMaxRunningRequests)});
  }
  const std::shared_ptr<Dispatcher*> reference = dispatcher_.lock();
  if (!reference || !(*reference)->entries_.contains(frame.method)) {
    if (reference && (*reference)->unknown_method_error_) {
      return send_error(frame.call_id, *(*reference)->unknown_method_error_);
    }
    return send_error(frame.call_id,
                      {ErrorCode::kNotSupported, fmt::format("unknown method {}", frame.method)});
  }
  Dispatcher& dispatcher = **reference;
  const Dispatcher::Entry& entry = dispatcher.entries_.at(frame.method);
  if (peer_.role < entry.role) {
    return send_error(frame.call_id,
                      {ErrorCode::kNotPermitted, fmt::format("this operation requires the {} key",
                                                             get_role_name(entry.role))});
  }
  dispatcher.scope_.spawn(entry.serve(shared_from_this(), std::move(frame)));
}

void Channel::complete_call(uint64_t call_id, Result<Frame> result) {
  if (auto node = pending_calls_.extract(call_id)) node.mapped().on_reply(std::move(result));
}

}  // namespace leasefs::rpc
