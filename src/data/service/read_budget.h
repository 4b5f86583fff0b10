// Bounds the memory of READs, from their disk reads until their replies have been sent.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "rpc/channel.h"

namespace leasefs::data {

class ReadBudget {
  struct ChannelShare;
  struct JobShare;

 public:
  static constexpr uint64_t kTotalBytes = 320 * kMiB;
  // So that a peer that does not receive its replies delays only itself.
  static constexpr uint64_t kChannelBytes = 32 * kMiB;
  // So that the READs of another job do not wait behind all those of a restart.
  static constexpr uint64_t kJobBytes = 256 * kMiB;
  // Beyond its first READ, a job holds at most this multiple of the bytes that remain free. So
  // several suspended jobs also leave some.
  static constexpr uint64_t kJobToFreeRatio = kJobBytes / (kTotalBytes - kJobBytes);
  // While READs wait for the total or the job's share, a channel with an older unsent reply is
  // closed.
  static constexpr Duration kSendTimeout = 10s;

  // Deleter that returns `byte_count` to the share of a job.
  struct JobRelease {
    void operator()(JobShare* share) const;
    uint64_t byte_count;
  };

  struct Permit {
    std::shared_ptr<ChannelShare> share;
    std::shared_ptr<JobShare> job_share;
    Semaphore::Permit channel_permit;
    std::unique_ptr<JobShare, JobRelease> job_permit;
    Semaphore::Permit total_permit;
  };

  explicit ReadBudget(Runtime& runtime);
  ReadBudget(const ReadBudget&) = delete;
  ~ReadBudget();

  // Fails with kDisconnected if `channel` has closed in the meantime.
  Task<Result<Permit>> acquire_permit(rpc::ChannelPointer channel, uint64_t byte_count,
                                      uint64_t job_id);
  // Holds `permit` until the last reference to `payload` is released, on any thread.
  void attach_permit(Permit permit, BufferList& payload);

 private:
  struct ReleaseTarget;
  struct UnsentReply {
    Permit permit;
    LocalTime start_time;
  };

  [[nodiscard]] bool has_job_room(const JobShare& share, uint64_t byte_count) const;
  Task<> close_stalled_channels();

  Runtime& runtime_;
  Semaphore total_;
  absl::flat_hash_map<const rpc::Channel*, std::weak_ptr<ChannelShare>> shares_;
  absl::flat_hash_map<uint64_t, std::weak_ptr<JobShare>> job_shares_;
  std::map<uint64_t, UnsentReply> unsent_replies_;  // By id, so the oldest is first.
  uint64_t next_reply_id_ = 0;
  std::shared_ptr<ReleaseTarget> release_target_;
  TaskScope scope_;
};

}  // namespace leasefs::data
