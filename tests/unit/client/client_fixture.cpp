#include "unit/client/client_fixture.h"

namespace leasefs::client {

ClientTest::ClientTest() {
  for (ServerId server_id = 1; server_id <= kSpareServerId; ++server_id) {
    data_servers.emplace_back(network, simulator.add_node(fmt::format("ds{}", server_id)), file,
                              server_id * 1000);
  }
  for (ScriptedDataServer& server : data_servers) {
    for (ScriptedDataServer& peer : data_servers) server.peers.push_back(&peer);
  }
  file.placement = {.epoch = 1, .stripe_unit = kStripeUnit, .stripes = {nullptr, {}, kStripeCount}};
  for (uint32_t stripe = 0; stripe < kStripeCount; ++stripe) {
    file.placement.stripes.set_stripe(stripe,
                                      {{{stripe + 1}, {(stripe + 1) % kStripeCount + 1}}, 1});
    file.view.add_stripe_versions(0);
  }
}

Session& ClientTest::connect_session(SessionOptions options) {
  simulation::Node& node = simulator.add_node(fmt::format("client{}", sessions_.size()));
  options.metadata_addresses = {"mds"};
  auto session = run_task(Session::connect(node, network.attach_node(node, rpc::Role::kClient),
                                           nullptr, std::move(options), 10s));
  return *sessions_.emplace_back(std::move(session.value()));
}

ClientTest::Handle ClientTest::open_file(Session& session, bool is_writable, OpenOptions options) {
  pb::Open::Request request;
  *request.mutable_location() = make_location("/file");
  request.set_read(true);
  request.set_write(is_writable);
  files_.push_back(run_task(session.open(request, options)).value());
  return {files_.back().get(), metadata.layouts.rbegin()->first};
}

void ClientTest::release_file(Handle handle) {
  std::erase_if(files_, [&](const auto& owner) { return owner.get() == handle.file; });
}

Task<Status> ClientTest::write_bytes(Handle handle, uint64_t offset, std::string bytes) {
  const WritePiece piece{offset, bytes};
  co_return co_await handle->write({&piece, 1});
}

Task<Result<std::string>> ClientTest::read_bytes(Handle handle, uint64_t offset, size_t length) {
  std::string bytes(length, '?');
  const ReadPiece piece{offset, bytes};
  CO_ASSIGN_OR_RETURN(const uint64_t byte_count, co_await handle->read({&piece, 1}));
  co_return bytes.substr(0, byte_count);
}

void ClientTest::store_bytes(uint64_t offset, std::string bytes) {
  const Handle handle = open_file(connect_session(), true);
  ASSERT_THAT(run_task(write_bytes(handle, offset, std::move(bytes))), is_ok());
  ASSERT_THAT(run_task(handle->close()), is_ok());
}

std::string ClientTest::load_contents() {
  const Handle handle = open_file(connect_session(), false);
  return run_task(read_bytes(handle, 0, file.view.size() + 1)).value();
}

std::string ClientTest::generate_bytes(size_t length) {
  std::string bytes(length, '\0');
  for (char& byte : bytes) byte = static_cast<char>(metadata.node.generate_random());
  return bytes;
}

void ClientTest::replace_server(ServerId server_id, bool notify) {
  for (uint32_t index = 0; index < kStripeCount; ++index) {
    StripePlacement& stripe = file.placement.stripes.edit_stripe(index);
    const auto replica =
        std::ranges::find(stripe.replicas, server_id, &ReplicaPlacement::server_id);
    if (replica == stripe.replicas.end()) continue;
    replica->state = pb::REPLICA_RETIRED;
    stripe.replicas.push_back({kSpareServerId, pb::REPLICA_SYNCING});
    stripe.changed_epoch = file.placement.epoch + 1;
  }
  metadata.advance_epoch(notify);
}

void ClientTest::intercept_frame(uint16_t method, rpc::FrameKind kind,
                                 simulation::FrameAction action) {
  has_intercepted_ = false;
  // A reply does not name its method, so it is matched with its request.
  network.set_frame_filter([=, this, calls = std::set<std::pair<uint64_t, uint64_t>>()](
                               const simulation::FrameEvent& event) mutable {
    const std::pair call(event.connection_id, event.frame.call_id);
    const bool is_request = event.frame.kind == rpc::FrameKind::kRequest;
    if (is_request && event.frame.method == method) calls.insert(call);
    const bool is_match =
        event.frame.kind == kind &&
        (is_request ? event.frame.method == method
                    : calls.contains(call) && !event.source.get_name().starts_with("client"));
    return is_match && !std::exchange(has_intercepted_, true) ? action
                                                              : simulation::FrameAction::kDeliver;
  });
}

void ClientTest::wait_for_interception() {
  ASSERT_TRUE(simulator.run_until([this] { return has_intercepted_; }, 30s));
}

}  // namespace leasefs::client
