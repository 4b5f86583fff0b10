// `leasefs put`, `get`, `ls`, `stat`, `du`, `rm`, `mkdir`, `mv` and `accept-loss`.
#include <absl/strings/ascii.h>
#include <sys/stat.h>

#include <atomic>
#include <csignal>
#include <set>

#include "admin/local_destination.h"
#include "admin/permissions.h"
#include "admin/remote_destination.h"
#include "admin/stored_size.h"
#include "admin/transfer.h"
#include "admin/tree_walk.h"
#include "cli/inspected_path.h"
#include "cli/tree_path.h"
#include "protocol/file_usage.h"
#include "protocol/redundancy_scheme.h"

namespace leasefs::cli {
namespace {

struct StripingFlags {
  uint64_t stripe_unit = 0;
  uint32_t stripe_count = 0;
  uint32_t mirror_count = 0;
  std::string erasure_coding;
  std::string compression;
};

struct FileOptions {
  std::string path;
  std::optional<std::string> listed_path;
  std::string destination;
  std::vector<std::string> paths;
  StripingFlags striping;
  size_t depth = 1;
  bool is_recursive = false;
  bool is_forced = false;
  bool no_replace = false;
  bool shows_stored_bytes = false;
};

void add_striping_options(CLI::App& command, StripingFlags& flags) {
  add_size_option(command, "--stripe-unit", flags.stripe_unit, "Bytes per stripe unit");
  command.add_option("--stripe-count", flags.stripe_count, "Number of stripes")
      ->check(CLI::Range(1U, kMaxStripeCount));
  command.add_option("--mirrors", flags.mirror_count, "Replicas of each stripe");
  command
      .add_option("--erasure-coding", flags.erasure_coding,
                  "K+M data and parity shards, as in 8+2, in place of mirrors")
      ->group("");  // Hidden from --help, because only test clusters accept it.
  command
      .add_option("--compression", flags.compression,
                  "auto (the default) compresses unless the client's processor is the limit")
      ->check(CLI::IsMember({"auto", "always", "never"}, CLI::ignore_case));
}

Result<pb::StripingOptions> make_striping(const StripingFlags& flags) {
  if (flags.stripe_unit > kMaxStripeUnit) {
    return make_error(ErrorCode::kInvalidArgument, "--stripe-unit {} exceeds the limit of {}",
                      flags.stripe_unit, format_size(kMaxStripeUnit));
  }
  pb::StripingOptions striping;
  striping.set_stripe_unit(flags.stripe_unit);
  striping.set_stripe_count(flags.stripe_count);
  striping.set_mirror_count(flags.mirror_count);
  if (!flags.erasure_coding.empty()) {
    ASSIGN_OR_RETURN(const RedundancyScheme scheme, parse_erasure_coding(flags.erasure_coding));
    *striping.mutable_erasure_coding() = encode_scheme(scheme);
  }
  if (pb::Compression compression{}; pb::Compression_Parse(
          "COMPRESSION_" + absl::AsciiStrToUpper(flags.compression), &compression)) {
    striping.set_compression(compression);
  }
  return striping;
}

std::atomic<bool> is_interrupted = false;

// The first signal cancels the transfer, so that its temporary file is removed. A later one kills,
// unless it follows at once: timeout(1) signals its child and then its process group.
void handle_transfer_signal(int signal_number) {
  static std::atomic<std::chrono::steady_clock::time_point> first_signal_time;
  const auto now = std::chrono::steady_clock::now();
  if (!is_interrupted.exchange(true)) {
    first_signal_time = now;
  } else if (const auto first = first_signal_time.load();
             first.time_since_epoch() != 0s && now - first > 1s) {
    std::signal(signal_number, SIG_DFL);
    std::raise(signal_number);
  }
}

admin::TransferObserver create_transfer_observer(ProgressBar& progress_bar, std::string label) {
  struct sigaction action{};
  action.sa_handler = handle_transfer_signal;
  for (const int signal_number : {SIGINT, SIGTERM}) ::sigaction(signal_number, &action, nullptr);
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) ::sigaction(SIGHUP, &action, nullptr);  // For nohup.
  std::signal(SIGXFSZ, SIG_IGN);
  return [&progress_bar, label = std::move(label)](uint64_t copied, uint64_t total) -> Status {
    if (is_interrupted) return make_error(ErrorCode::kInterrupted, "{} was interrupted", label);
    progress_bar.show_progress(label, copied, total);
    return {};
  };
}

Json describe_transfer(const admin::TransferResult& transfer) {
  return {{"path", transfer.destination}, {"size", transfer.byte_count}};
}

// The name that an entry gets in a destination that is a directory.
std::string get_source_name(const std::string& path) {
  return admin::get_last_component(admin::strip_cluster_prefix(path));
}

Result<admin::ClusterPath> resolve_put_destination(ClusterConnection& cluster,
                                                   const FileOptions& options) {
  ASSIGN_OR_RETURN(auto path, cluster.resolve_path(options.destination, FinalSymlink::kFollow));
  if (options.path == admin::kStandardStream) return path;
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  ASSIGN_OR_RETURN(const auto attributes, admin::find_attributes(*session, path));
  if (!attributes || !S_ISDIR(attributes->mode())) return path;
  // The entry can be a symbolic link too. If the directory is not on a mount, a local entry with
  // the same path has no meaning.
  const std::string name = admin::get_last_component(options.path);
  ASSIGN_OR_RETURN(const auto mounted,
                   admin::find_mounted_path(options.destination, FinalSymlink::kFollow));
  if (!mounted) return admin::make_cluster_path(admin::join_path(path.text, name));
  return cluster.resolve_path(admin::join_path(options.destination, name), FinalSymlink::kFollow);
}

Status put_file(ClusterConnection& cluster, const FileOptions& options) {
  ASSIGN_OR_RETURN(const auto striping, make_striping(options.striping));
  ASSIGN_OR_RETURN(const auto destination, resolve_put_destination(cluster, options));
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  ProgressBar progress_bar;
  ASSIGN_OR_RETURN(const auto transfer,
                   admin::upload_file(*session, options.path, destination, striping,
                                      create_transfer_observer(progress_bar, "put")));
  progress_bar.clear_line();
  cluster.print_json_result(describe_transfer(transfer));
  return {};
}

// False for a device such as /dev/null.
bool is_standard_output(const std::string& path) {
  struct stat file{};
  struct stat output{};
  return path == admin::kStandardStream ||
         (::stat(path.c_str(), &file) == 0 && ::fstat(STDOUT_FILENO, &output) == 0 &&
          file.st_dev == output.st_dev && file.st_ino == output.st_ino && !S_ISCHR(file.st_mode));
}

Status get_file(ClusterConnection& cluster, const FileOptions& options) {
  if (cluster.is_json() && is_standard_output(options.destination)) {
    return make_error(ErrorCode::kInvalidArgument, "--json and the file cannot share the output");
  }
  ASSIGN_OR_RETURN(const auto source, cluster.resolve_path(options.path, FinalSymlink::kFollow));
  std::string destination = options.destination;
  if (std::error_code error;
      destination != admin::kStandardStream && std::filesystem::is_directory(destination, error)) {
    destination = admin::join_path(destination, get_source_name(options.path));
  }
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  ProgressBar progress_bar;
  ASSIGN_OR_RETURN(const auto transfer,
                   admin::download_file(*session, source, destination,
                                        create_transfer_observer(progress_bar, "get")));
  progress_bar.clear_line();
  cluster.print_json_result(describe_transfer(transfer));
  return {};
}

Json describe_entry(const pb::Attributes& attributes, std::string_view name_key,
                    const std::string& name) {
  return {{"type", get_type_name(attributes.mode())},
          {"mode", fmt::format("{:04o}", attributes.mode() & ALLPERMS)},
          {"user_id", attributes.user_id()},
          {"group_id", attributes.group_id()},
          {"size", attributes.size()},
          {"modify_time", format_time(attributes.modify_time_ns())},
          {name_key, name}};
}

Status list_path(ClusterConnection& cluster, const FileOptions& options) {
  ASSIGN_OR_RETURN(const auto argument, select_default_path(options.listed_path));
  ASSIGN_OR_RETURN(const auto path, cluster.resolve_path(argument, FinalSymlink::kFollow));
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  ASSIGN_OR_RETURN(const auto attributes, session->get_attributes(path));
  Json rows = Json::array();
  if (S_ISDIR(attributes.mode())) {
    ASSIGN_OR_RETURN(const auto entries, session->list_directory(path));
    for (const auto& entry : entries) {
      rows.push_back(describe_entry(entry.attributes(), "name", entry.name()));
    }
  } else {
    rows.push_back(describe_entry(attributes, "name", path.text));
  }
  cluster.print_result({{"entries", rows}});
  return {};
}

void add_stored_flag(CLI::App& command, FileOptions& options) {
  command.add_flag(
      "--stored", options.shows_stored_bytes,
      "Ask the data servers for the stored bytes, with framing and garbage; needs operator rights");
}

// Returns nullopt without --stored.
Result<std::optional<admin::StoredSizeReader>> create_stored_size_reader(
    ClusterConnection& cluster, const FileOptions& options) {
  if (!options.shows_stored_bytes) return std::nullopt;
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  return admin::StoredSizeReader::create(*admin_client);
}

Status stat_path(ClusterConnection& cluster, const FileOptions& options) {
  ASSIGN_OR_RETURN(const auto entry,
                   InspectedPath::resolve(cluster, options.path, FinalSymlink::kKeep));
  const admin::ClusterPath& path = entry.get_path();
  ASSIGN_OR_RETURN(const auto attributes, entry.fetch_attributes());
  Json result{{"path", path.text}, {"file_id", attributes.file_id()}};
  result.update(describe_entry(attributes, "path", path.text));
  result["change_time"] = format_time(attributes.change_time_ns());
  result["link_count"] = attributes.link_count();
  if (S_ISLNK(attributes.mode())) result["symlink_target"] = attributes.symlink_target();
  result["open_transaction_count"] = attributes.open_transaction_count();
  result["lost_transaction_count"] = attributes.lost_transaction_count();
  result["is_incomplete"] = attributes.is_incomplete();
  result["may_be_incomplete"] = attributes.may_be_incomplete();
  if (S_ISREG(attributes.mode())) {
    result["allocated_bytes"] = get_allocated_bytes(attributes);
    result["stored_bytes"] = estimate_compressed_bytes(attributes);
  }
  ASSIGN_OR_RETURN(auto reader, create_stored_size_reader(cluster, options));
  if (reader && S_ISREG(attributes.mode())) {
    ASSIGN_OR_RETURN(
        result["stored_bytes"],
        admin::add_error_subject(path.text, reader->read_stored_bytes(attributes.file_id())));
  }
  cluster.print_result(result);
  return {};
}

// An error does not end the walk, because a tree may have files of other users.
Status accept_tree_losses(ClusterConnection& cluster, const InspectedPath& root) {
  Json accepted_paths = Json::array();
  std::vector<Error> errors;
  const auto add_error = [&](const std::string& /*path*/, const Error& error) -> Status {
    if (error.code == ErrorCode::kTimeout) return tl::unexpected(error);
    errors.push_back(error);
    return {};
  };
  const auto accept_entry = [&](const admin::ClusterPath& path, const pb::Attributes& attributes,
                                size_t /*depth*/) -> Status {
    if (!attributes.is_incomplete() && !attributes.may_be_incomplete()) return {};
    const Status status = root.accept_loss(path);
    if (status) accepted_paths.push_back(path.text);
    return status || admin::is_file_gone(status) ? Status() : add_error(path.text, status.error());
  };
  RETURN_IF_ERROR(root.walk_tree(accept_entry, add_error));
  cluster.print_result({{"path", root.get_path().text}, {"accepted_paths", accepted_paths}});
  if (errors.empty()) return {};
  return make_error(errors.front().code, "{} files or directories were skipped; the first: {}",
                    errors.size(), errors.front().message);
}

Status accept_loss(ClusterConnection& cluster, const FileOptions& options) {
  if (options.is_recursive) {
    RETURN_IF_ERROR(check_tree_path(cluster, options.path, FinalLinkUse::kError));
  }
  ASSIGN_OR_RETURN(const auto entry,
                   InspectedPath::resolve(cluster, options.path, FinalSymlink::kFollow));
  if (options.is_recursive) return accept_tree_losses(cluster, entry);
  ASSIGN_OR_RETURN(const auto attributes, entry.fetch_attributes());
  if (S_ISDIR(attributes.mode())) {
    return make_error(ErrorCode::kIsDirectory, "{} is a directory; -r accepts the losses below it",
                      entry.get_path().text);
  }
  RETURN_IF_ERROR(entry.accept_loss(entry.get_path()));
  cluster.print_result({{"path", entry.get_path().text},
                        {"was_incomplete", attributes.is_incomplete()},
                        {"had_unreported_loss", attributes.may_be_incomplete()}});
  return {};
}

// A file with several links counts where it is first seen.
Status report_usage(ClusterConnection& cluster, const FileOptions& options) {
  struct Usage {
    uint64_t byte_count = 0;
    uint64_t file_count = 0;
    uint64_t allocated_bytes = 0;
    uint64_t stored_bytes = 0;
  };
  ASSIGN_OR_RETURN(const auto argument, select_default_path(options.listed_path));
  ASSIGN_OR_RETURN(const auto root,
                   InspectedPath::resolve(cluster, argument, FinalSymlink::kFollow));
  ASSIGN_OR_RETURN(auto reader, create_stored_size_reader(cluster, options));
  const auto describe_usage = [](const Usage& usage) {
    Json row{{"size_bytes", usage.byte_count}};
    row["allocated_bytes"] = usage.allocated_bytes;
    row["stored_bytes"] = usage.stored_bytes;
    row["file_count"] = usage.file_count;
    return row;
  };
  std::vector<Usage> totals(1);  // By depth, of the entries that were visited and not yet summed.
  std::set<FileId> linked_files;
  Json rows = Json::array();
  const auto add_entry = [&](const admin::ClusterPath& entry_path, const pb::Attributes& entry,
                             size_t depth) -> Status {
    const std::string& path = entry_path.text;
    totals.resize(depth + 2);
    Usage usage = std::exchange(totals[depth + 1], {});
    if (S_ISREG(entry.mode()) &&
        (entry.link_count() == 1 || linked_files.insert(entry.file_id()).second)) {
      usage = {entry.size(), 1, get_allocated_bytes(entry), estimate_compressed_bytes(entry)};
      if (reader) {
        ASSIGN_OR_RETURN(usage.stored_bytes, admin::add_error_subject(
                                                 path, reader->read_stored_bytes(entry.file_id())));
      }
    }
    if (__builtin_add_overflow(totals[depth].byte_count, usage.byte_count,
                               &totals[depth].byte_count)) {
      return make_error(ErrorCode::kLimitExceeded, "the file sizes up to {} sum to 16 EiB or more",
                        path);
    }
    totals[depth].file_count += usage.file_count;
    totals[depth].allocated_bytes += usage.allocated_bytes;
    totals[depth].stored_bytes += usage.stored_bytes;
    if (S_ISDIR(entry.mode()) && depth <= options.depth) {
      rows.emplace_back(describe_usage(usage))["path"] = path;
    }
    return Status();
  };
  std::vector<std::string> errors;
  const auto add_error = [&](const std::string& /*path*/, const Error& error) -> Status {
    if (error.code != ErrorCode::kAccessDenied) return tl::unexpected(error);
    errors.push_back(error.message);
    return {};
  };
  RETURN_IF_ERROR(root.walk_tree(add_entry, add_error));
  Json result = describe_usage(totals[0]);
  result["directories"] = rows;
  cluster.print_result(result);
  if (errors.empty()) return {};
  return make_error(ErrorCode::kAccessDenied, "the sums omit {} directories; the first: {}",
                    errors.size(), errors.front());
}

// Adds the number of removed entries to `removed_count`.
Status remove_path(ClusterConnection& cluster, const FileOptions& options,
                   const std::string& argument, uint64_t& removed_count) {
  ASSIGN_OR_RETURN(auto path, cluster.resolve_path(argument, FinalSymlink::kKeep));
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  const std::string name = admin::get_last_component(path.location.path());
  if (name.empty() || name == "." || name == "..") {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: the root, a mount point, '.', '..' and a symbolic link with a trailing "
                      "slash cannot be removed",
                      argument);
  }
  if (options.is_recursive)
    RETURN_IF_ERROR(check_tree_path(cluster, argument, FinalLinkUse::kEntry));
  // With the slash, the server would follow a symbolic link.
  const bool needs_directory = path.location.path().ends_with('/');
  path.location.set_path(admin::strip_trailing_slashes(path.location.path()));
  const auto lookup = session->get_attributes(path);
  if (options.is_forced && admin::is_file_gone(lookup)) return {};
  RETURN_IF_ERROR(lookup);
  if (needs_directory && !S_ISDIR(lookup->mode())) return make_system_error(ENOTDIR, argument);
  const auto remove_entry = [&](const admin::ClusterPath& entry, const pb::Attributes& attributes,
                                size_t /*depth*/) {
    const Status status = session->remove_entry(entry, S_ISDIR(attributes.mode()));
    removed_count += status ? 1 : 0;
    return options.is_forced && admin::is_file_gone(status) ? Status() : status;
  };
  const Status status = options.is_recursive ? admin::walk_tree(*session, path, remove_entry)
                                             : remove_entry(path, *lookup, 0);
  return options.is_forced && admin::is_file_gone(status) ? Status() : status;
}

Status remove_paths(ClusterConnection& cluster, const FileOptions& options) {
  uint64_t removed_count = 0;
  for (const std::string& argument : options.paths) {
    RETURN_IF_ERROR(remove_path(cluster, options, argument, removed_count));
  }
  cluster.print_json_result({{"removed_count", removed_count}});
  return {};
}

Status make_parent_directories(admin::BlockingSession& session, admin::ClusterPath path) {
  const std::filesystem::path names = admin::strip_trailing_slashes(path.location.path());
  std::filesystem::path ancestor;
  for (const auto& name : names.parent_path().relative_path()) {
    path.location.set_path((ancestor /= name).native());
    const Status status =
        session.make_directory(path, ACCESSPERMS, admin::get_umask() & ~(S_IWUSR | S_IXUSR));
    if (!has_error(status, ErrorCode::kExists)) RETURN_IF_ERROR(status);
  }
  return {};
}

Status make_directory(ClusterConnection& cluster, const FileOptions& options) {
  ASSIGN_OR_RETURN(const auto striping, make_striping(options.striping));
  ASSIGN_OR_RETURN(const auto path,
                   cluster.resolve_path(options.path, FinalSymlink::kFollowToDirectory));
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  if (options.is_recursive) RETURN_IF_ERROR(make_parent_directories(*session, path));
  const Status status = session->make_directory(path, ACCESSPERMS, admin::get_umask(), striping);
  // An existing directory would not get the requested striping.
  const bool may_exist = options.is_recursive && striping.ByteSizeLong() == 0;
  if (!may_exist || !has_error(status, ErrorCode::kExists) ||
      !S_ISDIR(session->get_attributes(path).value_or(pb::Attributes()).mode())) {
    RETURN_IF_ERROR(status);
  }
  cluster.print_json_result({{"path", path.text}});
  return {};
}

// A rename would do nothing for two names of one file, and replace a file by a link to itself.
Status check_different_files(ClusterConnection& cluster, const FileOptions& options,
                             const admin::ClusterPath& source, const admin::ClusterPath& target) {
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  ASSIGN_OR_RETURN(const auto replaced, admin::find_attributes(*session, target));
  if (!replaced) return {};
  ASSIGN_OR_RETURN(auto moved, session->get_attributes(source));
  if (S_ISLNK(moved.mode()) && !S_ISLNK(replaced->mode())) {
    moved = cluster.resolve_path(options.path, FinalSymlink::kFollow)
                .and_then([&](const auto& path) { return session->get_attributes(path); })
                .value_or(moved);
  }
  if (moved.file_id() != replaced->file_id()) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} and {} are the same file", source.text,
                    target.text);
}

Status move_path(ClusterConnection& cluster, const FileOptions& options) {
  ASSIGN_OR_RETURN(const auto source, cluster.resolve_path(options.path, FinalSymlink::kKeep));
  ASSIGN_OR_RETURN(const auto destination,
                   cluster.resolve_path(options.destination, FinalSymlink::kFollowToDirectory));
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  ASSIGN_OR_RETURN(const auto target, admin::resolve_move_target(
                                          *session, get_source_name(options.path), destination));
  if (!options.no_replace) RETURN_IF_ERROR(check_different_files(cluster, options, source, target));
  RETURN_IF_ERROR(session->rename_entry(source, target, options.no_replace));
  cluster.print_json_result({{"path", target.text}});
  return {};
}

}  // namespace

void add_file_commands(CLI::App& app) {
  auto put = add_client_command(app, "put", "Copy a local file into the cluster", put_file);
  put.command.add_option("LOCAL", put.options.path, "File, or - for standard input")->required();
  put.command.add_option("REMOTE", put.options.destination, "File or directory")->required();
  add_striping_options(put.command, put.options.striping);

  auto get = add_client_command(app, "get", "Copy a file out of the cluster", get_file);
  get.command.add_option("REMOTE", get.options.path, "File")->required();
  get.command
      .add_option("LOCAL", get.options.destination, "File, directory, or - for standard output")
      ->required();

  auto ls = add_client_command(app, "ls", "List a directory", list_path);
  ls.command.add_option("PATH", ls.options.listed_path,
                        "Directory or file; default: the working directory on a mount, else /");

  auto stat = add_client_command(
      app, "stat", "Show attributes, and open and lost write transactions", stat_path);
  stat.command.add_option("PATH", stat.options.path, "Any entry")->required();
  add_stored_flag(stat.command, stat.options);

  auto accept = add_client_command(
      app, "accept-loss",
      "Clear is_incomplete and may_be_incomplete; lost bytes then read as zeros or older bytes",
      accept_loss);
  accept.command.add_option("PATH", accept.options.path, "File that you own")->required();
  accept.command.add_flag("-r,--recursive", accept.options.is_recursive,
                          "For all files below the directory PATH");

  auto du = add_client_command(app, "du", "Sum the file sizes of each directory", report_usage);
  du.command.add_option("PATH", du.options.listed_path,
                        "Directory; default: the working directory on a mount, else /");
  add_stored_flag(du.command, du.options);
  du.command.add_option("-d,--depth", du.options.depth, "Levels of subdirectories to list")
      ->capture_default_str();

  auto rm = add_client_command(app, "rm", "Remove files and empty directories", remove_paths);
  rm.command.add_option("PATH", rm.options.paths, "Entries to remove")->required();
  rm.command.add_flag("-r,--recursive", rm.options.is_recursive, "Also remove directory contents");
  rm.command.add_flag("-f,--force", rm.options.is_forced, "Ignore paths that do not exist");

  auto mkdir = add_client_command(
      app, "mkdir", "Create a directory, with the default striping of its files", make_directory);
  mkdir.command.add_option("PATH", mkdir.options.path, "New directory")->required();
  mkdir.command.add_flag("-p,--parents", mkdir.options.is_recursive,
                         "Create missing parents, and accept an existing directory");
  add_striping_options(mkdir.command, mkdir.options.striping);

  auto mv = add_client_command(app, "mv", "Rename an entry atomically", move_path);
  mv.command.add_option("SOURCE", mv.options.path, "Any entry")->required();
  mv.command.add_option("TARGET", mv.options.destination, "New path, or a directory")->required();
  mv.command.add_flag("-n,--no-replace", mv.options.no_replace, "Fail if the target exists");
}

}  // namespace leasefs::cli
