// One kernel request, and what its handlers share. Inode numbers are file ids; the kernel's node
// ids are too, except for the aliases of node_table.h.
//
// A handler may block its thread; see request_loop.h. It either sends a reply and returns success,
// or returns an error, which becomes the reply.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <fuse_lowlevel.h>

#include "client/session/context.h"
#include "common/precondition.h"
#include "fuse/guards/refused_renames.h"
#include "fuse/lifecycle/crash_watchdog.h"
#include "fuse/lifecycle/unreleased_handles.h"
#include "fuse/names/access_proofs.h"
#include "fuse/names/acl_cache.h"
#include "fuse/names/directory_lookups.h"
#include "fuse/names/leased_inodes.h"
#include "fuse/names/locked_lookups.h"
#include "fuse/names/node_table.h"
#include "fuse/names/path_prefetcher.h"
#include "fuse/names/rename_lookups.h"
#include "fuse/names/stale_retries.h"
#include "fuse/operations/lost_locks.h"
#include "fuse/operations/open_files.h"
#include "fuse/process/job_cache.h"
#include "fuse/requests/active_request.h"
#include "fuse/requests/kernel_limits.h"
#include "fuse/requests/late_calls.h"
#include "fuse/requests/next_request_cache.h"
#include "fuse/requests/request_loop.h"
#include "fuse/size/inode_barrier.h"
#include "fuse/size/resize_tracker.h"

namespace leasefs::fuse {

// The reply to a lookup, for the later requests of its system call.
struct CachedLookup {
  pb::Attributes attributes;
  LocalTime fetch_time;
  SystemCall call;
  LocalTime reply_time;
};

struct FileSystem {
  client::Context& context;
  client::Session& session;
  InodeBarrier inode_barrier;
  PathPrefetcher path_prefetcher;
  KernelLimits kernel_limits;
  fuse_session* kernel_session = nullptr;
  RequestLoop* request_loop = nullptr;
  OpenFiles open_files;
  CrashWatchdog crash_watchdog;
  AccessProofs access_proofs;
  LostLocks lost_locks{context, session, open_files};
  NodeTable nodes;
  LeasedInodes leased_inodes{session.get_name_leases()};
  // Unless an inode is leased, the kernel sends LOOKUP and then GETATTR within one open() or
  // stat().
  NextRequestCache<CachedLookup> lookup_cache{1s};
  AclCache acl_cache;
  DirectoryLookups directory_lookups;
  LockedLookups locked_lookups;
  RenameLookups rename_lookups;
  JobCache job_cache{context.get_runtime()};
  ResizeTracker resize_tracker;
  StaleRetries stale_retries{context.get_runtime()};
  LateCalls late_calls{session.get_origin_clock(), inode_barrier};
  RefusedRenames refused_renames;
  UnreleasedHandles unreleased_handles;
};

// Keeps a request from taking effect after a signal has ended its call, or after its caller has
// lost a lock.
class CallerCheck final : public Precondition {
 public:
  explicit CallerCheck(FileSystem& file_system);

  // Call it before each run of the handler.
  Status admit_caller();
  Status check_attempt(bool is_resend) override;
  bool hold_caller(Duration duration) override {
    request_.hold_caller(ActiveRequest::Clock::now() + duration);
    return true;
  }
  [[nodiscard]] const CallOrigin* get_origin() const override {
    return request_.is_data_request() ? nullptr : &origin_;
  }
  // True if an earlier request of the same system call may have outlasted the mount's lease.
  [[nodiscard]] bool continues_late_call() const { return earlier_call_.has_value(); }
  // Call it before a reply after which the system call goes on.
  void pass_origin_on();
  // Call it after each wait for a server.
  void finish_wait() {
    if (request_.may_precede_change) pass_origin_on();
  }
  [[nodiscard]] bool is_abandoned() const override { return request_.is_abandoned(); }
  // True if an attempt was refused only because locks have been lost since admit_caller().
  [[nodiscard]] bool must_restart() const { return must_restart_; }

 private:
  [[nodiscard]] bool depends_on_locks() const;

  FileSystem& file_system_;
  ActiveRequest& request_ = ActiveRequest::get_current();
  CallOrigin origin_;
  std::optional<LateCalls::Call> earlier_call_;
  uint64_t lock_loss_count_ = 0;
  bool must_restart_ = false;
};

class Request {
 public:
  Request(fuse_req_t raw, CallerCheck& caller_check);

  [[nodiscard]] fuse_req_t get_raw() const { return raw_; }
  [[nodiscard]] FileSystem& get_file_system() const { return file_system_; }
  [[nodiscard]] pid_t get_thread_id() const { return fuse_req_ctx(raw_)->pid; }
  // True if the handler runs again after the error that it is about to return.
  [[nodiscard]] bool must_restart() const { return caller_check_.must_restart(); }
  // No attributes in the reply are older, even if an earlier request has fetched them.
  [[nodiscard]] LocalTime get_fetch_time() const { return fetch_time_; }
  // Keeps the result of this lookup for the thread's next request.
  void store_lookup(const pb::Attributes& attributes) const;
  // Returns the result of the thread's preceding request if that has looked up `file_id` during the
  // same system call, and may answer this one. Otherwise returns null.
  [[nodiscard]] const pb::Attributes* find_preceding_lookup(FileId file_id) const;
  // Null unless the preceding request of the same thread has left one.
  [[nodiscard]] const std::shared_ptr<PrefetchedPath>& get_prefetched_path() const {
    return prefetched_path_;
  }

  template <typename T>
  T run_task(Task<T> task) const {
    const absl::Cleanup on_exit = [this] { caller_check_.finish_wait(); };
    return file_system_.context.run_task(std::move(task), &caller_check_);
  }
  [[nodiscard]] Precondition& get_caller_check() const { return caller_check_; }
  // Sends `message` to the metadata server with the caller's credentials.
  template <typename Message>
  auto call(Message message) const {
    authorize_message(message);
    return run_task(file_system_.session.call(std::move(message)));
  }
  // Adds the caller's credentials, and the access proofs for the locations that `message` has.
  template <typename Message>
  void authorize_message(Message& message) const {
    fill_credentials(*message.mutable_context());
    if constexpr (requires { message.location(); }) {
      file_system_.access_proofs.attach_proof(*message.mutable_location());
    } else {
      file_system_.access_proofs.attach_proof(*message.mutable_source());
      file_system_.access_proofs.attach_proof(*message.mutable_target());
    }
  }

  // Replies without a body if `result` is a success.
  template <typename T = void>
  [[nodiscard]] Status reply_status(const Result<T>& result = {}) const {
    if (!result) return tl::unexpected(result.error());
    fuse_reply_err(raw_, 0);
    return {};
  }
  // For a name that has changed since its lookup. The kernel then resolves the path again, once.
  [[nodiscard]] Status reply_stale_name() const;
  void reply_error(const Error& error) const;

 private:
  void fill_credentials(pb::RequestContext& context) const;

  fuse_req_t raw_;
  FileSystem& file_system_;
  CallerCheck& caller_check_;
  std::optional<CachedLookup> preceding_lookup_;
  std::shared_ptr<PrefetchedPath> prefetched_path_;
  LocalTime fetch_time_ = std::chrono::steady_clock::now();
};

// The libfuse callback for `handler`.
template <auto handler, typename... Arguments>
void dispatch_request(fuse_req_t raw, Arguments... arguments) {
  CallerCheck caller_check(*static_cast<FileSystem*>(fuse_req_userdata(raw)));
  const Request request(raw, caller_check);
  Status status;
  do {
    status = caller_check.admit_caller();
    if (status) status = handler(request, arguments...);
  } while (!status && caller_check.must_restart());
  if (!status) request.reply_error(status.error());
}

// An empty `name` selects the inode itself.
pb::Location make_location(fuse_ino_t inode, std::string_view name = {});
fuse_entry_param make_entry(const pb::Attributes& attributes);
// The reply to a resent request has only a file id if its inode has been removed or its layout has
// ended meanwhile. The kernel would reject that, so this adds the last attributes of the node, or
// else `mode` and the caller's ids.
pb::Attributes complete_attributes(const Request& request, pb::Attributes attributes,
                                   fuse_ino_t inode, mode_t mode = S_IFREG);

// For a request that names an inode: if another client has removed it since the lookup, ESTALE
// makes the kernel resolve the path again.
template <typename T>
Result<T> mark_missing_as_stale(Result<T> result) {
  if (has_error(result, ErrorCode::kNotFound)) result.error().code = ErrorCode::kStaleFile;
  return result;
}

// Returns the object whose address an open or opendir reply stored in `info`.
template <typename T = FuseHandle>
T& get_handle(const fuse_file_info* info) {
  return *reinterpret_cast<T*>(info->fh);  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace leasefs::fuse
