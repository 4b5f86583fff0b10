#include "unit/metadata/scripted_client.h"

namespace leasefs::metadata {

pb::Location make_location(std::string_view path) {
  pb::Location location;
  location.set_path(std::string(path));
  location.set_follow_symlink(true);
  return location;
}

pb::Open::Request make_open_request(std::string_view path, pb::Iomode iomode) {
  pb::Open::Request request;
  *request.mutable_location() = make_location(path);
  request.set_read(true);
  request.set_write(true);
  request.set_create(true);
  request.set_mode(0644);
  request.set_iomode(iomode);
  return request;
}

pb::LayoutGet::Request make_get_request(const pb::Layout& layout, pb::Iomode iomode,
                                        ByteRange range) {
  pb::LayoutGet::Request request;
  request.set_layout_id(layout.layout_id());
  request.set_iomode(iomode);
  *request.mutable_required() = encode_range(range);
  return request;
}

ScriptedClient::ScriptedClient(simulation::Node& node, rpc::Network& network,
                               std::vector<std::string> addresses)
    : node(node),
      verifier_(node.generate_random()),
      link_(node, network,
            {std::move(addresses), &dispatcher_,
             [this](rpc::ChannelPointer channel, uint64_t /*term*/) {
               return connect_client(std::move(channel));
             }}) {
  dispatcher_.add_handler(rpc::Role::kServer, this, &ScriptedClient::handle_recall);
  dispatcher_.add_handler(rpc::Role::kServer, this, &ScriptedClient::handle_flush);
  dispatcher_.add_handler(rpc::Role::kServer, this, &ScriptedClient::handle_change);
  dispatcher_.add_handler(rpc::Role::kServer, this, &ScriptedClient::handle_margin);
  scope_.spawn(renew_lease());
}

pb::Layout ScriptedClient::open_file(std::string_view path, pb::Iomode iomode) {
  return get_value(call<pb::Open>(make_open_request(path, iomode))).layout();
}

pb::Layout ScriptedClient::refresh_layout(const pb::Layout& layout) {
  return get_value(call<pb::LayoutGet>(make_get_request(layout, pb::IOMODE_NONE, {}))).layout();
}

pb::LeaseStamps::Request ScriptedClient::make_stamp_request(const pb::Layout& layout,
                                                            const WritePattern& pattern,
                                                            Duration margin) {
  pb::LeaseStamps::Request request;
  request.set_layout_id(layout.layout_id());
  request.set_sequence(++last_request_id_);
  *request.add_patterns() = encode_pattern(pattern);
  request.add_held_ends(0);
  request.set_margin_ns(margin.count());
  return request;
}

void ScriptedClient::close_layout(const pb::Layout& layout) {
  pb::LayoutCommit::Request request;
  request.set_layout_id(layout.layout_id());
  request.set_close(true);
  get_value(call<pb::LayoutCommit>(request));
}

Pending<pb::LayoutReturn> ScriptedClient::return_layout(const pb::LayoutRecall::Request& recall) {
  pb::LayoutReturn::Request request;
  request.set_layout_id(recall.layout_id());
  *request.mutable_range() = recall.range();
  request.set_retained_iomode(recall.retained_iomode());
  request.set_return_only_writer(recall.recall_only_writer());
  return start_call<pb::LayoutReturn>(request);
}

Result<pb::Attributes> ScriptedClient::stat_path(std::string_view path) {
  pb::Stat::Request request;
  *request.mutable_location() = make_location(path);
  ASSIGN_OR_RETURN(const pb::Stat::Reply reply, call<pb::Stat>(request));
  return reply.attributes();
}

Result<pb::MakeNode::Reply> ScriptedClient::make_node(std::string_view path, uint32_t mode,
                                                      std::string_view symlink_target) {
  pb::MakeNode::Request request;
  *request.mutable_location() = make_location(path);
  request.set_mode(mode);
  request.set_symlink_target(std::string(symlink_target));
  return call<pb::MakeNode>(request);
}

Result<pb::Remove::Reply> ScriptedClient::remove_path(std::string_view path, bool is_directory) {
  pb::Remove::Request request;
  *request.mutable_location() = make_location(path);
  request.set_is_directory(is_directory);
  return call<pb::Remove>(request);
}

Result<pb::Rename::Reply> ScriptedClient::rename_path(std::string_view source,
                                                      std::string_view target) {
  pb::Rename::Request request;
  *request.mutable_source() = make_location(source);
  *request.mutable_target() = make_location(target);
  return call<pb::Rename>(request);
}

rpc::ChannelPointer ScriptedClient::wait_for_channel() {
  if (!link_.get_channel() &&
      !node.get_simulator().run_until([&] { return link_.get_channel() != nullptr; })) {
    throw std::runtime_error("no metadata server is active");
  }
  return link_.get_channel();
}

Task<Status> ScriptedClient::connect_client(rpc::ChannelPointer channel) {
  pb::Connect::Request request;
  request.set_client_id(id);
  request.set_verifier(verifier_);
  request.set_connection_number(++connection_number_);
  request.set_name(node.get_name());
  CO_ASSIGN_OR_RETURN(const auto response, co_await channel->call<pb::Connect>(request, 1s));
  lease = response.reply.lease();
  id = lease.client_id();
  co_return {};
}

Task<> ScriptedClient::renew_lease() {
  while (true) {
    co_await sleep_for(node, 2s);
    if (const auto reply = co_await link_.call<pb::Renew>({}, 1s)) lease = reply->lease();
  }
}

Task<Result<rpc::Response<pb::LayoutRecall>>> ScriptedClient::handle_recall(
    rpc::Call<pb::LayoutRecall> call) {
  if (!link_.get_channel()) co_return make_error(ErrorCode::kRetryLater, "CONNECT is running");
  recalls.push_back(call.request);
  if (returns_layouts) std::ignore = return_layout(call.request);
  co_return pb::LayoutRecall::Reply();
}

Task<Result<rpc::Response<pb::LayoutFlush>>> ScriptedClient::handle_flush(
    rpc::Call<pb::LayoutFlush> call) {
  flushes.push_back(call.request);
  while (!answers_flushes) co_await sleep_for(node, 10ms);
  co_return pb::LayoutFlush::Reply();
}

Task<Result<rpc::Response<pb::LayoutChanged>>> ScriptedClient::handle_change(
    rpc::Call<pb::LayoutChanged> call) {
  changes.push_back(call.request);
  co_return pb::LayoutChanged::Reply();
}

Task<Result<rpc::Response<pb::SetStampMargin>>> ScriptedClient::handle_margin(
    rpc::Call<pb::SetStampMargin> /*call*/) {
  ++margin_callback_count;
  co_return pb::SetStampMargin::Reply();
}

}  // namespace leasefs::metadata
