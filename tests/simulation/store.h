// A simulated replicated log, in place of etcd.
#pragma once

#include <map>
#include <set>

#include "journal/store.h"
#include "simulation/simulator.h"

namespace leasefs::simulation {

struct StoreOptions {
  DurationRange delay{100us, 1ms};  // For the request, and again for the reply.
  Duration timeout = 500ms;
  // The probability that a call times out. Half of those calls take effect within `late_delay`.
  double timeout_probability = 0;
  DurationRange late_delay{0s, 3s};
  journal::StoreUsage usage;  // Reported as it is.
};

class SimulatedStore {
 public:
  explicit SimulatedStore(Simulator& simulator, StoreOptions options = {});
  ~SimulatedStore();

  // Returns the client that the processes of `node` use.
  journal::Store& attach_node(Node& node);

  // Changes take effect at once.
  StoreOptions& get_options() { return options_; }
  // The calls of an unreachable node, and all calls during an outage, time out.
  void set_reachable(const Node& node, bool is_reachable);
  void set_available(bool is_available) { is_available_ = is_available; }

  [[nodiscard]] uint64_t get_last_index() const { return trimmed_index_ + entries_.size(); }
  // The number of entries that have not been trimmed.
  [[nodiscard]] size_t get_entry_count() const { return entries_.size(); }
  // From now on, list_kept_entries() includes the trimmed ones.
  void keep_trimmed_entries() { keeps_trimmed_entries_ = true; }
  [[nodiscard]] std::vector<std::string> list_kept_entries() const;
  [[nodiscard]] const journal::Snapshot& get_snapshot() const { return snapshot_; }

 private:
  class Client;

  [[nodiscard]] bool can_reach(const Node& node) const;
  bool append_entry(uint64_t index, const std::string& entry);
  Result<std::vector<std::string>> read_entries(uint64_t first_index);
  void save_snapshot(journal::Snapshot snapshot);
  // Invokes `callback` once: after the next append, or after `timeout`.
  void wait_for_append(Duration timeout, Callback callback);

  Simulator& simulator_;
  StoreOptions options_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::set<uint32_t> unreachable_nodes_;
  bool is_available_ = true;
  std::deque<std::string> entries_;
  uint64_t trimmed_index_ = 0;
  journal::Snapshot snapshot_;
  bool keeps_trimmed_entries_ = false;
  std::vector<std::string> trimmed_entries_;
  std::map<std::string, std::string> node_values_;
  std::map<uint64_t, Callback> append_waiters_;
  uint64_t next_waiter_id_ = 0;
};

}  // namespace leasefs::simulation
