// `leasefs key`.
#include "cli/cluster_connection.h"
#include "protocol/key_policy.pb.h"
#include "rpc/key_name.h"

namespace leasefs::cli {
namespace {

struct KeyOptions {
  std::string key;
  std::string root_squash;
};

Result<std::string> resolve_key_name(ClusterConnection& cluster, const std::string& key) {
  if (!key.ends_with(".key") && key.find('/') == std::string::npos) return key;
  ASSIGN_OR_RETURN(const rpc::Key loaded, rpc::load_key(key));
  ASSIGN_OR_RETURN(const auto* config, cluster.get_config());
  if (loaded.server_public_key != config->key.server_public_key) {
    return make_error(ErrorCode::kInvalidArgument, "{} is a key of another cluster than that of {}",
                      key, config->path.native());
  }
  return rpc::format_key_name(loaded.role, loaded.user_id, loaded.serial);
}

Json describe_key(const pb::KeyStatus& key) {
  return {
      {"name", key.name()}, {"is_revoked", key.is_revoked()}, {"root_squash", key.squashes_root()}};
}

Status set_policy(ClusterConnection& cluster, const KeyOptions& options,
                  pb::SetKeyPolicy::Request request) {
  ASSIGN_OR_RETURN(*request.mutable_name(), resolve_key_name(cluster, options.key));
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  ASSIGN_OR_RETURN(const auto reply, admin_client->call<pb::SetKeyPolicy>(request));
  Json result = describe_key(reply.key());
  if (request.is_revoked()) result["evicted_count"] = reply.evicted_count();
  cluster.print_result(result);
  return {};
}

template <bool kIsRevoked>
Status set_revocation(ClusterConnection& cluster, const KeyOptions& options) {
  pb::SetKeyPolicy::Request request;
  request.set_is_revoked(kIsRevoked);
  return set_policy(cluster, options, request);
}

Status set_root_squash(ClusterConnection& cluster, const KeyOptions& options) {
  pb::SetKeyPolicy::Request request;
  request.set_squashes_root(options.root_squash == "on");
  return set_policy(cluster, options, request);
}

Status list_keys(ClusterConnection& cluster, const KeyOptions& /*options*/) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  ASSIGN_OR_RETURN(const auto reply, admin_client->call<pb::ListKeys>({}));
  Json keys = Json::array();
  for (const pb::KeyStatus& key : reply.keys()) {
    keys.push_back(describe_key(key));
    keys.back()["client_count"] = key.client_count();
  }
  cluster.print_result({{"keys", std::move(keys)}});
  return {};
}

ClientCommand<KeyOptions> add_key_argument(ClientCommand<KeyOptions> target) {
  target.command
      .add_option("KEY", target.options.key, "Key file, or a name such as client-2 or user-1000")
      ->required();
  return target;
}

}  // namespace

void add_key_commands(CLI::App& app) {
  CLI::App& key = *app.add_subcommand("key", "Revoke or restrict single keys");
  key.require_subcommand(1);
  add_client_command(key, "list", "List the keys that have a policy or clients", list_keys);
  add_key_argument(add_client_command(key, "revoke", "Refuse a key, and evict its clients",
                                      set_revocation<true>));
  add_key_argument(
      add_client_command(key, "unrevoke", "Accept a revoked key again", set_revocation<false>));
  auto set = add_key_argument(add_client_command(key, "set", "Restrict a key", set_root_squash));
  set.command
      .add_option("--root-squash", set.options.root_squash,
                  "Treat user 0 and group 0 as 65534 (nobody)")
      ->check(CLI::IsMember({"on", "off"}))
      ->required();
}

}  // namespace leasefs::cli
