// `leasefs qos`.
#include "cli/cluster_connection.h"
#include "protocol/qos.pb.h"
#include "system/users.h"

namespace leasefs::cli {
namespace {

constexpr uint64_t kUnchangedRate = UINT64_MAX;

struct QosOptions {
  std::optional<std::string> user;
  std::string job;
  std::optional<uint32_t> weight;
  uint64_t max_bytes_per_second = 0;
};

Json describe_rule(const pb::QosRule& rule, bool is_json) {
  const Json absent = is_json ? Json() : Json("-");
  Json result{{"kind", "job"}, {"name", rule.job()}, {"id", absent}};
  if (rule.has_user_id()) {
    result["kind"] = "user";
    result["name"] =
        system::look_up_user_name(rule.user_id()).value_or(std::to_string(rule.user_id()));
    result["id"] = rule.user_id();
  }
  result["weight"] = rule.weight();
  result["max_rate_bytes"] =
      rule.max_bytes_per_second() != 0 ? Json(rule.max_bytes_per_second()) : absent;
  return result;
}

Status set_qos_rule(ClusterConnection& cluster, const QosOptions& options) {
  pb::SetQos::Request request;
  pb::QosRule& rule = *request.mutable_rule();
  if (options.user) {
    ASSIGN_OR_RETURN(const uint32_t user_id, system::resolve_user(*options.user));
    rule.set_user_id(user_id);
  } else {
    rule.set_job(options.job);
  }
  if (options.weight) rule.set_weight(*options.weight);
  if (options.max_bytes_per_second != kUnchangedRate) {
    rule.set_max_bytes_per_second(options.max_bytes_per_second);
  }
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  ASSIGN_OR_RETURN(const auto reply, admin_client->call<pb::SetQos>(request));
  cluster.print_result(describe_rule(reply.rule(), cluster.is_json()));
  return {};
}

Status show_qos_rules(ClusterConnection& cluster, const QosOptions& /*options*/) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  ASSIGN_OR_RETURN(const auto reply, admin_client->call<pb::GetQos>({}));
  Json rules = Json::array();
  for (const pb::QosRule& rule : reply.rules()) {
    rules.push_back(describe_rule(rule, cluster.is_json()));
  }
  cluster.print_result({{"rules", std::move(rules)}});
  return {};
}

}  // namespace

void add_qos_commands(CLI::App& app) {
  CLI::App& qos = *app.add_subcommand("qos", "Shares and rate limits of users and jobs");
  qos.require_subcommand(1);

  auto set =
      add_client_command(qos, "set", "Set a weight or a limit; the other one stays", set_qos_rule);
  CLI::Option_group& subject = *set.command.add_option_group("Subject");
  subject.require_option(1, 1);
  subject.add_option("--user", set.options.user, "Name or id");
  subject.add_option("--job", set.options.job, "As in `leasefs top --by job`");
  CLI::App& values = *set.command.add_option_group("Values");
  values.require_option(1, 2);
  values.add_option("--weight", set.options.weight,
                    "The share of each job on a busy server, from 1, the default, to 1000");
  add_size_option(values, "--max-rate", set.options.max_bytes_per_second,
                  "Bytes per second that all its programs read and write; 0 for no limit");
  // After the option has recorded its default for --help.
  set.options.max_bytes_per_second = kUnchangedRate;

  add_client_command(qos, "show", "Show the weights and limits that are set", show_qos_rules);
}

}  // namespace leasefs::cli
