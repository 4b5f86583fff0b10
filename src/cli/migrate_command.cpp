// `leasefs migrate`: converts existing files to other striping settings.
#include <sys/stat.h>

#include <atomic>
#include <future>
#include <set>

#include "admin/tree_walk.h"
#include "cli/striping_flags.h"
#include "cli/tree_path.h"
#include "common/mutex.h"

namespace leasefs::cli {
namespace {

// Each needs room for its copy until it has finished.
constexpr size_t kConcurrentFileCount = 4;
// Without --wait, for a file that has been copied and cannot be switched.
constexpr Duration kBusyFileTimeout = 30s;
constexpr Duration kProgressInterval = 100ms;

struct MigrateOptions {
  std::string path;
  StripingFlags flags;
  bool is_recursive = false;
  bool waits = false;
};

struct ListedFile {
  admin::ClusterPath path;
  uint64_t data_bytes = 0;
};

// Lists each inode once. Prints the error of each directory that it may not list.
Result<std::vector<ListedFile>> list_files(admin::BlockingSession& session,
                                           const admin::ClusterPath& root, bool is_recursive,
                                           size_t& skipped_directory_count) {
  std::vector<ListedFile> files;
  std::set<FileId> file_ids;
  const auto add_file = [&](const admin::ClusterPath& path, const pb::Attributes& attributes,
                            size_t /*depth*/) {
    if (S_ISREG(attributes.mode()) && file_ids.insert(attributes.file_id()).second) {
      files.push_back({{path.text}, attributes.size() - attributes.hole_bytes()});
      files.back().path.location.set_base_id(attributes.file_id());
    }
    return Status();
  };
  ASSIGN_OR_RETURN(const pb::Attributes attributes, session.get_attributes(root));
  if (S_ISREG(attributes.mode())) {
    RETURN_IF_ERROR(add_file(root, attributes, 0));
  } else if (!S_ISDIR(attributes.mode())) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a regular file", root.text);
  } else if (!is_recursive) {
    return make_error(ErrorCode::kIsDirectory, "{} is a directory; use -r for the files below it",
                      root.text);
  } else {
    const auto skip_directory = [&](const std::string& /*path*/, const Error& error) -> Status {
      if (error.code != ErrorCode::kAccessDenied) return tl::unexpected(error);
      fmt::print(stderr, "leasefs: {}\n", escape_text(error.message));
      ++skipped_directory_count;
      return {};
    };
    RETURN_IF_ERROR(admin::walk_tree(session, root, add_file, skip_directory));
  }
  return files;
}

// Migrates files on several threads, and shows the progress on the calling one.
class TreeMigration {
 public:
  TreeMigration(admin::BlockingSession& session, std::vector<ListedFile> files,
                client::MigrationRequest request)
      : session_(session), files_(std::move(files)), request_(std::move(request)) {}

  // Returns the counts. The error of each failed file goes to standard error.
  Json run_migrations() {
    uint64_t total_bytes = 0;
    for (const ListedFile& file : files_) total_bytes += file.data_bytes;
    std::vector<std::future<void>> workers(std::min(kConcurrentFileCount, files_.size()));
    for (auto& worker : workers) {
      worker = std::async(std::launch::async, &TreeMigration::run_worker, this);
    }
    ProgressBar bar(ProgressBar::Fallback::kPeriodicLines);
    for (auto& worker : workers) {
      for (bool is_running = true; is_running;) {
        is_running = worker.wait_for(kProgressInterval) == std::future_status::timeout;
        show_progress(bar, total_bytes);
      }
      worker.get();
    }
    const MutexLock lock(mutex_);
    return {{"migrated_file_count", migrated_count_},
            {"unchanged_file_count", unchanged_count_},
            {"failed_file_count", failed_count_},
            {"migrated_bytes", migrated_bytes_}};
  }

 private:
  void run_worker() {
    for (size_t index = next_index_++; index < files_.size(); index = next_index_++) {
      client::MigrationRequest request = request_;
      request.on_progress = [this, index](const client::MigrationProgress& progress) {
        const MutexLock lock(mutex_);
        running_files_[index] = progress;
      };
      const Result<bool> result = session_.migrate_file(files_[index].path, std::move(request));
      const MutexLock lock(mutex_);
      running_files_.erase(index);
      finished_bytes_ += files_[index].data_bytes;
      if (result.value_or(false)) {
        ++migrated_count_;
        migrated_bytes_ += files_[index].data_bytes;
      } else if (result || admin::is_file_gone(result)) {
        ++unchanged_count_;
      } else {
        ++failed_count_;
        unprinted_errors_.push_back(result.error().message);
      }
    }
  }

  void show_progress(ProgressBar& bar, uint64_t total_bytes) {
    std::vector<std::string> errors;
    std::string label = "migrate";
    uint64_t done_bytes = 0;
    {
      const MutexLock lock(mutex_);
      errors.swap(unprinted_errors_);
      done_bytes = finished_bytes_;
      for (const auto& [index, progress] : running_files_) {
        done_bytes += std::min(progress.copied_bytes, files_[index].data_bytes);
        if (progress.delay_reason.empty()) continue;
        label = fmt::format("{} waits: {}", escape_text(files_[index].path.text),
                            progress.delay_reason);
      }
    }
    if (!errors.empty()) bar.clear_line();
    for (const std::string& error : errors) fmt::print(stderr, "leasefs: {}\n", escape_text(error));
    bar.show_progress(label, done_bytes, total_bytes);
  }

  admin::BlockingSession& session_;
  const std::vector<ListedFile> files_;
  const client::MigrationRequest request_;
  std::atomic<size_t> next_index_ = 0;
  Mutex mutex_;
  std::map<size_t, client::MigrationProgress> running_files_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::string> unprinted_errors_ ABSL_GUARDED_BY(mutex_);
  uint64_t finished_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t migrated_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t migrated_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t unchanged_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t failed_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

Status migrate_files(ClusterConnection& cluster, const MigrateOptions& options) {
  client::MigrationRequest request{.timeout = options.waits ? kNoTimeout : kBusyFileTimeout};
  ASSIGN_OR_RETURN(request.settings, options.flags.format_settings("migrate"));
  if (options.is_recursive) {
    RETURN_IF_ERROR(check_tree_path(cluster, options.path, FinalLinkUse::kError));
  }
  ASSIGN_OR_RETURN(const auto root, cluster.resolve_path(options.path, FinalSymlink::kFollow));
  ASSIGN_OR_RETURN(auto* session, cluster.get_session());
  size_t skipped_directory_count = 0;
  ASSIGN_OR_RETURN(auto files,
                   list_files(*session, root, options.is_recursive, skipped_directory_count));
  const size_t file_count = files.size();
  Json result{{"path", options.path}};
  result.update(TreeMigration(*session, std::move(files), std::move(request)).run_migrations());
  cluster.print_result(result);
  if (result["migrated_file_count"].get<uint64_t>() > 0 && !cluster.is_json()) {
    print_text("Earlier metadata backups do not cover the converted files; take a new one.\n");
  }
  const uint64_t failed_count = result["failed_file_count"];
  if (failed_count == 0 && skipped_directory_count > 0) {
    return make_error(ErrorCode::kAccessDenied, "{} directories were skipped",
                      skipped_directory_count);
  }
  if (failed_count == 0) return {};
  return make_error(ErrorCode::kIo, "{} of {} files were not migrated", failed_count, file_count);
}

}  // namespace

void add_migrate_command(CLI::App& app) {
  auto [command, options] = add_client_command(
      app, "migrate", "Convert existing files to other striping, redundancy or compression",
      migrate_files);
  command.add_option("PATH", options.path, "File that you own, or directory with -r")->required();
  options.flags.add_options(command);
  command.add_flag("-r,--recursive", options.is_recursive, "Convert all files below a directory");
  command.add_flag("--wait", options.waits,
                   "Wait without a time limit for files that are being written");
}

}  // namespace leasefs::cli
