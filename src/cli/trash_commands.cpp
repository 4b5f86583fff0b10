// `leasefs trash` and `leasefs undelete`.
#include "admin/undelete.h"
#include "cli/tree_path.h"
#include "protocol/system_attributes.h"
#include "protocol/trash.h"

namespace leasefs::cli {
namespace {

struct TrashOptions : admin::UndeleteOptions {
  std::optional<std::string> listed_path;
  Duration retention{};
  bool inherits_retention = false;
};

// Replaces the paths in `options` by those from the root of the file system.
Result<std::unique_ptr<admin::TrashConnection>> connect_to_trash(
    ClusterConnection& cluster, TrashOptions& options,
    FinalSymlink final_symlink = FinalSymlink::kKeep) {
  ASSIGN_OR_RETURN(const auto mounted, cluster.find_keyless_path(options.path, final_symlink));
  if (!mounted) {
    ASSIGN_OR_RETURN(options.path, cluster.resolve_path_text(options.path, final_symlink));
    if (!options.target_path.empty()) {
      ASSIGN_OR_RETURN(options.target_path,
                       cluster.resolve_path_text(options.target_path, final_symlink));
    }
    ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
    ASSIGN_OR_RETURN(auto* session, cluster.get_session());
    return admin::connect_to_trash(*session, *admin_client);
  }
  ASSIGN_OR_RETURN(auto mount_point, admin::find_mount_point(*mounted));
  ASSIGN_OR_RETURN(auto root_path, admin::read_mounted_attribute(mount_point, kPathAttribute));
  for (std::string* path : {&options.path, &options.target_path}) {
    if (path->empty()) continue;
    ASSIGN_OR_RETURN(const auto target, admin::find_mounted_path(*path, final_symlink));
    if (target && admin::find_mount_point(*target) == mount_point) {
      ASSIGN_OR_RETURN(*path, admin::get_canonical_path(*target));
      // Another machine can move the working directory out of a mounted subdirectory.
      if (is_within(root_path, *path)) continue;
    }
    return make_error(ErrorCode::kCrossDevice, "{} must be below {}",
                      path == &options.path ? "PATH" : "--to", mount_point.native());
  }
  return admin::connect_to_mounted_trash(std::move(mount_point), std::move(root_path));
}

Status set_retention(ClusterConnection& cluster, const TrashOptions& arguments) {
  RETURN_IF_ERROR(check_tree_path(cluster, arguments.path, FinalLinkUse::kAny));
  TrashOptions options = arguments;
  ASSIGN_OR_RETURN(const auto trash, connect_to_trash(cluster, options, FinalSymlink::kFollow));
  pb::SetTrashRetention::Request request;
  if (!options.inherits_retention) request.set_retention_ns(options.retention.count());
  RETURN_IF_ERROR(trash->set_retention(options.path, request));
  pb::TrashSelection selection;
  selection.set_path(options.path);
  ASSIGN_OR_RETURN(const auto listing, trash->list_page(selection));
  cluster.print_result({{"path", listing.canonical_path()},
                        {"retention_s", convert_to_seconds(Duration(listing.retention_ns()))}});
  return {};
}

Status list_entries(ClusterConnection& cluster, const TrashOptions& arguments) {
  TrashOptions options = arguments;
  ASSIGN_OR_RETURN(options.path, select_default_path(options.listed_path));
  ASSIGN_OR_RETURN(const auto trash, connect_to_trash(cluster, options));
  ASSIGN_OR_RETURN(const auto listing,
                   trash->list_entries(options.path, /*excludes_descendants=*/false));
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

Status purge_entries(ClusterConnection& cluster, const TrashOptions& arguments) {
  RETURN_IF_ERROR(check_tree_path(cluster, arguments.path, FinalLinkUse::kEntry));
  TrashOptions options = arguments;
  ASSIGN_OR_RETURN(const auto trash, connect_to_trash(cluster, options));
  ASSIGN_OR_RETURN(const auto listing,
                   trash->list_entries(options.path, /*excludes_descendants=*/false));
  pb::PurgeTrash::Request request;
  uint64_t purged_count = 0;
  uint64_t refused_count = 0;
  for (const pb::TrashEntry& entry : listing.entries()) {
    if (options.entry_id != 0 && entry.entry_id() != options.entry_id) continue;
    ++(entry.may_purge() ? purged_count : refused_count);
    if (entry.may_purge()) request.add_entry_ids(entry.entry_id());
    if (request.entry_ids_size() == kMaxTrashItemCount) {
      RETURN_IF_ERROR(trash->purge_entries(std::exchange(request, {})));
    }
  }
  if (options.entry_id != 0 && purged_count + refused_count == 0) {
    return make_error(ErrorCode::kNotFound, "{}: the trash has no entry with id {} at or below it",
                      listing.canonical_path(), options.entry_id);
  }
  if (!request.entry_ids().empty()) RETURN_IF_ERROR(trash->purge_entries(request));
  cluster.print_result({{"purged_count", purged_count}, {"refused_count", refused_count}});
  if (refused_count == 0) return {};
  return make_error(ErrorCode::kNotPermitted,
                    "{} entries remain: only the owner of a file or of its directory may purge it",
                    refused_count);
}

Status undelete_entries(ClusterConnection& cluster, const TrashOptions& arguments) {
  RETURN_IF_ERROR(check_tree_path(cluster, arguments.path, FinalLinkUse::kAny));
  TrashOptions options = arguments;
  ASSIGN_OR_RETURN(const auto trash, connect_to_trash(cluster, options));
  ASSIGN_OR_RETURN(const auto report, admin::undelete_tree(*trash, options));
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
  set.command.add_option("PATH", set.options.path, "Directory")->required()->check(check_nonempty);
  CLI::App& setting = *set.command.add_option_group("Setting");
  setting.require_option(1);
  add_duration_option(setting, "--retention", set.options.retention, "Such as 7d; 0s for no trash")
      ->check(check_not_months);
  setting
      .add_flag("--inherit", set.options.inherits_retention,
                "Use the setting of the parent directory")
      ->disable_flag_override();

  auto list = add_client_command(trash, "list", "List the deleted files that you may restore",
                                 list_entries);
  list.command.add_option("PATH", list.options.listed_path, "Former path, or a directory above it");

  auto purge =
      add_client_command(trash, "purge", "Delete entries of the trash irreversibly", purge_entries);
  purge.command.add_option("PATH", purge.options.path, "Former path, or a directory above it")
      ->required()
      ->check(check_nonempty);
  add_id_option(purge, "Only this entry");

  auto undelete = add_client_command(app, "undelete", "Restore a file or a tree from the trash",
                                     undelete_entries);
  undelete.command
      .add_option("PATH", undelete.options.path, "Former path, or a directory above it")
      ->required()
      ->check(check_nonempty);
  undelete.command.add_option("--to", undelete.options.target_path, "New path of PATH")
      ->check(check_nonempty);
  add_id_option(undelete, "The entry for PATH, with its tree; default: the latest");
  add_duration_option(undelete.command, "--since", undelete.options.max_age,
                      "Only entries that were deleted within this time");
}

}  // namespace leasefs::cli
