#include "fuse/requests/request.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "client/session/origin_clock.h"
#include "fuse/process/capabilities.h"
#include "fuse/process/thread_status.h"
#include "protocol/file_usage.h"

namespace leasefs::fuse {
namespace {

timespec convert_to_timespec(int64_t time_ns) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(Duration(time_ns));
  return {.tv_sec = seconds.count(), .tv_nsec = (Duration(time_ns) - seconds).count()};
}

}  // namespace

CallerCheck::CallerCheck(FileSystem& file_system) : file_system_(file_system) {
  if (request_.is_data_request()) return;
  earlier_call_ = file_system.late_calls.take_call(request_.thread_id);
  origin_ = file_system.late_calls.find_origin(request_);
  if (earlier_call_) origin_ = earlier_call_->origin;
  finish_wait();
}

void CallerCheck::pass_origin_on() {
  if (earlier_call_) {
    file_system_.late_calls.store_call(request_.thread_id, *earlier_call_);
  } else if (file_system_.session.get_origin_clock().may_be_late(origin_,
                                                                 ActiveRequest::Clock::now())) {
    file_system_.late_calls.store_call(request_.thread_id,
                                       LateCalls::describe_call(request_.thread_id, origin_));
  }
}

// An open must not complete before the holders are known, or its process would count as one.
bool CallerCheck::depends_on_locks() const {
  return request_.is_modifying || request_.opcode == FUSE_OPEN;
}

Status CallerCheck::admit_caller() {
  if (!depends_on_locks()) return {};
  LostLocks& lost_locks = file_system_.lost_locks;
  if (std::exchange(must_restart_, false)) lost_locks.update_holders();
  lock_loss_count_ = lost_locks.get_known_loss_count();
  // write_file() makes the check itself, because it must record a refusal.
  if (!request_.is_modifying || request_.opcode == FUSE_WRITE) return {};
  return lost_locks.check_thread(request_.thread_id);
}

Status CallerCheck::check_attempt(bool is_resend) {
  // A resend uses the lease of the first transmission, and must learn its outcome.
  if (depends_on_locks() && !is_resend &&
      file_system_.session.get_lock_loss_count() != lock_loss_count_) {
    must_restart_ = true;
    return make_error(ErrorCode::kDataLost, "locks have ended with the mount's lease");
  }
  return request_.begin_effect();
}

Request::Request(fuse_req_t raw, CallerCheck& caller_check)
    : raw_(raw),
      file_system_(*static_cast<FileSystem*>(fuse_req_userdata(raw))),
      caller_check_(caller_check),
      preceding_lookup_(file_system_.lookup_cache.take_value(get_thread_id())),
      prefetched_path_(file_system_.path_prefetcher.take_path(get_thread_id())) {
  file_system_.nodes.observe_request(get_thread_id(), ActiveRequest::get_current().node_id);
  if (const ActiveRequest& request = ActiveRequest::get_current();
      request.is_modifying && request.opcode != FUSE_WRITE) {
    file_system_.leased_inodes.record_change(get_thread_id());
  }
  if (const ActiveRequest& request = ActiveRequest::get_current(); request.opcode != FUSE_LOOKUP &&
                                                                   request.opcode != FUSE_READ &&
                                                                   request.opcode != FUSE_WRITE) {
    file_system_.rename_lookups.observe_request(get_thread_id(), request.node_id,
                                                request.is_modifying);
  }
  // The metadata server must check the OPEN of a late call.
  if (caller_check.continues_late_call()) prefetched_path_ = nullptr;
  if (preceding_lookup_) fetch_time_ = std::min(fetch_time_, preceding_lookup_->fetch_time);
  if (prefetched_path_) fetch_time_ = std::min(fetch_time_, prefetched_path_->fetch_time);
}

// A call such as readlink() or open(O_PATH) ends with a lookup, which must not answer the next one.
void Request::store_lookup(const pb::Attributes& attributes) const {
  const std::optional<SystemCall> call = read_system_call(get_thread_id());
  if (!call || call->number == kNoSystemCall || ActiveRequest::get_current().is_abandoned()) return;
  file_system_.lookup_cache.store_value(
      get_thread_id(), {attributes, fetch_time_, *call, std::chrono::steady_clock::now()});
}

const pb::Attributes* Request::find_preceding_lookup(FileId file_id) const {
  if (!preceding_lookup_) return nullptr;
  const auto& [attributes, fetch_time, call, reply_time] = *preceding_lookup_;
  // A repetition of the call can start with a GETATTR of the directory at which it has ended.
  constexpr Duration kMaxDirectoryDelay = 2ms;
  const bool is_inner = prefetched_path_ && prefetched_path_->is_at_inner_directory(file_id);
  if (!S_ISREG(attributes.mode()) && !is_inner &&
      std::chrono::steady_clock::now() - reply_time >= kMaxDirectoryDelay) {
    return nullptr;
  }
  const bool is_usable = attributes.file_id() == file_id &&
                         file_system_.open_files.may_reuse_attributes(attributes, fetch_time) &&
                         read_system_call(get_thread_id()) == call;
  return is_usable ? &attributes : nullptr;
}

void Request::fill_credentials(pb::RequestContext& context) const {
  const fuse_ctx& caller = *fuse_req_ctx(raw_);
  // A write-back has user id 0, and a probe that of the daemon. A per-user key may act as neither.
  const client::ClientConfig& config = file_system_.context.get_config();
  if (config.key.user_id && caller.uid != *config.key.user_id &&
      (ActiveRequest::get_current().is_for_page_cache ||
       is_thread_of_process(caller.pid, getpid()))) {
    *context.mutable_credentials() = config.session.credentials;
    return;
  }
  pb::Credentials& credentials = *context.mutable_credentials();
  credentials.set_user_id(caller.uid);
  credentials.add_group_ids(caller.gid);
  context.set_job(file_system_.job_cache.get_caller_job(caller.uid));
  if (caller.uid == 0) return;
  credentials.set_may_read_all(may_read_all_files(caller.pid));
  // A caller that has exited or is in another PID namespace has no supplementary groups.
  for (const gid_t group : ThreadStatus::read_thread(caller.pid).list_groups()) {
    credentials.add_group_ids(group);
  }
}

Status Request::reply_stale_name() const {
  caller_check_.pass_origin_on();
  file_system_.stale_retries.begin_retry(get_thread_id());
  fuse_reply_err(raw_, ESTALE);
  return {};
}

void Request::reply_error(const Error& error) const {
  int error_number = convert_to_errno(error.code);
  // A directory that has been removed is empty, and accepts no new name.
  if (error_number == ESTALE && ActiveRequest::get_current().is_for_directory_entries())
    error_number = ENOENT;
  const bool is_fault = error_number == EIO || error_number == ENOSPC || error_number == EDQUOT ||
                        error_number == ETIMEDOUT;
  spdlog::log(is_fault ? spdlog::level::warn : spdlog::level::debug,
              "request of thread {} failed: {}", get_thread_id(), error.message);
  if (error_number == ESTALE) {
    std::ignore = reply_stale_name();
  } else {
    fuse_reply_err(raw_, error_number);
  }
}

pb::Location make_location(fuse_ino_t inode, std::string_view name) {
  pb::Location location;
  location.set_base_id(get_file_id(inode));
  location.set_path(std::string(name));
  return location;
}

pb::Attributes complete_attributes(const Request& request, pb::Attributes attributes,
                                   fuse_ino_t inode, mode_t mode) {
  if (attributes.mode() != 0) return attributes;
  if (auto last_attributes = request.get_file_system().nodes.get_last_attributes(inode)) {
    last_attributes->set_link_count(0);
    return std::move(*last_attributes);
  }
  attributes.set_mode(mode);
  attributes.set_user_id(fuse_req_ctx(request.get_raw())->uid);
  attributes.set_group_id(fuse_req_ctx(request.get_raw())->gid);
  return attributes;
}

fuse_entry_param make_entry(const pb::Attributes& attributes) {
  static_assert(kRootId == FUSE_ROOT_ID);
  fuse_entry_param entry{.ino = attributes.file_id()};
  struct stat& status = entry.attr;
  status.st_ino = attributes.file_id();
  status.st_mode = attributes.mode();
  status.st_nlink = attributes.link_count();
  status.st_uid = attributes.user_id();
  status.st_gid = attributes.group_id();
  status.st_rdev = attributes.device();
  status.st_size = attributes.size();
  status.st_blksize = kDefaultStripeUnit;
  status.st_blocks = round_up(get_allocated_bytes(attributes), S_BLKSIZE) / S_BLKSIZE;
  // tar takes a file without blocks for one hole, and reads none of it. But the file may have
  // uncommitted writes, or a hole_bytes that an earlier release has counted too high.
  if (status.st_blocks == 0 && attributes.size() > 0) status.st_blocks = 1;
  // `mv` asks for holes, which RefusedRenames relies on, only if a whole block is missing.
  if (attributes.may_be_incomplete()) {
    status.st_blocks =
        std::min(status.st_blocks, std::max<blkcnt_t>(status.st_size / S_BLKSIZE - 1, 1));
  }
  status.st_atim = convert_to_timespec(attributes.access_time_ns());
  status.st_mtim = convert_to_timespec(attributes.modify_time_ns());
  status.st_ctim = convert_to_timespec(attributes.change_time_ns());
  return entry;
}

}  // namespace leasefs::fuse
