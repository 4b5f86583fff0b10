#include "data/metrics.h"

namespace leasefs::data {
namespace {

constexpr const char* kPrefix = "leasefs_data_";

prometheus::Counter& add_counter(prometheus::Registry& registry, const std::string& name,
                                 const std::string& help) {
  return prometheus::BuildCounter().Name(kPrefix + name).Help(help).Register(registry).Add({});
}

prometheus::Gauge& add_gauge(prometheus::Registry& registry, const std::string& name,
                             const std::string& help) {
  return prometheus::BuildGauge().Name(kPrefix + name).Help(help).Register(registry).Add({});
}

prometheus::Histogram& add_latency_histogram(prometheus::Registry& registry,
                                             const std::string& name, const std::string& help) {
  const prometheus::Histogram::BucketBoundaries seconds = {
      0.0001, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10};
  auto& family = prometheus::BuildHistogram().Name(kPrefix + name).Help(help).Register(registry);
  return family.Add({}, seconds);
}

}  // namespace

Metrics::Metrics(prometheus::Registry& registry)
    : written_bytes(add_counter(registry, "written_bytes_total", "File data written by clients")),
      read_bytes(add_counter(registry, "read_bytes_total", "File data read by clients")),
      copied_bytes(add_counter(registry, "copied_bytes_total", "File data copied from peers")),
      reclaimed_bytes(add_counter(registry, "reclaimed_bytes_total", "Space freed by compaction")),
      fenced_requests(add_counter(registry, "fenced_requests_total",
                                  "Requests refused for an expired or fenced ticket")),
      repaired_extents(add_counter(registry, "repaired_extents_total",
                                   "Corrupt extents replaced with a peer's copy")),
      write_seconds(add_latency_histogram(registry, "write_duration_seconds",
                                          "Time from the admission of a WRITE to its durability")),
      read_seconds(add_latency_histogram(registry, "read_duration_seconds",
                                         "Time from the admission of a READ to its reply")),
      used_bytes(add_gauge(registry, "used_bytes", "Total size of the replica logs")),
      free_bytes(add_gauge(registry, "free_bytes", "Space available for file data")),
      backlog_bytes(add_gauge(registry, "backlog_bytes", "File data admitted and not yet durable")),
      disk_stall_seconds(add_gauge(registry, "disk_stall_seconds",
                                   "Time for which no running disk operation has completed")),
      replicas(add_gauge(registry, "replicas", "Replicas known to the server")),
      loaded_replicas(add_gauge(registry, "loaded_replicas", "Replicas with an open log")) {}

}  // namespace leasefs::data
