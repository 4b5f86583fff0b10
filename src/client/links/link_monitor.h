// The client's part of failure detection: finds data servers that do not answer this client.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/async.h"
#include "protocol/limits.h"

namespace leasefs::client {

class DataServerLink;

// The metadata server detects dead and hung servers itself, and sooner; this class detects a server
// that only this client cannot reach. A long wait alone does not count as a failure, and any frame
// on the write channel makes the link responsive again, as does a payload that advances. While the
// client's payloads are congested, a missed PING is no evidence.
//
// | State      | Entered                                            | Action                    |
// | responsive |                                                    |                           |
// | silent     | No frame for 0.5 s, and the longest of all links   | PING on the write channel |
// | unanswered | No frame for another 0.4 s                         | PINGs on the read channel |
// | suspected  | One of those has had no reply for 1 s              | Report a suspicion        |
// | failed     | Four in a row have had none                        | Close, report a failure   |
// | stuck      | They have replies, and no frame has come for 3 s   | Replace the write channel |
// | failed     | Stuck again and again, with no WRITE for 10 s      | Close, report a failure   |
//
// All clients wait for the slowest server, and their PINGs would slow it further. So a pool looks
// for a silent link at most four times per second, and all pools together 500 times, unless all
// links of a pool are silent. A broken path affects many links, so a link that is stuck or has
// missed two PINGs has all silent ones probed.
class LinkMonitor {
 public:
  enum class FailureScope : uint8_t {
    kServer,
    kDomain,   // None of a sample of the servers in its failure domain answers.
    kCluster,  // Most of a sample of all servers do not answer.
  };

  // `links` must outlive the monitor.
  LinkMonitor(Runtime& runtime, std::map<ServerId, DataServerLink>& links)
      : runtime_(runtime), links_(links), suspicion_raised_(runtime), sample_changed_(runtime) {}

  void set_cluster_client_count(uint32_t count) { cluster_client_count_ = count; }
  // Call it before a call on a write channel.
  void start_monitoring();
  // A PING has found a write channel dead. Machines often lose power together, so the other silent
  // write channels get one too.
  void handle_reset();

  // Returns when a server has missed a PING, unless so many have that the client's own network is
  // the likely cause.
  internal::WaitAwaiter wait_for_suspicion() { return suspicion_raised_.wait(); }
  // Returns the suspected servers; none if the file has reported them since the latest missed PING.
  std::set<ServerId> claim_suspicions(FileId file_id);

  // True if a payload that had been queued for seconds has recently advanced, to any server.
  [[nodiscard]] bool is_congested() const;
  // True if `link` is congested, while the links to most failure domains that have carried WRITEs
  // have not been. The bottleneck is then on its server's side, and not the client's link.
  [[nodiscard]] bool is_slow_at_server(const DataServerLink& link) const;
  // Returns true if most of a sample of the servers that are up answer no PING. Failed writes
  // cannot show that, because a writer blocks on the first few. Callers share a recent result.
  Task<bool> detect_isolation();
  // Returns what else this client cannot reach besides the server.
  Task<FailureScope> find_failure_scope(ServerId server_id);

 private:
  // PINGs to some of the servers that are up.
  struct Sample {
    size_t size = 0;
    size_t pending_count = 0;
    size_t reply_count = 0;
    LocalTime expiry = LocalTime::min();
  };

  Duration draw_check_interval();
  Task<> monitor_links();
  // Returns the links that are silent and have no probe, the longest silent one first.
  [[nodiscard]] std::vector<ServerId> list_silent_links() const;
  [[nodiscard]] bool are_all_links_silent() const;
  void probe_silent_links();
  Task<> probe_silent_link(ServerId server_id, DataServerLink& link);
  // Samples the domain, or the cluster if `domain_index` is unset.
  const Sample& refresh_sample(std::optional<uint32_t> domain_index, size_t max_size);
  Task<> sample_server(DataServerLink& link, Sample& sample);

  Runtime& runtime_;
  std::map<ServerId, DataServerLink>& links_;
  uint32_t cluster_client_count_ = 0;
  std::set<ServerId> probed_server_ids_;
  std::set<ServerId> suspected_server_ids_;
  std::set<FileId> reported_file_ids_;
  Condition suspicion_raised_;
  LocalTime next_mass_probe_time_ = LocalTime::min();
  LocalTime next_mass_ping_time_ = LocalTime::min();
  std::map<std::optional<uint32_t>, Sample> samples_;  // By domain index.
  Condition sample_changed_;
  TaskScope sample_scope_;
  TaskScope probe_scope_;
  TaskScope monitor_scope_;
};

}  // namespace leasefs::client
