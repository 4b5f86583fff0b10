#include "metadata/restore/server_list_copies.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kCallTimeout = 10s;
constexpr Duration kServerListRetryDelay = 250ms;
// Combines the changes while a large cluster starts.
constexpr Duration kDelayPerMember = 2ms;

}  // namespace

ServerListCopies::ServerListCopies(Term& term, DataServers& servers)
    : term_(term), servers_(servers) {
  *request_.mutable_servers() = servers.encode_members();
  servers.set_member_observer([this] { update_list(); });
}

void ServerListCopies::update_list() {
  pb::ServerList list = servers_.encode_members();
  if (list.SerializeAsString() == request_.servers().SerializeAsString()) return;
  *request_.mutable_servers() = std::move(list);
  for (const RegisteredServer& server : servers_.get_servers()) request_copy(server.id);
}

void ServerListCopies::request_copy(ServerId server_id) {
  Copy& copy = copies_[server_id];
  copy.is_outdated = true;
  if (!std::exchange(copy.is_sending, true)) scope_.spawn(send_list(server_id));
}

Task<> ServerListCopies::send_list(ServerId server_id) {
  while (copies_[server_id].is_outdated) {
    co_await sleep_for(term_.runtime, request_.servers().members_size() * kDelayPerMember);
    copies_[server_id].is_outdated = false;
    const RegisteredServer& server = servers_.get_server(server_id);
    if (!server.is_connected()) break;
    const rpc::ChannelPointer channel = server.channel;
    const auto response = co_await channel->call<pb::SaveServerList>(request_, kCallTimeout);
    if (response) continue;
    copies_[server_id].is_outdated = true;
    co_await sleep_for(term_.runtime, kServerListRetryDelay);
  }
  copies_[server_id].is_sending = false;
}

}  // namespace leasefs::metadata
