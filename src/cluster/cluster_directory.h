// The configuration files of a local cluster. cluster.toml holds what new nodes need; the
// config.toml of a node is written once, and may be edited afterwards.
#pragma once

#include <toml++/toml.h>

#include <map>
#include <variant>
#include <vector>

#include "cluster/node.h"
#include "common/encryption.h"

namespace leasefs::cluster {

inline constexpr size_t kDefaultMetadataServerCount = 3;

// Keys and values for a node's config.toml.
using NodeSettings = std::map<std::string, std::variant<std::string, bool>>;

// A count of 0 means the default, or whatever an existing cluster has.
struct ClusterShape {
  size_t data_server_count = 0;
  size_t metadata_server_count = 0;
  NodeSettings metadata_settings;
  NodeSettings data_settings;
  NodeSettings client_settings;
};

class ClusterDirectory {
 public:
  static Result<ClusterDirectory> open_existing(const std::filesystem::path& path);
  // Adds the data servers that an existing cluster lacks, and fails if `shape` otherwise differs.
  static Result<ClusterDirectory> open_or_create(const std::filesystem::path& path,
                                                 const ClusterShape& shape);

  // Does nothing for those that exist.
  Status add_data_servers(const std::vector<Node>& nodes);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  // Ordered by kind and index.
  [[nodiscard]] std::vector<Node> list_nodes() const;
  [[nodiscard]] std::vector<std::string> get_metadata_addresses() const;
  // For an etcd member, its client address.
  [[nodiscard]] Result<std::string> get_listen_address(const Node& node) const;
  // From the configuration of mds0, which the user may have changed since the creation.
  [[nodiscard]] Result<Encryption> read_encryption() const;

 private:
  explicit ClusterDirectory(const std::filesystem::path& path)
      : path_(std::filesystem::absolute(path)) {}

  Status load_state();
  Status save_state();
  Status create_cluster(const ClusterShape& shape);
  Status create_etcd_members();
  Status create_metadata_servers(size_t count);
  Status check_shape(const ClusterShape& shape) const;
  Result<std::string> allocate_address();
  // Adds the settings that every server has.
  Result<toml::table> make_server_config(const Node& node, std::string_view settings_key);

  std::filesystem::path path_;
  toml::table state_;
};

}  // namespace leasefs::cluster
