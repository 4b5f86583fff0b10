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
      - alert: LeasefsNoStandbyMetadataServer
        expr: count(leasefs_metadata_active) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Only one metadata server runs.
          description: Its failure would stop the file system. Start another one.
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
      - alert: LeasefsDataServerDown
        expr: leasefs_metadata_data_servers_down > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Data servers that are down: {{ $value }}."
          description: "`leasefs status` names them and the causes."
      - alert: LeasefsDegradedStripes
        expr: leasefs_metadata_degraded_stripes > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "Stripes with too few mirrors: {{ $value }}."
          description: Repair is slow, has no room, or waits for the end of a maintenance period.
      - alert: LeasefsIncompleteFiles
        expr: leasefs_metadata_incomplete_files > 0
        labels: {severity: warning}
        annotations:
          summary: "Files with lost writes: {{ $value }}."
          description: "`leasefs fsck` lists them. Their owners rewrite them or run `leasefs accept-loss`."
      - alert: LeasefsLostTransactions
        expr: increase(leasefs_metadata_lost_transactions_total[10m]) > 0
        labels: {severity: info}
        annotations:
          summary: A writer has died or was killed.
          description: The log of the active metadata server names the files.
      - alert: LeasefsMetadataNearlyFull
        expr: leasefs_metadata_namespace_bytes > 0.8 * leasefs_metadata_namespace_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The metadata is above 80% of its limit.
          description: At the limit, creating a file fails with ENOSPC. Delete files.
      - alert: LeasefsEtcdNearlyFull
        expr: leasefs_metadata_etcd_used_bytes / (leasefs_metadata_etcd_quota_bytes > 0) > 0.6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: etcd uses {{ $value | humanizePercentage }} of its quota.
          description: At 75%, creating a file fails with ENOSPC. Restart each member with a higher quota.
      - alert: LeasefsSlowMetadata
        expr: >-
          histogram_quantile(0.9, sum by (le)
          (rate(leasefs_metadata_request_duration_seconds_bucket{method="Renew"}[5m]))) > 0.3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A tenth of the lease renewals take more than 0.3 s.
          description: Check etcd's disks, and `leasefs top --by job` for a job with many metadata calls.
      - alert: LeasefsDataServerNearlyFull
        expr: leasefs_data_free_bytes / (leasefs_data_free_bytes + leasefs_data_used_bytes) < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its space free."
          description: Delete files, or add a data server and run `leasefs rebalance`.
      - alert: LeasefsDiskStalled
        expr: leasefs_data_disk_stall_seconds > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A disk of {{ $labels.instance }} completes no operation.
          description: Check the kernel log of that machine.
      - alert: LeasefsDiskFailed
        expr: leasefs_data_disk_up == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not use {{ $labels.directory }}."
          description: "`leasefs status` gives the cause. Mount the disk, or replace it."
      - alert: LeasefsCorruptData
        expr: increase(leasefs_data_repaired_extents_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A disk of {{ $labels.instance }} has returned corrupt data, which a mirror has replaced.
          description: Run `leasefs scrub --wait`, and consider draining the server.
