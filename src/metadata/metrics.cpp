#include "metadata/metrics.h"

#include "common/metric_factory.h"
#include "metadata/health.h"

namespace leasefs::metadata {
namespace {

constexpr MetricFactory kFactory{"leasefs_metadata_"};
constexpr MetricFactory kActivityFactory{"leasefs_"};

prometheus::Gauge& get_problem_gauge(prometheus::Family<prometheus::Gauge>& family,
                                     const ProblemKind& kind) {
  return family.Add({{"kind", kind.name},
                     {"severity", kind.severity == pb::SEVERITY_ERROR ? "critical" : "warning"}});
}

}  // namespace

ActivityFamilies::ActivityFamilies(prometheus::Registry& registry, const std::string& grouping,
                                   std::string label)
    : label_name(std::move(label)),
      calls(kActivityFactory.add_counter_family(registry, grouping + "_calls",
                                                "Completed calls of applications")),
      call_seconds(kActivityFactory.add_counter_family(
          registry, grouping + "_call_seconds", "Time in those calls, as the clients measured it")),
      bytes(kActivityFactory.add_counter_family(
          registry, grouping + "_bytes",
          "Bytes of those calls, before compression and mirroring")) {}

Metrics::Metrics(prometheus::Registry& registry)
    : is_active(kFactory.add_gauge(registry, "active", "1 on the active server, 0 on a standby")),
      term(kFactory.add_gauge(registry, "term", "The term of the active server")),
      in_grace(kFactory.add_gauge(registry, "in_grace", "1 while clients have yet to reclaim")),
      clients(kFactory.add_gauge(registry, "clients", "Clients with a lease")),
      layouts(kFactory.add_gauge(registry, "layouts", "Layouts, one per open handle")),
      inodes(kFactory.add_gauge(registry, "inodes", "Inodes of all types")),
      cached_inodes(kFactory.add_gauge(registry, "cached_inodes", "Inodes in memory")),
      blocking_reads(
          kFactory.add_gauge(registry, "blocking_reads",
                             "Disk reads that no prefetch preceded, since the state was loaded")),
      namespace_bytes(kFactory.add_gauge(registry, "namespace_bytes",
                                         "Estimated stored size of all inodes and names")),
      namespace_limit_bytes(kFactory.add_gauge(registry, "namespace_limit_bytes",
                                               "The namespace_bytes at which growth is refused")),
      file_bytes(kFactory.add_gauge(
          registry, "file_bytes",
          "Bytes of all files, without holes, before compression and mirroring")),
      trash_bytes(kFactory.add_gauge(registry, "trash_bytes",
                                     "Bytes of the files that only the trash keeps")),
      etcd_used_bytes(kFactory.add_gauge(registry, "etcd_used_bytes",
                                         "Bytes in use in the fullest etcd member")),
      etcd_quota_bytes(
          kFactory.add_gauge(registry, "etcd_quota_bytes", "The lowest quota of the etcd members")),
      incomplete_files(kFactory.add_gauge(registry, "incomplete_files",
                                          "Files with lost writes that no owner has accepted")),
      data_servers_up(kFactory.add_gauge(registry, "data_servers_up", "Data servers that are up")),
      data_servers_down(kFactory.add_gauge_family(registry, "data_servers_down",
                                                  "Data servers that are neither up nor drained")),
      degraded_stripes(
          kFactory.add_gauge_family(registry, "degraded_stripes",
                                    "Stripes with data and too few in-sync replicas that are up")),
      syncing_replicas(kFactory.add_gauge_family(registry, "syncing_replicas",
                                                 "Replicas that are being copied")),
      health(kFactory.add_gauge_family(registry, "health", "0 for ok, 1 for warning, 2 for error")),
      problems(kFactory.add_gauge_family(registry, "problems",
                                         "1 while `leasefs status` lists a problem of this kind")),
      journal_records(
          kFactory.add_counter(registry, "journal_records", "Records appended to the journal")),
      journal_bytes(
          kFactory.add_counter(registry, "journal_bytes", "Bytes appended to the journal")),
      commits(kFactory.add_counter(registry, "commits", "Committed write transactions")),
      lost_transactions(
          kFactory.add_counter(registry, "lost_transactions", "Aborted write transactions")),
      expired_leases(
          kFactory.add_counter(registry, "expired_leases", "Client leases that expired")),
      recalls(kFactory.add_counter(registry, "recalls", "Layout recalls started")),
      revocations(
          kFactory.add_counter(registry, "revocations", "Layouts revoked at a recall deadline")),
      fences(kFactory.add_counter(registry, "fences", "Fences of an epoch or a client")),
      placement_changes(kFactory.add_counter(registry, "placement_changes",
                                             "Placement changes by repair, drain or rebalance")),
      space_refusals(kFactory.add_counter(registry, "space_refusals",
                                          "Requests refused because the metadata is full")),
      overload_refusals(kFactory.add_counter(registry, "overload_refusals",
                                             "Requests refused with a retry because of overload")),
      request_durations(kFactory.add_histogram_family(
          registry, "request_duration_seconds", "Time from the receipt of a request to its reply")),
      client_activity(registry, "client", "client"),
      // Prometheus itself sets the label "job".
      job_activity(registry, "job", "job_id"),
      user_activity(registry, "user", "user_id"),
      write_waits(kActivityFactory.add_counter_family(registry, "write_waits",
                                                      "Waits of the write calls of all clients")),
      write_wait_seconds(kActivityFactory.add_counter_family(registry, "write_wait_seconds",
                                                             "Time in those waits")) {}

prometheus::Histogram& Metrics::get_request_histogram(const std::string& method_name) {
  return request_durations.Add(
      {{"method", method_name}},
      prometheus::Histogram::BucketBoundaries{1e-4, 1e-3, 3e-3, 0.01, 0.03, 0.1, 0.3, 1, 3, 10});
}

void Metrics::reset_gauges() {
  for (prometheus::Gauge* gauge :
       {&is_active, &term, &in_grace, &clients, &layouts, &inodes, &namespace_bytes,
        &namespace_limit_bytes, &file_bytes, &trash_bytes, &etcd_used_bytes, &etcd_quota_bytes,
        &incomplete_files, &data_servers_up}) {
    gauge->Set(0);
  }
  for (ActiveGauge* gauge : {&data_servers_down, &degraded_stripes, &syncing_replicas, &health}) {
    gauge->remove_value();
  }
  for (const ProblemKind& kind : list_problem_kinds()) {
    problems.Remove(&get_problem_gauge(problems, kind));
  }
}

void Metrics::set_health(const pb::GetStatus::Reply& status) {
  health.set_value(status.problems().empty() ? pb::SEVERITY_OK : status.problems(0).severity());
  for (const ProblemKind& kind : list_problem_kinds()) {
    get_problem_gauge(problems, kind)
        .Set(static_cast<double>(
            std::ranges::count(status.problems(), kind.name, &pb::HealthProblem::kind)));
  }
}

}  // namespace leasefs::metadata
