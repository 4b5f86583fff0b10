// The Prometheus metrics of a metadata server.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/family.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>

#include <string>

namespace prometheus {
class Registry;
}

namespace leasefs::metadata {

struct Metrics {
  explicit Metrics(prometheus::Registry& registry);

  prometheus::Histogram& get_request_histogram(const std::string& method_name);
  // A standby reports 0 for every gauge.
  void reset_gauges();

  prometheus::Gauge& is_active;
  prometheus::Gauge& term;
  prometheus::Gauge& in_grace;
  prometheus::Gauge& clients;
  prometheus::Gauge& layouts;
  prometheus::Gauge& inodes;
  prometheus::Gauge& incomplete_files;
  prometheus::Gauge& data_servers_up;
  prometheus::Gauge& data_servers_down;
  prometheus::Gauge& degraded_stripes;
  prometheus::Gauge& syncing_replicas;

  prometheus::Counter& journal_records;
  prometheus::Counter& journal_bytes;
  prometheus::Counter& commits;
  prometheus::Counter& lost_transactions;
  prometheus::Counter& expired_leases;
  prometheus::Counter& recalls;
  prometheus::Counter& revocations;
  prometheus::Counter& fences;
  prometheus::Counter& placement_changes;
  prometheus::Counter& overload_refusals;

  prometheus::Family<prometheus::Histogram>& request_durations;
};

}  // namespace leasefs::metadata
