// The Prometheus metrics of a metadata server.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/family.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>

#include <string>

#include "protocol/admin.pb.h"

namespace prometheus {
class Registry;
}

namespace leasefs::metadata {

// A gauge that is absent on a standby, where 0 would claim that the cluster is healthy.
class ActiveGauge {
 public:
  explicit ActiveGauge(prometheus::Family<prometheus::Gauge>& family) : family_(family) {}

  void set_value(uint64_t value) { family_.Add({}).Set(static_cast<double>(value)); }
  void remove_value() { family_.Remove(&family_.Add({})); }

 private:
  prometheus::Family<prometheus::Gauge>& family_;
};

// The series of one ActivityTable, with the labels `label_name` and "kind".
struct ActivityFamilies {
  ActivityFamilies(prometheus::Registry& registry, const std::string& grouping, std::string label);

  std::string label_name;
  prometheus::Family<prometheus::Counter>& calls;
  prometheus::Family<prometheus::Counter>& call_seconds;
  prometheus::Family<prometheus::Counter>& bytes;
};

struct Metrics {
  explicit Metrics(prometheus::Registry& registry);

  prometheus::Histogram& get_request_histogram(const std::string& method_name);
  // A standby reports 0 for every gauge that is not an ActiveGauge.
  void reset_gauges();
  // Sets `health` and `problems`.
  void set_health(const pb::GetStatus::Reply& status);

  prometheus::Gauge& is_active;
  prometheus::Gauge& term;
  prometheus::Gauge& in_grace;
  prometheus::Gauge& clients;
  prometheus::Gauge& layouts;
  prometheus::Gauge& inodes;
  prometheus::Gauge& cached_inodes;  // This and the next are valid on a standby too.
  prometheus::Gauge& blocking_reads;
  prometheus::Gauge& namespace_bytes;
  prometheus::Gauge& namespace_limit_bytes;
  prometheus::Gauge& file_bytes;
  prometheus::Gauge& trash_bytes;
  prometheus::Gauge& etcd_used_bytes;
  prometheus::Gauge& etcd_quota_bytes;
  prometheus::Gauge& incomplete_files;
  prometheus::Gauge& data_servers_up;
  ActiveGauge data_servers_down;
  ActiveGauge degraded_stripes;
  ActiveGauge syncing_replicas;
  ActiveGauge health;
  prometheus::Family<prometheus::Gauge>& problems;  // Absent on a standby too.

  prometheus::Counter& journal_records;
  prometheus::Counter& journal_bytes;
  prometheus::Counter& commits;
  prometheus::Counter& lost_transactions;
  prometheus::Counter& expired_leases;
  prometheus::Counter& recalls;
  prometheus::Counter& revocations;
  prometheus::Counter& fences;
  prometheus::Counter& placement_changes;
  prometheus::Counter& space_refusals;
  prometheus::Counter& overload_refusals;

  prometheus::Family<prometheus::Histogram>& request_durations;
  ActivityFamilies client_activity;
  ActivityFamilies job_activity;
  ActivityFamilies user_activity;
  prometheus::Family<prometheus::Counter>& write_waits;  // Both have the label "reason".
  prometheus::Family<prometheus::Counter>& write_wait_seconds;
};

}  // namespace leasefs::metadata
