// Publishes how far this server has followed the journal. On the leader, it also collects the
// reports of all servers, the states of the etcd members and the time of the last backup.
#pragma once

#include <map>

#include "etcd/store/client.h"
#include "journal/store.h"

namespace leasefs::etcd {

class HealthMonitor {
 public:
  // Succeeds if a client can call the metadata server at `address` within `timeout`.
  using ServerProbe = std::function<Task<Status>(std::string address, Duration timeout)>;

  explicit HealthMonitor(EtcdClient& client);

  // None of these three completes.
  Task<> publish_reports(std::string server_name, std::string address);
  Task<> poll_reports();
  Task<> poll_peers(ServerProbe probe_server);

  // See journal::Store. Concurrent callers share probes.
  Task<> verify_health();

  void record_progress(uint64_t term, int64_t leader_time, bool is_leader);
  [[nodiscard]] journal::StoreHealth get_health() const;

 private:
  // Of one etcd member or metadata server.
  struct ProbeState {
    uint64_t finished_request_number = 0;  // The latest request before a finished probe.
    bool is_running = false;
  };
  struct Server {
    std::string address;
    std::string problem;
    ProbeState probe;
  };

  Task<> wait_for_next_poll();
  Task<Status> read_reports();
  // Probes the peers without a running probe or a result for `request_number`. Returns true if one
  // without a problem lacks that result.
  bool start_probes(uint64_t request_number);
  Task<> run_probe(ProbeState& state, Task<> probe);
  Task<> probe_member(size_t index);
  Task<> probe_standby(Server& server);

  EtcdClient& client_;
  Runtime& runtime_;
  uint64_t term_ = 0;
  int64_t leader_time_ = 0;
  bool is_leader_ = false;
  LocalTime term_start_time_;
  Condition term_changed_;
  journal::StoreHealth health_;
  std::string server_name_;
  ServerProbe probe_server_;
  std::vector<ProbeState> member_probes_;
  std::map<std::string, Server> servers_;  // By name. Never shrinks, because probes refer to it.
  uint64_t request_number_ = 0;
  Condition probe_finished_;
  TaskScope scope_;
};

// Stores `wall_time_ns` as the time of the last backup.
Task<Status> record_backup_time(EtcdClient& client, int64_t wall_time_ns);
// Deletes the report of a metadata server. Fails with kNotFound if there is none.
Task<Status> erase_server_report(EtcdClient& client, std::string server_name);

}  // namespace leasefs::etcd
