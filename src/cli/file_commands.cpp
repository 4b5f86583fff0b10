// `leasefs put`, `get`, `ls`, `stat`, `du`, `rm`, `mkdir`, `mv` and `accept-loss`.
#include <absl/strings/ascii.h>
#include <sys/stat.h>

#include <atomic>
#include <csignal>
#include <set>

#include "admin/stored_size.h"
#include "admin/transfer.h"
#include "cli/cluster_connection.h"
#include "protocol/file_usage.h"

namespace leasefs::cli {
namespace {

struct StripingFlags {
  uint64_t stripe_unit = 0;
  uint32_t stripe_count = 0;
  uint32_t mirror_count = 0;
  std::string compression;
};

struct FileOptions {
  std::string path = "/";
  std::string destination;
  std::vector<std::string> paths;
  StripingFlags striping;
  size_t depth = 1;
  bool is_recursive = false;
  bool is_forced = false;
  bool no_replace = false;
  bool shows_stored_bytes = false;
};

std::string strip_trailing_slashes(std::string path) {
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
  return path;
}

void add_striping_options(CLI::App& command, StripingFlags& flags) {
  add_size_option(command, "--stripe-unit", flags.stripe_unit, "Bytes per stripe unit");
  command.add_option("--stripe-count", flags.stripe_count, "Number of stripes")
      ->check(CLI::Range(1U, kMaxStripeCount));
  command.add_option("--mirrors", flags.mirror_count, "Replicas of each stripe");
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
  if (pb::Compression compression{}; pb::Compression_Parse(
          "COMPRESSION_" + absl::AsciiStrToUpper(flags.compression), &compression)) {
    striping.set_compression(compression);
  }
  return striping;
}

std::atomic<bool> is_interrupted = false;

// The first signal cancels the transfer, so that its temporary file is removed. The second kills.
admin::TransferObserver create_transfer_observer(ProgressBar& progress_bar, std::string label) {
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) { is_interrupted = true; };
  action.sa_flags = SA_RESETHAND;
  for (const int signal_number : {SIGINT, SIGTERM}) ::sigaction(signal_number, &action, nullptr);
  return [&progress_bar, label = std::move(label)](uint64_t copied, uint64_t total) -> Status {
    if (is_interrupted) return make_error(ErrorCode::kInterrupted, "{} was interrupted", label);
    progress_bar.show_progress(label, copied, total);
    return {};
  };
}

Json describe_transfer(const admin::TransferResult& transfer) {
  return {{"path", transfer.destination}, {"size", transfer.byte_count}};
}

Status put_file(ClusterConnection& cluster, const FileOptions& options) {
  ASSIGN_OR_RETURN(const auto striping, make_striping(options.striping));
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  ProgressBar progress_bar;
  ASSIGN_OR_RETURN(const auto transfer,
                   admin::upload_file(*session, options.path, options.destination, striping,
                                      create_transfer_observer(progress_bar, "put")));
  progress_bar.clear_line();
  cluster.print_json_result(describe_transfer(transfer));
  return {};
}

Status get_file(ClusterConnection& cluster, const FileOptions& options) {
  if (cluster.is_json() && options.destination == "-") {
    return make_error(ErrorCode::kInvalidArgument, "--json and the file cannot share the output");
  }
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  ProgressBar progress_bar;
  ASSIGN_OR_RETURN(const auto transfer,
                   admin::download_file(*session, options.path, options.destination,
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
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  ASSIGN_OR_RETURN(const auto attributes, session->get_attributes(options.path));
  Json rows = Json::array();
  if (S_ISDIR(attributes.mode())) {
    ASSIGN_OR_RETURN(const auto entries, session->list_directory(options.path));
    for (const auto& entry : entries) {
      rows.push_back(describe_entry(entry.attributes(), "name", entry.name()));
    }
  } else {
    rows.push_back(describe_entry(attributes, "name", options.path));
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
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  ASSIGN_OR_RETURN(const auto attributes,
                   session->get_attributes(options.path, /*follow_symlink=*/false));
  Json result{{"path", options.path}, {"file_id", attributes.file_id()}};
  result.update(describe_entry(attributes, "path", options.path));
  result["change_time"] = format_time(attributes.change_time_ns());
  result["link_count"] = attributes.link_count();
  if (S_ISLNK(attributes.mode())) result["symlink_target"] = attributes.symlink_target();
  result["open_transaction_count"] = attributes.open_transaction_count();
  result["lost_transaction_count"] = attributes.lost_transaction_count();
  result["is_incomplete"] = attributes.is_incomplete();
  if (S_ISREG(attributes.mode())) {
    result["allocated_bytes"] = get_allocated_bytes(attributes);
    result["stored_bytes"] = estimate_compressed_bytes(attributes);
  }
  ASSIGN_OR_RETURN(auto reader, create_stored_size_reader(cluster, options));
  if (reader && S_ISREG(attributes.mode())) {
    ASSIGN_OR_RETURN(
        result["stored_bytes"],
        admin::add_error_subject(options.path, reader->read_stored_bytes(attributes.file_id())));
  }
  cluster.print_result(result);
  return {};
}

Status accept_loss(ClusterConnection& cluster, const FileOptions& options) {
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  ASSIGN_OR_RETURN(
      const auto reply,
      admin::add_error_subject(options.path,
                               admin_client->accept_loss(client::make_location(options.path))));
  Json ranges = Json::array();
  for (const pb::Range& range : reply.lost_ranges()) {
    ranges.push_back({{"offset", range.offset()}, {"end", range.end()}});
  }
  cluster.print_result(
      {{"path", options.path}, {"was_incomplete", !ranges.empty()}, {"lost_ranges", ranges}});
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
  ASSIGN_OR_RETURN(auto reader, create_stored_size_reader(cluster, options));
  const auto describe_usage = [](const Usage& usage) {
    Json row{{"size_bytes", usage.byte_count}};
    row["allocated_bytes"] = usage.allocated_bytes;
    row["stored_bytes"] = usage.stored_bytes;
    row["file_count"] = usage.file_count;
    return row;
  };
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  const std::string root = strip_trailing_slashes(options.path);
  std::vector<Usage> totals(1);  // By depth, of the entries that were visited and not yet summed.
  std::set<FileId> linked_files;
  Json rows = Json::array();
  const auto add_entry = [&](const std::string& path, const pb::Attributes& entry) -> Status {
    const size_t depth =
        path == root ? 0 : 1 + std::count(path.begin() + root.size() + 1, path.end(), '/');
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
  RETURN_IF_ERROR(admin::walk_tree(*session, root, add_entry));
  Json result = describe_usage(totals[0]);
  result["directories"] = rows;
  cluster.print_result(result);
  return {};
}

Status remove_paths(ClusterConnection& cluster, const FileOptions& options) {
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  uint64_t removed_count = 0;
  const auto remove_entry = [&](const std::string& path, const pb::Attributes& attributes) {
    return session->remove_entry(path, S_ISDIR(attributes.mode())).map([&] { ++removed_count; });
  };
  for (const std::string& path : options.paths) {
    auto lookup = session->get_attributes(path, /*follow_symlink=*/false);
    if (options.is_forced && has_error(lookup, ErrorCode::kNotFound)) continue;
    ASSIGN_OR_RETURN(const auto attributes, std::move(lookup));
    const auto name = std::filesystem::path(strip_trailing_slashes(path)).filename();
    if (attributes.file_id() == kRootId || name == "." || name == "..") {
      return make_error(ErrorCode::kInvalidArgument, "{}: the root, '.' and '..' cannot be removed",
                        path);
    }
    RETURN_IF_ERROR(options.is_recursive ? admin::walk_tree(*session, path, remove_entry)
                                         : remove_entry(path, attributes));
  }
  cluster.print_json_result({{"removed_count", removed_count}});
  return {};
}

Status make_directory(ClusterConnection& cluster, const FileOptions& options) {
  constexpr uint32_t kMode = 0755;
  ASSIGN_OR_RETURN(const auto striping, make_striping(options.striping));
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  const std::filesystem::path path = strip_trailing_slashes(options.path);
  std::filesystem::path ancestor = "/";
  for (const auto& name : path.parent_path().relative_path()) {
    if (!options.is_recursive) break;
    const Status status = session->make_directory(ancestor /= name, kMode);
    if (!has_error(status, ErrorCode::kExists)) RETURN_IF_ERROR(status);
  }
  const Status status = session->make_directory(options.path, kMode, striping);
  // An existing directory would not get the requested striping.
  const bool may_exist = options.is_recursive && striping.ByteSizeLong() == 0;
  if (!may_exist || !has_error(status, ErrorCode::kExists) ||
      !S_ISDIR(session->get_attributes(options.path).value_or(pb::Attributes()).mode())) {
    RETURN_IF_ERROR(status);
  }
  cluster.print_json_result({{"path", options.path}});
  return {};
}

Status move_path(ClusterConnection& cluster, const FileOptions& options) {
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  const std::string target =
      admin::resolve_destination(*session, options.path, options.destination);
  RETURN_IF_ERROR(session->rename_entry(options.path, target, options.no_replace));
  cluster.print_json_result({{"path", target}});
  return {};
}

}  // namespace

void add_file_commands(CLI::App& app) {
  auto put = add_client_command(app, "put", "Copy a local file into the cluster", put_file);
  put.command.add_option("LOCAL", put.options.path, "File, or - for standard input")->required();
  put.add_path("REMOTE", put.options.destination, "File or directory", FinalSymlink::kKeep)
      ->required();
  add_striping_options(put.command, put.options.striping);

  auto get = add_client_command(app, "get", "Copy a file out of the cluster", get_file);
  get.add_path("REMOTE", get.options.path, "File")->required();
  get.command
      .add_option("LOCAL", get.options.destination, "File, directory, or - for standard output")
      ->required();

  auto ls = add_client_command(app, "ls", "List a directory", list_path);
  ls.add_path("PATH", ls.options.path, "Directory or file")->capture_default_str();

  auto stat = add_client_command(
      app, "stat", "Show attributes, and open and lost write transactions", stat_path);
  stat.add_path("PATH", stat.options.path, "Any entry", FinalSymlink::kKeep)->required();
  add_stored_flag(stat.command, stat.options);

  auto accept = add_client_command(
      app, "accept-loss", "Clear the mark of an incomplete file; its lost bytes then read as zeros",
      accept_loss);
  accept.add_path("PATH", accept.options.path, "File that you own")->required();

  auto du = add_client_command(app, "du", "Sum the file sizes of each directory", report_usage);
  du.add_path("PATH", du.options.path, "Directory")->capture_default_str();
  add_stored_flag(du.command, du.options);
  du.command.add_option("-d,--depth", du.options.depth, "Levels of subdirectories to list")
      ->capture_default_str();

  auto rm = add_client_command(app, "rm", "Remove files and empty directories", remove_paths);
  rm.add_path("PATH", rm.options.paths, "Entries to remove", FinalSymlink::kKeep)->required();
  rm.command.add_flag("-r,--recursive", rm.options.is_recursive, "Also remove directory contents");
  rm.command.add_flag("-f,--force", rm.options.is_forced, "Ignore paths that do not exist");

  auto mkdir = add_client_command(
      app, "mkdir", "Create a directory, with the default striping of its files", make_directory);
  mkdir.add_path("PATH", mkdir.options.path, "New directory", FinalSymlink::kKeep)->required();
  mkdir.command.add_flag("-p,--parents", mkdir.options.is_recursive,
                         "Create missing parents, and accept an existing directory");
  add_striping_options(mkdir.command, mkdir.options.striping);

  auto mv = add_client_command(app, "mv", "Rename an entry atomically", move_path);
  mv.add_path("SOURCE", mv.options.path, "Any entry", FinalSymlink::kKeep)->required();
  mv.add_path("TARGET", mv.options.destination, "New path, or a directory", FinalSymlink::kKeep)
      ->required();
  mv.command.add_flag("-n,--no-replace", mv.options.no_replace, "Fail if the target exists");
}

}  // namespace leasefs::cli
