#include "common/checksum.h"
#include "protocol/admin.pb.h"
#include "protocol/batch.h"
#include "protocol/key_policy.pb.h"
#include "protocol/link.pb.h"
#include "protocol/placement.h"
#include "protocol/quota.pb.h"
#include "support/commands.h"

namespace leasefs::testing {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::DescriptorPool;

// One connection with one call at a time. It ignores the peer's requests.
class RawChannel {
 public:
  RawChannel(client::Context& context, std::string address)
      : context_(context), address_(std::move(address)) {}

  Task<Result<rpc::Frame>> exchange_frames(rpc::Frame frame, Duration timeout) {
    if (!connection_) connect();
    frame.call_id = ++call_id_;
    promise_.emplace(context_.get_runtime());
    auto future = promise_->get_future();
    connection_->send(std::move(frame));
    if (co_await future.wait_until_ready(context_.get_runtime(), timeout)) {
      co_return co_await future;
    }
    connection_.reset();
    co_return make_error(ErrorCode::kTimeout, "no reply from {}", address_);
  }

 private:
  void connect() {
    connection_ = context_.get_network().connect(address_);
    connection_->start({.on_frame = [this](rpc::Frame frame) { receive_frame(std::move(frame)); },
                        .on_close = [this](Error error) { fail_call(std::move(error)); }});
  }

  void receive_frame(rpc::Frame frame) {
    if (frame.kind == rpc::FrameKind::kRequest || frame.call_id != call_id_) return;
    if (frame.kind == rpc::FrameKind::kReply) return promise_->set_value(std::move(frame));
    pb::ErrorReply error;
    LEASEFS_CHECK(error.ParseFromString(frame.body));
    promise_->set_value(make_error(static_cast<ErrorCode>(error.code()), "{}", error.message()));
  }

  void fail_call(Error error) {
    promise_->set_value(tl::unexpected(std::move(error)));
    connection_.reset();
  }

  client::Context& context_;
  std::string address_;
  std::unique_ptr<rpc::Connection> connection_;
  std::optional<Promise<Result<rpc::Frame>>> promise_;
  uint64_t call_id_ = 0;
};

const Descriptor& find_type(const std::string& name) {
  const Descriptor* type = DescriptorPool::generated_pool()->FindMessageTypeByName(
      fmt::format("{}.{}", pb::Locate::descriptor()->file()->package(), name));
  if (type == nullptr) throw std::invalid_argument("unknown message type " + name);
  return *type;
}

std::unique_ptr<google::protobuf::Message> create_message(const Message& request) {
  const auto* prototype = google::protobuf::MessageFactory::generated_factory()->GetPrototype(
      &find_type(request.fields.at("type")));
  return std::unique_ptr<google::protobuf::Message>(prototype->New());
}

Result<Message> encode_message(const Message& request) {
  const auto message = create_message(request);
  parse_json(request.fields.at("fields"), *message);
  return Message{.payload = message->SerializeAsString()};
}

Result<Message> decode_message(const Message& request) {
  const auto message = create_message(request);
  if (!message->ParseFromString(request.payload)) {
    return make_error(ErrorCode::kInvalidArgument, "malformed {}", message->GetTypeName());
  }
  return Message{convert_to_json(*message)};
}

// The payload is a pb::Placement. Returns it with the replicas of every stripe.
Result<Message> expand_placement(const Message& request) {
  pb::Placement message;
  message.ParseFromString(request.payload);
  ASSIGN_OR_RETURN(const Placement placement, decode_placement(message));
  return Message{convert_to_json(encode_placement(placement, PlacementForm::kExpanded))};
}

Result<Message> get_method_id(const Message& request) {
  const Descriptor& method = find_type(request.fields.at("method"));
  return Message{{{"id", method.FindEnumValueByName("ID")->number()}}};
}

// Returns the descriptor of a batch with the payload as its only extent.
Result<Message> describe_batch(const Message& request) {
  const Json& fields = request.fields;
  const BatchId id{fields.at("layout_id"), fields.at("transaction"), fields.at("sequence")};
  const Extent extent{fields.at("offset"), static_cast<uint32_t>(request.payload.size()),
                      fields.at("stamp")};
  const auto checksums = compute_chunk_checksums({Buffer::copy_from(request.payload)});
  return Message{convert_to_json(encode_batch(id, {&extent, 1}, checksums))};
}

// In both directions, the first `body_size` bytes of the payload are the frame's body.
Result<Message> exchange_frames(client::Context& context, RawChannel& channel,
                                const Message& request) {
  const size_t body_size = request.fields.at("body_size");
  rpc::Frame frame{.kind = request.fields.at("kind"),
                   .method = request.fields.at("method"),
                   .body = request.payload.substr(0, body_size)};
  if (request.payload.size() > body_size) {
    frame.payload.push_back(Buffer::copy_from(request.payload.substr(body_size)));
  }
  const std::chrono::milliseconds timeout(request.fields.at("timeout_ms"));
  ASSIGN_OR_RETURN(frame, context.run_task(channel.exchange_frames(std::move(frame), timeout)));
  Message reply{{{"body_size", frame.body.size()}}, frame.body};
  for (const Buffer& buffer : frame.payload) reply.payload += buffer.get_view();
  return reply;
}

}  // namespace

void add_protocol_commands(client::Context& context, CommandTable& table) {
  // The linker keeps only those generated files of a static library that are referenced.
  google::protobuf::LinkMessageReflection<pb::GetStatus>();
  google::protobuf::LinkMessageReflection<pb::SetKeyPolicy>();
  google::protobuf::LinkMessageReflection<pb::SetQuota>();

  table["encode"] = encode_message;
  table["decode"] = decode_message;
  table["expand_placement"] = expand_placement;
  table["get_method_id"] = get_method_id;
  table["describe_batch"] = describe_batch;
  table["list_metadata_servers"] = [&context](const Message& /*request*/) {
    return Message{{{"addresses", context.get_config().session.metadata_addresses}}};
  };
  auto channels = std::make_shared<std::map<std::string, RawChannel>>();
  table["exchange_frames"] = [&context, channels](const Message& request) {
    const std::string address = request.fields.at("address");
    return exchange_frames(context, channels->try_emplace(address, context, address).first->second,
                           request);
  };
}

}  // namespace leasefs::testing
