// `leasefs striping show` and `set`. For a path on a mount they use its extended attributes, so
// they need neither a configuration nor a key.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <cerrno>
#include <filesystem>

#include "admin/tree_walk.h"
#include "cli/striping_flags.h"
#include "cli/tree_path.h"
#include "protocol/striping_options.h"
#include "protocol/system_attributes.h"

namespace leasefs::cli {
namespace {

namespace fs = std::filesystem;

struct StripingCommandOptions {
  std::string path;
  StripingFlags flags;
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
        text, session->get_extended_attribute(
                  admin::make_cluster_path(admin::strip_cluster_prefix(path)), attribute_name));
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
                                   {"mirror_count", has_scheme(own)},
                                   {"compression", own.compression()}}) {
    if (value == 0) result["cluster_defaults"].push_back(key);
  }
  if (effective.has_erasure_coding()) {
    result.erase("mirror_count");
    result["erasure_coding"] = format_erasure_coding(get_scheme(effective));
  }
  if (!cluster.is_json()) {
    result["stripe_unit"] = format_size(effective.stripe_unit());
    if (effective.stripe_count() == 0) result["stripe_count"] = "by the number of data servers";
  }
  cluster.print_result(result);
  return {};
}

// Errors name `subject`.
Status set_mounted_directory(const fs::path& path, const fs::path& subject,
                             const std::string& text) {
  if (::setxattr(path.c_str(), kStripingAttribute, text.data(), text.size(), 0) == 0) return {};
  const int error_number = errno;
  const bool has_shards = apply_striping_text({}, text)->has_erasure_coding();
  if (error_number == ENOTSUP && has_shards) {
    return make_error(ErrorCode::kNotSupported,
                      "{}: erasure coding is not available in this release; use mirrors",
                      subject.native());
  }
  if (error_number != ENOSPC) return make_system_error(error_number, subject.native());
  return make_error(ErrorCode::kNoSpace, "{}: {} exceeds the number of failure domains",
                    subject.native(), has_shards ? "--erasure-coding" : "--mirrors");
}

// These three return the number of changed directories. This one reaches each through the
// descriptor of its parent, so that no new symbolic link leads it out of the tree.
Result<uint64_t> set_mounted_tree(const fs::path& path, const fs::path& subject, int open_flags,
                                  const std::string& text) {
  const system::FileDescriptor directory(
      ::open(path.c_str(), open_flags | O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (directory.get_number() < 0) return make_system_error(errno, subject.native());
  RETURN_IF_ERROR(set_mounted_directory(directory.get_proc_path(), subject, text));
  std::vector<fs::path> subdirectories;
  std::error_code error;
  for (fs::directory_iterator entry(directory.get_proc_path(), error); entry != fs::end(entry);
       entry.increment(error)) {
    if (!entry->is_symlink() && entry->is_directory()) subdirectories.push_back(entry->path());
  }
  if (error) return make_system_error(error.value(), subject.native());
  uint64_t directory_count = 1;
  for (const fs::path& subdirectory : subdirectories) {
    ASSIGN_OR_RETURN(
        const uint64_t count,
        set_mounted_tree(subdirectory, subject / subdirectory.filename(), O_NOFOLLOW, text));
    directory_count += count;
  }
  return directory_count;
}

Result<uint64_t> set_through_mount(const StripingCommandOptions& options, const std::string& text) {
  if (options.is_recursive) return set_mounted_tree(options.path, options.path, 0, text);
  RETURN_IF_ERROR(set_mounted_directory(options.path, options.path, text));
  return 1;
}

Result<uint64_t> set_through_session(ClusterConnection& cluster,
                                     const StripingCommandOptions& options,
                                     const std::string& text) {
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  const auto root = admin::make_cluster_path(admin::strip_cluster_prefix(options.path));
  RETURN_IF_ERROR(session->set_extended_attribute(root, kStripingAttribute, text));
  if (!options.is_recursive) return 1;
  uint64_t directory_count = 0;
  const auto set_directory = [&](const admin::ClusterPath& path, const pb::Attributes& attributes,
                                 size_t /*depth*/) {
    if (!S_ISDIR(attributes.mode())) return Status();
    ++directory_count;
    return session->set_extended_attribute(path, kStripingAttribute, text);
  };
  RETURN_IF_ERROR(admin::walk_tree(*session, root, set_directory));
  return directory_count;
}

Status set_striping(ClusterConnection& cluster, const StripingCommandOptions& options) {
  ASSIGN_OR_RETURN(const std::string text, options.flags.format_settings("set"));
  if (options.is_recursive) {
    RETURN_IF_ERROR(check_tree_path(cluster, options.path, FinalLinkUse::kError));
  }
  ASSIGN_OR_RETURN(const bool is_mounted, is_on_mount(options.path));
  ASSIGN_OR_RETURN(
      const uint64_t directory_count,
      is_mounted ? set_through_mount(options, text) : set_through_session(cluster, options, text));
  cluster.print_json_result({{"path", options.path}, {"directory_count", directory_count}});
  return {};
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
  set.options.flags.add_options(set.command);
  set.command.add_flag("-r,--recursive", set.options.is_recursive,
                       "Also change the existing subdirectories");
}

}  // namespace leasefs::cli
