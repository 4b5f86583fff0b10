#include "cluster/cluster_directory.h"

#include <algorithm>
#include <sstream>

#include "cluster/key_directory.h"
#include "cluster/loopback.h"
#include "etcd/member/member.h"
#include "system/files.h"

namespace leasefs::cluster {
namespace {

namespace fs = std::filesystem;

constexpr size_t kEtcdMemberCount = 3;
constexpr const char* kStateFile = "cluster.toml";
constexpr const char* kLockFile = "cluster.lock";

Result<toml::table> read_table(const fs::path& path) {
  ASSIGN_OR_RETURN(std::string text, system::read_file(path));
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path.string(),
                      error.source().begin.line, error.description());
  }
}

// Not synced: with 200 data servers, that would dominate the start-up time.
Status write_table(const fs::path& path, const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::none) << '\n';
  fs::create_directories(path.parent_path());
  return system::replace_file(path, text.str(), system::Durability::kCached);
}

toml::table convert_to_table(const NodeSettings& settings) {
  toml::table table;
  for (const auto& setting : settings) {
    std::visit([&](const auto& value) { table.insert(setting.first, value); }, setting.second);
  }
  return table;
}

}  // namespace

Result<ClusterDirectory> ClusterDirectory::open_existing(const fs::path& path) {
  ClusterDirectory cluster(path);
  RETURN_IF_ERROR(cluster.load_state());
  return cluster;
}

Result<ClusterDirectory> ClusterDirectory::open_or_create(const fs::path& path,
                                                          const ClusterShape& shape) {
  ClusterDirectory cluster(path);
  if (shape.data_server_count == 0 && !fs::exists(path / kStateFile)) {
    return make_error(ErrorCode::kInvalidArgument, "a new cluster requires --data-servers");
  }
  fs::create_directories(path);
  {
    ASSIGN_OR_RETURN(system::FileLock lock, system::FileLock::acquire(path / kLockFile));
    if (!fs::exists(path / kStateFile)) RETURN_IF_ERROR(cluster.create_cluster(shape));
    RETURN_IF_ERROR(cluster.load_state());
  }
  RETURN_IF_ERROR(cluster.check_shape(shape));
  std::vector<Node> nodes;
  nodes.reserve(shape.data_server_count);
  for (size_t index = 0; index < shape.data_server_count; ++index) {
    nodes.emplace_back(cluster.path_, NodeKind::kDataServer, index);
  }
  RETURN_IF_ERROR(cluster.add_data_servers(nodes));
  return cluster;
}

// The ports are recorded as used before any configuration names them.
Status ClusterDirectory::add_data_servers(const std::vector<Node>& nodes) {
  ASSIGN_OR_RETURN(system::FileLock lock, system::FileLock::acquire(path_ / kLockFile));
  RETURN_IF_ERROR(load_state());
  std::map<fs::path, toml::table> configs;
  for (const Node& node : nodes) {
    if (fs::exists(node.get_config_path())) continue;
    ASSIGN_OR_RETURN(toml::table config, make_server_config(node, "data_settings"));
    ASSIGN_OR_RETURN(const Encryption encryption, read_encryption());
    config.erase("encryption");
    if (encryption != Encryption::kNone)
      config.insert("encryption", get_encryption_name(encryption));
    config.insert("data_dir", "data");
    config.insert("failure_domain", node.get_name());
    config.insert("metadata_servers", state_["metadata_servers"]);
    configs[node.get_config_path()] = std::move(config);
  }
  if (!configs.empty()) RETURN_IF_ERROR(save_state());
  for (const auto& [path, config] : configs) RETURN_IF_ERROR(write_table(path, config));
  return {};
}

std::vector<Node> ClusterDirectory::list_nodes() const {
  std::vector<Node> nodes;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    Result<Node> node = Node::parse_name(path_, entry.path().filename().string());
    if (node && fs::exists(node->get_config_path())) nodes.push_back(*node);
  }
  std::ranges::sort(nodes, {},
                    [](const Node& node) { return std::pair(node.get_kind(), node.get_index()); });
  return nodes;
}

std::vector<std::string> ClusterDirectory::get_metadata_addresses() const {
  std::vector<std::string> addresses;
  for (size_t index = 0; auto address = state_["metadata_servers"][index]; ++index) {
    addresses.emplace_back(address.value_or(""));
  }
  return addresses;
}

Result<std::string> ClusterDirectory::get_listen_address(const Node& node) const {
  if (node.get_kind() == NodeKind::kEtcd) {
    return state_["etcd_endpoints"][node.get_index()].value_or("");
  }
  ASSIGN_OR_RETURN(toml::table config, read_table(node.get_config_path()));
  return config["listen_address"].value_or("");
}

Result<Encryption> ClusterDirectory::read_encryption() const {
  const fs::path path = Node(path_, NodeKind::kMetadataServer, 0).get_config_path();
  ASSIGN_OR_RETURN(const toml::table config, read_table(path));
  return parse_encryption(config["encryption"].value_or("none")).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("{}: encryption: {}", path.string(), error.message)};
  });
}

Status ClusterDirectory::load_state() {
  if (!fs::exists(path_ / kStateFile)) {
    return make_error(ErrorCode::kNotFound, "{} holds no cluster: {} is missing", path_.string(),
                      kStateFile);
  }
  ASSIGN_OR_RETURN(state_, read_table(path_ / kStateFile));
  return {};
}

Status ClusterDirectory::save_state() {
  return write_table(path_ / kStateFile, state_);
}

// The state file comes last, so an interrupted creation starts over.
Status ClusterDirectory::create_cluster(const ClusterShape& shape) {
  state_ = toml::table{{"host", generate_loopback_host()},
                       {"metadata_settings", convert_to_table(shape.metadata_settings)},
                       {"data_settings", convert_to_table(shape.data_settings)}};
  RETURN_IF_ERROR(create_missing_keys(path_));
  RETURN_IF_ERROR(create_etcd_members());
  size_t count = shape.metadata_server_count;
  RETURN_IF_ERROR(create_metadata_servers(count == 0 ? kDefaultMetadataServerCount : count));
  for (auto [file, key_file] :
       {std::pair("client.toml", "operator.key"), std::pair("user.toml", "client.key")}) {
    toml::table config = convert_to_table(shape.client_settings);
    config.insert("metadata_servers", state_["metadata_servers"]);
    config.insert("key_file", key_file);
    RETURN_IF_ERROR(write_table(path_ / file, config));
  }
  return save_state();
}

Status ClusterDirectory::create_etcd_members() {
  std::vector<Node> nodes;
  toml::array members;
  toml::array endpoints;
  for (size_t index = 0; index < kEtcdMemberCount; ++index) {
    const Node& node = nodes.emplace_back(path_, NodeKind::kEtcd, index);
    ASSIGN_OR_RETURN(std::string client_address, allocate_address());
    ASSIGN_OR_RETURN(std::string peer_address, allocate_address());
    members.push_back(node.get_name() + "=" + client_address +
                      peer_address.substr(peer_address.rfind(':')));
    endpoints.push_back(client_address);
  }
  state_.insert("etcd_endpoints", endpoints);
  for (const Node& node : nodes) {
    toml::table config{{"name", node.get_name()},
                       {"members", members},
                       {"data_dir", "data"},
                       {"key_file", "../server.key"}};
    if (const auto encryption = state_["metadata_settings"]["encryption"])
      config.insert("encryption", encryption);
    RETURN_IF_ERROR(write_table(node.get_config_path(), config));
    RETURN_IF_ERROR(etcd::initialize_directory(node.get_data_path()));
  }
  return {};
}

Status ClusterDirectory::create_metadata_servers(size_t count) {
  toml::array addresses;
  for (size_t index = 0; index < count; ++index) {
    Node node(path_, NodeKind::kMetadataServer, index);
    ASSIGN_OR_RETURN(toml::table config, make_server_config(node, "metadata_settings"));
    config.insert("etcd_endpoints", state_["etcd_endpoints"]);
    addresses.push_back(config["listen_address"]);
    RETURN_IF_ERROR(write_table(node.get_config_path(), config));
  }
  state_.insert("metadata_servers", addresses);
  return {};
}

Status ClusterDirectory::check_shape(const ClusterShape& shape) const {
  size_t count = get_metadata_addresses().size();
  if (shape.metadata_server_count != 0 && shape.metadata_server_count != count) {
    return make_error(ErrorCode::kInvalidArgument, "the existing cluster has {} metadata servers",
                      count);
  }
  for (const auto& [group, settings] : {std::pair("metadata_settings", shape.metadata_settings),
                                        std::pair("data_settings", shape.data_settings)}) {
    toml::table requested = convert_to_table(settings);
    for (const auto& setting : settings) {
      if (state_[group][setting.first] == std::as_const(requested)[setting.first]) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "the existing cluster was created with another value of {}; to change it, "
                        "edit NODE/config.toml in {}",
                        setting.first, path_.string());
    }
  }
  return {};
}

Result<std::string> ClusterDirectory::allocate_address() {
  std::string host = state_["host"].value_or("");
  uint64_t next_port = state_["next_port"].value_or(kFirstPort);
  ASSIGN_OR_RETURN(uint64_t port, allocate_port(host, next_port));
  state_.insert_or_assign("next_port", static_cast<int64_t>(next_port));
  return fmt::format("{}:{}", host, port);
}

Result<toml::table> ClusterDirectory::make_server_config(const Node& node,
                                                         std::string_view settings_key) {
  const toml::table* settings = state_[settings_key].as_table();
  toml::table config = settings != nullptr ? *settings : toml::table();
  config.insert("name", node.get_name());
  config.insert("key_file", "../server.key");
  for (const char* key : {"listen_address", "metrics_address"}) {
    ASSIGN_OR_RETURN(std::string address, allocate_address());
    config.insert(key, address);
  }
  return config;
}

}  // namespace leasefs::cluster
