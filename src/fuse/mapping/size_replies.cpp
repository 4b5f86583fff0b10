#include "fuse/mapping/size_replies.h"

#include <thread>

#include "common/combining_lock.h"
#include "fuse/mapping/page_digests.h"
#include "fuse/process/thread_status.h"
#include "fuse/requests/active_request.h"

namespace leasefs::fuse {
namespace {

constexpr size_t kMaxSizeReplyCount = 64;
// A thread that is not blocked has applied its reply after this time.
constexpr Duration kReplyApplicationTimeout = 1s;
constexpr Duration kThreadStatePollInterval = 200us;

}  // namespace

void SizeReplies::add_reply(uint64_t offset) {
  if (offset % get_page_size() == 0) return;
  const ActiveRequest& request = ActiveRequest::get_current();
  const Reply reply{offset, request.id, request.thread_id,
                    read_system_call(request.thread_id, kReplyApplicationTimeout),
                    std::chrono::steady_clock::now()};
  const MutexLock lock(mutex_);
  if (replies_.size() == kMaxSizeReplyCount) replies_.pop_front();
  replies_.push_back(reply);
}

// The page is locked, so a thread that has yet to zero it comes to sleep uninterruptibly.
bool SizeReplies::may_be_pending(const Reply& reply) {
  const auto is_recent = [&] {
    return std::chrono::steady_clock::now() - reply.time < kReplyApplicationTimeout;
  };
  if (reply.thread_id == 0) return is_recent();
  while (true) {
    const ThreadStatus status = ThreadStatus::read_thread(reply.thread_id);
    const std::string_view state = status.get_text("State");
    if (state.starts_with('D')) {
      if (!reply.call) return is_recent();
      const auto call = read_system_call(reply.thread_id, kThreadStatePollInterval);
      if (call) return call == reply.call;
    } else if (!state.starts_with('R')) {
      return false;
    }
    if (!is_recent()) return false;
    announce_blocking();
    std::this_thread::sleep_for(kThreadStatePollInterval);
  }
}

std::optional<uint64_t> SizeReplies::find_pending_offset(ByteRange range) {
  const ActiveRequest& read = ActiveRequest::get_current();
  MutexLock lock(mutex_);
  std::vector<Reply> candidates;
  std::ranges::copy_if(replies_, std::back_inserter(candidates), [&](const Reply& reply) {
    // A thread need not wait for its readahead, so only its earlier calls have ended.
    const bool has_ended =
        read.thread_id != 0 && reply.thread_id == read.thread_id && reply.request_id < read.id;
    return !has_ended && range.overlaps({reply.offset, reply.offset + 1});
  });
  lock.unlock();
  std::ranges::sort(candidates, {}, &Reply::offset);
  for (const Reply& reply : candidates) {
    if (may_be_pending(reply)) return reply.offset;
    const MutexLock erase_lock(mutex_);
    std::erase(replies_, reply);
  }
  return std::nullopt;
}

}  // namespace leasefs::fuse
