// Moves etcd's leadership away from a member whose disk syncs far more slowly than another one's.
// Every append waits for the leader's disk, but only for the faster of the followers'. See
// journal/etcd-leader-disk.md.
#pragma once

#include "etcd/store/client.h"
#include "etcd/store/http_queries.h"

namespace leasefs::etcd {

class LeaderMonitor {
 public:
  explicit LeaderMonitor(EtcdClient& client);

  // Never completes. It asks the members only while appends are slow.
  Task<> run();
  // Returns the result of `append`.
  Task<Result<bool>> measure_append(Task<Result<bool>> append);

 private:
  struct Member {
    std::optional<api::GetStatus::Reply> status;  // Unset if the member did not reply.
    SyncTotals totals;
    std::optional<double> sync_seconds;  // The mean over the latest interval with a sync.
  };

  Task<> poll_member(size_t member_index);
  // Returns false if the leader stays.
  Task<bool> replace_slow_leader();

  EtcdClient& client_;
  std::vector<Member> members_;  // As EtcdClient::get_addresses().
  std::optional<LocalTime> append_start_time_;
  Duration longest_append_{};  // Since the latest poll.
};

}  // namespace leasefs::etcd
