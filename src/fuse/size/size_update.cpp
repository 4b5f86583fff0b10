#include "fuse/size/size_update.h"

#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <thread>

#include "common/combining_lock.h"
#include "fuse/operations/operations.h"

namespace leasefs::fuse {
namespace {

using Clock = std::chrono::steady_clock;
using ProbeResult = KernelSize::ProbeResult;

constexpr Duration kMinProbeInterval = 1ms;
constexpr Duration kMaxProbeInterval = 100ms;
constexpr Duration kRunningThreadTimeout = 1ms;

Status check_caller_waits(const Request& request, FileId file_id) {
  if (ActiveRequest::get_current().is_abandoned() ||
      fuse_session_exited(request.get_file_system().kernel_session) != 0) {
    return make_error(ErrorCode::kTimeout, "the call on file {} has ended", file_id);
  }
  return {};
}

// Fails with kInterrupted if the probe may be waiting for the request's own caller.
Result<PrivateCallResult> run_probe(const Request& request, FileId file_id, InodeLock lock) {
  announce_blocking();  // Another thread must serve the probe's requests.
  const InodeBarrier& barrier = request.get_file_system().inode_barrier;
  const LocalTime start_time = Clock::now();
  auto call = barrier.start_probe(file_id);
  bool uses_descriptor = false;
  while (call.wait_for(kMaxProbeInterval) == std::future_status::timeout) {
    RETURN_IF_ERROR(check_caller_waits(request, file_id));
    if (lock == InodeLock::kFree || uses_descriptor || !barrier.is_call_blocked(start_time))
      continue;
    const std::optional<SystemCall> seek = read_system_call(request.get_thread_id());
    if (!seek || seek->number != SYS_lseek) {
      return make_error(ErrorCode::kInterrupted,
                        "the probe of file {} waits for the lock of the root", file_id);
    }
    call = barrier.start_descriptor_probe(request.get_thread_id(),
                                          static_cast<int>(seek->arguments[0]));
    uses_descriptor = true;
  }
  const PrivateCallResult result = call.get();
  if (result.error_number == 0 || (!result.has_reached_mount && !uses_descriptor)) return result;
  return make_error(ErrorCode::kIo, "cannot update the kernel's size of file {}: {}", file_id,
                    std::system_category().message(result.error_number));
}

// A probe succeeds unless the file's other callers keep changing the kernel's state. They need the
// inode lock for that, so a barrier then cannot be waiting for this request's own caller.
Status probe_until_current(const Request& request, FileId file_id, OpenInode& inode, uint64_t size,
                           InodeLock lock) {
  KernelSize& kernel_size = inode.kernel_size;
  FileSystem& file_system = request.get_file_system();
  const LocalTime start_time = Clock::now();
  std::future<PrivateCallResult> barrier;
  bool has_barrier_failed = false;
  for (Duration interval = kMinProbeInterval;;
       interval = std::min(2 * interval, kMaxProbeInterval)) {
    const KernelSize::Probe probe = kernel_size.begin_probe(size);
    const Result<PrivateCallResult> call = run_probe(request, file_id, lock);
    const bool has_size = call && call->has_reached_mount;
    const ProbeResult result =
        kernel_size.finish_probe(probe, has_size ? std::optional(call->cached_size) : std::nullopt,
                                 lock == InodeLock::kHeld);
    // A stat() gets the size from its reply, and a permission check needs none.
    if (has_error(call, ErrorCode::kInterrupted) && lock == InodeLock::kUnknown) return {};
    RETURN_IF_ERROR(call);
    // After the last close, `kernel_size` learns of no reply, and nothing depends on that size.
    if (inode.handle_count == 0) return {};
    if (!has_size) {
      spdlog::debug("cannot reach the mount point to update the size of file {}", file_id);
      return {};
    }
    // An overwrite whose barrier is blocked by this request's caller has ended long ago.
    const bool may_block_barrier =
        lock == InodeLock::kUnknown && Clock::now() - start_time > kBarrierTimeout;
    if (result == ProbeResult::kCurrent ||
        (result == ProbeResult::kMayBeOverwritten && (has_barrier_failed || may_block_barrier))) {
      return {};
    }
    if (lock != InodeLock::kHeld && !barrier.valid() && !has_barrier_failed) {
      barrier = file_system.inode_barrier.start_barrier(file_id);
    }
    if (!barrier.valid()) {
      std::this_thread::sleep_for(interval);
    } else if (barrier.wait_for(interval) == std::future_status::ready) {
      const PrivateCallResult outcome = barrier.get();
      kernel_size.end_call_of_thread(outcome.thread_id);
      if (outcome.error_number == 0) return {};
      has_barrier_failed = true;
    }
    RETURN_IF_ERROR(check_caller_waits(request, file_id));
  }
}

// True if /proc shows that the open() with O_TRUNC of `handle` has returned.
bool has_open_returned(const FuseHandle& handle) {
  if (!handle.truncating_call) return false;
  if (has_process_exited(handle.truncating_thread_id)) return true;
  const auto call = read_system_call(handle.truncating_thread_id, kRunningThreadTimeout);
  return call && call != handle.truncating_call;
}

std::shared_ptr<OpenInode> find_mappable_inode(const Request& request, FileId file_id) {
  auto inode = request.get_file_system().open_files.find_inode(file_id);
  return inode && inode->may_allow_stores() ? inode : nullptr;
}

// If an overwrite raises the size, newer kernels erase the stores between the two sizes. After a
// probe they write them back. Returns true if the kernel has the size of the new `attributes`.
Result<bool> apply_size_before_overwrite(const Request& request, pb::Attributes& attributes) {
  const pb::Location location = make_location(attributes.file_id());
  ASSIGN_OR_RETURN(pb::Attributes current, fetch_attributes(request, location));
  const Status status =
      update_kernel_size(request, attributes.file_id(), current.size(), InodeLock::kHeld);
  request.get_file_system().open_files.record_overwrite(attributes.file_id(), std::nullopt);
  ASSIGN_OR_RETURN(attributes, fetch_attributes(request, location));
  RETURN_IF_ERROR(status);
  return attributes.size() == current.size() &&
         request.get_file_system().inode_barrier.is_available();
}

bool begin_reply(const Request& request) {
  if (ActiveRequest::get_current().begin_reply()) return true;
  fuse_reply_none(request.get_raw());  // It could overtake the error of the interrupt monitor.
  return false;
}

}  // namespace

Status update_kernel_size(const Request& request, FileId file_id, uint64_t size, InodeLock lock) {
  const auto inode = request.get_file_system().open_files.find_inode(file_id);
  if (!inode) return {};
  KernelSize& kernel_size = inode->kernel_size;
  if (lock == InodeLock::kHeld) kernel_size.end_any_call();
  kernel_size.end_call_of_thread(request.get_thread_id());
  if (kernel_size.get_exact_size() == size) return {};
  return probe_until_current(request, file_id, *inode, size, lock);
}

Status update_kernel_size(const Request& request, const FuseHandle& handle, InodeLock lock) {
  return update_kernel_size(request, handle.file_id, get_known_size(request, handle), lock);
}

void update_size_for_lock(const Request& request, const FuseHandle& handle) {
  FileSystem& file_system = request.get_file_system();
  KernelSize& kernel_size = handle.inode->kernel_size;
  const uint64_t size = get_known_size(request, handle);
  // Only a barrier narrows the candidates.
  if (handle.inode->writer_count > 0 && kernel_size.has_other_candidate(size)) {
    announce_blocking();
    auto barrier = file_system.inode_barrier.start_barrier(handle.file_id);
    while (barrier.wait_for(kBarrierTimeout) == std::future_status::timeout) {
      if (fuse_session_exited(file_system.kernel_session) != 0) return;
    }
    const PrivateCallResult result = barrier.get();
    kernel_size.end_call_of_thread(result.thread_id);
    if (result.error_number == 0) return;
  }
  if (const Status status = update_kernel_size(request, handle.file_id, size, InodeLock::kFree);
      !status) {
    spdlog::warn("lock of file {}: {}", handle.file_id, status.error().message);
  }
}

void start_size_barrier(const Request& request, FileId file_id) {
  FileSystem& file_system = request.get_file_system();
  announce_blocking();
  for (const auto& handle : file_system.open_files.list_handles(file_id)) {
    if (handle->is_truncating && has_open_returned(*handle)) handle->confirm_open();
  }
  file_system.inode_barrier.start_barrier(file_id);
}

Result<std::optional<uint64_t>> find_cached_size(const Request& request, FileId file_id,
                                                 const KernelSize& kernel_size) {
  if (const auto size = kernel_size.get_exact_size()) return size;
  ASSIGN_OR_RETURN(const auto call, run_probe(request, file_id, InodeLock::kHeld));
  return call.has_reached_mount ? std::optional(call.cached_size) : std::nullopt;
}

// The probe that sets the size then waits for the locked pages, to invalidate them. So a second one
// reads the result.
void raise_size_for_page_read(const Request& request, const FuseHandle& handle, ByteRange range) {
  FileSystem& file_system = request.get_file_system();
  OpenInode& inode = *handle.inode;
  const auto get_outdated_sizes = [&] {
    // Another machine's truncate may have lowered the size meanwhile.
    const uint64_t end = std::min(range.end, get_known_size(request, handle));
    return ByteRange{range.offset + 1, inode.kernel_size.find_write_start(end)};
  };
  const auto may_be_outdated = [&] {
    const ByteRange sizes = get_outdated_sizes();
    return !sizes.is_empty() && inode.kernel_size.may_be_within(sizes);
  };
  if (!inode.kernel_size.may_be_within({range.offset + 1, range.end}) || !may_be_outdated()) return;
  announce_blocking();
  const LocalTime start_time = Clock::now();
  const KernelSize::Probe probe = inode.kernel_size.begin_probe(range.end);
  std::vector<std::future<PrivateCallResult>> calls;
  std::optional<uint64_t> cached_size;
  LocalTime next_start_time = start_time;
  while (cached_size < get_outdated_sizes().end && may_be_outdated() &&
         Clock::now() - start_time < kBarrierTimeout && next_start_time != LocalTime::max()) {
    const LocalTime now = Clock::now();
    if (now >= next_start_time) {
      for (int index = 0; index < 2; ++index) {
        calls.push_back(file_system.inode_barrier.start_probe(handle.file_id, calls.size() + 1));
      }
      next_start_time = now + std::max<Duration>(now - start_time, kMinProbeInterval);
    }
    std::this_thread::sleep_for(std::clamp<Duration>((now - start_time) / 8, 50us, 10ms));
    for (auto& call : calls) {
      if (!call.valid() || call.wait_for(0s) != std::future_status::ready) continue;
      const PrivateCallResult result = call.get();
      if (result.error_number == 0) cached_size = result.cached_size;
      if (!result.has_reached_mount) next_start_time = LocalTime::max();
    }
  }
  spdlog::debug("{} probes have raised the kernel's size of file {} to {}, of {}", calls.size(),
                handle.file_id, cached_size.value_or(0), range.end);
  inode.kernel_size.finish_probe(probe, cached_size, /*holds_inode_lock=*/false);
}

Result<pb::Attributes> fetch_probe_attributes(const Request& request, FileId file_id) {
  const auto inode = find_mappable_inode(request, file_id);
  // During a resize the kernel discards the reply.
  const auto needs_pin = [&] {
    return inode && inode->has_cached_pages && inode->resize_count == 0;
  };
  while (true) {
    std::optional<SizeHold> hold;
    if (needs_pin()) hold.emplace(request, file_id, *inode);
    ASSIGN_OR_RETURN(auto attributes, fetch_attributes(request, make_location(file_id)));
    if (!hold && needs_pin()) continue;  // The first page read has begun meanwhile.
    record_size_reply(request, attributes);
    return attributes;
  }
}

void record_size_reply(const Request& request, const pb::Attributes& attributes) {
  const auto inode = find_mappable_inode(request, attributes.file_id());
  if (inode && inode->kernel_size.get_exact_size() != attributes.size()) {
    inode->size_replies.add_unlocked_reply(attributes.size());
  }
}

std::optional<uint64_t> find_unchanged_size(const Request& request, FileId file_id) {
  const auto inode = find_mappable_inode(request, file_id);
  return inode ? inode->kernel_size.get_exact_size() : std::nullopt;
}

// The notification counts as a change of the inode since the request. It does not block.
bool keep_kernel_size(const Request& request, const pb::Attributes& attributes) {
  const auto inode = find_mappable_inode(request, attributes.file_id());
  if (!inode || inode->kernel_size.get_exact_size() == attributes.size()) return false;
  fuse_lowlevel_notify_inval_inode(request.get_file_system().kernel_session, attributes.file_id(),
                                   /*off=*/-1, /*len=*/0);
  return true;
}

void begin_size_overwrite(const Request& request, FileId file_id) {
  OpenFiles& open_files = request.get_file_system().open_files;
  if (const auto inode = open_files.find_inode(file_id)) {
    inode->size_replies.end_earlier_locked_call();
  }
  open_files.record_overwrite(file_id, std::nullopt);
}

bool finish_size_overwrite(const Request& request, pb::Attributes& attributes, bool is_resize) {
  const FileId file_id = attributes.file_id();
  const auto inode = find_mappable_inode(request, file_id);
  std::optional<SizeHold> hold;
  std::optional<ByteRange> old_sizes;
  const std::optional<uint64_t> kernel_size =
      inode ? inode->kernel_size.get_exact_size() : std::nullopt;
  // During a resize the kernel would discard a probe's reply, and a barrier must update the size.
  if (!is_resize && kernel_size && !inode->size_replies.has_checked_read() &&
      !ActiveRequest::get_current().is_barrier) {
    attributes.set_size(*kernel_size);  // A change could meet the first page read.
  } else if (!is_resize && inode && inode->has_cached_pages &&
             (kernel_size != attributes.size() ||
              find_known_size(request, file_id) > attributes.size())) {
    hold.emplace(request, file_id, *inode);
    // The request has taken effect. After a failure, a write-back reports what the reply erases.
    const Result<bool> is_applied = apply_size_before_overwrite(request, attributes);
    if (!is_applied) {
      spdlog::info("cannot update the size of file {}: {}", file_id, is_applied.error().message);
    } else if (*is_applied) {
      old_sizes = {attributes.size(), attributes.size() + 1};
    }
  }
  if (!begin_reply(request)) return false;
  if (inode) {
    if (!old_sizes) old_sizes = inode->size_replies.find_old_sizes();
    record_size_change(request, file_id, *inode,
                       old_sizes.value_or(inode->kernel_size.get_size_bounds()), attributes.size());
  }
  request.get_file_system().open_files.record_overwrite(file_id, attributes.size());
  return true;
}

bool record_size_extension(const Request& request, const FuseHandle& handle, uint64_t end) {
  if (!begin_reply(request)) {
    handle.inode->kernel_size.record_write({});
    return false;
  }
  handle.inode->kernel_size.extend_to(end, request.get_thread_id());
  return true;
}

}  // namespace leasefs::fuse
