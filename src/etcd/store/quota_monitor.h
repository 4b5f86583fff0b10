// Measures etcd's database against its quota, frees space when it is half full, and clears the
// alarm with which etcd refuses every write once a member's database file has reached the quota.
// Several servers may do so at the same time.
#pragma once

#include <array>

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
    std::optional<uint64_t> quota_bytes;          // With the reserve of kStoreReserveFactor.
    LocalTime next_query_time;
    // Under an alarm: from then on, it is defragmented even if it reports no free pages.
    std::optional<LocalTime> forced_defragment_time;
  };

  Task<> poll_members();
  Task<> refresh_quota(size_t member_index);
  [[nodiscard]] bool has_space_alarm() const;
  Task<Status> erase_unneeded_keys();
  Task<Status> recover_from_alarm();
  [[nodiscard]] uint64_t get_quota(const Member& member) const {
    return member.quota_bytes.value_or(usage_.get_max_bytes());
  }
  // True if the member has replied, and its file is too large for the alarm to be cleared.
  [[nodiscard]] bool is_full(const Member& member) const;
  Task<Status> defragment_members();
  Task<Status> clear_space_alarms();

  EtcdClient& client_;
  std::vector<Member> members_;  // As EtcdClient::get_addresses().
  journal::StoreUsage usage_;
  std::array<uint64_t, 5> used_byte_samples_{};  // Of the latest polls.
  size_t poll_count_ = 0;
};

}  // namespace leasefs::etcd
