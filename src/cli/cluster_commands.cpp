// `leasefs cluster up`, `down` and `start`.
#include <algorithm>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/settings.h"
#include "cluster/local_cluster.h"
#include "metadata/metadata_server.h"
#include "protocol/server_ring.h"

namespace leasefs::cli {
namespace {

struct ClusterOptions {
  std::string directory;
  cluster::ClusterShape shape;
  std::string node_name;
  bool is_json = false;
};

CLI::App& add_cluster_command(CLI::App& group, const std::string& name,
                              const std::string& description, ClusterOptions& options) {
  CLI::App& command = *group.add_subcommand(name, description);
  command.add_option("--dir", options.directory, "Directory of the cluster")->required();
  return command;
}

// Copies the flag's text into a node configuration; the server validates it like any other.
template <typename T>
void add_node_option(CLI::App& command, const std::string& key, cluster::NodeSettings& settings,
                     Result<T> (*parse_text)(std::string_view), const std::string& description) {
  std::string flag = "--" + key;
  std::ranges::replace(flag, '_', '-');
  auto store_text = [&settings, key, flag, parse_text](const std::string& text) {
    if (Result<T> value = parse_text(text); !value) {
      throw CLI::ValidationError(flag, value.error().message);
    }
    settings[key] = text;
  };
  command.add_option_function<std::string>(flag, store_text, description);
}

void add_shape_options(CLI::App& up, cluster::ClusterShape& shape) {
  up.add_option("--data-servers", shape.data_server_count, "Number of data servers")
      ->check(CLI::Range(size_t{1}, cluster::kMaxDataServerCount));
  up.add_option("--metadata-servers", shape.metadata_server_count, "Number of metadata servers")
      ->check(CLI::Range(1, 9))
      ->default_str(std::to_string(cluster::kDefaultMetadataServerCount));
  cluster::NodeSettings& metadata = shape.metadata_settings;
  add_node_option(up, "lease", metadata, parse_duration,
                  "Validity of tickets; in a new cluster also the default of --eviction-timeout");
  add_node_option(up, "eviction_timeout", metadata, parse_duration, "See metadata-server");
  add_node_option(up, "failure_timeout", metadata, parse_duration, "See metadata-server");
  add_node_option(up, "repair_delay", metadata, parse_duration, "See metadata-server");
  add_node_option(up, "move_delay", metadata, parse_duration, "See metadata-server");
  add_node_option(up, "mirrors", metadata, parse_size, "See metadata-server");
  add_node_option(up, "stripe_unit", metadata, parse_size, "See metadata-server");
  add_node_option(up, "snapshot_entries", metadata, parse_size, "See metadata-server");
  add_node_option(up, "capacity", shape.data_settings, parse_size, "Capacity of each data server");
  add_node_option(up, "io_threads", shape.data_settings, parse_size, "See data-server");
  up.add_option_function<bool>(
      "--direct-writes", [&shape](bool value) { shape.data_settings["direct_writes"] = value; },
      "See data-server");
  const auto store_trust = [&shape](ClockTrust trust) {
    cluster::NodeSettings::mapped_type value = "auto";
    if (trust != ClockTrust::kAuto) value = trust == ClockTrust::kTrue;
    for (auto* settings :
         {&shape.metadata_settings, &shape.data_settings, &shape.client_settings}) {
      (*settings)["trust_clock"] = value;
    }
  };
  add_clock_trust_option(up, "--trust-clock", store_trust,
                         "For servers and clients; see data-server");
  const auto store_encryption = [&shape](Encryption encryption) {
    for (auto* settings :
         {&shape.metadata_settings, &shape.data_settings, &shape.client_settings}) {
      (*settings)["encryption"] = std::string(get_encryption_name(encryption));
    }
  };
  add_encryption_option(up, "--encryption", store_encryption,
                        "For all connections; none by default");
}

// Each server of a local cluster is a failure domain of its own.
Status check_mirror_count(const cluster::ClusterShape& shape) {
  uint64_t mirror_count = metadata::MetadataServerOptions().mirror_count;
  if (const auto setting = shape.metadata_settings.find("mirrors");
      setting != shape.metadata_settings.end()) {
    ASSIGN_OR_RETURN(mirror_count, parse_size(std::get<std::string>(setting->second)));
    RETURN_IF_ERROR(check_range("mirrors", mirror_count, 1, kMaxMirrorCount));
  }
  if (shape.data_server_count == 0 || shape.data_server_count >= mirror_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{0} mirrors need {0} data servers; use --data-servers {0} or --mirrors {1}",
                    mirror_count, shape.data_server_count);
}

Status start_cluster(ClusterOptions options) {
  std::string config = (std::filesystem::absolute(options.directory) / "client.toml").string();
  if (!std::filesystem::exists(config)) {
    RETURN_IF_ERROR(check_mirror_count(options.shape));
    cluster::NodeSettings& settings = options.shape.metadata_settings;
    if (settings.contains("lease")) settings.try_emplace("eviction_timeout", settings.at("lease"));
  }
  RETURN_IF_ERROR(cluster::start_cluster(options.directory, options.shape));
  if (options.is_json) {
    print_result({{"config", config}}, /*is_json=*/true);
  } else {
    fmt::print("The cluster is ready. Set LEASEFS_CONFIG={}\n", config);
  }
  return {};
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  auto options = std::make_shared<ClusterOptions>();
  CLI::App& group = *app.add_subcommand("cluster", "Run a whole cluster on this machine");
  group.require_subcommand(1);

  CLI::App& up = add_cluster_command(
      group, "up", "Create a cluster, or start the nodes that are not running", *options);
  add_shape_options(up, options->shape);
  up.add_flag("--json", options->is_json, "Print the result as JSON");
  set_action(up, [options] { return start_cluster(*options); });

  CLI::App& down = add_cluster_command(group, "down", "Stop every node; keep the data", *options);
  set_action(down, [options] { return cluster::stop_cluster(options->directory); });

  CLI::App& start =
      add_cluster_command(group, "start", "Start one node, or add a data server", *options);
  start.add_option("NODE", options->node_name, "Such as ds8, mds0 or etcd2")->required();
  set_action(start,
             [options] { return cluster::start_node(options->directory, options->node_name); });
}

}  // namespace leasefs::cli
