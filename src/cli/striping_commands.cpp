// `leasefs striping show` and `set`. For a path on a mount they use its extended attributes, so
// they need neither a configuration nor a key.
#include <sys/stat.h>
#include <sys/xattr.h>

#include <cerrno>
#include <filesystem>
#include <map>

#include "cli/cluster_connection.h"
#include "metadata/placement/placement_selection.h"
#include "protocol/system_attributes.h"

namespace leasefs::cli {
namespace {

namespace fs = std::filesystem;

struct StripingCommandOptions {
  std::string path;
  std::map<std::string, std::string> settings;  // By their keys in the attribute.
  bool is_recursive = false;
};

Result<bool> is_on_mount(const std::string& path) {
  ASSIGN_OR_RETURN(const auto mounted,
                   admin::find_mounted_path(path, admin::FinalSymlink::kFollow));
  return mounted.has_value();
}

Result<pb::StripingOptions> read_striping(ClusterConnection& cluster, const std::string& path,
                                          const char* attribute_name) {
  ASSIGN_OR_RETURN(const bool is_mounted, is_on_mount(path));
  std::string text;
  if (is_mounted) {
    ASSIGN_OR_RETURN(text, admin::read_mounted_attribute(path, attribute_name));
  } else {
    ASSIGN_OR_RETURN(auto* session, cluster.get_session());
    ASSIGN_OR_RETURN(
        text, session->get_extended_attribute(admin::strip_cluster_prefix(path), attribute_name));
  }
  return apply_striping_text({}, text);
}

Status show_striping(ClusterConnection& cluster, const StripingCommandOptions& options) {
  ASSIGN_OR_RETURN(const auto own, read_striping(cluster, options.path, kStripingAttribute));
  ASSIGN_OR_RETURN(const auto effective,
                   read_striping(cluster, options.path, kEffectiveStripingAttribute));
  Json result{{"path", options.path},
              {"stripe_unit", effective.stripe_unit()},
              {"stripe_count", effective.stripe_count()},
              {"mirror_count", effective.mirror_count()},
              {"compression", format_compression(effective.compression())},
              {"cluster_defaults", Json::array()}};
  for (const auto& [key, value] : {std::pair("stripe_unit", own.stripe_unit()),
                                   {"stripe_count", own.stripe_count()},
                                   {"mirror_count", own.mirror_count()},
                                   {"compression", own.compression()}}) {
    if (value == 0) result["cluster_defaults"].push_back(key);
  }
  if (!cluster.is_json()) {
    result["stripe_unit"] = format_size(effective.stripe_unit());
    if (effective.stripe_count() == 0) result["stripe_count"] = "by the number of data servers";
  }
  cluster.print_result(result);
  return {};
}

Status set_mounted_directory(const fs::path& path, const std::string& text) {
  if (::setxattr(path.c_str(), kStripingAttribute, text.data(), text.size(), 0) == 0) return {};
  if (errno != ENOSPC) return make_system_error(errno, path.native());
  return make_error(ErrorCode::kNoSpace, "{}: --mirrors exceeds the number of failure domains",
                    path.native());
}

// These two return the number of changed directories.
Result<uint64_t> set_through_mount(const StripingCommandOptions& options, const std::string& text) {
  RETURN_IF_ERROR(set_mounted_directory(options.path, text));
  uint64_t directory_count = 1;
  if (!options.is_recursive) return directory_count;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(options.path)) {
    if (entry.is_symlink() || !entry.is_directory()) continue;
    RETURN_IF_ERROR(set_mounted_directory(entry.path(), text));
    ++directory_count;
  }
  return directory_count;
}

Result<uint64_t> set_through_session(ClusterConnection& cluster,
                                     const StripingCommandOptions& options,
                                     const std::string& text) {
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  const std::string root = admin::strip_cluster_prefix(options.path);
  RETURN_IF_ERROR(session->set_extended_attribute(root, kStripingAttribute, text));
  if (!options.is_recursive) return 1;
  uint64_t directory_count = 0;
  const auto set_directory = [&](const std::string& path, const pb::Attributes& attributes) {
    if (!S_ISDIR(attributes.mode())) return Status();
    ++directory_count;
    return session->set_extended_attribute(path, kStripingAttribute, text);
  };
  // The final "." makes the walk follow a symbolic link, as the change of `root` has done.
  RETURN_IF_ERROR(admin::walk_tree(*session, admin::join_path(root, "."), set_directory));
  return directory_count;
}

Status set_striping(ClusterConnection& cluster, const StripingCommandOptions& options) {
  std::string text;
  for (const auto& [key, value] : options.settings) text += fmt::format("{}={} ", key, value);
  if (text.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "set requires --stripe-unit, --stripe-count, --mirrors or --compression");
  }
  // A mount would report only EINVAL.
  ASSIGN_OR_RETURN(const pb::StripingOptions striping, apply_striping_text({}, text));
  RETURN_IF_ERROR(metadata::check_striping(striping));
  ASSIGN_OR_RETURN(const bool is_mounted, is_on_mount(options.path));
  ASSIGN_OR_RETURN(
      const uint64_t directory_count,
      is_mounted ? set_through_mount(options, text) : set_through_session(cluster, options, text));
  cluster.print_json_result({{"path", options.path}, {"directory_count", directory_count}});
  return {};
}

void add_setting_option(ClientCommand<StripingCommandOptions>& set, const std::string& flag,
                        const std::string& key, const std::string& description) {
  const auto store_value = [&settings = set.options.settings, key](std::string value) {
    std::erase(value, ' ');  // As in "4 MiB".
    settings[key] = value;
  };
  set.command.add_option_function<std::string>(flag, store_value, description + ", or default");
}

}  // namespace

void add_striping_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand(
      "striping",
      "Show or change the striping, mirrors and compression of a directory's new files");
  group.require_subcommand(1);

  auto show =
      add_client_command(group, "show", "Show the settings of a directory or file", show_striping);
  show.command.add_option("PATH", show.options.path, "Directory or file")->required();

  auto set = add_client_command(
      group, "set", "Change the given settings of a directory; existing files keep theirs",
      set_striping);
  set.command.add_option("PATH", set.options.path, "Directory that you own")->required();
  add_setting_option(set, "--stripe-unit", "stripe_unit", "Bytes per stripe unit");
  add_setting_option(set, "--stripe-count", "stripe_count", "Number of stripes");
  add_setting_option(set, "--mirrors", "mirrors", "Replicas of each stripe");
  add_setting_option(set, "--compression", "compression", "auto, always, never");
  set.command.add_flag("-r,--recursive", set.options.is_recursive,
                       "Also change the existing subdirectories");
}

}  // namespace leasefs::cli
