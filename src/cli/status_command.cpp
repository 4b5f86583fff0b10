// `leasefs status`.
#include "cli/cluster_connection.h"
#include "cli/status_description.h"

namespace leasefs::cli {
namespace {

struct StatusOptions {
  bool list_clients = false;
  bool is_check = false;
};

Json describe_disk(const pb::DiskStatus& disk) {
  return {{"path", disk.path()},
          {"state", format_enumerator(pb::DiskState_Name(disk.state()))},
          {"used_bytes", disk.used_bytes()},
          {"free_bytes", disk.free_bytes()},
          {"capacity_bytes", disk.capacity_bytes()},
          {"replica_count", disk.replica_count()},
          {"error_count", disk.error_count()},
          {"problem", disk.problem()}};
}

// A table cannot nest, so the text lists the disks of servers with several in a table of their own.
void add_disks(const pb::DataServerStatus& server, bool is_json, Json& row, Json& disk_table) {
  if (is_json) row["disks"] = Json::array();
  for (const pb::DiskStatus& disk : server.disks()) {
    if (is_json) {
      row["disks"].push_back(describe_disk(disk));
    } else if (server.disks_size() > 1) {
      disk_table.emplace_back(Json{{"server", server.name()}}).update(describe_disk(disk));
    }
  }
}

void add_capacity(const pb::GetStatus::Reply& status, Json& result) {
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t free_bytes = 0;
  for (const pb::DataServerStatus& server : status.data_servers()) {
    if (server.state() == "drained") continue;
    capacity_bytes += server.capacity_bytes();
    used_bytes += server.used_bytes();
    if (server.state() == "up") free_bytes += server.free_bytes();
  }
  result.update(
      {{"capacity_bytes", capacity_bytes}, {"used_bytes", used_bytes}, {"free_bytes", free_bytes}});
}

void add_metadata_nodes(const pb::GetStatus::Reply& status, Json& result) {
  Json& servers = result["metadata_servers"] = Json::array();
  for (const pb::MetadataServerStatus& server : status.metadata_servers()) {
    servers.push_back(
        {{"name", server.name()}, {"state", server.state()}, {"version", server.version()}});
  }
  Json& members = result["etcd_members"] = Json::array();
  for (const pb::EtcdMemberStatus& member : status.etcd_members()) {
    members.push_back({{"etcd_member", member.address()},
                       {"state", member.state()},
                       {"version", member.version()},
                       {"problem", member.problem()}});
  }
}

Json describe_status(const ClusterConnection& cluster, const StatusOptions& options,
                     const pb::GetStatus::Reply& status) {
  Json result = describe_cluster(status);
  result["unreadable_stripe_count"] = status.unreadable_stripe_count();
  add_capacity(status, result);
  const Json no_backup = cluster.is_json() ? Json() : Json("no backup is known");
  result["backup_age_s"] =
      status.has_backup_age_ns() ? Json(Duration(status.backup_age_ns()) / 1s) : no_backup;
  add_metadata_nodes(status, result);
  result["data_servers"] = Json::array();
  Json disk_table = Json::array();
  for (const pb::DataServerStatus& server : status.data_servers()) {
    Json& row = result["data_servers"].emplace_back(describe_server(server));
    row["logical_bytes"] = server.logical_bytes();
    row["address"] = server.address();
    row["failure_domain"] = server.failure_domain();
    row["version"] = server.version();
    row["maintenance_s"] = convert_to_seconds(Duration(server.maintenance_remaining_ns()));
    row["problem"] = server.problem();
    add_disks(server, cluster.is_json(), row, disk_table);
  }
  if (!disk_table.empty()) result["disks"] = std::move(disk_table);
  if (options.list_clients) result["clients"] = Json::array();
  for (const pb::ClientStatus& client : status.clients()) {
    result["clients"].push_back({{"client_id", client.client_id()},
                                 {"name", client.name()},
                                 {"layout_count", client.layout_count()},
                                 {"has_reclaimed", client.has_reclaimed()}});
  }
  return result;
}

pb::Severity get_health(const pb::GetStatus::Reply& status) {
  return status.problems().empty() ? pb::SEVERITY_OK : status.problems(0).severity();
}

// Prints the health and the problems of `status`, and then `details`.
void print_status(const ClusterConnection& cluster, const pb::GetStatus::Reply& status,
                  const Json& details) {
  const std::string health = format_enumerator(pb::Severity_Name(get_health(status)));
  Json result{{"health", health}, {"problems", Json::array()}};
  std::string text = fmt::format("health: {}\n", health);
  for (const pb::HealthProblem& problem : status.problems()) {
    const std::string severity = format_enumerator(pb::Severity_Name(problem.severity()));
    result["problems"].push_back(
        {{"kind", problem.kind()}, {"severity", severity}, {"description", problem.description()}});
    text += fmt::format("  {}: {}\n", severity, escape_text(problem.description()));
  }
  if (!cluster.is_json()) {
    return print_text(details.empty() ? text : text + "\n" + format_as_text(details));
  }
  result.update(details);
  cluster.print_result(result);
}

Status show_status(ClusterConnection& cluster, const StatusOptions& options) {
  Result<pb::GetStatus::Reply> status = cluster.get_admin_client().and_then(
      [&](admin::AdminClient* client) { return client->get_status(options.list_clients); });
  if (!status && !options.is_check) return tl::unexpected(status.error());
  Json details = Json::object();
  if (!status) {
    pb::HealthProblem problem;
    problem.set_kind("no_status");
    problem.set_severity(pb::SEVERITY_ERROR);
    problem.set_description(status.error().message);
    status = pb::GetStatus::Reply();
    *status->add_problems() = std::move(problem);
  } else if (cluster.is_json() || !options.is_check) {
    details = describe_status(cluster, options, *status);
  }
  print_status(cluster, *status, details);
  if (options.is_check && !status->problems().empty()) throw CLI::RuntimeError(get_health(*status));
  return {};
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto status = add_client_command(app, "status", "Show the state of the cluster", show_status);
  status.command.add_flag("--clients", status.options.list_clients, "Also list the clients");
  status.command.add_flag("--check", status.options.is_check,
                          "Exit with 0, 1 or 2 for the health ok, warning or error");
}

}  // namespace leasefs::cli
