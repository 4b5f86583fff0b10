#include "data/service/read_budget.h"

#include <spdlog/spdlog.h>

#include "common/mutex.h"

namespace leasefs::data {
namespace {

constexpr Duration kReadStallCheckInterval = 1s;

}  // namespace

// Exists while the channel has a READ.
struct ReadBudget::ChannelShare {
  ChannelShare(ReadBudget& owner, rpc::ChannelPointer shared_channel)
      : budget(owner), channel(std::move(shared_channel)), bytes(owner.runtime_, kChannelBytes) {}
  ~ChannelShare() { budget.shares_.erase(channel.get()); }

  ReadBudget& budget;
  rpc::ChannelPointer channel;
  Semaphore bytes;
};

// Exists while the job has a READ.
struct ReadBudget::JobShare {
  JobShare(ReadBudget& owner, uint64_t id)
      : budget(owner), job_id(id), turn(owner.runtime_, 1), released(owner.runtime_) {}
  ~JobShare() { budget.job_shares_.erase(job_id); }

  ReadBudget& budget;
  uint64_t job_id;
  uint64_t used_bytes = 0;
  Semaphore turn;  // Held by the oldest READ that waits for the share.
  Condition released;
};

void ReadBudget::JobRelease::operator()(JobShare* share) const {
  share->used_bytes -= byte_count;
  share->released.notify_all();
}

// A network thread may release a payload after the budget is destroyed.
struct ReadBudget::ReleaseTarget : std::enable_shared_from_this<ReleaseTarget> {
  explicit ReleaseTarget(ReadBudget& owner) : budget(&owner) {}

  // Thread-safe.
  void release_reply(uint64_t reply_id) {
    const MutexLock lock(mutex);
    if (budget == nullptr) return;
    budget->runtime_.post_from_any_thread(
        [self = shared_from_this(), reply_id] { self->erase_reply(reply_id); });
  }

  // Runs on the runtime, where the budget is also destroyed.
  void erase_reply(uint64_t reply_id) {
    MutexLock lock(mutex);
    ReadBudget* const current_budget = budget;
    lock.unlock();
    if (current_budget != nullptr) current_budget->unsent_replies_.erase(reply_id);
  }

  Mutex mutex;
  ReadBudget* budget ABSL_GUARDED_BY(mutex);
};

ReadBudget::ReadBudget(Runtime& runtime)
    : runtime_(runtime),
      total_(runtime, kTotalBytes),
      release_target_(std::make_shared<ReleaseTarget>(*this)) {}

ReadBudget::~ReadBudget() {
  const MutexLock lock(release_target_->mutex);
  release_target_->budget = nullptr;
}

Task<Result<ReadBudget::Permit>> ReadBudget::acquire_permit(rpc::ChannelPointer channel,
                                                            uint64_t byte_count, uint64_t job_id) {
  Permit permit{.share = shares_[channel.get()].lock(), .job_share = job_shares_[job_id].lock()};
  if (!permit.share) {
    permit.share = std::make_shared<ChannelShare>(*this, channel);
    shares_[channel.get()] = permit.share;
  }
  if (!permit.job_share) {
    permit.job_share = std::make_shared<JobShare>(*this, job_id);
    job_shares_[job_id] = permit.job_share;
  }
  permit.channel_permit = co_await permit.share->bytes.acquire(byte_count);
  if (channel->is_open()) {
    JobShare& job = *permit.job_share;
    const Semaphore::Permit turn = co_await job.turn.acquire();
    while (channel->is_open() && !has_job_room(job, byte_count)) {
      co_await job.released.wait(kReadStallCheckInterval);
    }
    job.used_bytes += byte_count;
    permit.job_permit = {&job, JobRelease{byte_count}};
  }
  if (channel->is_open()) permit.total_permit = co_await total_.acquire(byte_count);
  if (!channel->is_open()) co_return make_error(ErrorCode::kDisconnected, "connection closed");
  co_return permit;
}

bool ReadBudget::has_job_room(const JobShare& share, uint64_t byte_count) const {
  const uint64_t free_bytes =
      kTotalBytes - std::min(kTotalBytes, total_.get_used_count() + byte_count);
  return share.used_bytes == 0 || share.used_bytes + byte_count <= kJobToFreeRatio * free_bytes;
}

void ReadBudget::attach_permit(Permit permit, BufferList& payload) {
  if (payload.empty()) return;
  const uint64_t reply_id = next_reply_id_++;
  unsent_replies_.emplace(reply_id, UnsentReply{std::move(permit), runtime_.get_time()});
  Buffer& buffer = payload.back();
  auto release = [target = release_target_, reply_id, buffer](char* /*memory*/) {
    target->release_reply(reply_id);
  };
  buffer = {std::shared_ptr<char>(buffer.data(), std::move(release)), buffer.size(), buffer.size()};
  if (scope_.get_task_count() == 0) scope_.spawn(close_stalled_channels());
}

Task<> ReadBudget::close_stalled_channels() {
  while (!unsent_replies_.empty()) {
    co_await sleep_for(runtime_, kReadStallCheckInterval);
    for (const auto& [reply_id, reply] : unsent_replies_) {
      const Duration age = runtime_.get_time() - reply.start_time;
      if (age < kSendTimeout) break;
      if (total_.get_waiter_count() + reply.permit.job_share->turn.get_used_count() == 0) continue;
      rpc::Channel& channel = *reply.permit.share->channel;
      if (!channel.is_open()) continue;
      spdlog::warn("closing the connection with {}: a READ reply is unsent after {:.0f} s",
                   channel.get_peer().address, convert_to_seconds(age));
      channel.close();
    }
  }
}

}  // namespace leasefs::data
