# Input of `promtool test rules`, with one sample per minute.
rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  # A healthy cluster, with each figure just within its threshold.
  - interval: 1m
    input_series:
      - {series: 'leasefs_metadata_active{instance="a"}', values: 1+0x40}
      - {series: 'leasefs_metadata_active{instance="b"}', values: 0+0x40}
      - {series: 'leasefs_metadata_etcd_used_bytes{instance="b"}', values: 0+0x40}
      - {series: 'leasefs_metadata_etcd_quota_bytes{instance="b"}', values: 0+0x40}
      - {series: 'leasefs_metadata_term', values: 1+0x40}
      - {series: 'up{job="leasefs"}', values: 1+0x40}
      - {series: 'leasefs_metadata_data_servers_down', values: 0+0x40}
      - {series: 'leasefs_metadata_degraded_stripes', values: 0+0x40}
      - {series: 'leasefs_metadata_incomplete_files', values: 0+0x40}
      - {series: 'leasefs_metadata_lost_transactions_total', values: 3+0x40}
      - {series: 'leasefs_metadata_namespace_bytes', values: 79+0x40}
      - {series: 'leasefs_metadata_namespace_limit_bytes', values: 100+0x40}
      - {series: 'leasefs_metadata_etcd_used_bytes', values: 59+0x40}
      - {series: 'leasefs_metadata_etcd_quota_bytes', values: 100+0x40}
      - {series: 'leasefs_metadata_request_duration_seconds_bucket{method="Renew",le="0.3"}', values: 0+95x40}
      - {series: 'leasefs_metadata_request_duration_seconds_bucket{method="Renew",le="1"}', values: 0+100x40}
      - {series: 'leasefs_metadata_request_duration_seconds_bucket{method="Renew",le="+Inf"}', values: 0+100x40}
      - {series: 'leasefs_data_free_bytes', values: 11+0x40}
      - {series: 'leasefs_data_used_bytes', values: 90+0x40}
      - {series: 'leasefs_data_disk_stall_seconds', values: 0+0x40}
      - {series: 'leasefs_data_disk_up', values: 1+0x40}
      - {series: 'leasefs_data_repaired_extents_total', values: 3+0x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: []
  # Every fault at once.
  - interval: 1m
    input_series:
      - {series: 'leasefs_metadata_active{instance="a"}', values: 0+0x40}
      - {series: 'leasefs_metadata_term', values: 1+1x40}
      - {series: 'up{job="leasefs"}', values: 0+0x40}
      - {series: 'leasefs_metadata_data_servers_down', values: 1+0x40}
      - {series: 'leasefs_metadata_degraded_stripes', values: 1+0x40}
      - {series: 'leasefs_metadata_incomplete_files', values: 1+0x40}
      - {series: 'leasefs_metadata_lost_transactions_total', values: 3+1x40}
      - {series: 'leasefs_metadata_namespace_bytes', values: 81+0x40}
      - {series: 'leasefs_metadata_namespace_limit_bytes', values: 100+0x40}
      - {series: 'leasefs_metadata_etcd_used_bytes', values: 61+0x40}
      - {series: 'leasefs_metadata_etcd_quota_bytes', values: 100+0x40}
      - {series: 'leasefs_metadata_request_duration_seconds_bucket{method="Renew",le="0.3"}', values: 0+80x40}
      - {series: 'leasefs_metadata_request_duration_seconds_bucket{method="Renew",le="1"}', values: 0+100x40}
      - {series: 'leasefs_metadata_request_duration_seconds_bucket{method="Renew",le="+Inf"}', values: 0+100x40}
      - {series: 'leasefs_data_free_bytes', values: 9+0x40}
      - {series: 'leasefs_data_used_bytes', values: 90+0x40}
      - {series: 'leasefs_data_disk_stall_seconds', values: 5+0x40}
      - {series: 'leasefs_data_disk_up', values: 0+0x40}
      - {series: 'leasefs_data_repaired_extents_total', values: 3+1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="LeasefsNoActiveMetadataServer"}', value: 1}
          - {labels: '{alertname="LeasefsNoStandbyMetadataServer"}', value: 1}
          - {labels: '{alertname="LeasefsFrequentFailovers"}', value: 1}
          - {labels: '{alertname="LeasefsServerUnreachable"}', value: 1}
          - {labels: '{alertname="LeasefsDataServerDown"}', value: 1}
          - {labels: '{alertname="LeasefsDegradedStripes"}', value: 1}
          - {labels: '{alertname="LeasefsIncompleteFiles"}', value: 1}
          - {labels: '{alertname="LeasefsLostTransactions"}', value: 1}
          - {labels: '{alertname="LeasefsMetadataNearlyFull"}', value: 1}
          - {labels: '{alertname="LeasefsEtcdNearlyFull"}', value: 1}
          - {labels: '{alertname="LeasefsSlowMetadata"}', value: 1}
          - {labels: '{alertname="LeasefsDataServerNearlyFull"}', value: 1}
          - {labels: '{alertname="LeasefsDiskStalled"}', value: 1}
          - {labels: '{alertname="LeasefsDiskFailed"}', value: 1}
          - {labels: '{alertname="LeasefsCorruptData"}', value: 1}
  # No server can be scraped.
  - interval: 1m
    input_series: []
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="LeasefsNoActiveMetadataServer"}', value: 1}
