// `leasefs find` and `leasefs purge`. The metadata server walks the tree; see protocol/find.proto.
#include <absl/time/clock.h>
#include <sys/stat.h>

#include <thread>

#include "cli/tree_path.h"
#include "protocol/file_filter.h"
#include "system/users.h"

namespace leasefs::cli {
namespace {

constexpr Duration kPurgeRetryDelay = 20ms;

struct FindOptions {
  std::string path;
  pb::FileFilter filter;  // Without the owners and used_before_ns.
  std::optional<std::string> user;
  std::optional<std::string> group;
  bool separates_with_nul = false;
  bool is_dry_run = false;
};

// Follows no final symbolic link of the file system, even if `path` has a trailing slash. A local
// link to a mount is followed only with that slash.
Result<pb::Location> resolve_search_root(ClusterConnection& cluster, const std::string& path) {
  const std::string entry_path = admin::strip_trailing_slashes(path);
  const auto mounted = admin::find_mounted_path(entry_path, FinalSymlink::kKeep);
  const bool is_on_mount = mounted && mounted->has_value();
  ASSIGN_OR_RETURN(auto root,
                   cluster.resolve_path(is_on_mount ? entry_path : path, FinalSymlink::kKeep));
  root.location.set_path(admin::strip_trailing_slashes(root.location.path()));
  return root.location;
}

// Prints the entries page by page, so its memory does not grow with the tree. With --json, the
// output is one object, whose first field is "entries".
class TreeSearch {
 public:
  TreeSearch(ClusterConnection& cluster, const FindOptions& options, bool is_purge)
      : cluster_(cluster), options_(options), is_purge_(is_purge) {}

  Status run_search() {
    RETURN_IF_ERROR(prepare_request());
    ASSIGN_OR_RETURN(admin_client_, cluster_.get_admin_client());
    const Status status = admin::add_error_subject(options_.path, process_pages());
    if (request_.root_id() != 0) print_summary(status.has_value());
    RETURN_IF_ERROR(status);
    if (error_count_ == 0) return {};
    return make_error(ErrorCode::kAccessDenied, "{} entries were skipped after errors",
                      error_count_);
  }

 private:
  using Entries = std::vector<const pb::FindEntries::Entry*>;

  Status prepare_request() {
    pb::FileFilter& filter = *request_.mutable_filter() = options_.filter;
    filter.set_used_before_ns(absl::GetCurrentTimeNanos() - filter.min_age_ns());
    if (options_.user) {
      ASSIGN_OR_RETURN(const uint32_t user_id, system::resolve_user(*options_.user));
      filter.set_user_id(user_id);
    }
    if (options_.group) {
      ASSIGN_OR_RETURN(const uint32_t group_id, system::resolve_group(*options_.group));
      filter.set_group_id(group_id);
    }
    if (is_purge_) filter.set_type(S_IFREG);
    RETURN_IF_ERROR(is_purge_ ? check_purge_filter(filter) : check_file_filter(filter));
    if (is_purge_) RETURN_IF_ERROR(check_tree_path(cluster_, options_.path, FinalLinkUse::kError));
    ASSIGN_OR_RETURN(*request_.mutable_location(), resolve_search_root(cluster_, options_.path));
    return {};
  }

  Status process_pages() {
    do {
      ASSIGN_OR_RETURN(const auto page,
                       admin_client_->call_with_credentials<pb::FindEntries>(request_));
      if (request_.root_id() == 0 && cluster_.is_json()) print_text("{\"entries\":[");
      request_.set_root_id(page.root_id());
      *request_.mutable_cursor() = page.cursor();
      examined_count_ += page.examined_count();
      total_count_ = std::max(total_count_, page.total_count());
      open_count_ += page.open_count();
      uncertain_count_ += page.uncertain_count();
      for (const auto& skipped : page.skipped_directories()) {
        print_error(skipped.path(), skipped.reason());
      }
      Entries entries(page.entries().pointer_begin(), page.entries().pointer_end());
      if (is_purge_) {
        RETURN_IF_ERROR(purge_entries(std::move(entries)));
      } else {
        print_entries(entries);
      }
      bar_.show_progress(is_purge_ ? "purge" : "find", examined_count_, total_count_);
    } while (!request_.cursor().empty());
    return {};
  }

  Status purge_entries(Entries pending) {
    pb::PurgeFiles::Request request;
    *request.mutable_location() = request_.location();
    request.set_root_id(request_.root_id());
    *request.mutable_filter() = request_.filter();
    request.set_is_dry_run(options_.is_dry_run);
    while (!pending.empty()) {
      request.clear_items();
      for (const auto* entry : pending) {
        if (request.items_size() == kMaxPurgeItemCount) break;
        pb::PurgeFiles::Item& item = *request.add_items();
        item.set_path(entry->path());
        item.set_file_id(entry->file_id());
      }
      ASSIGN_OR_RETURN(const auto reply,
                       admin_client_->call_with_credentials<pb::PurgeFiles>(request));
      Entries removed;
      Entries remaining;
      for (int index = 0; index < std::ssize(pending); ++index) {
        const auto outcome =
            index < reply.outcomes_size() ? reply.outcomes(index) : pb::PurgeFiles::RETRY;
        if (outcome == pb::PurgeFiles::REMOVED) {
          removed.push_back(pending[index]);
        } else if (!count_kept_entry(*pending[index], outcome)) {
          remaining.push_back(pending[index]);
        }
      }
      print_entries(removed);
      if (remaining.size() == pending.size()) std::this_thread::sleep_for(kPurgeRetryDelay);
      if (std::ranges::count(reply.outcomes(), pb::PurgeFiles::AWAITS_CLIENTS) > 0) {
        bar_.show_progress("purge waits for clients to report their open files", examined_count_,
                           total_count_);
      }
      pending = std::move(remaining);
    }
    return {};
  }

  // Returns false if the entry needs another attempt.
  bool count_kept_entry(const pb::FindEntries::Entry& entry, pb::PurgeFiles::Outcome outcome) {
    switch (outcome) {
      case pb::PurgeFiles::ABSENT:
        ++absent_count_;
        return true;
      case pb::PurgeFiles::CHANGED:
        ++changed_count_;
        return true;
      case pb::PurgeFiles::OPEN:
        ++open_count_;
        return true;
      case pb::PurgeFiles::UNCERTAIN:
        ++uncertain_count_;
        return true;
      case pb::PurgeFiles::DENIED:
        print_error(entry.path(), "no permission to remove it");
        return true;
      default:
        return false;
    }
  }

  void print_entries(const Entries& entries) {
    std::string text;
    for (const auto* entry : entries) {
      const std::string path = admin::join_path(options_.path, entry->path());
      if (cluster_.is_json()) {
        if (printed_count_ > 0) text += ',';
        text += format_as_json({{"path", path},
                                {"type", get_type_name(entry->mode())},
                                {"size_bytes", entry->size()},
                                {"user_id", entry->user_id()},
                                {"group_id", entry->group_id()},
                                {"last_use_time", format_time(entry->last_use_time_ns())}});
      } else {
        text += options_.separates_with_nul ? path + '\0' : escape_text(path) + '\n';
      }
      ++printed_count_;
      if (S_ISREG(entry->mode())) printed_bytes_ += entry->size();
    }
    if (text.empty()) return;
    if (is_output_terminal_) bar_.clear_line();
    print_text(text);
  }

  void print_error(const std::string& relative_path, const std::string& reason) {
    ++error_count_;
    bar_.clear_line();
    fmt::print(stderr, "leasefs: {}: {}\n",
               escape_text(admin::join_path(options_.path, relative_path)), escape_text(reason));
  }

  void print_summary(bool is_complete) {
    bar_.clear_line();
    const bool has_removed = is_purge_ && !options_.is_dry_run;
    Json summary{{"is_complete", is_complete},
                 {"examined_count", examined_count_},
                 {has_removed ? "removed_count" : "matched_count", printed_count_},
                 {has_removed ? "removed_bytes" : "matched_bytes", printed_bytes_},
                 {"open_count", open_count_},
                 {"uncertain_count", uncertain_count_},
                 {"error_count", error_count_}};
    if (is_purge_) {
      summary.update({{"changed_count", changed_count_},
                      {"absent_count", absent_count_},
                      {"is_dry_run", options_.is_dry_run}});
    }
    if (cluster_.is_json()) return print_text("]," + format_as_json(summary).substr(1) + "\n");
    if (is_purge_) fmt::print(stderr, "{}", format_as_text(summary));
    if (uncertain_count_ > 0) {
      fmt::print(stderr,
                 "leasefs: {} files were left out because a read may be unrecorded: before an "
                 "upgrade, a restore or a failover, or from a mount's cache\n",
                 uncertain_count_);
    }
  }

  ClusterConnection& cluster_;
  const FindOptions& options_;
  const bool is_purge_;
  const bool is_output_terminal_ = ::isatty(STDOUT_FILENO) != 0;
  admin::AdminClient* admin_client_ = nullptr;
  pb::FindEntries::Request request_;
  ProgressBar bar_{
      is_purge_ ? ProgressBar::Fallback::kPeriodicLines : ProgressBar::Fallback::kSilent,
      ProgressBar::Unit::kFiles};
  uint64_t examined_count_ = 0;
  uint64_t total_count_ = 0;
  uint64_t printed_count_ = 0;
  uint64_t printed_bytes_ = 0;
  uint64_t open_count_ = 0;
  uint64_t uncertain_count_ = 0;
  uint64_t changed_count_ = 0;
  uint64_t absent_count_ = 0;
  uint64_t error_count_ = 0;
};

Status run_find(ClusterConnection& cluster, const FindOptions& options) {
  if (cluster.is_json() && options.separates_with_nul) {
    return make_error(ErrorCode::kInvalidArgument, "--print0 excludes --json");
  }
  return TreeSearch(cluster, options, /*is_purge=*/false).run_search();
}

Status run_purge(ClusterConnection& cluster, const FindOptions& options) {
  return TreeSearch(cluster, options, /*is_purge=*/true).run_search();
}

// An unset shell variable must not remove the filter.
std::string check_owner_text(const std::string& text) {
  return text.empty() ? "the name is empty" : "";
}

// Adds an option that is absent from the filter unless it is given.
template <typename Value, typename Setter>
CLI::Option* add_filter_option(CLI::App& command, const std::string& name,
                               const std::string& description,
                               Result<Value> (*parse_text)(std::string_view), Setter set_value) {
  const auto store_value = [=](const std::string& text) {
    const Result<Value> value = parse_text(text);
    if (!value) throw CLI::ValidationError(name, value.error().message);
    set_value(*value);
  };
  return command.add_option_function<std::string>(name, store_value, description)
      ->type_name(std::is_same_v<Value, Duration> ? "DURATION" : "SIZE");
}

void add_filter_options(const ClientCommand<FindOptions>& target, bool requires_age) {
  CLI::App& command = target.command;
  pb::FileFilter& filter = target.options.filter;
  command.add_option("PATH", target.options.path, "Directory")->required()->check(check_nonempty);
  add_filter_option(command, "--older-than", "Not read or changed for this long, such as 30d",
                    parse_duration, [&](Duration age) { filter.set_min_age_ns(age.count()); })
      ->check(check_not_months)
      ->required(requires_age);
  add_filter_option(command, "--larger-than", "Files with more bytes", parse_size,
                    [&](uint64_t size) { filter.set_larger_than(size); });
  add_filter_option(command, "--smaller-than", "Files with fewer bytes", parse_size,
                    [&](uint64_t size) { filter.set_smaller_than(size); });
  command.add_option("--user", target.options.user, "Owner, by name or id")
      ->check(check_owner_text);
  command.add_option("--group", target.options.group, "Group, by name or id")
      ->check(check_owner_text);
  command.add_option_function<std::string>(
      "--name", [&](const std::string& pattern) { filter.set_name_pattern(pattern); },
      "Shell pattern for the last path component, such as '*.tmp'");
}

}  // namespace

void add_find_commands(CLI::App& app) {
  const auto find = add_client_command(
      app, "find", "List the entries below a directory by age, size, owner and name", run_find);
  add_filter_options(find, /*requires_age=*/false);
  pb::FileFilter& filter = find.options.filter;
  add_filter_option(find.command, "--newer-than", "Read or changed within this time",
                    parse_duration, [&](Duration age) { filter.set_max_age_ns(age.count()); })
      ->check(check_not_months);
  const std::map<std::string, uint32_t> types{
      {"file", S_IFREG}, {"directory", S_IFDIR}, {"symlink", S_IFLNK}};
  find.command
      .add_option_function<std::string>(
          "--type", [&filter, types](const std::string& name) { filter.set_type(types.at(name)); },
          "Only entries of this type")
      ->check(CLI::IsMember(types));
  find.command.add_flag("--print0", find.options.separates_with_nul,
                        "End each path with a NUL byte, and escape nothing");

  const auto purge = add_client_command(
      app, "purge", "Remove the unused regular files below a directory", run_purge);
  add_filter_options(purge, /*requires_age=*/true);
  purge.command.add_flag("--dry-run", purge.options.is_dry_run, "List the files and remove none")
      ->disable_flag_override();
}

}  // namespace leasefs::cli
