# Input of `promtool test rules`, with one sample per minute.
rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  # A healthy cluster, with each figure just within its threshold.
  - interval: 1m
    input_series:
      - {series: 'leasefs_metadata_active{instance="a"}', values: 1+0x40}
      - {series: 'leasefs_metadata_active{instance="b"}', values: 0+0x40}
      - {series: 'leasefs_metadata_term', values: 1+0x40}
      - {series: 'up{job="leasefs"}', values: 1+0x40}
      - {series: 'leasefs_metadata_problems{kind="disk_failed",severity="critical"}', values: 0+0x40}
      - {series: 'leasefs_metadata_problems{kind="no_standby",severity="warning"}', values: 0+0x40}
      - {series: 'leasefs_metadata_degraded_stripes', values: 0+0x40}
      - {series: 'leasefs_metadata_lost_transactions_total', values: 3+0x40}
      - {series: 'leasefs_metadata_request_duration_seconds_bucket{method="Renew",le="0.3"}', values: 0+95x40}
      - {series: 'leasefs_metadata_request_duration_seconds_bucket{method="Renew",le="1"}', values: 0+100x40}
      - {series: 'leasefs_metadata_request_duration_seconds_bucket{method="Renew",le="+Inf"}', values: 0+100x40}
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
      - {series: 'leasefs_metadata_problems{kind="disk_failed",severity="critical"}', values: 1+0x40}
      - {series: 'leasefs_metadata_problems{kind="no_standby",severity="warning"}', values: 1+0x40}
      - {series: 'leasefs_metadata_degraded_stripes', values: 1+0x40}
      - {series: 'leasefs_metadata_lost_transactions_total', values: 3+1x40}
      - {series: 'leasefs_metadata_request_duration_seconds_bucket{method="Renew",le="0.3"}', values: 0+80x40}
      - {series: 'leasefs_metadata_request_duration_seconds_bucket{method="Renew",le="1"}', values: 0+100x40}
      - {series: 'leasefs_metadata_request_duration_seconds_bucket{method="Renew",le="+Inf"}', values: 0+100x40}
      - {series: 'leasefs_data_repaired_extents_total', values: 3+1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="LeasefsNoActiveMetadataServer"}', value: 1}
          - {labels: '{alertname="LeasefsFrequentFailovers"}', value: 1}
          - {labels: '{alertname="LeasefsServerUnreachable"}', value: 1}
          - {labels: '{alertname="LeasefsRepairOverdue"}', value: 1}
          - {labels: '{alertname="LeasefsError"}', value: 1}
          - {labels: '{alertname="LeasefsWarning"}', value: 1}
          - {labels: '{alertname="LeasefsLostTransactions"}', value: 1}
          - {labels: '{alertname="LeasefsSlowMetadata"}', value: 1}
          - {labels: '{alertname="LeasefsCorruptData"}', value: 1}
  # No server can be scraped.
  - interval: 1m
    input_series: []
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="LeasefsNoActiveMetadataServer"}', value: 1}
