// `leasefs lost-found`.
#include <absl/strings/ascii.h>
#include <sys/stat.h>

#include "admin/local_destination.h"
#include "cli/cluster_connection.h"
#include "data/restore/diverged_replica.h"
#include "protocol/restore.pb.h"

namespace leasefs::cli {
namespace {

struct LostFoundOptions {
  FileId file_id = 0;
  std::vector<FileId> file_ids;
  std::string path;
};

Json describe_lost_file(const pb::ListLostFiles::Entry& entry) {
  const pb::LostFile& file = entry.file();
  const bool is_in_backup = file.mode() != 0;
  return {{"id", file.file_id()},
          {"cause", absl::AsciiStrToLower(pb::LostFile::Cause_Name(file.cause()))},
          {"size_bytes", entry.size()},
          {"stored_bytes", entry.stored_bytes()},
          {"may_mix_versions", entry.may_mix_versions()},
          {"mode", is_in_backup ? fmt::format("{:04o}", file.mode() & ALLPERMS) : ""},
          {"owner", is_in_backup ? fmt::format("{}:{}", file.user_id(), file.group_id()) : ""},
          {"path", file.path()}};
}

Status list_lost_files(ClusterConnection& cluster, const LostFoundOptions& /*options*/) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  Json files = Json::array();
  for (pb::ListLostFiles::Request request;;) {
    ASSIGN_OR_RETURN(const auto page, admin_client->call<pb::ListLostFiles>(request));
    if (page.entries().empty()) break;
    for (const auto& entry : page.entries()) files.push_back(describe_lost_file(entry));
    request.set_start_after(page.entries().rbegin()->file().file_id());
  }
  cluster.print_result({{"file_count", files.size()}, {"files", files}});
  return {};
}

Status recover_lost_file(ClusterConnection& cluster, const LostFoundOptions& options) {
  ASSIGN_OR_RETURN(const auto path, cluster.resolve_path(options.path, FinalSymlink::kKeep));
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  pb::RecoverLostFile::Request request;
  request.set_file_id(options.file_id);
  *request.mutable_location() = path.location;
  RETURN_IF_ERROR(
      admin::add_error_subject(options.path, admin_client->call<pb::RecoverLostFile>(request)));
  cluster.print_json_result({{"id", options.file_id}, {"path", options.path}});
  return {};
}

Status remove_lost_files(ClusterConnection& cluster, const LostFoundOptions& options) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  for (const FileId file_id : options.file_ids) {
    pb::RemoveLostFile::Request request;
    request.set_file_id(file_id);
    RETURN_IF_ERROR(admin_client->call<pb::RemoveLostFile>(request));
  }
  cluster.print_json_result({{"removed_count", options.file_ids.size()}});
  return {};
}

struct ExportOptions {
  std::vector<std::filesystem::path> log_paths;
  std::filesystem::path output_path;
  bool is_json = false;
};

Status export_diverged_replicas(const ExportOptions& options) {
  if (std::error_code error; std::filesystem::exists(options.output_path, error)) {
    return make_system_error(EEXIST, "create " + options.output_path.native());
  }
  ASSIGN_OR_RETURN(const auto output,
                   admin::LocalDestination::open(options.output_path, S_IRUSR | S_IWUSR));
  ASSIGN_OR_RETURN(const auto stripes, data::group_diverged_logs(options.log_paths));
  uint64_t total_bytes = 0;
  for (const data::DivergedLogs& logs : stripes) {
    ASSIGN_OR_RETURN(const uint64_t byte_count,
                     data::export_diverged_stripe(
                         logs, options.output_path.parent_path() / admin::make_temporary_name(),
                         output->get_descriptor()));
    total_bytes += byte_count;
  }
  RETURN_IF_ERROR(output->save_content());
  RETURN_IF_ERROR(output->commit());
  print_result({{"stripe_count", stripes.size()}, {"stored_bytes", total_bytes}}, options.is_json);
  return {};
}

void add_export_command(CLI::App& group) {
  const auto options = std::make_shared<ExportOptions>();
  CLI::App& command = *group.add_subcommand(
      "export", "Write the bytes of diverged replicas to a local file; it needs no server");
  command
      .add_option("LOG", options->log_paths,
                  "The diverged-*.log of each stripe of one file, or those of its shards")
      ->required();
  command.add_option("--output", options->output_path, "A new file; other stripes are holes")
      ->required();
  command.add_flag("--json", options->is_json, "Print the result as JSON");
  set_action(command, [options] { return export_diverged_replicas(*options); });
}

}  // namespace

void add_lost_found_commands(CLI::App& app) {
  CLI::App& group =
      *app.add_subcommand("lost-found", "Handle the files that a restore has set aside");
  group.require_subcommand(1);
  add_client_command(group, "list", "List the files that did not match the backup",
                     list_lost_files);
  auto recover = add_client_command(
      group, "recover", "Give a file a name; it belongs to root, with mode 0600, and is incomplete",
      recover_lost_file);
  recover.command.add_option("ID", recover.options.file_id, "From `lost-found list`")->required();
  recover.command.add_option("PATH", recover.options.path, "The new name")->required();
  auto remove = add_client_command(group, "remove", "Delete files for good", remove_lost_files);
  remove.command.add_option("ID", remove.options.file_ids, "From `lost-found list`")->required();
  add_export_command(group);
}

}  // namespace leasefs::cli
