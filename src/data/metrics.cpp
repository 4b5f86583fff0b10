#include "data/metrics.h"

#include "common/metric_factory.h"
#include "protocol/control.pb.h"

namespace leasefs::data {
namespace {

constexpr MetricFactory kFactory{"leasefs_data_"};

prometheus::Histogram& add_latency_histogram(prometheus::Registry& registry,
                                             const std::string& name, const std::string& help) {
  const prometheus::Histogram::BucketBoundaries seconds = {
      0.0001, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10};
  return kFactory.add_histogram_family(registry, name, help).Add({}, seconds);
}

}  // namespace

Metrics::Metrics(prometheus::Registry& registry)
    : written_bytes(kFactory.add_counter(registry, "written_bytes",
                                         "File data written by clients, as received")),
      read_bytes(
          kFactory.add_counter(registry, "read_bytes", "File data read by clients, as sent")),
      original_written_bytes(kFactory.add_counter(
          registry, "original_written_bytes", "File data written by clients, before compression")),
      original_read_bytes(kFactory.add_counter(registry, "original_read_bytes",
                                               "File data read by clients, after decompression")),
      copied_bytes(kFactory.add_counter(registry, "copied_bytes", "File data copied from peers")),
      reclaimed_bytes(
          kFactory.add_counter(registry, "reclaimed_bytes", "Space freed by compaction")),
      fenced_requests(kFactory.add_counter(registry, "fenced_requests",
                                           "Requests refused for an expired or fenced ticket")),
      repaired_extents(kFactory.add_counter(registry, "repaired_extents",
                                            "Corrupt extents replaced with a peer's copy")),
      write_seconds(add_latency_histogram(registry, "write_duration_seconds",
                                          "Time from the admission of a WRITE to its durability")),
      read_seconds(add_latency_histogram(registry, "read_duration_seconds",
                                         "Time from the admission of a READ to its reply")),
      used_bytes(kFactory.add_gauge(registry, "used_bytes", "Total size of the replica logs")),
      free_bytes(kFactory.add_gauge(registry, "free_bytes", "Space available for file data")),
      backlog_bytes(
          kFactory.add_gauge(registry, "backlog_bytes", "File data admitted and not yet durable")),
      waiting_bytes(
          kFactory.add_gauge(registry, "waiting_bytes", "File data that clients wait to send")),
      receive_window_bytes(kFactory.add_gauge(registry, "receive_window_bytes",
                                              "Limit on the file data on its way to the server")),
      queue_delay_seconds(kFactory.add_gauge(
          registry, "queue_delay_seconds",
          "Recent delay of WRITEs in the network, beyond the unloaded round trip")),
      disk_stall_seconds(
          kFactory.add_gauge(registry, "disk_stall_seconds",
                             "Time for which no running disk operation has completed")),
      replicas(kFactory.add_gauge(registry, "replicas", "Replicas known to the server")),
      loaded_replicas(kFactory.add_gauge(registry, "loaded_replicas", "Replicas with an open log")),
      disk_up_(kFactory.add_gauge_family(registry, "disk_up",
                                         "0 if the disk has stalled or failed, else 1")),
      disk_capacity_bytes_(
          kFactory.add_gauge_family(registry, "disk_capacity_bytes", "Capacity of the disk")),
      disk_used_bytes_(
          kFactory.add_gauge_family(registry, "disk_used_bytes", "Size of the disk's replicas")),
      disk_free_bytes_(kFactory.add_gauge_family(registry, "disk_free_bytes",
                                                 "Space on the disk for file data")),
      disk_replicas_(kFactory.add_gauge_family(registry, "disk_replicas", "Replicas on the disk")),
      disk_errors_(kFactory.add_gauge_family(registry, "disk_errors",
                                             "I/O errors since the disk was opened")) {}

void Metrics::update_disk_gauges(const pb::DiskStatus& disk) {
  const prometheus::Labels labels{{"directory", disk.path()}};
  disk_up_.Add(labels).Set(disk.state() == pb::DISK_UP || disk.state() == pb::DISK_FULL ? 1 : 0);
  disk_capacity_bytes_.Add(labels).Set(disk.capacity_bytes());
  disk_used_bytes_.Add(labels).Set(disk.used_bytes());
  disk_free_bytes_.Add(labels).Set(disk.free_bytes());
  disk_replicas_.Add(labels).Set(disk.replica_count());
  disk_errors_.Add(labels).Set(disk.error_count());
}

}  // namespace leasefs::data
