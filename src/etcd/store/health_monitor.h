// Publishes how far this server has followed the journal. On the leader, it also collects the
// reports of all servers, the states of the etcd members and the time of the last backup.
#pragma once

#include "etcd/store/client.h"
#include "journal/store.h"

namespace leasefs::etcd {

class HealthMonitor {
 public:
  explicit HealthMonitor(EtcdClient& client);

  // None of these three completes.
  Task<> publish_reports(std::string server_name);
  Task<> poll_reports();
  Task<> poll_members();

  void record_progress(uint64_t term, int64_t leader_time, bool is_leader);
  [[nodiscard]] const journal::StoreHealth& get_health() const { return health_; }

 private:
  Task<> wait_for_next_poll();
  Task<Status> read_reports();

  EtcdClient& client_;
  Runtime& runtime_;
  uint64_t term_ = 0;
  int64_t leader_time_ = 0;
  bool is_leader_ = false;
  LocalTime term_start_time_;
  Condition term_changed_;
  journal::StoreHealth health_;
};

// Stores `wall_time_ns` as the time of the last backup.
Task<Status> record_backup_time(EtcdClient& client, int64_t wall_time_ns);
// Deletes the report of a metadata server. Fails with kNotFound if there is none.
Task<Status> erase_server_report(EtcdClient& client, std::string server_name);

}  // namespace leasefs::etcd
