// The Prometheus metrics of a data server.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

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
};

}  // namespace leasefs::data
