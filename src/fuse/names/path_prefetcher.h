// The kernel resolves a path with a GETATTR and a LOOKUP for each component. The mount reads the
// path from the caller's system call, resolves it with one STATPATH, and answers the later requests
// of that system call from the reply. No answer outlives the call, so none is older than its start.
// See journal/path-prefetch.md.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <vector>

#include "fuse/process/path_call.h"
#include "fuse/requests/next_request_cache.h"
#include "protocol/limits.h"
#include "protocol/namespace.pb.h"

namespace leasefs::fuse {

class Request;

struct PrefetchedPath {
  // True if the kernel has just looked up `directory_id` and must still search it. The call cannot
  // have ended there, and a repetition would start at another directory.
  [[nodiscard]] bool is_at_inner_directory(FileId directory_id) const;

  PathCall call;
  std::vector<std::string> names;
  pb::StatPath::Reply reply;   // names[i] leads from step `i` to step `i + 1`.
  uint64_t change_count = 0;   // Of this mount's entries, before the request.
  LocalTime fetch_time;        // Before the request.
  LocalTime step_time;         // Of the last request that it has answered.
  size_t lookup_count = 0;     // The names that the kernel has looked up.
  bool is_whole_path = false;  // Step 0 is where the call's path starts.
  bool has_repeated_parent = false;
  bool is_at_last_name = false;  // The current request is the LOOKUP of the last of `names`.
};

// A thread's PrefetchedPath is discarded at its first request that does not match the next step.
// Thread-safe.
class PathPrefetcher {
 public:
  explicit PathPrefetcher(const std::filesystem::path& mount_point)
      : mount_prefix_((mount_point / "").native()) {}

  // Call it before the first request.
  void set_device(dev_t device) { device_ = device; }
  // The same. The kernel of a read-only mount refuses opens for writing, so none is prefetched.
  void set_read_only(bool is_read_only) { is_read_only_ = is_read_only; }
  // Call it at the start of each request. The result may be null.
  std::shared_ptr<PrefetchedPath> take_path(pid_t thread_id) {
    return paths_.take_value(thread_id).value_or(nullptr);
  }
  // For a GETATTR that the preceding lookup answers, and for the GETXATTR of an ACL.
  void keep_path(const Request& request);
  // For a GETATTR of the last step that needs a STAT of its own, so that the OPEN finds its layout.
  void keep_path_during_call(const Request& request);
  // For any other GETATTR of a directory. This and the next function return nothing if the request
  // needs a STAT of its own.
  std::optional<pb::Attributes> get_directory(const Request& request, FileId directory_id);
  std::optional<Result<pb::Attributes>> look_up_name(const Request& request, FileId directory_id,
                                                     std::string_view name);
  // Call it after this mount has changed an entry, and before the reply. An older answer would make
  // the kernel detach or move a directory.
  void record_change(FileId directory_id, std::string_view name);
  // Counts those calls. Read it before a request, and pass it to has_entry_changed() later.
  [[nodiscard]] uint64_t get_change_count() const { return change_count_; }
  bool has_entry_changed(FileId directory_id, std::string_view name, uint64_t change_count) {
    return get_last_change(directory_id, name) > change_count;
  }

 private:
  std::shared_ptr<PrefetchedPath> fetch_path(const Request& request, FileId directory_id,
                                             PathCall call, std::vector<std::string> names,
                                             bool is_whole_path);
  [[nodiscard]] bool is_start_of_path(const PathCall& call, pid_t thread_id,
                                      FileId directory_id) const;
  [[nodiscard]] FileId find_start_directory(const PathCall& call, pid_t thread_id) const;
  [[nodiscard]] std::optional<std::vector<std::string>> find_remaining_names(
      const Request& request, const PathCall& call) const;
  void store_path(const Request& request, std::shared_ptr<PrefetchedPath> path);
  std::atomic<uint64_t>& get_last_change(FileId directory_id, std::string_view name);

  std::string mount_prefix_;
  dev_t device_ = 0;
  bool is_read_only_ = false;
  // The lifetime only bounds the wait between two requests of one system call. The kernel looks up
  // a missing name for one thread at a time, so each expired path would delay all later threads.
  NextRequestCache<std::shared_ptr<PrefetchedPath>> paths_{30s};
  std::atomic<uint64_t> change_count_ = 0;
  // By the hash of an entry, change_count_ after its last change.
  std::array<std::atomic<uint64_t>, 4096> last_changes_{};
};

}  // namespace leasefs::fuse
