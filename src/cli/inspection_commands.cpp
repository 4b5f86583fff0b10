// `leasefs layout` and `fsck`.
#include "admin/consistency_check.h"
#include "cli/inspected_path.h"
#include "cli/status_description.h"
#include "protocol/placement.h"

namespace leasefs::cli {
namespace {

struct InspectionOptions {
  std::string path = "/";
};

Json describe_stripes(const Placement& placement, const pb::FileView& view,
                      const pb::GetServers::Reply& server_map) {
  std::map<ServerId, std::string> names;
  for (const auto& server : server_map.servers()) names[server.server_id()] = server.name();
  Json rows = Json::array();
  for (const StripePlacement& stripe : placement.stripes) {
    const int index = rows.size();
    Json row{{"stripe", index},
             {"version", index < view.stripe_versions_size() ? view.stripe_versions(index) : 0}};
    for (const auto& [server_id, state, shard_index] : stripe.replicas) {
      row["servers"].push_back(names[server_id]);
      row["states"].push_back(format_enumerator(pb::ReplicaState_Name(state)));
      if (placement.scheme.is_erasure_coded()) row["shard_indexes"].push_back(shard_index);
    }
    rows.push_back(std::move(row));
  }
  return rows;
}

Json describe_holder(const pb::LayoutHolder& holder) {
  Json segments = Json::array();
  for (const pb::Segment& segment : holder.segments()) {
    const uint64_t end = segment.range().end();
    segments.push_back(fmt::format("{} {}-{}", format_enumerator(pb::Iomode_Name(segment.iomode())),
                                   segment.range().offset(),
                                   end == kMaxFileSize ? "end" : std::to_string(end)));
  }
  return {{"client_id", holder.client_id()},
          {"client_name", holder.client_name()},
          {"layout_id", holder.layout_id()},
          {"segments", segments}};
}

Status show_layout(ClusterConnection& cluster, const InspectionOptions& options) {
  ASSIGN_OR_RETURN(const auto entry,
                   InspectedPath::resolve(cluster, options.path, FinalSymlink::kFollow));
  const admin::ClusterPath& path = entry.get_path();
  ASSIGN_OR_RETURN(const auto layout, entry.fetch_layout());
  ASSIGN_OR_RETURN(const Placement placement, decode_placement(layout.placement()));
  ASSIGN_OR_RETURN(const auto server_map, entry.fetch_server_names());
  Json holders = Json::array();
  for (const auto& holder : layout.holders()) holders.push_back(describe_holder(holder));
  const Json redundancy = placement.scheme.is_erasure_coded()
                              ? Json{"erasure_coding", format_erasure_coding(placement.scheme)}
                              : Json{"mirror_count", layout.mirror_count()};
  cluster.print_result({{"path", path.text},
                        {"file_id", layout.attributes().file_id()},
                        {"size", layout.view().size()},
                        {"epoch", placement.epoch},
                        {"stripe_unit", placement.stripe_unit},
                        {"stripe_count", placement.stripes.size()},
                        redundancy,
                        {"compression", format_enumerator(pb::Compression_Name(std::max(
                                            placement.compression, pb::COMPRESSION_AUTO)))},
                        {"stripes", describe_stripes(placement, layout.view(), server_map)},
                        {"holders", holders}});
  return {};
}

Status check_file_system(ClusterConnection& cluster, const InspectionOptions& options) {
  cluster.act_as_superuser();
  ASSIGN_OR_RETURN(const auto path, cluster.resolve_path(options.path, FinalSymlink::kFollow));
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  ASSIGN_OR_RETURN(const auto status, admin_client->get_status());
  const uint64_t total_count = path.text == "/" ? status.inode_count() : 0;
  ProgressBar progress_bar(ProgressBar::Fallback::kPeriodicLines, ProgressBar::Unit::kFiles);
  const auto show_progress = [&](uint64_t count) {
    progress_bar.show_progress("fsck", count, total_count);
  };
  ASSIGN_OR_RETURN(const auto report,
                   admin::check_consistency(*session, *admin_client, path, show_progress));
  progress_bar.clear_line();
  Json problems = Json::array();
  for (const auto& [subject, description] : report.problems) {
    problems.push_back({{"subject", subject}, {"description", description}});
  }
  cluster.print_result({{"file_count", report.file_count},
                        {"replica_count", report.replica_count},
                        {"changing_file_count", report.changing_file_count},
                        {"lost_transaction_paths", report.paths_with_lost_transactions},
                        {"incomplete_paths", report.incomplete_paths},
                        {"problem_count", problems.size()},
                        {"problems", problems}});
  if (problems.empty() && report.incomplete_paths.empty()) return {};
  return make_error(ErrorCode::kCorrupt, "fsck found {} problems and {} incomplete files",
                    problems.size(), report.incomplete_paths.size());
}

}  // namespace

void add_inspection_commands(CLI::App& app) {
  add_status_command(app);
  auto layout =
      add_client_command(app, "layout", "Show a file's placement and layout holders", show_layout);
  layout.command.add_option("PATH", layout.options.path, "File")->required();

  auto fsck = add_client_command(app, "fsck", "Compare the metadata with the stored replicas",
                                 check_file_system);
  fsck.command.add_option("PATH", fsck.options.path, "Directory or file")->capture_default_str();
}

}  // namespace leasefs::cli
