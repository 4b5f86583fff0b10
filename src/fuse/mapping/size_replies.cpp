#include "fuse/mapping/size_replies.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <thread>

#include "common/combining_lock.h"
#include "fuse/mapping/page_digests.h"
#include "fuse/process/process_inspection.h"
#include "fuse/process/thread_status.h"
#include "fuse/requests/active_request.h"

namespace leasefs::fuse {
namespace {

// A thread that waits for the page of the current request never returns within it.
constexpr Duration kReplyApplicationTimeout = 1s;
constexpr Duration kThreadStatePollInterval = 200us;

}  // namespace

void SizeReplies::add_unlocked_reply(uint64_t size) {
  list_pending_replies([](const Reply&) { return true; });  // It removes the others.
  if (size % get_page_size() == 0) return;
  const ActiveRequest& request = ActiveRequest::get_current();
  Reply reply{.offsets = {size, size + 1},
              .request_id = request.id,
              .thread_id = request.thread_id,
              .is_daemon_thread = is_thread_of_process(request.thread_id, getpid())};
  if (!reply.is_daemon_thread) reply.call = read_system_call(request.thread_id);
  const MutexLock lock(mutex_);
  std::erase_if(replies_, [&](const Reply& other) {
    return !other.holds_inode_lock && other.thread_id == reply.thread_id;
  });
  replies_.push_back(std::move(reply));
}

bool SizeReplies::has_probe_reply() {
  return !list_pending_replies([](const Reply& reply) { return reply.is_daemon_thread; }).empty();
}

void SizeReplies::wait_for_probes() {
  const std::vector<Reply> probes = list_pending_replies(
      [](const Reply& reply) { return reply.is_daemon_thread && !reply.holds_inode_lock; });
  const auto is_earlier_probe = [&](const Reply& reply) {
    return std::ranges::count(probes, reply.request_id, &Reply::request_id) > 0;
  };
  if (!probes.empty()) wait_for_replies(is_earlier_probe, [](const Reply&) {});
}

void SizeReplies::add_locked_reply(ByteRange old_sizes, uint64_t new_size,
                                   std::shared_ptr<const client::SizePin> pin) {
  const ActiveRequest& request = ActiveRequest::get_current();
  Reply reply{.offsets = {std::min(old_sizes.offset, new_size), new_size + 1},
              .request_id = request.id,
              .thread_id = request.thread_id,
              .holds_inode_lock = true,
              .is_daemon_thread = request.is_barrier,
              .keeps_size = old_sizes.offset == new_size && old_sizes.end == new_size + 1,
              .pin = std::move(pin)};
  const bool zeroes_nothing = reply.offsets.offset == new_size && new_size % get_page_size() == 0;
  if (!zeroes_nothing && !request.is_barrier) reply.call = read_system_call(request.thread_id);
  const MutexLock lock(mutex_);
  old_sizes_ = old_sizes;
  locked_request_id_ = request.id;
  std::erase_if(replies_, std::mem_fn(&Reply::holds_inode_lock));
  if (!zeroes_nothing) replies_.push_back(std::move(reply));
}

std::optional<ByteRange> SizeReplies::find_old_sizes() {
  const MutexLock lock(mutex_);
  if (locked_request_id_ != ActiveRequest::get_current().id) return std::nullopt;
  return old_sizes_;
}

void SizeReplies::end_earlier_locked_call() {
  const MutexLock lock(mutex_);
  std::erase_if(replies_, [](const Reply& reply) {
    return reply.holds_inode_lock && reply.request_id < ActiveRequest::get_current().id;
  });
}

// Each call of the daemon on its own mount has a thread, which ends with it.
bool SizeReplies::has_call_returned(const Reply& reply) {
  if (reply.is_daemon_thread) return !is_thread_of_process(reply.thread_id, getpid());
  if (!reply.call) return false;
  // It has applied the size, and drops the pages because their time has changed.
  if (reply.keeps_size && is_waiting_for_page(reply.thread_id)) return true;
  if (has_process_exited(reply.thread_id)) return true;
  const auto call = read_system_call(reply.thread_id, kThreadStatePollInterval);
  return call && call != reply.call;
}

std::vector<SizeReplies::Reply> SizeReplies::list_pending_replies(
    absl::FunctionRef<bool(const Reply&)> predicate) {
  MutexLock lock(mutex_);
  std::vector<Reply> pending_replies;
  std::ranges::copy_if(replies_, std::back_inserter(pending_replies), predicate);
  lock.unlock();
  std::erase_if(pending_replies, [this](const Reply& reply) {
    if (!has_call_returned(reply)) return false;
    const MutexLock erase_lock(mutex_);
    std::erase_if(replies_,
                  [&](const Reply& other) { return other.request_id == reply.request_id; });
    return true;
  });
  return pending_replies;
}

std::vector<SizeReplies::Reply> SizeReplies::wait_for_replies(
    absl::FunctionRef<bool(const Reply&)> predicate,
    absl::FunctionRef<void(const Reply&)> on_wait) {
  const LocalTime deadline = std::chrono::steady_clock::now() + kReplyApplicationTimeout;
  while (true) {
    std::vector<Reply> pending_replies = list_pending_replies(predicate);
    if (pending_replies.empty() || std::chrono::steady_clock::now() >= deadline) {
      return pending_replies;
    }
    announce_blocking();
    for (const Reply& reply : pending_replies) on_wait(reply);
    std::this_thread::sleep_for(kThreadStatePollInterval);
  }
}

std::optional<uint64_t> SizeReplies::find_pending_offset(ByteRange range,
                                                         const client::SizePin* pin,
                                                         absl::FunctionRef<void()> start_barrier) {
  has_checked_read_ = true;
  const ActiveRequest& read = ActiveRequest::get_current();
  const auto may_erase_bytes = [&](const Reply& reply) {
    // A thread need not wait for its readahead, so only its earlier calls have ended.
    const bool has_ended =
        read.thread_id != 0 && reply.thread_id == read.thread_id && reply.request_id < read.id;
    return !has_ended && range.overlaps(reply.offsets) && (!reply.pin || reply.pin.get() != pin);
  };
  bool has_barrier = false;
  const auto on_wait = [&](const Reply& reply) {
    if (reply.holds_inode_lock && !reply.is_daemon_thread && !std::exchange(has_barrier, true))
      start_barrier();
  };
  std::optional<uint64_t> lowest_offset;
  for (const Reply& reply : wait_for_replies(may_erase_bytes, on_wait)) {
    const uint64_t offset = range.intersect(reply.offsets).offset;
    spdlog::info(
        "thread {} of request {} may zero the page of request {} from offset {}; "
        "holds_inode_lock={}, is_daemon_thread={}",
        reply.thread_id, reply.request_id, read.id, offset, reply.holds_inode_lock,
        reply.is_daemon_thread);
    lowest_offset = std::min(offset, lowest_offset.value_or(offset));
  }
  return lowest_offset;
}

}  // namespace leasefs::fuse
