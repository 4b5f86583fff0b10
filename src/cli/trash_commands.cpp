// `leasefs trash` and `leasefs undelete`.
#include "admin/trash.h"
#include "cli/cluster_connection.h"

namespace leasefs::cli {
namespace {

struct TrashOptions : admin::UndeleteOptions {
  Duration retention{};
  bool inherits_retention = false;
};

pb::TrashSelection make_selection(const TrashOptions& options) {
  pb::TrashSelection selection;
  selection.set_path(options.path);
  selection.set_entry_id(options.entry_id);
  return selection;
}

Status set_retention(ClusterConnection& cluster, const TrashOptions& options) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  pb::SetTrashRetention::Request request;
  *request.mutable_location() = client::make_location(options.path);
  if (!options.inherits_retention) request.set_retention_ns(options.retention.count());
  RETURN_IF_ERROR(admin::add_error_subject(
      options.path, admin_client->call_with_credentials<pb::SetTrashRetention>(request)));
  pb::TrashSelection selection;
  selection.set_path(options.path + "/");
  selection.set_excludes_descendants(true);
  ASSIGN_OR_RETURN(const auto listing, admin::list_trash(*admin_client, selection));
  cluster.print_result({{"path", listing.canonical_path()},
                        {"retention_s", convert_to_seconds(Duration(listing.retention_ns()))}});
  return {};
}

Status list_entries(ClusterConnection& cluster, const TrashOptions& options) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  ASSIGN_OR_RETURN(const auto listing, admin::list_trash(*admin_client, make_selection(options)));
  Json entries = Json::array();
  for (const pb::TrashEntry& entry : listing.entries()) {
    entries.push_back({{"id", entry.entry_id()},
                       {"type", get_type_name(entry.attributes().mode())},
                       {"size_bytes", entry.attributes().size()},
                       {"owner", entry.attributes().user_id()},
                       {"deleted_by", entry.deleting_user_id()},
                       {"delete_time", format_time(entry.delete_time_ns())},
                       {"expiry_time", format_time(entry.expiry_time_ns())},
                       {"path", entry.path()}});
  }
  Json result{{"retention_s", convert_to_seconds(Duration(listing.retention_ns()))}};
  if (!listing.retention_path().empty()) result["retention_path"] = listing.retention_path();
  result["entry_count"] = entries.size();
  result["entries"] = std::move(entries);
  cluster.print_result(result);
  return {};
}

Status purge_entries(ClusterConnection& cluster, const TrashOptions& options) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  pb::PurgeTrash::Request request;
  *request.mutable_selection() = make_selection(options);
  uint64_t purged_count = 0;
  uint64_t refused_count = 0;
  for (bool has_more = true; has_more;) {
    ASSIGN_OR_RETURN(
        const auto reply,
        admin::add_error_subject(options.path,
                                 admin_client->call_with_credentials<pb::PurgeTrash>(request)));
    purged_count += reply.purged_count();
    refused_count += reply.refused_count();
    has_more = reply.has_next();
    *request.mutable_selection() = reply.next();
  }
  cluster.print_result({{"purged_count", purged_count}, {"refused_count", refused_count}});
  if (refused_count == 0) return {};
  return make_error(ErrorCode::kNotPermitted,
                    "{} entries remain: only the owner of a file or of its directory may purge it",
                    refused_count);
}

Status undelete_entries(ClusterConnection& cluster, const TrashOptions& options) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  ASSIGN_OR_RETURN(const auto report, admin::undelete_tree(*session, *admin_client, options));
  cluster.print_result({{"restored_count", report.restored_count},
                        {"skipped_paths", report.skipped_paths},
                        {"created_paths", report.created_paths},
                        {"failed_count", report.errors.size()}});
  if (!report.errors.empty()) {
    return make_error(ErrorCode::kIo, "{} entries stay in the trash; the first: {}",
                      report.errors.size(), report.errors.front());
  }
  if (report.restored_count > 0 || report.skipped_paths.empty()) return {};
  return make_error(ErrorCode::kExists, "{} exists; choose another name with --to",
                    report.skipped_paths.front());
}

void add_id_option(const ClientCommand<TrashOptions>& target, const std::string& description) {
  target.command.add_option("--id", target.options.entry_id, description)
      ->check(CLI::PositiveNumber);
}

}  // namespace

void add_trash_commands(CLI::App& app) {
  CLI::App& trash = *app.add_subcommand("trash", "Keep deleted files for a retention time");
  trash.require_subcommand(1);

  auto set = add_client_command(trash, "set", "Set the retention time for deletions in a tree",
                                set_retention);
  set.add_path("PATH", set.options.path, "Directory")->required();
  CLI::App& setting = *set.command.add_option_group("Setting");
  setting.require_option(1);
  add_duration_option(setting, "--retention", set.options.retention, "Such as 7d; 0s for no trash");
  setting.add_flag("--inherit", set.options.inherits_retention,
                   "Use the setting of the parent directory");

  auto list = add_client_command(trash, "list", "List the deleted files that you may restore",
                                 list_entries);
  list.options.path = "/";
  list.add_path("PATH", list.options.path, "Former path, or a directory above it",
                FinalSymlink::kKeep);

  auto purge =
      add_client_command(trash, "purge", "Delete entries of the trash irreversibly", purge_entries);
  purge
      .add_path("PATH", purge.options.path, "Former path, or a directory above it",
                FinalSymlink::kKeep)
      ->required();
  add_id_option(purge, "Only this entry");

  auto undelete = add_client_command(app, "undelete", "Restore a file or a tree from the trash",
                                     undelete_entries);
  undelete
      .add_path("PATH", undelete.options.path, "Former path, or a directory above it",
                FinalSymlink::kKeep)
      ->required();
  undelete.add_path("--to", undelete.options.target_path, "New path of PATH", FinalSymlink::kKeep);
  add_id_option(undelete, "The entry for PATH itself; default: the latest");
  add_duration_option(undelete.command, "--since", undelete.options.max_age,
                      "Only entries that were deleted within this time");
}

}  // namespace leasefs::cli
