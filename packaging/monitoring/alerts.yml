# Prometheus alert rules for leasefs. See docs/reference/monitoring.md.
# They expect the servers of one cluster under the scrape job "leasefs".
groups:
  - name: leasefs
    rules:
      - alert: LeasefsNoActiveMetadataServer
        expr: sum(leasefs_metadata_active) == 0 or absent(leasefs_metadata_active)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No metadata server is active, so all clients wait.
          description: Check the quorum of etcd and the logs of the metadata servers.
      # The metadata server decides what a problem is, and the gauge has its kind and severity.
      - alert: LeasefsError
        expr: leasefs_metadata_problems{severity="critical"} > 0
        for: 1m
        annotations:
          summary: "The health is `error`: {{ $labels.kind }}."
          description: "`leasefs status` names the servers and the causes."
      - alert: LeasefsWarning
        expr: leasefs_metadata_problems{severity="warning"} > 0
        for: 2m
        annotations:
          summary: "The health is `warning` or worse: {{ $labels.kind }}."
          description: "`leasefs status` names the servers and the causes."
      # The remaining rules need a history or the scrapes, which `leasefs status` does not have.
      - alert: LeasefsFrequentFailovers
        expr: changes(max(leasefs_metadata_term)[30m:1m]) > 4
        labels: {severity: warning}
        annotations:
          summary: The active metadata server has changed repeatedly within 30 minutes.
          description: Check the latency of etcd's disks and the load of the metadata servers.
      - alert: LeasefsServerUnreachable
        expr: up{job="leasefs"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve its metrics."
          description: Check that the server runs, and its metrics_address.
      - alert: LeasefsRepairOverdue
        expr: leasefs_metadata_degraded_stripes > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "Stripes with too few mirrors: {{ $value }}."
          description: Repair is slow, has no room, or waits for the end of a maintenance period.
      - alert: LeasefsLostTransactions
        expr: increase(leasefs_metadata_lost_transactions_total[10m]) > 0
        labels: {severity: info}
        annotations:
          summary: A writer has died or was killed.
          description: The log of the active metadata server names the files.
      - alert: LeasefsSlowMetadata
        expr: >-
          histogram_quantile(0.9, sum by (le)
          (rate(leasefs_metadata_request_duration_seconds_bucket{method="Renew"}[5m]))) > 0.3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A tenth of the lease renewals take more than 0.3 s.
          description: Check etcd's disks, and `leasefs top --by job` for a job with many metadata calls.
      - alert: LeasefsCorruptData
        expr: increase(leasefs_data_repaired_extents_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A disk of {{ $labels.instance }} has returned corrupt data, which a mirror has replaced.
          description: Run `leasefs scrub --wait`, and consider draining the server.
