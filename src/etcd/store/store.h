// The journal's Store in etcd. keys.h describes what it stores.
#pragma once

#include "etcd/store/client.h"
#include "etcd/store/health_monitor.h"
#include "etcd/store/leader_monitor.h"
#include "etcd/store/quota_monitor.h"
#include "journal/store.h"

namespace leasefs::etcd {

// Destroy it before `client`, outside the runtime's callbacks.
class Store final : public journal::Store {
 public:
  explicit Store(EtcdClient& client) : client_(client), runtime_(client.get_runtime()) {}
  ~Store() override;

  Future<Result<bool>> append_entry(uint64_t index, std::string entry) override;
  Future<Result<std::vector<std::string>>> read_entries(uint64_t first_index,
                                                        Duration wait) override;
  // Waits for a save that is making progress, and fails with kRetryLater if that one succeeds.
  Future<Status> save_snapshot(journal::Snapshot snapshot) override;
  Future<Result<journal::Snapshot>> load_snapshot() override;
  Task<Result<journal::SnapshotInfo>> describe_snapshot() override;
  void avoid_last_replica() override { client_.avoid_last_member(); }
  [[nodiscard]] journal::StoreUsage get_usage() const override {
    return quota_monitor_.get_usage();
  }
  void record_progress(uint64_t term, int64_t leader_time, bool is_leader) override {
    health_monitor_.record_progress(term, leader_time, is_leader);
  }
  Task<> verify_health() override { return health_monitor_.verify_health(); }
  [[nodiscard]] journal::StoreHealth get_health() const override {
    return health_monitor_.get_health();
  }

  // From now on, get_usage() is current, etcd's space alarm is cleared when it occurs, and a leader
  // with a slow disk is replaced. Call it outside the runtime's callbacks.
  void start_monitors();
  // From now on, get_health() is current, and includes this server as `server_name`.
  void start_health_monitor(const std::string& server_name, const std::string& address,
                            HealthMonitor::ServerProbe probe_server);

  // Returns 0 for an empty journal. Asks every member, because a damaged one may apply no appends.
  Task<Result<uint64_t>> read_last_index();
  // Deletes every entry and snapshot, and gives the journal a new id.
  Task<Status> erase_all();

 private:
  template <typename T>
  Future<T> start_task(Task<T> task);
  Task<Result<std::vector<std::string>>> poll_entries(uint64_t first_index, Duration wait);
  Task<Result<journal::Snapshot>> adopt_snapshot();

  EtcdClient& client_;
  RealRuntime& runtime_;
  std::optional<uint64_t> journal_id_;  // Of the snapshot that was loaded last.
  uint64_t page_entry_count_ = 1;
  LocalTime next_poll_time_;
  QuotaMonitor quota_monitor_{client_};
  LeaderMonitor leader_monitor_{client_};
  HealthMonitor health_monitor_{client_};
  TaskScope scope_;
};

}  // namespace leasefs::etcd
