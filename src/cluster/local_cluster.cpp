#include "cluster/local_cluster.h"

#include <algorithm>
#include <csignal>
#include <thread>

#include "common/real_runtime.h"
#include "etcd/member/member.h"
#include "protocol/admin.pb.h"
#include "rpc/metadata_link.h"
#include "rpc/tcp_network.h"

namespace leasefs::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kStartTimeout = 120s;
constexpr Duration kStatusTimeout = 1s;
// How long `start_node` waits for the registration of a data server, which other failures can
// delay.
constexpr Duration kRegistrationTimeout = 2s;
constexpr Duration kGracefulStopTimeout = 15s;
constexpr Duration kKillTimeout = 60s;

// Repeats `check` while it fails with kNotReady; after `timeout`, returns that error.
Status wait_until_ready(Duration timeout, const std::function<Status()>& check) {
  auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    Status status = check();
    if (!has_error(status, ErrorCode::kNotReady)) return status;
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::kTimeout, "after {} s, {}", convert_to_seconds(timeout),
                        status.error().message);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

std::vector<Node> select_nodes(std::vector<Node> nodes, NodeKind kind) {
  std::erase_if(nodes, [kind](const Node& node) { return node.get_kind() != kind; });
  return nodes;
}

Status check_all_running(const std::vector<Node>& nodes) {
  for (const Node& node : nodes) RETURN_IF_ERROR(node.check_running());
  return {};
}

Status wait_until_listening(const ClusterDirectory& cluster, const Node& node) {
  ASSIGN_OR_RETURN(std::string address, cluster.get_listen_address(node));
  return wait_until_ready(kStartTimeout, [&]() -> Status {
    ASSIGN_OR_RETURN(bool is_listening, node.is_listening(address));
    if (is_listening || node.is_waiting_for_members()) return {};
    return make_error(ErrorCode::kNotReady, "{} is still starting; {}", node.get_name(),
                      node.describe_log());
  });
}

Status wait_until_exited(const std::vector<Node>& nodes, Duration timeout) {
  return wait_until_ready(timeout, [&]() -> Status {
    auto node = std::ranges::find_if(nodes, &Node::is_running);
    if (node == nodes.end()) return {};
    return make_error(ErrorCode::kNotReady, "{} has not exited", node->get_name());
  });
}

// The metadata servers stop first, so that they do not start repairs. etcd has synced everything it
// acknowledged, and on SIGTERM would spend seconds handing its leadership to members that stop too.
Status stop_nodes(const std::vector<Node>& nodes) {
  for (NodeKind kind : {NodeKind::kMetadataServer, NodeKind::kDataServer}) {
    for (const Node& node : select_nodes(nodes, kind)) {
      node.send_signal(SIGTERM);
      node.send_signal(SIGCONT);
    }
  }
  for (const Node& node : select_nodes(nodes, NodeKind::kEtcd)) node.send_signal(SIGKILL);
  if (wait_until_exited(nodes, kGracefulStopTimeout)) return {};
  for (const Node& node : nodes) node.send_signal(SIGKILL);
  return wait_until_exited(nodes, kKillTimeout);
}

// Asks the active metadata server about the data servers.
class StatusClient {
 public:
  StatusClient(const rpc::Key& key, Encryption encryption, std::vector<std::string> addresses)
      : network_(rpc::create_tcp_network(runtime_, key, encryption)) {
    runtime_.run_locked([&] {
      link_.emplace(runtime_, *network_, rpc::MetadataLink::Options{std::move(addresses)});
    });
  }
  ~StatusClient() {
    runtime_.run_locked([&] { link_.reset(); });
    runtime_.stop();
  }

  Status check_registered(const std::vector<Node>& nodes) {
    auto reply = runtime_.run_task(link_->call<pb::GetStatus>({}, kStatusTimeout));
    if (!reply) return make_error(ErrorCode::kNotReady, "{}", reply.error().message);
    for (const Node& node : select_nodes(nodes, NodeKind::kDataServer)) {
      auto server =
          std::ranges::find(reply->data_servers(), node.get_name(), &pb::DataServerStatus::name);
      if (server != reply->data_servers().end() && server->state() != "down") continue;
      return make_error(ErrorCode::kNotReady, "{} is not up; {}", node.get_name(),
                        node.describe_log());
    }
    return {};
  }

 private:
  RealRuntime runtime_{1};
  std::unique_ptr<rpc::Network> network_;
  std::optional<rpc::MetadataLink> link_;
};

Status wait_until_registered(const ClusterDirectory& cluster, const std::vector<Node>& nodes,
                             Duration timeout) {
  ASSIGN_OR_RETURN(rpc::Key key, rpc::load_key(cluster.get_path() / "operator.key"));
  ASSIGN_OR_RETURN(const Encryption encryption, cluster.read_encryption());
  StatusClient client(key, encryption, cluster.get_metadata_addresses());
  return wait_until_ready(timeout, [&]() -> Status {
    RETURN_IF_ERROR(check_all_running(nodes));
    return client.check_registered(nodes);
  });
}

// If every member's directory is a copy, the cluster was copied as a whole.
Status accept_copied_members(const std::vector<Node>& members) {
  auto is_copy = [](const Node& member) {
    return !member.is_running() && fs::exists(member.get_data_path() / "member") &&
           !etcd::is_directory_current(member.get_data_path());
  };
  if (!std::ranges::all_of(members, is_copy)) return {};
  for (const Node& member : members) {
    RETURN_IF_ERROR(etcd::mark_directory_current(member.get_data_path()));
  }
  return {};
}

Status start_all_nodes(const ClusterDirectory& cluster, std::vector<Node>& started_nodes) {
  std::vector<Node> nodes = cluster.list_nodes();
  RETURN_IF_ERROR(accept_copied_members(select_nodes(nodes, NodeKind::kEtcd)));
  for (const Node& node : nodes) {
    ASSIGN_OR_RETURN(bool has_started, node.start_process());
    if (has_started) started_nodes.push_back(node);
  }
  for (const Node& node : started_nodes) RETURN_IF_ERROR(wait_until_listening(cluster, node));
  return wait_until_registered(cluster, nodes, kStartTimeout);
}

}  // namespace

Status start_cluster(const fs::path& directory, const ClusterShape& shape) {
  ASSIGN_OR_RETURN(ClusterDirectory cluster, ClusterDirectory::open_or_create(directory, shape));
  std::vector<Node> started_nodes;
  Status status = start_all_nodes(cluster, started_nodes);
  if (!status) std::ignore = stop_nodes(started_nodes);
  return status;
}

Status stop_cluster(const fs::path& directory) {
  ASSIGN_OR_RETURN(ClusterDirectory cluster, ClusterDirectory::open_existing(directory));
  return stop_nodes(cluster.list_nodes());
}

Status start_node(const fs::path& directory, std::string_view name) {
  ASSIGN_OR_RETURN(ClusterDirectory cluster, ClusterDirectory::open_existing(directory));
  ASSIGN_OR_RETURN(Node node, Node::parse_name(cluster.get_path(), name));
  bool is_data_server = node.get_kind() == NodeKind::kDataServer;
  if (is_data_server) RETURN_IF_ERROR(cluster.add_data_servers({node}));
  if (!fs::exists(node.get_config_path())) {
    return make_error(ErrorCode::kNotFound, "{} does not exist; only data servers can be added",
                      name);
  }
  RETURN_IF_ERROR(node.start_process());
  RETURN_IF_ERROR(wait_until_listening(cluster, node));
  if (is_data_server) std::ignore = wait_until_registered(cluster, {node}, kRegistrationTimeout);
  return node.check_running();
}

}  // namespace leasefs::cluster
