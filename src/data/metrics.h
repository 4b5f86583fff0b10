// The Prometheus metrics of a data server.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

namespace leasefs::pb {
class DiskStatus;
}

namespace leasefs::data {

struct Metrics {
  explicit Metrics(prometheus::Registry& registry);

  prometheus::Counter& written_bytes;
  prometheus::Counter& read_bytes;
  prometheus::Counter& original_written_bytes;
  prometheus::Counter& original_read_bytes;
  prometheus::Counter& copied_bytes;
  prometheus::Counter& reclaimed_bytes;
  prometheus::Counter& fenced_requests;
  prometheus::Counter& repaired_extents;
  prometheus::Histogram& write_seconds;
  prometheus::Histogram& read_seconds;
  prometheus::Gauge& used_bytes;
  prometheus::Gauge& free_bytes;
  prometheus::Gauge& backlog_bytes;
  prometheus::Gauge& waiting_bytes;
  prometheus::Gauge& receive_window_bytes;
  prometheus::Gauge& queue_delay_seconds;
  prometheus::Gauge& disk_stall_seconds;
  prometheus::Gauge& replicas;
  prometheus::Gauge& loaded_replicas;

  void update_disk_gauges(const pb::DiskStatus& disk);

 private:
  // Each has the label "directory".
  prometheus::Family<prometheus::Gauge>& disk_up_;
  prometheus::Family<prometheus::Gauge>& disk_capacity_bytes_;
  prometheus::Family<prometheus::Gauge>& disk_used_bytes_;
  prometheus::Family<prometheus::Gauge>& disk_free_bytes_;
  prometheus::Family<prometheus::Gauge>& disk_replicas_;
  prometheus::Family<prometheus::Gauge>& disk_errors_;
};

}  // namespace leasefs::data
