// Measures etcd's database against its quota, frees space when it is half full, and clears the
// alarm with which etcd refuses every write once a member's database file has reached the quota.
// Several servers may do so at the same time.
#pragma once

#include "etcd/store/client.h"
#include "journal/store.h"

namespace leasefs::etcd {

class QuotaMonitor {
 public:
  explicit QuotaMonitor(EtcdClient& client);

  // Never completes.
  Task<> run();
  // The lowest quota and the highest use of the members.
  [[nodiscard]] const journal::StoreUsage& get_usage() const { return usage_; }

 private:
  struct Member {
    std::optional<api::GetStatus::Reply> status;  // Unset if the member did not reply.
    std::optional<uint64_t> quota_bytes;
    LocalTime next_query_time;
  };

  Task<> poll_members();
  Task<> refresh_quota(size_t member_index);
  [[nodiscard]] bool has_space_alarm() const;
  Task<Status> erase_unneeded_keys();
  Task<Status> recover_from_alarm();
  Task<Status> defragment_members();
  Task<Status> clear_space_alarms();

  EtcdClient& client_;
  std::vector<Member> members_;  // As EtcdClient::get_addresses().
  journal::StoreUsage usage_;
};

}  // namespace leasefs::etcd
